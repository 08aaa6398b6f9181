package org.australis.lab.skywatch.run;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.australis.core.time.Span;
import org.australis.lab.skywatch.check.Outage;
import org.australis.lab.skywatch.check.Reachability;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.reference.SkyWatchInput;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.jspecify.annotations.Nullable;

/**
 * What was observed during a run, apart from the events of the subscriptions. Times are wall-clock nanoseconds.
 *
 * @param faultSpan from the first fault to the end of the last; empty, at the end of the input, if there was none
 * @param outage the network fault, if the scenario has one
 * @param exitedNodes the nodes that were not running at the end
 * @param isDeployed whether the nodes ran on other machines, so that only their metrics were observed
 */
public record RunRecord(
        RunOptions options,
        SkyWatchInput input,
        Placement placement,

        Span faultSpan,
        @Nullable Outage outage,
        LoadFigures load,
        Resources resources,
        List<String> exitedNodes,
        boolean isDeployed) {
    /**
     * The samples and logs of resource use.
     *
     * @param steady taken halfway through the warm-up, when most code has been compiled
     * @param faultStart taken at the end of the healthy load
     */
    public record Resources(
            ResourceSample start,
            ResourceSample steady,
            ResourceSample faultStart,
            ResourceSample end,
            long peakDiskBytes,
            List<GcPause> gcPauses,
            MetricHistory metrics) {
        /** Combines disjoint sets of processes that were sampled at the same times. */
        public Resources add(Resources other) {
            return new Resources(
                    start.add(other.start),
                    steady.add(other.steady),
                    faultStart.add(other.faultStart),
                    end.add(other.end),
                    peakDiskBytes + other.peakDiskBytes,
                    Stream.concat(gcPauses.stream(), other.gcPauses.stream()).toList(),
                    metrics.merge(other.metrics));
        }
    }

    /** Returns what the outage hid from a subscription, if there was an outage. */
    public Optional<Reachability> findReachability(SubscriptionHistory subscription) {
        SkyWatchQuery query = subscription.getQuery();
        return Optional.ofNullable(outage)
                .map(fault -> Reachability.compute(
                        fault, query, subscription.getRegionIndex(), placement.listReplicaRegions(query.name())));
    }
}
