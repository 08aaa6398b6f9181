package org.australis.node.select;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.exchange.TransferTimeout;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.dataflow.feed.LabelCodec;
import org.australis.dataflow.feed.Segment;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a stable span of a record without decoding it. If a replica fails or lacks a part, the next one continues there. Only the event
 * loop may call it.
 */
public final class RecordReader implements SessionHandler {
    private final Endpoint endpoint;
    private final List<QueryEntry> versions;
    private final long end;
    private final long windowBytes;
    private final Scheduler.Timer timer;
    private final TransferTimeout timeout;
    private final List<Segment> segments = new ArrayList<>();
    private @Nullable CompletableFuture<Step> pendingStep;
    private @Nullable Fetch fetch;
    private @Nullable AustralisException failure;
    private long receivedEnd;
    private long bufferedBytes;
    /** A fetch yields at least one segment, so it begins ahead of a step only if the last segment has fitted the window. */
    private boolean mayPrefetch;
    /** The result time that about half of the window holds. A fetch has no credit of its own, so its span bounds its size. */
    private long fetchDuration = Timestamps.END;

    private int replicaIndex;
    /** The attempts that have failed since the last segment, and when the first of them did. */
    private int failureCount;

    private long firstFailureNanos;

    /** All rows from the end of the previous step up to {@code to}. Any one thread may decode them. */
    public record Step(long to, List<Segment> segments) {}

    private static final class Fetch {
        final Session session;
        final FeedRequest.Fetch request;
        final LabelCodec labels = new LabelCodec();
        long byteCount;
        long firstRowsEnd = Timestamps.END;

        Fetch(Session session, FeedRequest.Fetch request) {
            this.session = session;
            this.request = request;
        }
    }

    public RecordReader(Endpoint endpoint, List<QueryEntry> versions, Span span, int readerCount) {
        this.endpoint = endpoint;
        this.versions = versions;
        end = span.to();
        receivedEnd = Math.clamp(versions.getFirst().computeRecordStart(), span.from(), end);
        windowBytes = Math.min(endpoint.capacities().heapBytes() / 16, 16L << 20) / readerCount;
        timeout = new TransferTimeout(endpoint);
        timer = endpoint.scheduler().scheduleRepeatedly(endpoint.timeouts().heartbeatIntervalNanos(), this::poll);
    }

    /** The future fails with NOT_FOUND if the next span is trimmed or lost, and with UNAVAILABLE if no replica serves it. */
    public CompletableFuture<Step> readStep() {
        CompletableFuture<Step> step = new CompletableFuture<>();
        pendingStep = step;
        advance();
        return step;
    }

    public void close() {
        timer.cancel();
        closeFetch();
    }

    @Override
    public void onOpen(Session session) {
        session.send(Objects.requireNonNull(fetch).request::write);
    }

    @Override
    public void onMessage(Session session, WireReader message) {
        Fetch current = Objects.requireNonNull(fetch);
        timeout.recordActivity();
        switch (FeedMessage.read(message, current.labels)) {
            case FeedMessage.Data data
            when data.segment().isStable()
                    && data.segment().from() <= receivedEnd
                    && receivedEnd < data.segment().to() ->
                addSegment(data.segment().slice(receivedEnd, current.request.to()), current);
            case FeedMessage.Trimmed _ -> failAttempt(AustralisException.Code.NOT_FOUND, "is trimmed");
            case FeedMessage.Damaged damaged
            when damaged.isLost() ->
                failAttempt(
                        AustralisException.Code.NOT_FOUND,
                        "continues at " + Timestamps.format(damaged.end()) + ", but is damaged");
            case FeedMessage.Damaged _ -> failAttempt(AustralisException.Code.UNAVAILABLE, "is waiting for a repair");
            case FeedMessage.Data _, FeedMessage.FetchDone _ ->
                failAttempt(AustralisException.Code.UNAVAILABLE, "is not stable on any reachable replica");
            default -> {}
        }
        advance();
    }

    @Override
    public void onClose(Session session) {
        failAttempt(AustralisException.Code.UNAVAILABLE, "has no reachable replica");
        advance();
    }

    private void addSegment(Segment segment, Fetch current) {
        receivedEnd = segment.to();
        failureCount = 0;
        if (segment.getRowCount() > 0) {
            segments.add(segment);
            bufferedBytes += segment.estimateBytes();
            mayPrefetch = segment.estimateBytes() <= windowBytes / 2;
            current.byteCount += segment.estimateBytes();
            current.firstRowsEnd = Math.min(current.firstRowsEnd, receivedEnd);
        }
        if (receivedEnd == current.request.to()) {
            fetchDuration =
                    current.byteCount < windowBytes / 4 ? Timestamps.add(fetchDuration, fetchDuration) : fetchDuration;
            closeFetch();
        } else if (current.byteCount > windowBytes / 2) {
            fetchDuration = Math.max(1, receivedEnd / 2 - current.firstRowsEnd / 2);
            closeFetch();
        }
    }

    private void poll() {
        if (fetch != null && timeout.tryExpire()) {
            onClose(fetch.session);
        } else {
            tryStartFetch();
        }
    }

    private void advance() {
        CompletableFuture<Step> step = pendingStep;
        if (step != null && (!segments.isEmpty() || receivedEnd == end)) {
            Step result = new Step(receivedEnd, List.copyOf(segments));
            pendingStep = null;
            segments.clear();
            bufferedBytes = 0;
            step.complete(result);
        } else if (step != null && failure != null) {
            step.completeExceptionally(failure);
        }
        // After a failure at each replica, only the timer starts attempts.
        if (receivedEnd < end && failureCount < findVersion().listOutputNodes().size()) {
            tryStartFetch();
        }
    }

    private void tryStartFetch() {
        if (fetch != null
                || failure != null
                || receivedEnd == end
                || bufferedBytes > windowBytes / 2
                || (pendingStep == null && !mayPrefetch)) {
            return;
        }
        QueryEntry version = findVersion();
        List<String> replicas = version.listOutputNodes().stream()
                .sorted(Comparator.comparing(
                        node -> !endpoint.config().findRegion(node).equals(endpoint.region())))
                .toList();
        long to = Math.min(
                Math.min(end, version.span().to()),
                receivedEnd == Timestamps.BEGINNING ? end : Timestamps.add(receivedEnd, fetchDuration));
        timeout.recordActivity();
        fetch = new Fetch(
                endpoint.messenger()
                        .connect(replicas.get(replicaIndex % replicas.size()), Service.FEED, TrafficClass.BULK, this),
                new FeedRequest.Fetch(new FeedId(version.id(), version.stages().size() - 1, 0, 0), receivedEnd, to));
    }

    private QueryEntry findVersion() {
        return versions.stream()
                .filter(version -> receivedEnd < version.span().to())
                .findFirst()
                .orElseThrow();
    }

    private void failAttempt(AustralisException.Code code, String problem) {
        closeFetch();
        replicaIndex++;
        firstFailureNanos = failureCount == 0 ? endpoint.monotonicNanos() : firstFailureNanos;
        failureCount++;
        if (failureCount >= findVersion().listOutputNodes().size()
                && endpoint.monotonicNanos() - firstFailureNanos
                        >= endpoint.timeouts().sessionTimeoutNanos()) {
            failure = new AustralisException(
                    code,
                    "the record of " + versions.getLast().name() + " " + problem + " at "
                            + Timestamps.format(receivedEnd));
        }
    }

    private void closeFetch() {
        if (fetch != null) {
            fetch.session.close();
            fetch = null;
        }
    }
}
