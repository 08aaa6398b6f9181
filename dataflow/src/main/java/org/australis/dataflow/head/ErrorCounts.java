package org.australis.dataflow.head;

import java.util.List;

/**
 * How many expression evaluations have failed and yielded NULL.
 *
 * @param scanErrorCounts by port for one chunk of a {@link LaneStep}; otherwise only their sum
 */
record ErrorCounts(List<Long> scanErrorCounts, long stageErrorCount) {
    ErrorCounts(long scanErrorCount, long stageErrorCount) {
        this(List.of(scanErrorCount), stageErrorCount);
    }

    long scanErrorCount() {
        long total = 0;
        for (long count : scanErrorCounts) {
            total += count;
        }
        return total;
    }

    ErrorCounts add(ErrorCounts other) {
        return new ErrorCounts(scanErrorCount() + other.scanErrorCount(), stageErrorCount + other.stageErrorCount);
    }
}
