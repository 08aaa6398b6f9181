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
 * @param hasChain whether the subscriber can reach a replica of every fragment. If not, only a fallback head can serve it.
 */
public record Reachability(Outage outage, SkyWatchQuery query, List<Integer> unreachableRegions, boolean hasChain) {
    /** A fallback head has output this long after the cut. */
    public static final long FALLBACK_START_NANOS = 5 * Timestamps.SECOND;

    /** A fallback head reads at least this much input from before the cut, if it can affect the output. */
    private static final long MIN_FALLBACK_HISTORY = 7 * Timestamps.SECOND;

    /** {@code replicaRegions} has, for each fragment of the query, the regions of its replicas. */
    public static Reachability compute(
            Outage outage, SkyWatchQuery query, int subscriberRegion, Collection<List<Integer>> replicaRegions) {
        Predicate<Integer> isConnected = region -> outage.areConnected(subscriberRegion, region);
        boolean hasChain =
                replicaRegions.stream().allMatch(regions -> regions.stream().anyMatch(isConnected));
        List<Integer> unreachableRegions = query.regionIndexes().stream()
                .filter(region -> !(hasChain || query.allowsFallback())
                        || outage.sourcesDisconnected()
                        || !isConnected.test(region))
                .toList();
        return new Reachability(outage, query, unreachableRegions, hasChain);
    }

    public boolean hasInput() {
        return !unreachableRegions.equals(query.regionIndexes());
    }

    public boolean needsFallbackHead() {
        return hasInput() && !hasChain;
    }

    /** Returns the views over which the required rows are defined, besides the complete one. */
    public List<InputView> listViews() {
        return needsFallbackHead()
                ? List.of(createSmallestView(), createLargestViewBeforeHealing(), createSmallestFallbackView())
                : List.of(createSmallestView(), createLargestViewBeforeHealing());
    }

    /** The least input that a chain may answer the subscriber from: the live data after healing of the streams that it could not deliver. */
    InputView createSmallestView() {
        return createView(
                hasChain ? unreachableRegions : query.regionIndexes(),
                Timestamps.BEGINNING,
                outage.healEnd() + outage.inFlightNanos());
    }

    /** The least input that a fallback head may answer from: the subscriber's side, from shortly before the cut. */
    InputView createSmallestFallbackView() {
        return new InputView(
                outage.cutStart() - MIN_FALLBACK_HISTORY, unreachableRegions, Timestamps.BEGINNING, Timestamps.END);
    }

    /** The most input that can reach the subscriber before healing: the cut-off streams up to the cut. */
    InputView createLargestViewBeforeHealing() {
        return createView(unreachableRegions, outage.cutEnd(), Timestamps.END);
    }

    private static InputView createView(List<Integer> absentRegions, long from, long to) {
        return absentRegions.isEmpty() ? InputView.COMPLETE : new InputView(absentRegions, from, to);
    }
}
