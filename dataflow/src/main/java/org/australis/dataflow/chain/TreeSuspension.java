package org.australis.dataflow.chain;

import org.australis.core.io.Timeouts;
import org.australis.core.time.Timestamps;

/**
 * Decides when a head pauses a tree whose output stays late while the correction advances. Such a tree lacks processing time, and takes
 * it from the stable lanes, which would deliver fresh output sooner without it. If they do not, the tree expires, so that the last stage
 * requests one that starts at the live input.
 */
final class TreeSuspension {
    private final LaneTree tree;
    private final long periodNanos;
    private long resultFrontier = Timestamps.BEGINNING;
    private long lastProgressNanos;
    private long lastFaultNanos;
    private long lastUsefulNanos;
    private long lastTimelyNanos;

    /** The last moment at which the tree had a use, with the value of {@link #resultFrontier} then. */
    private long pauseNanos;

    private long pauseFrontier = Timestamps.BEGINNING;

    TreeSuspension(LaneTree tree, Timeouts timeouts, long nowNanos) {
        this.tree = tree;
        periodNanos = timeouts.sessionTimeoutNanos();
        lastProgressNanos = nowNanos;
        lastFaultNanos = nowNanos;
        lastUsefulNanos = nowNanos;
        lastTimelyNanos = nowNanos;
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

    /**
     * Returns whether a tree with a stable root is paused and has had no timely output for five periods, while the correction is slower
     * than real time even without it. Call it after each {@link #checkSuspension}.
     *
     * @param isLate whether the output of the tree is late already at its head
     */
    boolean checkExpiry(LaneMessage.Demand demand, boolean isLate, long nowNanos) {
        if (!isLate && demand.timelyTreeIds().contains(tree.id())) {
            lastTimelyNanos = nowNanos;
        }
        if (lastUsefulNanos == nowNanos || pauseFrontier == Timestamps.BEGINNING) {
            pauseNanos = nowNanos;
            pauseFrontier = resultFrontier;
        }
        long elapsedNanos = nowNanos - pauseNanos;
        // If requested trees expired too, those of several queries would keep each other's corrections slow.
        return tree.hasStableRoot()
                && demand.isResultLate()
                && elapsedNanos > periodNanos
                && nowNanos - lastTimelyNanos > 5 * periodNanos
                && resultFrontier < Timestamps.add(pauseFrontier, elapsedNanos);
    }
}
