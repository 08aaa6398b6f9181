package org.australis.dataflow.head;

/** How many expression evaluations have failed and yielded NULL. */
record ErrorCounts(long scanErrorCount, long stageErrorCount) {
    ErrorCounts add(ErrorCounts other) {
        return new ErrorCounts(scanErrorCount + other.scanErrorCount, stageErrorCount + other.stageErrorCount);
    }
}
