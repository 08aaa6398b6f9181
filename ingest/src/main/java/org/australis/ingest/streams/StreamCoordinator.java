package org.australis.ingest.streams;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.ingest.StreamState;
import org.australis.ingest.admission.SourceGateway;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.replication.CopyState;
import org.australis.ingest.replication.Member;
import org.australis.ingest.replication.Primary;
import org.australis.ingest.state.Coverage;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.state.StreamProgress;
import org.australis.ingest.state.StreamSpan;
import org.australis.ingest.store.PartitionStore;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.source.PendingSpan;
import org.australis.protocol.source.Term;
import org.jspecify.annotations.Nullable;

/** Serves {@link StreamMethods} on one member. */
public final class StreamCoordinator {
    private final Member member;
    private final PartitionStore store;
    private final SourceGateway gateway;
    private final IntToLongFunction getRefusedTime;

    public StreamCoordinator(Member member, SourceGateway gateway, IntToLongFunction getRefusedTime) {
        this.getRefusedTime = getRefusedTime;
        this.gateway = gateway;
        this.member = member;
        this.store = member.getStore();
    }

    public CompletableFuture<StreamMethods.Description> describe(StreamMethods.DescribeRequest request) {
        return request.includeStreams()
                ? member.confirmCommittedState().thenApply(isConfirmed -> createDescription(request, isConfirmed))
                : CompletableFuture.completedFuture(createDescription(request, false));
    }

    public CompletableFuture<StreamMethods.Progress> getProgress(PartitionId id) {
        return CompletableFuture.completedFuture(StreamMethods.Progress.fromDescription(
                createDescription(new StreamMethods.DescribeRequest(id, true), false), this::mayBeResumed));
    }

    /** Returns whether the partition may have committed a RESUME of the stream that the committed state of this member lacks. */
    private boolean mayBeResumed(String name) {
        int index = store.getCommitted().findStreamIndex(name);
        StreamProgress logged = store.getLogged().getStream(index);
        return !member.hasAllCommittedEntries()
                || logged.isRestored()
                || logged.getStateChangeCount()
                        != store.getCommitted().getStream(index).getStateChangeCount();
    }

    private StreamMethods.Description createDescription(StreamMethods.DescribeRequest request, boolean isConfirmed) {
        PartitionState committed = store.getCommitted();
        // The status of a standby may be old. A source can resume from it, but a statement must not use its times.
        requireCopy(request.includeStreams() ? member.acceptsOffers() : member.isMember());
        long clockTime = member.getClocks().getMedianTime();
        long syncNanos = member.getMaxSyncNanos();
        // A source may read the frontiers before a primary has logged the restore time.
        long minRestoreTime = member.getCopyState() == CopyState.CURRENT
                ? Timestamps.BEGINNING
                : LogEntry.Restore.createAt(clockTime, store.getColumns().getTable())
                        .time();
        List<ClusterStatus.StreamStatus> statuses = new ArrayList<>();
        for (int index = 0;
                request.includeStreams() && index < committed.getStreams().size();
                index++) {
            StreamProgress stream = committed.getStream(index);
            TableEntry.Stream definition = stream.getDefinition();
            statuses.add(new ClusterStatus.StreamStatus(
                    request.id().table(),
                    definition.name(),
                    definition.site(),
                    definition.region(),
                    stream.getState().name().toLowerCase(Locale.ROOT),
                    stream.getCoverage().getFrontier(),
                    store.getView().getStreams().get(index).getLiveFrontier(),
                    stream.getAbandonedSpans().toList(),
                    stream.getCoverage().intersect(stream.getCoverage().getFrontier(), Timestamps.END),
                    store.getView().getHoleIdleNanos(index),
                    gateway.isSourceConnected(index),
                    syncNanos,
                    clockTime,
                    getRefusedTime.applyAsLong(index),
                    stream.getRowsEnd(),
                    Math.max(minRestoreTime, stream.getRestoreTime())));
        }
        return new StreamMethods.Description(
                SiteTimes.computeLatest(store.getLogged(), clockTime), statuses, isConfirmed);
    }

