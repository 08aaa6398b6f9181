package org.australis.ingest.streams;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.schema.ClockSkew;
import org.australis.core.time.Timestamps;
import org.australis.ingest.StreamState;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.state.StreamProgress;

/**
 * How far the sites of some partitions have come in event time. No single site can move the {@linkplain #resolveTime
 * result} beyond the clock. A stream without a site counts as one. See journal/clock-skew.md.
 *
 * @param plausibleTime a statistic of the times that are at most the default skew ahead of the clock, each limited to the
 *     clock; BEGINNING if there are none
 * @param siteCount the sites that have a time
 * @param aheadTimes the time of each site that is ahead of the clock
 */
public record SiteTimes(long plausibleTime, int siteCount, List<Long> aheadTimes, long clockTime) {
    /** Returns whether {@code time} is too far ahead of the clock to be a correct reading, whatever the table admits. */
    static boolean isImplausible(long time, long clockTime) {
        return time > ClockSkew.DEFAULT.computeLimit(clockTime);
    }

    /** Summarizes the latest input of all streams. */
    static SiteTimes computeLatest(PartitionState state, long clockTime) {
        List<StreamProgress> streams = state.getStreams().stream()
                .filter(stream -> stream.getCoverage().getLastBoundary()
                        > stream.getDefinition().start())
                .toList();
        return summarizeStreams(state, streams, clockTime, SiteTimes::findMaximum);
    }

    /** Summarizes the boundaries of the active streams. */
    static SiteTimes computeActive(PartitionState state, long clockTime) {
        List<StreamProgress> streams = state.findStreams(StreamState.ACTIVE).stream()
                .mapToObj(state::getStream)
                .toList();
        return summarizeStreams(state, streams, clockTime, SiteTimes::findMedian);
    }

    /** Returns the value of {@code latest} for the results of {@link #computeLatest}. */
    public static long resolveLatest(List<SiteTimes> partitions) {
        return mergePartitions(partitions, findMaximum(partitions.stream().mapToLong(SiteTimes::plausibleTime)))
                .resolveTime();
    }

    static SiteTimes mergePartitions(List<SiteTimes> partitions, long plausibleTime) {
        return new SiteTimes(
                plausibleTime,
                partitions.stream().mapToInt(SiteTimes::siteCount).sum(),
                partitions.stream()
                        .flatMap(times -> times.aheadTimes().stream())
                        .toList(),
                partitions.stream().mapToLong(SiteTimes::clockTime).min().orElse(Timestamps.BEGINNING));
    }

    /** Returns the upper median of the finite times, or BEGINNING. */
    static long findMedian(LongStream times) {
        long[] sorted =
                times.filter(time -> time != Timestamps.BEGINNING).sorted().toArray();
        return sorted.length == 0 ? Timestamps.BEGINNING : sorted[sorted.length / 2];
    }

    /**
     * Returns the lower median of the sites that are ahead if they are several and the majority, as in simulated time.
     * Otherwise returns the plausible time, or the clock if all input is implausible.
     */
    long resolveTime() {
        if (aheadTimes.size() > 1 && aheadTimes.size() > siteCount / 2) {
            return aheadTimes.stream().sorted().toList().get((aheadTimes.size() - 1) / 2);
        }
        return isAllImplausible() ? clockTime : plausibleTime;
    }

    boolean isAllImplausible() {
        return plausibleTime == Timestamps.BEGINNING && !aheadTimes.isEmpty();
    }

    private static SiteTimes summarizeStreams(
            PartitionState state, List<StreamProgress> streams, long clockTime, ToLongFunction<LongStream> statistic) {
        List<Long> plausibleTimes = new ArrayList<>();
        Set<String> sites = new HashSet<>();
        Map<String, Long> aheadTimesBySite = new TreeMap<>();
        for (StreamProgress stream : streams) {
            long time = findFiniteBoundary(state, stream, clockTime);
            TableEntry.Stream definition = stream.getDefinition();
            String site = definition.site().isEmpty() ? definition.name() : definition.site();
            if (!isImplausible(time, clockTime)) {
                plausibleTimes.add(Math.min(time, clockTime));
            }
            if (time > definition.start()) {
                sites.add(site);
                if (time > clockTime) {
                    aheadTimesBySite.merge(site, time, Math::max);
                }
            }
        }
        return new SiteTimes(
                statistic.applyAsLong(plausibleTimes.stream().mapToLong(Long::longValue)),
                sites.size(),
                List.copyOf(aheadTimesBySite.values()),
                clockTime);
    }

    /** The state has the last finite boundary of an ended stream only as part of the partition's latest time. */
    private static long findFiniteBoundary(PartitionState state, StreamProgress stream, long clockTime) {
        long boundary = stream.getCoverage().getLastBoundary();
        return boundary == Timestamps.END && isImplausible(state.getLatestTime(), clockTime)
                ? stream.getRowsEnd()
                : Math.min(boundary, state.getLatestTime());
    }

    private static long findMaximum(LongStream times) {
        return times.reduce(Timestamps.BEGINNING, Math::max);
    }
}
