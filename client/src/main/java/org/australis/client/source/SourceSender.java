package org.australis.client.source;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.australis.client.admin.AdminClient;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Storage;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.source.Hole;
import org.australis.protocol.source.SourceMessage;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the segments of one table to its ingest partitions, and keeps each until it is acknowledged. Call it on the
 * endpoint's event loop. It retries for as long as the cluster is unreachable.
 */
public final class SourceSender {
    private static final Logger LOG = LoggerFactory.getLogger(SourceSender.class);
    private static final String SPOOL_ROOT = "spool";
    /** A stream may be created just after its first segment, so an unknown one is refused only after this. */
    private static final long UNKNOWN_STREAM_NANOS = 2 * Timestamps.SECOND;

    /** A call to a node that has just failed takes seconds to time out, and segments cannot wait for that. */
    private static final int MAX_PENDING_DESCRIPTION_COUNT = 3;

    private final Endpoint endpoint;
    private final String table;
    private final AdminClient admin;
    private final @Nullable SourceJournal journal;
    private final Consumer<Hole> holeListener;
    private final @Nullable PauseHandler pauseHandler;
    private final RowAssertion rowAssertion;
    private final BoundaryChains chains;
    private final Spool spool;
    private final Scheduler.Timer pollTimer;
    private final Map<String, PartitionChannel> channelsByRegion = new TreeMap<>();
    private final Map<String, String> regionsByStream = new HashMap<>();
    private final Long2ObjectMap<PendingSegment> pendingSegments = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<Long, PendingSegment> unroutedSegments = new LinkedHashMap<>();

    /** The streams of unrouted segments and recent offers that no description has had. The next call asks for them. */
    private final Set<String> unknownStreams = new LinkedHashSet<>();

    private Map<String, List<String>> membersByRegion = Map.of();
    private SegmentExtent lastExtent = SegmentExtent.NONE;
    private int timeColumn;
    private long unacknowledgedBytes;
    private long nextSegmentId = 1;
    private long nextDescribeNanos;
    /** Without a primary until then, the members that the sender knows may all have been replaced. */
    private long nextMemberRefreshNanos;

    private int pendingDescriptionCount;
    private boolean failsWithoutSpace;
    private boolean hasUnrequestedStreams;
    private boolean closed;

    /** Creates a sender whose unacknowledged segments end with the process. */
    public SourceSender(Endpoint endpoint, String table) {
        this(endpoint, table, null);
    }

    /**
     * With a {@code journal}, each segment is synced to it before it is sent, and those it holds are sent as backlog. The
     * caller keeps its own boundaries, as for {@link RowAssertion#ALWAYS}.
     */
    public SourceSender(Endpoint endpoint, String table, @Nullable SourceJournal journal) {
        this(endpoint, table, journal, _ -> {}, null, RowAssertion.ALWAYS);
    }

    /** {@code holeListener} gets each hole that precedes an acknowledged segment and that this sender cannot fill. */
    public SourceSender(
            Endpoint endpoint,
            String table,
            @Nullable SourceJournal journal,
            Consumer<Hole> holeListener,
            @Nullable PauseHandler pauseHandler,
            RowAssertion rowAssertion) {
        this.rowAssertion = rowAssertion;
        chains = new BoundaryChains(
                journal == null ? Map.of() : journal.getSegmentSpool().getAcknowledgedBoundaries());
        this.holeListener = holeListener;
        this.pauseHandler = pauseHandler;
        this.endpoint = endpoint;
        this.table = table.toLowerCase(Locale.ROOT);
        this.journal = journal;
        admin = new AdminClient(endpoint);
        spool = journal != null
                ? journal.getSegmentSpool()
                : new TemporarySpool(
                        endpoint.storage(),
                        SPOOL_ROOT + "/"
                                + Long.toHexString(
                                        endpoint.environment().random().nextLong()));
        pollTimer =
                endpoint.scheduler().scheduleRepeatedly(endpoint.timeouts().heartbeatIntervalNanos() / 2, this::poll);
        if (journal != null) {
            journal.getSegmentSpool().listWrittenEntries().forEach(entry -> routeSegment(addSegment(entry, true)));
        }
        describeTable();
    }

    /** Makes a segment fail with UNAVAILABLE if the members lack the disk space for it. Call it before the first segment. */
    public void failWithoutSpace() {
        failsWithoutSpace = true;
    }

    /** Visits the future and the encoded size of each unacknowledged segment. */
    public void visitPendingSegments(ObjIntConsumer<CompletableFuture<Void>> visitor) {
        pendingSegments.values().forEach(segment -> visitor.accept(segment.future, segment.getByteCount()));
    }