    public CompletableFuture<Long> getRetainedFrom(StreamMethods.RetentionRequest request, long catalogVersion) {
        requireCopy();
        if (catalogVersion < request.minCatalogVersion()) {
            throw createUnavailableError("the node has not applied catalog version " + request.minCatalogVersion());
        }
        return CompletableFuture.completedFuture(store.getView().getRetainedFrom());
    }

    public CompletableFuture<StreamMethods.Boundaries> getBoundaries() {
        requireCopy();
        return CompletableFuture.completedFuture(PauseFiller.computeBoundaries(
                store.getLogged(), member.getClocks().getMedianTime()));
    }

    private void requireCopy() {
        requireCopy(member.isMember());
    }

    private void requireCopy(boolean hasRole) {
        if (!hasRole || store.getCommitted().getStreams().isEmpty()) {
            throw createUnavailableError("the node has no copy");
        }
        if (member.getCopyState() == CopyState.RESTORED) {
            // A source would take the frontiers for current ones.
            throw createUnavailableError("the node's copy is from a backup, and has not caught up");
        }
    }

    public CompletableFuture<StreamMethods.FenceResult> probeFence(StreamMethods.FenceRequest request) {
        PartitionState logged = store.getLogged();
        return describeFence(
                getPrimaryForFence(),
                request,
                new PartitionState.Fence(
                        request.membershipVersion(),
                        logged.computeCompleteTime(),
                        logged.findStreams(StreamState.CLOSED)));
    }

    private Primary getPrimaryForFence() {
        // A region with active streams may be cut off with its sources, and then keeps its members.
        if (store.getCommitted().findStreams(StreamState.ACTIVE).isEmpty()) {
            member.recordDemand();
        }
        return getPrimary();
    }

    public CompletableFuture<StreamMethods.FenceResult> commitFence(StreamMethods.FenceRequest request) {
        Primary primary = getPrimaryForFence();
        if (findFence(request.membershipVersion()) == null) {
            primary.append(new LogEntry.Fence(request.membershipVersion()));
        }
        return describeFence(primary, request, Objects.requireNonNull(findFence(request.membershipVersion())));
    }

    /** Completes once everything that is logged has been committed. */
    private CompletableFuture<StreamMethods.FenceResult> describeFence(
            Primary primary, StreamMethods.FenceRequest request, PartitionState.Fence fence) {
        PartitionState logged = store.getLogged();
        List<StreamMethods.FencedStream> streams = new ArrayList<>();
        for (StreamProgress stream : logged.getStreams()) {
            // A consumer may have passed the fence's time before the fence, but not the stream's frontier.
            long frontier = Math.min(
                    stream.getCoverage().getFrontier(),
                    Math.max(logged.getLatestTime(), stream.getDefinition().start()));
            streams.add(new StreamMethods.FencedStream(
                    stream.getDefinition(),
                    fence.closedStreams().get(streams.size()),
                    Math.max(fence.time(), frontier),
                    stream.getRowsEnd()));
        }
        StreamMethods.FenceResult result = new StreamMethods.FenceResult(
                request.id().region(),
                fence.time(),
                SiteTimes.computeLatest(logged, member.getClocks().getMedianTime()),
                streams);
        return primary.awaitCommit().thenApply(_ -> result);
    }

    public CompletableFuture<StreamMethods.StateVersion> getStateVersion(
            StreamMethods.StateRequest request, boolean isHeld) {
        member.recordDemand();
        Term term = getPrimary().getTerm();
        Map<String, StreamMethods.StreamVersion> versionsByStream = new TreeMap<>();
        findStreams(request.streams()).stream()
                .mapToObj(store.getLogged()::getStream)
                .forEach(stream -> versionsByStream.put(
                        stream.getDefinition().name(),
                        new StreamMethods.StreamVersion(
                                stream.getState(),
                                stream.getStateChangeCount(),
                                findHoles(stream).stream()
                                        .mapToLong(Span::to)
                                        .reduce(Timestamps.BEGINNING, Math::max))));
        return CompletableFuture.completedFuture(new StreamMethods.StateVersion(term, versionsByStream, isHeld));
    }

