package org.australis.dataflow.chain;

import java.util.Comparator;
import java.util.List;
import org.australis.core.time.Timestamps;

/** Decides which trees a replica of the last stage uses, and when it requests another. */
final class DemandRule {
    /** Measures for how long a condition has held. */
    private final class Stopwatch {
        private long startNanos = Long.MAX_VALUE;

        boolean checkDuration(boolean holds, long minNanos) {
            long now = context.getNowNanos();
            startNanos = holds ? Math.min(startNanos, now) : Long.MAX_VALUE;
            return now - minNanos > startNanos;
        }
    }

    private final ChainContext context;
    private final long periodNanos;
    private final boolean hasLongLookback;
    private final Stopwatch blockage = new Stopwatch();
    private final Stopwatch candidateAge = new Stopwatch();
    private final Stopwatch missingHistory = new Stopwatch();

    /** Whether it has lacked a viable tree since it was last current. */
    private boolean hasLackedTree;

    private List<Route> lastCandidates = List.of();
    private long lastStableFrontier = Timestamps.BEGINNING;
    private long reportedFrontier = Timestamps.BEGINNING;
    private long nextReportNanos = Long.MIN_VALUE;

    DemandRule(ChainContext context) {
        this.context = context;
        periodNanos = context.endpoint().timeouts().sessionTimeoutNanos();
        hasLongLookback = context.hasLongLookback();
    }

    /** Keeps the best of {@code viableTrees}, and requests one on a best route of {@code offer} that none of them covers. */
    LaneMessage.Demand computeDemand(LaneMessage.Offer offer, List<LaneTree> viableTrees, long stableFrontier) {
        List<Route> routes = offer.routes();
        List<LaneTree> advancingTrees =
                viableTrees.stream().filter(tree -> tree.hasActiveHead(routes)).toList();
        boolean isBlocked = blockage.checkDuration(offer.timeliness() == Timeliness.BLOCKED, context.getSlackNanos());

        // All replicas choose the same head, and so share a tree.
        List<Route> candidates = routes.stream()
                .filter(route -> isBlocked && route.isMinimalAmong(routes))
                .filter(route ->
                        advancingTrees.stream().noneMatch(tree -> tree.route().coversRoute(route)))
                .sorted(Comparator.comparing(Route::headFragment).thenComparingInt(context::findChain))
                .limit(1)
                .toList();
        // A route that has just appeared may not have arrived through all producers yet.
        boolean isSettled = candidateAge.checkDuration(candidates.equals(lastCandidates), context.getSlackNanos());
        lastCandidates = candidates;
        List<Route> requests = candidates.stream()
                .filter(route -> route.isComplete() || isSettled)
                .toList();
        boolean isLate = offer.timeliness() != Timeliness.CURRENT;
        hasLackedTree = isLate && (hasLackedTree || !requests.isEmpty());
        boolean needsHistory = missingHistory.checkDuration(
                hasLongLookback
                        && isBlocked
                        && stableFrontier == lastStableFrontier
                        && routes.stream().anyMatch(Route::isComplete)
                        && advancingTrees.stream().noneMatch(LaneTree::hasStableRoot),
                periodNanos);
        lastStableFrontier = stableFrontier;
        if (isLate && context.getNowNanos() >= nextReportNanos) {
            nextReportNanos = context.getNowNanos() + periodNanos / 3;
            reportedFrontier = Timestamps.add(stableFrontier, 1);
        }
        return new LaneMessage.Demand(
                viableTrees.stream()
                        .filter(tree -> tree.route().isMinimalAmong(routes)
                                && advancingTrees.stream().noneMatch(other -> other.supersedesTree(tree)))
                        .map(LaneTree::id)
                        .sorted()
                        .toList(),
                requests,
                hasLackedTree,
                needsHistory,
                isLate ? reportedFrontier : Timestamps.BEGINNING);
    }
}
