package org.australis.lab.history;

import java.util.List;

/**
 * A fault that was in effect from the elapsed time {@code start} to {@code end}.
 *
 * @param nodes the nodes that were killed or paused
 * @param firstRegions one side of a split, or empty
 * @param secondRegions its other side
 */
record Fault(
        FaultKind kind,
        List<String> nodes,
        List<String> firstRegions,
        List<String> secondRegions,
        long start,
        long end) {
    /** The {@code end} of a fault that is still in effect. */
    static final long NOT_ENDED = Long.MAX_VALUE;

    Fault withSpan(long newStart, long newEnd) {
        return new Fault(kind, nodes, firstRegions, secondRegions, newStart, newEnd);
    }

    /** Returns whether traffic between two regions is dropped in at least one direction, and cannot be relayed. */
    boolean separatesRegions(String first, String second) {
        if (kind == FaultKind.PARTIAL_SPLIT) {
            return false;
        }
        return (firstRegions.contains(first) && secondRegions.contains(second))
                || (firstRegions.contains(second) && secondRegions.contains(first));
    }

    @Override
    public String toString() {
        return kind + (nodes.isEmpty() || kind == FaultKind.KILL_ALL ? "" : " " + nodes)
                + (firstRegions.isEmpty()
                        ? ""
                        : " " + firstRegions + " | " + (secondRegions.size() > 1 ? "others" : secondRegions))
                + " from "
                + Workload.formatElapsed(start) + (end == NOT_ENDED ? "" : " to " + Workload.formatElapsed(end));
    }
}
