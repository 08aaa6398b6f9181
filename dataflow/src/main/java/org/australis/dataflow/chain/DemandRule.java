package org.australis.dataflow.chain;

import java.util.List;
import java.util.function.Function;
import org.australis.core.time.Timestamps;

/** Decides which trees a replica of the last stage uses, and when it requests another. */
final class DemandRule {
    private final ChainContext context;
    private final Function<LaneTree, FollowedLanes> lanesGetter;
    private final long periodNanos;
    private final boolean hasLongLookback;
    private final SlowdownDetector slowdown;
    private final Stopwatch blockage;
    private final Stopwatch candidateAge;
    private final Stopwatch routeAge;
    private final Stopwatch missingHistory;
    private final Stopwatch standstill;

    /** Whether it has needed a tree with a stable root since it was last current. */
    private boolean hasLackedHistory;

    private List<Route> lastCandidates = List.of();
    private long lastStableFrontier = Timestamps.BEGINNING;
    private long reportedFrontier = Timestamps.BEGINNING;
    private long nextReportNanos = Long.MIN_VALUE;

    DemandRule(ChainContext context, Function<LaneTree, FollowedLanes> lanesGetter) {
        this.lanesGetter = lanesGetter;
        this.context = context;
        periodNanos = context.endpoint().timeouts().sessionTimeoutNanos();
        slowdown = new SlowdownDetector(periodNanos);
        blockage = new Stopwatch(context);
        candidateAge = new Stopwatch(context);
        routeAge = new Stopwatch(context);
        missingHistory = new Stopwatch(context);
        standstill = new Stopwatch(context);
        hasLongLookback = context.hasLongLookback();
    }

    /** Keeps the best of {@code viableTrees}, and requests one on a best route of {@code offer} that none of them covers. */
    LaneMessage.Demand computeDemand(
            LaneMessage.Offer offer, List<LaneTree> viableTrees, List<LaneTree> lateTrees, long stableFrontier) {
        List<Route> routes = offer.routes();
        List<LaneTree> advancingTrees =
                viableTrees.stream().filter(tree -> tree.hasActiveHead(routes)).toList();
        // Output that follows a lagging source would never end a slowdown by becoming current.
        boolean isSlow = slowdown.checkSlowdown(offer.timeliness(), stableFrontier, context.getNowNanos())
                && !offer.hasSteadyLag();
        boolean isBlocked =
                blockage.checkDuration(offer.timeliness() == Timeliness.BLOCKED && !isSlow, context.getSlackNanos());

        List<Route> candidates = context.selectPreferredRoute(routes.stream()
                .filter(route -> isBlocked && route.isMinimalAmong(routes))
                .filter(route -> advancingTrees.stream()
                        .noneMatch(tree -> tree.route().coversRoute(route)
                                && !lanesGetter.apply(tree).isCatchingUp())));
        // A route that has just appeared may not have arrived through all producers yet.
        boolean isSettled = candidateAge.checkDuration(candidates.equals(lastCandidates), context.getSlackNanos());
        lastCandidates = candidates;
        // After a split, that of the first chain is about to follow, and earlier stages have already requested its
        // tree.
        boolean hasOldRoute =
                routeAge.checkDuration(routes.stream().anyMatch(Route::isComplete), context.getSlackNanos());
        List<Route> requests = candidates.stream()
                .filter(route -> isSettled || (route.isComplete() && (hasOldRoute || context.findChain(route) == 0)))
                .toList();
        boolean isLate = offer.timeliness() != Timeliness.CURRENT;
        boolean lacksHistory = hasLongLookback
                && isBlocked
                && routes.stream().anyMatch(Route::isComplete)
                && advancingTrees.stream().noneMatch(LaneTree::hasStableRoot);
        boolean needsHistory = missingHistory.checkDuration(lacksHistory, periodNanos);
        boolean isStandingStill =
                standstill.checkDuration(lacksHistory && stableFrontier == lastStableFrontier, periodNanos);
        lastStableFrontier = stableFrontier;
        hasLackedHistory = isLate && (hasLackedHistory || isStandingStill);
        if (isLate && context.getNowNanos() >= nextReportNanos) {
            nextReportNanos = context.getNowNanos() + periodNanos / 3;
            reportedFrontier = Timestamps.add(stableFrontier, 1);
        }
        List<LaneTree> usedTrees = viableTrees.stream()
                .filter(tree -> tree.route().isMinimalAmong(routes)
                        && advancingTrees.stream().noneMatch(other -> canReplace(other, tree)))
                .toList();
        return new LaneMessage.Demand(
                usedTrees.stream().map(LaneTree::id).toList(),
                usedTrees.stream()
                        .filter(tree -> !lateTrees.contains(tree))
                        .map(LaneTree::id)
                        .toList(),
                List.of(),
                requests,
                hasLackedHistory,
                needsHistory,
                false,
                isLate ? reportedFrontier : Timestamps.BEGINNING);
    }

    /** A new tree first warms up, and meanwhile the output of the previous one must continue. */
    private boolean canReplace(LaneTree replacement, LaneTree tree) {
        return replacement.supersedesTree(tree)
                && !lanesGetter.apply(replacement).isCatchingUp()
                && lanesGetter.apply(replacement).getFrontier()
                        >= lanesGetter.apply(tree).getFrontier();
    }
}
