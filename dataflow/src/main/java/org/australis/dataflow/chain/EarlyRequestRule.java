package org.australis.dataflow.chain;

import java.util.List;

/**
 * Decides when a stage before the last requests a tree. After a chain was broken, the last stage will request one, but the route and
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

    EarlyRequestRule(ChainContext context) {
        this.context = context;
        periodNanos = context.endpoint().timeouts().sessionTimeoutNanos();
        changeNanos = context.getNowNanos();
    }

    /** Returns {@code consumerDemand}, with a request if the route that the last stage prefers has just returned without a tree. */
    LaneMessage.Demand computeDemand(LaneMessage.Demand consumerDemand, ChainInputs.Summary inputs) {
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
        return hasReturned
                ? consumerDemand.addDemand(LaneMessage.Demand.createRequest(preferredRoutes))
                : consumerDemand;
    }
}