    /** Returns a future that completes when a primary has compared each unacknowledged segment, or it has an outcome. */
    public CompletableFuture<Void> collectAdmissions() {
        return CompletableFuture.allOf(pendingSegments.values().stream()
                .map(PendingSegment::awaitAdmission)
                .filter(Objects::nonNull)
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Deletes the spools that the senders of a crashed process have left. Call it before the first sender is created. */
    public static void deleteSpools(Storage storage) {
        storage.delete(SPOOL_ROOT);
    }

    /**
     * Sends all rows that {@code streams} have in {@code [from, to)}. The future completes when every ingest member has
     * synced them, and fails with INVALID, NOT_FOUND, LIMIT_EXCEEDED, CONFLICT, RESTORED, FORBIDDEN or UNAUTHORIZED if they are
     * refused, or with TRIMMED. Cancelling it stops the resending; the segment may still be committed.
     *
     * @param streams of one region
     * @param from {@code Timestamps.BEGINNING} for the start of the streams
     * @param to {@code Timestamps.END} closes the streams
     * @param rows with all columns of the table. For one stream, the stream and site columns may be NULL.
     */
    public CompletableFuture<Void> send(List<String> streams, long from, long to, Batch rows) {
        return submitSegment(streams, from, to, () -> BatchCodec.encode(rows));
    }

    /** Like {@link #send} without rows, and records the uncommitted parts of {@code [from, to)} as abandoned. */
    public CompletableFuture<Void> abandonSpan(List<String> streams, long from, long to) {
        return submitSegment(streams, from, to, () -> new byte[0]);
    }

    /** Like {@link #send}, but only for tentative output: no member logs the rows, and nothing is stored or resent. */
    public void offerSegment(List<String> streams, long from, long to, Batch rows) {
        String region = regionsByStream.get(streams.getFirst());
        if (region == null) {
            recordUnknownStreams(streams);
        } else if (!closed) {
            openChannel(region)
                    .offerSegment(new SourceMessage.Segment(
                            0,
                            streams,
                            from,
                            to,
                            endpoint.monotonicNanos(),
                            BatchCodec.encode(rows),
                            pauseHandler != null,
                            rowAssertion == RowAssertion.ALWAYS));
        }
    }

    private CompletableFuture<Void> submitSegment(List<String> streams, long from, long to, Supplier<byte[]> encoder) {
        PendingSegment segment;
        try {
            segment = createSegment(streams, from, to, encoder.get());
        } catch (AustralisException exception) {
            return CompletableFuture.failedFuture(exception);
        }
        spool.sync(() -> routeSegment(segment));
        return segment.future;
    }

    /** Returns the encoded size of the unacknowledged segments, in memory and spooled. */
    public long getUnacknowledgedBytes() {
        return unacknowledgedBytes;
    }

    /** Closes the sessions and fails the unacknowledged segments with UNAVAILABLE. Only a journal keeps them. */
    public void close() {
        closed = true;
        pollTimer.cancel();
        channelsByRegion.values().forEach(PartitionChannel::close);
        List.copyOf(pendingSegments.values()).forEach(segment -> segment.complete(createClosedError()));
        if (journal != null) {
            journal.close();
        } else {
            spool.close();
        }
    }

    private PendingSegment createSegment(List<String> streams, long from, long to, byte[] encodedRows) {
        if (closed) {
            throw createClosedError();
        }
        if (streams.isEmpty()) {
            throw AustralisException.invalid("segment " + new Span(from, to) + " names no stream");
        }
        if (encodedRows.length > SourceMessage.MAX_SEGMENT_BYTES) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the rows of segment " + new Span(from, to) + " take " + encodedRows.length
                            + " bytes; the limit is " + SourceMessage.MAX_SEGMENT_BYTES);
        }
        lastExtent = new SegmentExtent(streams, from, to).shareStreams(lastExtent);
        try {
            return addSegment(spool.addEntry(lastExtent, encodedRows), false);
        } catch (UncheckedIOException exception) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "cannot spool segment " + new Span(from, to) + ": " + exception.getMessage(),
                    exception);
        }
    }

    private PendingSegment addSegment(Spool.Entry entry, boolean recovered) {
        boolean hasAllRows = rowAssertion == RowAssertion.ALWAYS || entry.precedesAcknowledgement();
        BoundaryChains.Links links =
                hasAllRows || rowAssertion == RowAssertion.NEVER ? null : chains.addSegment(entry.extent());
        PendingSegment segment = new PendingSegment(
                nextSegmentId++, entry, endpoint.monotonicNanos(), recovered, pauseHandler, hasAllRows, links);
        pendingSegments.put(segment.id, segment);
        unacknowledgedBytes += entry.length();
        Futures.addCallbacks(segment.future, _ -> removeSegment(segment, null), error -> removeSegment(segment, error));
        return segment;
    }

    private void routeSegment(PendingSegment segment) {
        if (!segment.future.isDone() && !tryRoute(segment)) {
            unroutedSegments.put(segment.id, segment);
            hasUnrequestedStreams |= recordUnknownStreams(segment.streams);
        }
    }

    /** Returns whether one of {@code streams} has been added to {@link #unknownStreams}. */
    private boolean recordUnknownStreams(List<String> streams) {
        return unknownStreams.addAll(streams.stream()
                .filter(stream -> !regionsByStream.containsKey(stream))
                .toList());
    }

    private void removeSegment(PendingSegment segment, @Nullable AustralisException error) {
        if (error == null || journal == null || !segment.isRetriable(error)) {
            segment.releaseRows(error == null || error.code() == AustralisException.Code.TRIMMED);
        }
        unacknowledgedBytes -= segment.getByteCount();
        pendingSegments.remove(segment.id);
        unroutedSegments.remove(segment.id);
        channelsByRegion.values().forEach(channel -> channel.removeSegment(segment));
        segment.recordAdmission();
    }

    /** Hands a segment to its channel or refuses it. Returns false if one of its streams is unknown. */
    private boolean tryRoute(PendingSegment segment) {
        if (findUnknownStream(segment) != null) {
            return false;
        }
        String region = Objects.requireNonNull(regionsByStream.get(segment.streams.getFirst()));
        for (String stream : segment.streams) {
            if (!region.equals(regionsByStream.get(stream))) {
                segment.complete(AustralisException.invalid("streams '" + segment.streams.getFirst() + "' and '"
                        + stream + "' are in different regions, so they cannot share a segment"));
                return true;
            }
        }
        openChannel(region).addSegment(segment);
        return true;
    }

    private PartitionChannel openChannel(String region) {
        return channelsByRegion.computeIfAbsent(
                region,
                _ -> new PartitionChannel(
                        endpoint, table, region, timeColumn, listMembers(region), holeListener, failsWithoutSpace));
    }

    private @Nullable String findUnknownStream(PendingSegment segment) {
        return segment.streams.stream()
                .filter(stream -> !regionsByStream.containsKey(stream))
                .findFirst()
                .orElse(null);
    }

    private List<String> listMembers(String region) {
        return membersByRegion.getOrDefault(region, List.of());
    }

    private void poll() {
        long now = endpoint.monotonicNanos();
        List.copyOf(channelsByRegion.values()).forEach(PartitionChannel::poll);
        if (channelsByRegion.values().stream().allMatch(PartitionChannel::hasReachablePrimary)) {
            nextMemberRefreshNanos = now + endpoint.timeouts().sessionTimeoutNanos();
        }
        if (pendingDescriptionCount < MAX_PENDING_DESCRIPTION_COUNT
                && ((hasUnrequestedStreams && !unknownStreams.isEmpty() && pendingDescriptionCount == 0)
                        || now
                                >= (unknownStreams.isEmpty() && unroutedSegments.isEmpty()
                                        ? nextMemberRefreshNanos
                                        : nextDescribeNanos))) {
            describeTable();
        }
    }

    private void describeTable() {
        pendingDescriptionCount++;
        hasUnrequestedStreams = false;
        postponeDescription();
        long startNanos = endpoint.monotonicNanos();
        Futures.addCallbacks(
                admin.describeStreams(table, List.copyOf(unknownStreams)),
                description -> {
                    description.streams().forEach(stream -> regionsByStream.put(stream.name(), stream.region()));
                    membersByRegion = description.membersByRegion();
                    timeColumn = description.definition().timeColumn();
                    finishDescription(startNanos, null, description.mayBeStale());
                },
                error -> finishDescription(startNanos, error, false));
    }

    private void postponeDescription() {
        nextDescribeNanos = endpoint.monotonicNanos() + endpoint.timeouts().retryIntervalNanos();
        nextMemberRefreshNanos = endpoint.monotonicNanos() + endpoint.timeouts().sessionTimeoutNanos();
    }

    private void finishDescription(long startNanos, @Nullable AustralisException error, boolean mayBeStale) {
        pendingDescriptionCount--;
        postponeDescription();
        if (closed) {
            return;
        }
        if (error != null && error.code() == AustralisException.Code.UNAVAILABLE) {
            LOG.debug("Cannot describe table {}: {}", table, error.getMessage());
            return;
        }
        if (error != null && error.code() == AustralisException.Code.UNAUTHORIZED) {
            List.copyOf(pendingSegments.values()).forEach(segment -> segment.complete(error));
        }
        channelsByRegion.forEach((region, channel) -> {
            if (!channel.hasReachablePrimary()) {
                channel.addMembers(listMembers(region));
            }
        });
        for (PendingSegment segment : List.copyOf(unroutedSegments.values())) {
            if (segment.future.isDone() || tryRoute(segment)) {
                unroutedSegments.remove(segment.id);
            } else if (!mayBeStale && segment.getAgeNanos(startNanos) >= UNKNOWN_STREAM_NANOS) {
                segment.complete(
                        error != null
                                ? error
                                : new AustralisException(
                                        AustralisException.Code.NOT_FOUND,
                                        "table '" + table + "' has no stream '" + findUnknownStream(segment) + "'"));
            }
        }
        unknownStreams.clear();
        unroutedSegments.values().forEach(segment -> recordUnknownStreams(segment.streams));
    }

    private AustralisException createClosedError() {
        return new AustralisException(
                AustralisException.Code.UNAVAILABLE,
                "the source of table '" + table + "' was closed before the acknowledgement");
    }
}
