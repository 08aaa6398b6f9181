package org.australis.protocol.admin;

import java.util.List;
import java.util.stream.IntStream;

/** Counts the steps and input rows of one node's lanes. Their ratio to the ingested rows shows how much a fault repeats. */
public final class WorkMeter {
    /** What a step computes. */
    public enum Purpose {
        STABLE,
        TENTATIVE,
        REVISION,
        /** A scan's answer to a fetch. */
        RECOMPUTATION
    }

    /** The totals since the node started. */
    public record Total(boolean isScan, Purpose purpose, long stepCount, long rowCount) {}

    private static final Purpose[] PURPOSES = Purpose.values();

    private final long[] stepCounts = new long[2 * PURPOSES.length];
    private final long[] rowCounts = new long[2 * PURPOSES.length];

    public void recordStep(boolean isScan, Purpose purpose, int rowCount) {
        int index = 2 * purpose.ordinal() + (isScan ? 1 : 0);
        stepCounts[index]++;
        rowCounts[index] += rowCount;
    }

    public List<Total> listTotals() {
        return IntStream.range(0, stepCounts.length)
                .mapToObj(index -> new Total(index % 2 == 1, PURPOSES[index / 2], stepCounts[index], rowCounts[index]))
                .toList();
    }
}
