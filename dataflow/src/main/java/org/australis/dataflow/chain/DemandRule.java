package org.australis.dataflow.chain;

import java.util.List;

/** Decides which trees a replica of the last stage needs while its stable output is not current. */
final class DemandRule {
    private DemandRule() {}

    /** Keeps the best of {@code viableTrees}. With {@code allowsRequests}, it requests one on each best route that none of them covers. */
    static LaneMessage.Demand computeDemand(List<Route> routes, List<LaneTree> viableTrees, boolean allowsRequests) {
        // A head without a route has no input, or has left the role to an earlier fragment.
        List<LaneTree> advancingTrees = viableTrees.stream()
                .filter(tree -> routes.stream().anyMatch(tree.route()::hasSameHead))
                .toList();
        return new LaneMessage.Demand(
                viableTrees.stream()
                        .filter(tree -> tree.route().isMinimalAmong(routes)
                                && advancingTrees.stream().noneMatch(other -> other.supersedesTree(tree)))
                        .map(LaneTree::id)
                        .toList(),
                routes.stream()
                        .filter(route -> allowsRequests
                                && advancingTrees.stream()
                                        .noneMatch(tree -> tree.route().coversRoute(route))
                                && route.isMinimalAmong(routes))
                        .toList());
    }
}
