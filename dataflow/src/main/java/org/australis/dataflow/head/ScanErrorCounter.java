package org.australis.dataflow.head;

import org.australis.core.time.Timestamps;

/** Counts the failed expression evaluations of a query's scans on one node, once for each span of stable output. */
final class ScanErrorCounter {
    private long errorCount;
    private long countedEnd = Timestamps.BEGINNING;

    long getErrorCount() {
        return errorCount;
    }

    /** A step that a restarted replica repeats only in part counts in full. */
    void recordErrors(long stepEnd, long stepErrorCount) {
        if (stepEnd > countedEnd) {
            countedEnd = stepEnd;
            errorCount += stepErrorCount;
        }
    }
}
