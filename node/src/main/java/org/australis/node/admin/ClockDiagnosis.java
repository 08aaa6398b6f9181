package org.australis.node.admin;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.Blocker;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.australis.protocol.feed.MissingInput;

/**
 * Finds the sites whose time is ahead of the cluster's clock. Where their input is refused, they are missing. Where it is
 * admitted, its deadlines make all other sites look missing.
 */
final class ClockDiagnosis {
    private final QueryEntry query;
    private final StreamSummary streams;
    /** The streams whose admitted input has taken the query's output ahead of the clock. */
    private final List<StreamStatus> aheadStreams;

    /** {@code liveFrontier} is that of the query's output. */
    ClockDiagnosis(QueryEntry query, StreamSummary streams, long liveFrontier) {
        this.query = query;
        this.streams = streams;
        QueryPlan plan = query.plan();
        // Versions are dated ahead on purpose.
        Set<String> tables = IntStream.range(0, plan.scans().size())
                .filter(scan -> !plan.readsVersions(new QueryPlan.StageInput(true, scan)))
                .mapToObj(scan -> plan.scans().get(scan).table())
                .collect(Collectors.toSet());
        aheadStreams = streams.getStreamsBeyondClock().stream()
                .filter(stream -> tables.contains(stream.table()))
                .filter(stream ->
                        Math.min(stream.liveFrontier(), liveFrontier) > stream.clockTime() + query.maxDelayNanos() / 2)
                .toList();
    }

    /** Returns whether a clock explains every absent site of {@code input}. */
    boolean explainsInput(MissingInput input) {
        List<StreamStatus> absentStreams = listSlowestAbsentStreams(input);
        return !absentStreams.isEmpty() && absentStreams.stream().allMatch(this::explainsStream);
    }

    /** Returns whether a stream is absent because it is refused, or only because another one is ahead. */
    boolean explainsStream(StreamStatus stream) {
        return StreamSummary.isRefused(stream)
                || (!aheadStreams.isEmpty() && stream.liveFrontier() >= stream.clockTime() - query.maxDelayNanos());
    }

    /** Returns one blocker for each partition with sites that are ahead. */
    List<Blocker> listBlockers(List<MissingInput> missing) {
        boolean hasAbsentStream = missing.stream()
                .anyMatch(input -> !listSlowestAbsentStreams(input).isEmpty());
        long since = missing.stream().mapToLong(MissingInput::since).min().orElse(Timestamps.BEGINNING);
        Map<String, List<StreamStatus>> streamsByPartition = Stream.concat(
                        missing.stream()
                                .flatMap(input -> selectAbsentStreams(input, streams.getRefusedStreams()).stream()),
                        aheadStreams.stream().filter(_ -> hasAbsentStream))
                .collect(Collectors.groupingBy(
                        stream -> stream.table() + "@" + stream.region(), TreeMap::new, Collectors.toList()));
        return streamsByPartition.values().stream()
                .map(group -> createBlocker(group, since))
                .toList();
    }

    private static Blocker createBlocker(List<StreamStatus> group, long since) {
        ToLongFunction<StreamStatus> getTime = stream -> Math.max(stream.refusedTime(), stream.liveFrontier());
        StreamStatus latest =
                group.stream().max(Comparator.comparingLong(getTime)).orElseThrow();
        return new Blocker(
                new MissingInput(
                        MissingInput.Cause.ABSENT,
                        latest.table(),
                        latest.region(),
                        group.stream().map(SiteMatcher::getSite).distinct().toList(),
                        "",
                        since),
                Blocker.Cause.CLOCK_AHEAD,
                "its boundary is " + Timestamps.format(getTime.applyAsLong(latest)) + ", but the cluster's clock is "
                        + Timestamps.format(latest.clockTime())
                        + (StreamSummary.isRefused(latest)
                                ? ", so max_clock_skew admits no input"
                                : ", so the other sites seem late"));
    }

    private List<StreamStatus> listSlowestAbsentStreams(MissingInput input) {
        return selectAbsentStreams(input, streams.listSlowestStreams(new PartitionId(input.table(), input.region())));
    }

    private static List<StreamStatus> selectAbsentStreams(MissingInput input, List<StreamStatus> candidates) {
        SiteMatcher sites = new SiteMatcher(input);
        return candidates.stream()
                .filter(stream -> input.cause() == MissingInput.Cause.ABSENT
                        && stream.table().equals(input.table())
                        && stream.region().equals(input.region())
                        && sites.coversStream(stream))
                .toList();
    }
}
