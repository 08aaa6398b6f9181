package org.australis.ingest.streams;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.ingest.StreamState;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.source.Term;
import org.jspecify.annotations.Nullable;

/** The calls to the members of a partition. All are idempotent, and fail with UNAVAILABLE on the wrong member. */
public final class StreamMethods {
    /** Any member answers. */
    public static final RpcMethod<DescribeRequest, Description> DESCRIBE =
            new RpcMethod<>("ingest_describe", DescribeRequest.class, Description.class);

    /** Any member answers. */
    public static final RpcMethod<PartitionId, Progress> GET_PROGRESS =
            new RpcMethod<>("ingest_get_progress", PartitionId.class, Progress.class);

    /** Any member answers. */
    public static final RpcMethod<PartitionId, Boundaries> GET_BOUNDARIES =
            new RpcMethod<>("ingest_get_boundaries", PartitionId.class, Boundaries.class);

    /** Any member answers with the time from which it has all rows. */
    public static final RpcMethod<RetentionRequest, Long> GET_RETAINED_FROM =
            new RpcMethod<>("ingest_get_retained_from", RetentionRequest.class, Long.class);

    /** Has the outcome that {@link #FENCE} would have, but logs nothing, and so delays no query. */
    public static final RpcMethod<FenceRequest, FenceResult> PROBE_FENCE =
            new RpcMethod<>("ingest_probe_fence", FenceRequest.class, FenceResult.class);

    public static final RpcMethod<FenceRequest, FenceResult> FENCE =
            new RpcMethod<>("ingest_fence", FenceRequest.class, FenceResult.class);

    public static final RpcMethod<StateRequest, StateVersion> GET_STATE_VERSION =
            new RpcMethod<>("ingest_get_state_version", StateRequest.class, StateVersion.class);
    public static final RpcMethod<StateRequest, ClosedStreams> CHANGE_STATE =
            new RpcMethod<>("ingest_change_state", StateRequest.class, ClosedStreams.class);
    public static final RpcMethod<StateRequest, ClosedStreams> LIST_CLOSED =
            new RpcMethod<>("ingest_list_closed", StateRequest.class, ClosedStreams.class);
    public static final RpcMethod<StateRequest, Holes> LIST_HOLES =
            new RpcMethod<>("ingest_list_holes", StateRequest.class, Holes.class);

    /** Abandons the parts of the listed spans that are still absent, so a delayed request affects no later hole. */
    public static final RpcMethod<Holes, Holes> ABANDON_HOLES =
            new RpcMethod<>("ingest_abandon_holes", Holes.class, Holes.class);

    /** Any holder answers. */
    public static final RpcMethod<PartitionId, Boolean> FORCE_TRUST =
            new RpcMethod<>("ingest_force_trust", PartitionId.class, Boolean.class);

    /** Opens a restored copy that waits to compare its log with silent members. The result is whether the node had such a copy. */
    public static final RpcMethod<PartitionId, Boolean> STOP_LOG_CHECK =
            new RpcMethod<>("ingest_stop_log_check", PartitionId.class, Boolean.class);

    private StreamMethods() {}

    /** Streams with the same state and committed spans. {@code firstHole} is null without a hole, and {@code rowsEnd} is the latest of theirs. */
    public record ProgressGroup(
            List<String> names,
            String state,
            long committedFrontier,
            @Nullable Span firstHole,
            long rowsEnd) {}

    /**
     * A lower bound of what a partition has committed. A stream is paused only if it provably has no committed rows beyond its frontier.
     * Most streams advance together, so it is far smaller than a {@link Description}.
     */
    public record Progress(List<ProgressGroup> groups) {
        static Progress fromDescription(Description description, Predicate<String> mayBeResumed) {
            Function<ClusterStatus.StreamStatus, String> stateResolver = stream ->
                    stream.state().equals("paused") && mayBeResumed.test(stream.name()) ? "active" : stream.state();
            return new Progress(description.streams().stream()
                    .collect(Collectors.groupingBy(
                            stream -> List.of(
                                    stateResolver.apply(stream), stream.committedFrontier(), stream.laterSpans()),
                            LinkedHashMap::new,
                            Collectors.toList()))
                    .values()
                    .stream()
                    .map(streams -> new ProgressGroup(
                            streams.stream()
                                    .map(ClusterStatus.StreamStatus::name)
                                    .toList(),
                            stateResolver.apply(streams.getFirst()),
                            streams.getFirst().committedFrontier(),
                            streams.getFirst().listHoles().stream().findFirst().orElse(null),
                            streams.stream()
                                    .mapToLong(ClusterStatus.StreamStatus::rowsEnd)
                                    .max()
                                    .orElseThrow()))
                    .toList());
        }

