package org.australis.dataflow.chain;

import java.util.Collections;
import java.util.List;

/**
 * Decides when a stage before the last requests a tree. After a chain was broken or has lost a fragment, the last stage will request one, but the route and
 * that request would each have to cross all stages first.
 */
final class EarlyRequestRule {
    private final ChainContext context;
    private final long periodNanos;
    private boolean hasRoute;

    /** When the route last appeared or disappeared. */
    private long changeNanos;

    /** Whether the route has returned after so long that the events of a tree may have expired. */
    private boolean hasReturned;

    private boolean hasCompleteRoute;

    /** When the last complete route disappeared. */
    private long lossNanos = Long.MIN_VALUE;

    EarlyRequestRule(ChainContext context) {
        this.context = context;
        periodNanos = context.endpoint().timeouts().sessionTimeoutNanos();
        changeNanos = context.getNowNanos();
    }

    /** Returns {@code consumerDemand}, with the requests that the last stage is about to make. */
    LaneMessage.Demand computeDemand(LaneMessage.Demand consumerDemand, ChainInputs.Summary inputs) {
        return consumerDemand
                .addDemand(LaneMessage.Demand.createRequest(listReturnedRoutes(consumerDemand, inputs)))
                .addDemand(LaneMessage.Demand.createRequest(listRoutesAfterLoss(inputs.routes())));
    }

    /** Returns the best of {@code routes} if this stage has just lost a producer. That may also return within the slack. */
    private List<Route> listRoutesAfterLoss(List<Route> routes) {
        boolean isComplete = routes.stream().anyMatch(Route::isComplete);
        lossNanos = hasCompleteRoute && !isComplete ? context.getNowNanos() : lossNanos;
        hasCompleteRoute = isComplete;
        long settledNanos = context.getNowNanos() - context.getSlackNanos();
        List<PlanFragment> producers =
                context.graph().listProducers(context.fragment().stage());
        return lossNanos > settledNanos || lossNanos < settledNanos - periodNanos / 2
                ? List.of()
                : context.selectPreferredRoute(routes.stream()
                        .filter(route -> route.isMinimalAmong(routes)
                                && !Collections.disjoint(route.omittedFragments(), producers)));
    }

    /** Returns the route that the last stage prefers, if that has just returned without a tree. */
    private List<Route> listReturnedRoutes(LaneMessage.Demand consumerDemand, ChainInputs.Summary inputs) {
        List<Route> preferredRoutes = inputs.routes().stream()
                .filter(route -> route.isComplete()
                        && route.headFragment().equals(PlanFragment.FIRST)
                        && context.findChain(route) == 0)
                .toList();
        long now = context.getNowNanos();
        if (hasRoute == preferredRoutes.isEmpty()) {
            hasRoute = !hasRoute;
            hasReturned = hasRoute
                    && now - changeNanos > periodNanos
                    && inputs.timeliness() == Timeliness.BLOCKED
                    && inputs.viableTreeIds().isEmpty();
            changeNanos = now;
        }
        // The tree pauses without a request until the last stage uses it, and a request of a whole period starts
        // another.
        hasReturned &= consumerDemand.usedTreeIds().isEmpty() && now - changeNanos < periodNanos / 2;
        return hasReturned ? preferredRoutes : List.of();
    }
}