    public CompletableFuture<StreamMethods.ClosedStreams> changeState(StreamMethods.StateRequest request) {
        if (request.state() != null) {
            member.recordDemand();
        }
        Primary primary = getPrimary();
        StreamSet streams = findStreams(request.streams());
        if (request.state() != null) {
            requireVersion(primary, streams, request.version());
        }
        if (request.state() == StreamState.CLOSED) {
            closeStreams(primary, store.getLogged(), streams);
        } else if (request.state() != null) {
            changePause(primary, streams, request.state() == StreamState.PAUSED);
        }
        return awaitClosedStreams(primary, request);
    }

    private void requireVersion(Primary primary, StreamSet streams, StreamMethods.@Nullable StateVersion version) {
        if (version == null
                || !version.term().equals(primary.getTerm())
                || streams.stream()
                        .mapToObj(store.getLogged()::getStream)
                        .anyMatch(stream -> stream.getStateChangeCount()
                                != Objects.requireNonNull(version.versionsByStream()
                                                .get(stream.getDefinition().name()))
                                        .changeCount())) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT, "the streams may have changed since their version was read");
        }
    }

    public CompletableFuture<StreamMethods.ClosedStreams> listClosedStreams(StreamMethods.StateRequest request) {
        member.recordDemand();
        return awaitClosedStreams(getPrimary(), request);
    }

    private CompletableFuture<StreamMethods.ClosedStreams> awaitClosedStreams(
            Primary primary, StreamMethods.StateRequest request) {
        List<String> names = findStreams(request.streams()).stream()
                .mapToObj(store.getLogged()::getStream)
                .filter(stream -> stream.getState() == StreamState.CLOSED)
                .map(stream -> stream.getDefinition().name())
                .toList();
        return primary.awaitCommit().thenApply(_ -> new StreamMethods.ClosedStreams(names));
    }

    public CompletableFuture<StreamMethods.Holes> listHoles(StreamMethods.StateRequest request) {
        member.recordDemand();
        Primary primary = getPrimary();
        Map<String, List<Span>> spansByStream = new TreeMap<>();
        findStreams(request.streams()).stream()
                .mapToObj(store.getLogged()::getStream)
                .forEach(stream -> spansByStream.put(stream.getDefinition().name(), findHoles(stream)));
        return primary.awaitCommit().thenApply(_ -> new StreamMethods.Holes(request.id(), spansByStream));
    }

    /** Returns the parts of {@code holes} that are abandoned afterwards. It also ends the restore time of their streams. */
    public CompletableFuture<StreamMethods.Holes> abandonHoles(StreamMethods.Holes holes) {
        member.recordDemand();
        var _ = getPrimary();
        return gateway.fetchPendingSpans().thenCompose(pendingSpans -> {
            pendingSpans.forEach(span -> requireNoOverlap(holes, span));
            return abandonUnsentSpans(getPrimary(), holes);
        });
    }

    /** A backlog in transfer looks like a hole, since live segments overtake it. */
    private void requireNoOverlap(StreamMethods.Holes holes, PendingSpan pending) {
        PartitionState logged = store.getLogged();
        for (String name : pending.streams()) {
            for (Span hole : holes.spansByStream().getOrDefault(name, List.of())) {
                long from = Math.max(hole.from(), pending.from());
                long to = Math.min(hole.to(), pending.to());
                if (from < to
                        && !logged.getStream(logged.findStreamIndex(name))
                                .getCoverage()
                                .contains(from, to)) {
                    throw new AustralisException(
                            AustralisException.Code.CONFLICT,
                            "a source is still sending " + new Span(from, to) + " of stream '" + name
                                    + "'; repeat the statement when it has finished, or stop that source first");
                }
            }
        }
    }

    private CompletableFuture<StreamMethods.Holes> abandonUnsentSpans(Primary primary, StreamMethods.Holes holes) {
        PartitionState logged = store.getLogged();
        StreamSet streams = new StreamSet();
        holes.spansByStream().keySet().stream()
                .mapToInt(logged::findStreamIndex)
                .filter(index -> index >= 0)
                .forEach(streams::set);
        Function<StreamProgress, Stream<Span>> requestedSpans = stream ->
                holes.spansByStream().getOrDefault(stream.getDefinition().name(), List.of()).stream();
        abandonSpans(
                primary,
                streams,
                index -> requestedSpans
                        .apply(logged.getStream(index))
                        .flatMap(
                                span -> logged.getStream(index).getCoverage().findGaps(span.from(), span.to()).stream())
                        .toList());
        StreamSet restoredStreams = new StreamSet();
        streams.stream().filter(index -> logged.getStream(index).isRestored()).forEach(restoredStreams::set);
        if (!restoredStreams.isEmpty()) {
            primary.append(new LogEntry.RestoreTimeChange(restoredStreams, Timestamps.BEGINNING));
        }

        Map<String, List<Span>> spansByStream = new TreeMap<>();
        streams.stream()
                .mapToObj(logged::getStream)
                .forEach(stream -> spansByStream.put(
                        stream.getDefinition().name(),
                        requestedSpans
                                .apply(stream)
                                .flatMap(span -> stream.getAbandonedSpans().intersect(span.from(), span.to()).stream())
                                .toList()));
        return primary.awaitCommit().thenApply(_ -> new StreamMethods.Holes(holes.id(), spansByStream));
    }

    static void closeStreams(Primary primary, PartitionState logged, StreamSet streams) {
        abandonSpans(primary, streams, index -> findHoles(logged.getStream(index)));
        PauseFiller.fillStreams(primary, logged, streams, Timestamps.END, false);
    }

    private static List<Span> findHoles(StreamProgress stream) {
        Coverage coverage = stream.getCoverage();
        return coverage.findGaps(Timestamps.BEGINNING, coverage.getLastBoundary());
    }

    private static void abandonSpans(Primary primary, StreamSet streams, IntFunction<List<Span>> spanFinder) {
        for (StreamSpan hole : StreamSpan.collect(streams, spanFinder)) {
            primary.append(LogEntry.Segment.createEmpty(hole.streams(), hole.from(), hole.to(), true));
        }
    }

    /** Closed streams are left as they are, so that a site can be paused when some of its streams have ended. It also logs a
     * stream that has the state already, so that a delayed statement cannot override this one. */
    private void changePause(Primary primary, StreamSet streams, boolean paused) {
        PartitionState logged = store.getLogged();

        streams.andNot(logged.findStreams(StreamState.CLOSED));
        if (paused) {
            abandonSpans(primary, streams, index -> findHoles(logged.getStream(index)));
        }
        if (!paused && streams.intersects(logged.findStreams(StreamState.PAUSED))) {
            // A request that has timed out must not commit after its repetition was refused for the pause.
            gateway.closeForwardingSessions();
        }
        if (!streams.isEmpty()) {
            primary.append(new LogEntry.PauseChange(streams, paused));
        }
    }

    private StreamSet findStreams(List<TableEntry.Stream> definitions) {
        PartitionState logged = store.getLogged();
        StreamSet streams = new StreamSet();
        for (TableEntry.Stream definition : definitions) {
            int index = logged.findStreamIndex(definition.name());
            if (index < 0 || !logged.getStream(index).getDefinition().equals(definition)) {
                throw createUnavailableError("the log does not have stream '" + definition.name() + "' yet");
            }
            streams.set(index);
        }
        return streams;
    }

    private PartitionState.@Nullable Fence findFence(long minVersion) {
        return store.getLogged().getFences().stream()
                .filter(fence -> fence.membershipVersion() >= minVersion)
                .findFirst()
                .orElse(null);
    }

    private Primary getPrimary() {
        Primary primary = member.getPrimary();
        if (primary == null) {
            throw createUnavailableError("the node is not the primary");
        }
        return primary;
    }

    private static AustralisException createUnavailableError(String cause) {
        return new AustralisException(AustralisException.Code.UNAVAILABLE, cause);
    }
}