        /** A stream whose creation is not committed counts with its start. */
        long findSlowestFrontier(List<TableEntry.Stream> streams) {
            Map<String, Long> frontiersByName = new HashMap<>();
            groups.forEach(
                    group -> group.names().forEach(name -> frontiersByName.put(name, group.committedFrontier())));
            return streams.stream()
                    .mapToLong(stream -> frontiersByName.getOrDefault(stream.name(), stream.start()))
                    .reduce(Timestamps.END, Math::min);
        }
    }

    /** The request of {@link #DESCRIBE}. With {@code includeStreams}, the member first waits for the commit of its log, for up to a second. */
    public record DescribeRequest(PartitionId id, boolean includeStreams) {}

    /** The request of {@link #GET_RETAINED_FROM}. It fails with UNAVAILABLE at a node that has not applied {@code minCatalogVersion}. */
    public record RetentionRequest(PartitionId id, long minCatalogVersion) {}

    /**
     * One member's view of a partition.
     *
     * @param isConfirmed whether {@code streams} includes all that was committed before the request. Otherwise it is a lower bound.
     */
    public record Description(SiteTimes latest, List<ClusterStatus.StreamStatus> streams, boolean isConfirmed) {}

    /**
     * What paused streams follow.
     *
     * @param active null if no stream is active
     * @param activeBoundaries the last boundary of each active stream, by name
     * @param rowsEnds a time after every row of each other stream, by name
     */
    public record Boundaries(
            SiteTimes latest,
            @Nullable SiteTimes active,
            Map<String, Long> activeBoundaries,
            Map<String, Long> rowsEnds) {}

    /** Commits a fence. */
    public record FenceRequest(PartitionId id, long membershipVersion) {}

    /**
     * A committed fence, with the streams of the log.
     *
     * @param time no scan of the partition advances its stable output beyond it until the fence is resolved
     */
    public record FenceResult(String region, long time, SiteTimes latest, List<FencedStream> streams) {}

    /**
     * A stream at a fence.
     *
     * @param limit unless the stream was closed, no consumer of it has stable output after this time until the fence is resolved
     * @param rowsEnd a time after every row
     */
    public record FencedStream(TableEntry.Stream definition, boolean closed, long limit, long rowsEnd) {}

    /** A primary's term, the version of each requested stream, and whether a restore makes the primary refuse input. */
    public record StateVersion(Term term, Map<String, StreamVersion> versionsByStream, boolean isHeld) {}

    /**
     * What a statement on one stream depends on.
     *
     * @param changeCount the number of pauses and resumptions, including those that have changed nothing
     * @param holesEnd the end of the last hole, or {@code Timestamps.BEGINNING}
     */
    public record StreamVersion(StreamState state, long changeCount, long holesEnd) {}

    /**
     * Changes the state of streams. With no state, it only waits until their creation is committed.
     *
     * @param version a change fails with CONFLICT if the term has changed, or another change has named one of {@code streams}, since then
     */
    public record StateRequest(
            PartitionId id,
            List<TableEntry.Stream> streams,
            @Nullable StreamState state,
            @Nullable StateVersion version) {}

    /** Spans that are or were absent before the last boundary of a stream. Each requested stream has an entry. */
    public record Holes(PartitionId id, Map<String, List<Span>> spansByStream) {}

    /** The names of the requested streams that are closed. */
    public record ClosedStreams(List<String> names) {}
}
