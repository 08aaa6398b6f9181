package org.australis.lab.skywatch.check;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.reference.InputView;
import org.australis.lab.skywatch.workload.SkyWatchQuery;

/**
 * What an outage hides from one subscription.
 *
 * @param unreachableRegions the regions that the query reads and whose streams do not reach the subscriber
 * @param hasChain whether the subscriber can reach a replica of every fragment. If not, no stream is reachable.
 */
public record Reachability(Outage outage, List<Integer> unreachableRegions, boolean hasChain) {
    /** {@code replicaRegions} has, for each fragment of the query, the regions of its replicas. */
    public static Reachability compute(
            Outage outage, SkyWatchQuery query, int subscriberRegion, Collection<List<Integer>> replicaRegions) {
        Predicate<Integer> isConnected = region -> outage.areConnected(subscriberRegion, region);
        boolean hasChain =
                replicaRegions.stream().allMatch(regions -> regions.stream().anyMatch(isConnected));
        List<Integer> unreachableRegions = query.regionIndexes().stream()
                .filter(region -> !hasChain || outage.sourcesDisconnected() || !isConnected.test(region))
                .toList();
        return new Reachability(outage, unreachableRegions, hasChain);
    }

    /** The least input that the subscriber may be answered from: the cut-off streams' live data after healing only. */
    public InputView createSmallestView() {
        return createView(Timestamps.BEGINNING, outage.healEnd() + outage.inFlightNanos());
    }

    /** The most input that can reach the subscriber before healing: the cut-off streams up to the cut. */
    public InputView createLargestViewBeforeHealing() {
        return createView(outage.cutEnd(), Timestamps.END);
    }

    private InputView createView(long from, long to) {
        return unreachableRegions.isEmpty() ? InputView.COMPLETE : new InputView(unreachableRegions, from, to);
    }
}
