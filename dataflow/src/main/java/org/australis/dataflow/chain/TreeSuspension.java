package org.australis.dataflow.chain;

import org.australis.core.io.Timeouts;
import org.australis.core.time.Timestamps;

/**
 * Decides when a head pauses a tree whose output stays late while the correction advances. Such a tree lacks processing time, and takes
 * it from the stable lanes, which would deliver fresh output sooner without it.
 */
final class TreeSuspension {
    private final LaneTree tree;
    private final long periodNanos;
    private long resultFrontier = Timestamps.BEGINNING;
    private long lastProgressNanos;
    private long lastFaultNanos;
    private long lastUsefulNanos;

    TreeSuspension(LaneTree tree, Timeouts timeouts, long nowNanos) {
        this.tree = tree;
        periodNanos = timeouts.sessionTimeoutNanos();
        lastProgressNanos = nowNanos;
        lastFaultNanos = nowNanos;
        lastUsefulNanos = nowNanos;
    }

    /** Records {@code demand}, and returns whether the tree must pause. The output of a tree that {@code isCatchingUp} is not due. */
    boolean checkSuspension(
            LaneMessage.Demand demand, LocalReplica.Condition condition, boolean isCatchingUp, long nowNanos) {
        if (demand.resultFrontier() != resultFrontier) {
            resultFrontier = demand.resultFrontier();
            lastProgressNanos = nowNanos;
        }
        boolean hasFault = condition.lacksInput() || !tree.route().isComplete();
        lastFaultNanos = hasFault ? nowNanos : lastFaultNanos;
        // Without a known fault, the result may stand still only because the tree starves a stable lane.
        boolean isCorrectionBlocked = hasFault
                ? nowNanos - lastProgressNanos > 2 * periodNanos / 3
                : nowNanos - Math.max(lastProgressNanos, lastFaultNanos) > 5 * periodNanos;
        // A correction that follows a lagging source advances, but never delivers fresh output.
        if (demand.timelyTreeIds().contains(tree.id())
                || isCorrectionBlocked
                || condition.hasSteadyLag()
                || isCatchingUp) {
            lastUsefulNanos = nowNanos;
        }
        return nowNanos - lastUsefulNanos > periodNanos;
    }
}
