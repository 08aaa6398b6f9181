package org.australis.dataflow.chain;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.step.LoopBudget;
import org.australis.dataflow.step.StepResources;
import org.australis.transport.Endpoint;

/** What the parts of one {@link ChainMember} share. {@code updateRequester} schedules its next update. */
record ChainContext(
        Endpoint endpoint,
        StepResources resources,
        LoopBudget loopBudget,
        EventLog.Memory logMemory,
        DeployedQuery query,
        PlanGraph graph,
        PlanFragment fragment,
        Runnable updateRequester) {
    long getNowNanos() {
        return endpoint.monotonicNanos();
    }

    /** Returns how long a tree may take to reach a stage on all paths, and to find its root there, before another is requested. */
    long getSlackNanos() {
        return Math.min(
                endpoint.timeouts().failureTimeoutNanos(), query.getEntry().maxDelayNanos() / 10);
    }

    /** Returns the longest outage after which a consumer can continue a tree. */
    long getRetentionNanos() {
        return 5 * endpoint.timeouts().sessionTimeoutNanos();
    }

    /** Returns the index of the head of {@code route} among the replicas of its fragment. */
    int findChain(Route route) {
        return findChain(route.headFragment(), route.headNode());
    }

    /** Returns the index of {@code node} among the replicas of {@code replicatedFragment}. */
    int findChain(PlanFragment replicatedFragment, String node) {
        return query.getReplicas(replicatedFragment.stage(), replicatedFragment.partition())
                .indexOf(node);
    }

    /** Returns at most one of {@code routes}. All replicas choose the same head, and so share a tree. */
    List<Route> selectPreferredRoute(Stream<Route> routes) {
        return routes.sorted(Comparator.comparing(Route::headFragment).thenComparingInt(this::findChain))
                .limit(1)
                .toList();
    }

    boolean isOwnChain(Route route) {
        return findChain(route) == findChain(fragment, endpoint.name());
    }

    /** Returns whether a tree with an empty root lacks input that affects its output. */
    boolean hasLongLookback() {
        return IntStream.range(0, graph.plan().scans().size())
                .anyMatch(scan -> graph.computeLookback(scan) > getRetentionNanos());
    }

    boolean isLastStage() {
        return fragment.stage() == graph.plan().stages().size() - 1;
    }

    FragmentId toFragmentId(PlanFragment other) {
        return new FragmentId(query.getEntry().id(), other.stage(), other.partition());
    }

    void requestUpdate() {
        updateRequester.run();
    }
}
