package org.australis.dataflow.chain;

import java.util.Comparator;
import java.util.List;
import org.australis.core.time.Timestamps;

/** Decides which trees one replica runs, and what it demands from its producers. */
final class DemandRule {
    private final ChainContext context;
    private long blockedSinceNanos = Long.MAX_VALUE;

/** Since when all routes have omissions. */
private long omissionSinceNanos = Long.MAX_VALUE;

    /** Whether it has lacked a viable tree since it was last current. */
    private boolean hasLackedTree;

    private long reportedFrontier = Timestamps.BEGINNING;
    private long nextReportNanos = Long.MIN_VALUE;

    DemandRule(ChainContext context) {
        this.context = context;
    }

    /** Returns whether the head of {@code tree} and this replica have the same index among the replicas of their fragments. */
    boolean isOwnChain(LaneTree tree) {
        return findChain(tree.route().headFragment(), tree.route().headNode())
                == findChain(context.fragment(), context.endpoint().name());
    }

    /**
     * Returns the replica's own demand, given its {@code offer} with {@code viableTrees}. The last stage keeps the best of them, and
     * requests one on a best route that none of them covers.
     */
    LaneMessage.Demand computeDemand(
            LaneMessage.Offer offer, List<LaneTree> viableTrees, boolean hasDividedProducers, long stableFrontier) {
        long now = context.getNowNanos();
        blockedSinceNanos =
                offer.timeliness() == Timeliness.BLOCKED ? Math.min(blockedSinceNanos, now) : Long.MAX_VALUE;
        List<Route> routes = offer.routes();
omissionSinceNanos = !routes.isEmpty() && routes.stream().noneMatch(route -> route.omittedFragments().isEmpty()) ? Math.min(omissionSinceNanos, now) : Long.MAX_VALUE;
if (offer.timeliness() == Timeliness.CURRENT || !context.isLastStage()) {
            hasLackedTree = false;
            return new LaneMessage.Demand(List.of(), List.of(), hasDividedProducers, Timestamps.BEGINNING);
        }

        
        List<LaneTree> advancingTrees =
                viableTrees.stream().filter(tree -> tree.hasActiveHead(routes)).toList();
        List<Route> requests = routes.stream()
                .filter(route -> now - context.getSlackNanos() > blockedSinceNanos
                        && (route.omittedFragments().isEmpty() || now - context.getSlackNanos() > omissionSinceNanos) && route.isMinimalAmong(routes) && advancingTrees.stream().noneMatch(tree -> tree.route().coversRoute(route)))
                .sorted(Comparator.comparing(Route::headFragment).thenComparing(Route::headNode))
                .limit(1)
                .toList();
        hasLackedTree |= !requests.isEmpty();

        if (now >= nextReportNanos) {
            nextReportNanos = now + context.endpoint().timeouts().sessionTimeoutNanos() / 3;
            reportedFrontier = stableFrontier;
        }
        return new LaneMessage.Demand(
                viableTrees.stream()
                        .filter(tree -> tree.route().isMinimalAmong(routes)
                                && advancingTrees.stream().noneMatch(other -> other.supersedesTree(tree)))
                        .map(LaneTree::id)
                        .toList(),
                requests,
                hasDividedProducers || hasLackedTree,
                reportedFrontier);
    }

    private int findChain(PlanFragment fragment, String node) {
        return context.query()
                .getReplicas(fragment.stage(), fragment.partition())
                .indexOf(node);
    }
}
