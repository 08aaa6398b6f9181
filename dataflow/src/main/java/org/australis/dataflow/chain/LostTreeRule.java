package org.australis.dataflow.chain;

import java.util.List;
import java.util.stream.Stream;

/**
 * Decides when a replica reports the trees that it can no longer join, for example after a restart. Their heads then start successors,
 * so that the history of a long lookback does not depend on the replica's peer alone.
 */
final class LostTreeRule {
    private final ChainContext context;
    private final boolean hasLongLookback;
    private final Stopwatch lossAge;

    /** They stay the same until the replica has the history again, so one that can follow no successor causes no further ones. */
    private List<Long> lostTreeIds = List.of();

    LostTreeRule(ChainContext context) {
        this.context = context;
        hasLongLookback = context.hasLongLookback();
        lossAge = new Stopwatch(context);
    }

    /**
     * Returns the report.
     *
     * @param hasHistory whether the replica's stable output is current, or it has the live output of a tree with a stable root
     * @param missedTrees those whose root its stable lane had passed
     */
    LaneMessage.Demand computeDemand(boolean hasHistory, ChainInputs inputs, List<LaneTree> missedTrees) {
        List<Long> treeIds = hasLongLookback && !hasHistory
                ? Stream.concat(
                                inputs.listExpiredTreeIds().stream(),
                                missedTrees.stream().map(LaneTree::id))
                        .toList()
                : List.of();
        boolean isLost = lossAge.checkDuration(!treeIds.isEmpty(), context.getSlackNanos());
        if (hasHistory || (isLost && lostTreeIds.isEmpty())) {
            lostTreeIds = treeIds;
        }
        return LaneMessage.Demand.createLossReport(lostTreeIds);
    }
}
