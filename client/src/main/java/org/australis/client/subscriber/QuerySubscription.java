package org.australis.client.subscriber;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.australis.client.admin.AdminClient;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Storage;
import org.australis.core.schema.Schema;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.exchange.FeedReceiver;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.Overlay;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.transport.Endpoint;
import org.australis.transport.SubscriberMemory;
import org.jspecify.annotations.Nullable;

/**
 * Follows a query's output at all replicas of its last stage, so the failure of one costs no time. It ends after the
 * stable event that reaches {@code Timestamps.END}, after a failure, or when it is closed. The versions of a replaced
 * query fill one feed, each in its own span.
 */
public final class QuerySubscription {
    private static final String SPOOL_ROOT = "subscriptions";
    private static final long POLL_PERIOD_NANOS = 50 * Timestamps.MILLISECOND;
    private static final long REPLACEMENT_DESCRIBE_PERIOD_NANOS = 250 * Timestamps.MILLISECOND;
    private static final long KEEPALIVE_NANOS = 900 * Timestamps.MILLISECOND;
    private static final long DESCRIBE_PERIOD_NANOS = 3 * Timestamps.SECOND;
    /** The last stage can get other replicas while the known ones stay responsive. */
    private static final long REPLICA_REFRESH_NANOS = 12 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final AdminClient admin;
    private final String queryName;
    private final RecordCursor cursor;
    private final long from;
    private final QueryListener listener;
    private final SubscriberMemory memory;
    private final String spoolDirectory;
    private final Scheduler.Timer pollTimer;
    private final StatusTracker statusTracker;
    private final StallDetector stallDetector;
    private final RecordLeaseRenewer leases;
    private final SessionEndTracker sessionEnds;

    private AdminMethods.@Nullable QueryDescription query;
    /** The columns at the start. A later version can append some, which this subscription omits. */
    private Schema schema = Schema.of();

    private @Nullable Feed feed;
    private @Nullable VersionMerger merger;
    private @Nullable EventSequencer sequencer;
    private @Nullable FeedReceiver receiver;
    private AdminMethods.@Nullable QueryVersions versions;

    /** Receives the live output of each version after that of {@link #receiver}, by id. */
    private final NavigableMap<Long, FeedReceiver> successors = new TreeMap<>();

    private long lastEventNanos;
    private long nextDescribeNanos;
    private long deliveredFrontier;
    private boolean hasDeliveredStable;
    private boolean hasDeliveredSpan;
    private boolean isPauseRequested;

    /** By the owner, or until there is memory for the next event. */
    private boolean paused;

    private boolean closed;

    /** Subscribes to the stable output from {@code from} on. {@code Timestamps.BEGINNING} is the start of the retained record. */
    public QuerySubscription(Endpoint endpoint, String queryName, long from, QueryListener listener) {
        this(endpoint, queryName, new RecordCursor(from), listener, SubscriberMemory.createUnlimited());
    }

    /** Creates a subscription that receives and decodes large segments only while {@code memory} has capacity. */
    public QuerySubscription(
            Endpoint endpoint, String queryName, RecordCursor cursor, QueryListener listener, SubscriberMemory memory) {
        this.memory = memory;
        this.endpoint = endpoint;
        this.queryName = queryName;
        this.cursor = cursor;
        from = cursor.from();
        deliveredFrontier = from;
        this.listener = listener;
        admin = new AdminClient(endpoint);
        statusTracker = new StatusTracker(endpoint.environment().clock());
        stallDetector = new StallDetector(endpoint.environment().clock(), POLL_PERIOD_NANOS);
        long readerId = endpoint.environment().random().nextLong();
        spoolDirectory = SPOOL_ROOT + "/" + Long.toHexString(readerId);
        leases = new RecordLeaseRenewer(endpoint, readerId);
        sessionEnds = new SessionEndTracker(endpoint.environment().clock(), () -> admin.getSessionProgress(queryName));
        lastEventNanos = endpoint.monotonicNanos();
        pollTimer = endpoint.scheduler().scheduleRepeatedly(POLL_PERIOD_NANOS, this::poll);
        describeQuery();
    }

    /** Deletes the spools that the subscriptions of a crashed process have left. Call it before the first subscription. */
    public static void deleteSpools(Storage storage) {
        storage.delete(SPOOL_ROOT);
    }

    /** Stops the events after the current few. Nothing accumulates: the replicas are read again after {@link #resume}. */
    public void pause() {
        isPauseRequested = true;
        paused = true;
    }

    public void resume() {
        isPauseRequested = false;
        if (paused) {
            paused = false;
            endpoint.scheduler().execute(this::poll);
        }
    }

    public void close() {
        closeSubscription(true);
    }

    private void closeSubscription(boolean canResume) {
        if (closed) {
            return;
        }
        closed = true;
        pollTimer.cancel();
        leases.sendFinalLeases(canResume && listener.keepsLeaseAfterClose() ? getLeasePosition() : Timestamps.END);
        disconnect();
        // A listener may close the subscription while segments of the feed are being delivered.
        endpoint.scheduler().execute(this::deleteFeed);
    }

    private long getLeasePosition() {
        return Math.min(sequencer == null ? from : sequencer.getStableFrontier(), listener.getProcessedPosition());
    }

    private void describeQuery() {
        nextDescribeNanos = Long.MAX_VALUE;
        Futures.addCallbacks(admin.describeVersions(queryName), this::onDescription, error -> {
            nextDescribeNanos = endpoint.monotonicNanos() + (query == null ? 0 : DESCRIBE_PERIOD_NANOS);
            if (error.code() != AustralisException.Code.UNAVAILABLE) {
                fail(error);
            }
        });
    }

    private void onDescription(AdminMethods.QueryVersions described) {
        nextDescribeNanos = endpoint.monotonicNanos() + DESCRIBE_PERIOD_NANOS;
        AdminMethods.QueryDescription previous = query;
        boolean hasNewVersion = versions != null && !versions.includesLatestOf(described);
        boolean lacksKnownVersion = versions != null && !described.includesLatestOf(versions);
        if (!hasNewVersion && !lacksKnownVersion && isReplacementAnnounced()) {
            admin.preferNextNode();
        }
        if (closed || !checkIdentity(described)) {
            return;
        }
        if (lacksKnownVersion) {
            fail(new AustralisException(AustralisException.Code.NOT_FOUND, "query " + queryName + " was dropped"));
            return;
        }
        if (versions != null
                && sequencer != null
                && hasDeliveredStable
                && described.findChangeSince(versions) < sequencer.getStableFrontier()) {
            fail(new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "query " + queryName + " failed and was replaced at "
                            + Timestamps.format(described.findChangeSince(versions)) + ", but its output up to "
                            + Timestamps.format(sequencer.getStableFrontier()) + " has been delivered"));
            return;
        }
        AdminMethods.QueryVersions known = versions;
        versions = described;
        if (known == null || hasNewVersion) {
            listener.onLatestVersion(described.versions().getLast().id());
        }
        if (hasNewVersion && known != null && sequencer != null) {
            listener.onReplacement(described.versions().getLast());
            discardReplacedOutput(known.versions().getLast().id(), described, sequencer);
        }
        AdminMethods.QueryDescription description = selectVersion(described);
        if (previous == null) {
            startReading(described, description);
        }
        if (receiver != null) {
            receiver.setReplicas(listener.selectReplicas(description.outputNodes()));
            setFallbackHosts(receiver, description);
        }
        poll();
        checkFailedSpans(described);
    }

    /** Fails if all stable output before a failed span has been delivered. A statement can end the failure, so {@code described} must be new. */
    private void checkFailedSpans(AdminMethods.QueryVersions described) {
        if (sequencer == null || feed == null || sequencer.getStableFrontier() < feed.getStableFrontier()) {
            return;
        }
        long frontier = feed.getStableFrontier();
        for (AdminMethods.FailedSpan span : described.failedSpans()) {
            if (span.from() <= frontier
                    && frontier < span.to()
                    && (span.isContinuation()
                            || (receiver != null
                                    && receiver.findEndReason(
                                                    reason -> reason.message().equals(span.reason()))
                                            != null))) {
                fail(new AustralisException(AustralisException.Code.CONFLICT, span.reason()));
            }
        }
    }

    /** Discards the output that versions after {@code knownId} replace. Earlier tentative rows stay, since the replicas may now lack their input. */
    private void discardReplacedOutput(long knownId, AdminMethods.QueryVersions described, EventSequencer previous) {
        long boundary = described.versions().stream()
                .filter(version -> version.id() > knownId)
                .mapToLong(AdminMethods.QueryDescription::start)
                .reduce(Timestamps.END, Math::min);
        if (Objects.requireNonNull(feed).getStableFrontier() >= boundary) {
            openFeed(described.versions().getLast(), previous.getStableFrontier());
            return;
        }
        disconnect();
        Objects.requireNonNull(merger).discardFrom(boundary);
        sequencer = createSequencer(described.versions().getLast(), previous.getStableFrontier());
        sequencer.adoptProgress(previous, boundary);
    }

    /** Returns whether {@code described} is the cursor's query, and no older than what is known. Only a stale answer is no failure. */
    private boolean checkIdentity(AdminMethods.QueryVersions described) {
        AdminMethods.QueryDescription latest = described.versions().getLast();
        long knownId = versions == null
                ? cursor.firstId()
                : versions.versions().getLast().id();
        if (latest.id() < knownId && described.mayBeStale()) {
            admin.preferNextNode();
            if (versions == null) {
                nextDescribeNanos = endpoint.monotonicNanos() + REPLACEMENT_DESCRIBE_PERIOD_NANOS;
            }
        } else if (latest.id() < knownId) {
            fail(new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "the cluster has no version " + knownId + " of query " + queryName
                            + "; it may have been restored from an earlier backup"));
        } else if (cursor.firstId() != RecordCursor.ANY_QUERY
                && !described.mayIncludeId(cursor.firstId())
                && versions == null) {
            fail(new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "the position to resume from belongs to another query named " + queryName + " (id "
                            + cursor.firstId()
                            + "), which has been purged or is in another cluster; the current one has id "
                            + latest.firstId()));
        } else {
            return true;
        }
        return false;
    }

    private void startReading(AdminMethods.QueryVersions described, AdminMethods.QueryDescription version) {
        long start = Math.max(from, version.start());
        if (start > from && described.hasExpiredVersion() && !canStartAt(start)) {
            failAsExpired(start, from);
            return;
        }
        schema = version.schema();
        openFeed(described.versions().getLast(), start);
        listener.onStart(version);
        if (start > from && start >= cursor.until()) {
            // The reader's span precedes the query's start, so no replica would send it.
            deliver(new QueryEvent.Stable(from, start, Batch.EMPTY));
        }
    }

    /** Turns to the version that continues the stable output. */
    private AdminMethods.QueryDescription selectVersion(AdminMethods.QueryVersions known) {
        AdminMethods.QueryDescription version = known.findVersionAt(feed == null ? from : feed.getStableFrontier());
        if (query != null && query.id() != version.id()) {
            disconnect();
        }
        query = version;
        return version;
    }

    private void openFeed(AdminMethods.QueryDescription description, long start) {
        disconnect();
        deleteFeed();
        feed = new Feed(endpoint.storage(), spoolDirectory, start, endpoint.capacities());
        feed.limitMemory(endpoint.heap());
        merger = new VersionMerger(
                feed,
                index -> new Overlay(
                        endpoint.storage(),
                        spoolDirectory + "/version-" + (index + 1),
                        endpoint.capacities().blockBytes()));
        EventSequencer previous = sequencer;
        sequencer = createSequencer(description, start);
        if (previous != null) {
            sequencer.adoptDeliveredSpans(previous);
        }
    }

    private EventSequencer createSequencer(AdminMethods.QueryDescription description, long start) {
        return new EventSequencer(
                endpoint.environment().clock(),
                schema,
                Objects.requireNonNull(feed),
                Objects.requireNonNull(merger),
                description.maxDelayNanos() / 2,
                describeOutput(description, MissingInput.Cause.BACKLOG, start),
                listener.getMaxSortedRowCount(),
                segments -> requestMemory(segments, description),
                this::deliver,
                listener::onTentativeLabels);
    }

    private FeedReceiver connect(AdminMethods.QueryDescription description, Feed target) {
        FeedReceiver newReceiver = new FeedReceiver(
                endpoint,
                new FeedId(description.id(), description.outputStage(), 0, 0),
                target,
                new ReceiverListener());
        newReceiver.limitMemory(memory);
        newReceiver.limitSpan(Objects.requireNonNull(versions).findSpan(description));
        VersionMerger targetMerger = Objects.requireNonNull(merger);
        newReceiver.setMerger(segment -> targetMerger.mergeSegment(segment, description.monotonic()));
        newReceiver.setReplicas(listener.selectReplicas(description.outputNodes()));
        setFallbackHosts(newReceiver, description);
        return newReceiver;
    }

    private void setFallbackHosts(FeedReceiver target, AdminMethods.QueryDescription description) {
        target.setFallbackHosts(Objects.requireNonNull(versions).fallbackHosts(), description.maxDelayNanos());
    }

    private final class ReceiverListener implements FeedReceiver.Listener {
        @Override
        public void onSegment(Segment segment, List<Span> changedSpans, long originNanos) {
            Objects.requireNonNull(sequencer).recordSegment(segment, changedSpans, originNanos);
            stallDetector.recordSegment(
                    segment,
                    !changedSpans.isEmpty(),
                    originNanos,
                    Objects.requireNonNull(query).maxDelayNanos());
            if (statusTracker.isStalled()) {
                updateStall();
            }
            deliverEvents();
            if (isSpoolFull()) {
                disconnect();
            }
        }

        @Override
        public void onConfirmation() {
            deliverEvents();
        }

        @Override
        public void onStorageFailure(RuntimeException error) {
            fail(new AustralisException(
                    AustralisException.Code.INTERNAL,
                    "cannot spool the output of query " + queryName + ": " + error.getMessage(),
                    error));
        }
    }

    private void poll() {
        if (closed) {
            return;
        }
        long now = endpoint.monotonicNanos();
        if (versions != null && sequencer != null) {
            leases.renewIfDue(versions, this::getLeasePosition);
        }
        paused = paused && (isPauseRequested || !memory.hasCapacityFor(Long.MAX_VALUE));
        if (paused) {
            // A short pause keeps the sessions; what arrives meanwhile is spooled.
            if (now - lastEventNanos > KEEPALIVE_NANOS) {
                disconnect();
                stallDetector.restartTimeout();
            }
            // New versions and replicas need the lease too.
            if (now >= nextDescribeNanos) {
                describeQuery();
            }
            return;
        }
        if (versions != null && feed != null) {
            if (receiver != null || !isSpoolFull()) {
                pollReceiver(selectVersion(versions), feed);
                pollLaterVersions(versions, now);
            } else {
                updateStall();
            }
        } else if (now - lastEventNanos > KEEPALIVE_NANOS) {
            statusTracker.recordStallCause(
                    List.of(new MissingInput(MissingInput.Cause.ABSENT, "", "", List.of(), queryName, from)));
        }
        if (!closed
                && now >= nextDescribeNanos
                && (receiver == null
                        || !receiver.areAllReplicasResponsive()
                        || now - nextDescribeNanos > REPLICA_REFRESH_NANOS)) {
            describeQuery();
        }
        deliverEvents();
        if (!paused && now - lastEventNanos > KEEPALIVE_NANOS) {
            deliver(statusTracker.getStatus());
        }
        if (!paused && !closed && versions != null) {
            pollSessionEnds(versions.versions().getLast());
        }
    }

    private void pollSessionEnds(AdminMethods.QueryDescription latestVersion) {
        if (latestVersion.alertTiming().withdrawalDelayNanos() == Timestamps.END && listener.needsWithdrawalDelay()) {
            long inputEnd = sessionEnds.pollInputEnd(latestVersion.id(), deliveredFrontier);
            if (inputEnd != Timestamps.BEGINNING) {
                listener.onWithdrawalDelay(deliveredFrontier, Timestamps.subtract(deliveredFrontier, inputEnd));
            }
        }
    }

    /** Returns whether so much stable output waits for the reader that the replicas must not be read. Reading resumes at half of that. */
    private boolean isSpoolFull() {
        return feed != null
                && sequencer != null
                && !sequencer.isAtCorrection()
                && feed.countStableBytes() > endpoint.capacities().spoolQuotaBytes() / (receiver == null ? 8 : 4);
    }

    private void pollLaterVersions(AdminMethods.QueryVersions known, long now) {
        if (receiver == null || feed == null || query == null) {
            return;
        }
        for (AdminMethods.QueryDescription version : known.versions()) {
            Span span = known.findSpan(version);
            if (!closed && version.id() > query.id() && span.from() < span.to()) {
                Feed target = feed;
                FeedReceiver successor = successors.computeIfAbsent(version.id(), _ -> connect(version, target));
                successor.setReplicas(version.outputNodes());
                setFallbackHosts(successor, version);
                successor.poll();
            }
        }
        if (isReplacementAnnounced()
                ? now >= nextDescribeNanos - DESCRIBE_PERIOD_NANOS + REPLACEMENT_DESCRIBE_PERIOD_NANOS
                : now >= nextDescribeNanos
                        && !successors.values().stream().allMatch(FeedReceiver::areAllReplicasResponsive)) {
            describeQuery();
        }
    }

    private @Nullable FeedReceiver findLatestReceiver() {
        return successors.isEmpty() ? receiver : successors.lastEntry().getValue();
    }

    /** Returns the receiver of the version that is due to produce the newest output. A later one may still wait for its boundary. */
    private @Nullable FeedReceiver findLiveReceiver() {
        FeedReceiver live = receiver;
        for (FeedReceiver successor : successors.values()) {
            live = live == null || live.hasReachedSpanEnd() ? successor : live;
        }
        return live;
    }

    private boolean isReplacementAnnounced() {
        FeedReceiver latest = findLatestReceiver();
        return latest != null && latest.getSpanEnd() != Timestamps.END;
    }

    private void pollReceiver(AdminMethods.QueryDescription description, Feed currentFeed) {
        FeedReceiver current = receiver != null ? receiver : connect(description, currentFeed);
        receiver = current;
        current.poll();
        long frontier = currentFeed.getStableFrontier();
        updateStall();
        deliverEvents();
        StopReason recordEnd = current.findEndReason(StopReason::endsRecord);
        StopReason failure = recordEnd != null ? recordEnd : current.findFailure();
        long retainedFrom = Math.max(current.findRetainedFrom(), description.start());
        if (paused || frontier >= current.getSpanEnd()) {
            return;
        }
        if (failure != null) {
            fail(
                    failure.isDrop()
                            ? new QueryDroppedException(failure.message(), failure.isCompleteDrop())
                            : new AustralisException(AustralisException.Code.CONFLICT, failure.message()));
        } else if (retainedFrom > frontier && current.isNextSpanLost()) {
            fail(new AustralisException(
                    AustralisException.Code.NOT_FOUND,
                    "the record of query " + queryName
                            + " has a gap, because every replica's copy is damaged or missing, and could not be recomputed;"
                            + " it is retained from "
                            + Timestamps.format(retainedFrom)));
        } else if (retainedFrom > frontier && canStartAt(retainedFrom)) {
            openFeed(description, retainedFrom);
        } else if (retainedFrom > frontier) {
            failAsExpired(retainedFrom, hasDeliveredStable ? frontier : from);
        }
    }

    private boolean canStartAt(long retainedFrom) {
        return from == Timestamps.BEGINNING && !hasDeliveredStable && retainedFrom < cursor.until();
    }

    private void failAsExpired(long retainedFrom, long position) {
        String request = position == Timestamps.BEGINNING
                ? "before " + Timestamps.format(cursor.until())
                : "from " + Timestamps.format(position);
        fail(new AustralisException(
                AustralisException.Code.NOT_FOUND,
                "the record of query " + queryName + " is retained from " + Timestamps.format(retainedFrom)
                        + ", but output " + request + " was requested"));
    }

    private void updateStall() {
        FeedReceiver live = findLiveReceiver();
        AdminMethods.QueryDescription description = query;
        if (description == null || feed == null) {
            return;
        }
        long frontier = feed.getStableFrontier();
        boolean hasUndeliveredOutput = sequencer != null && sequencer.getStableFrontier() < frontier;
        boolean isBehind = stallDetector.checkBehind(
                live != null && live.isProducerBehind(),
                live != null && live.hasProducingReplica(),
                hasUndeliveredOutput || (live != null && live.hasStableBacklog()),
                description.maxDelayNanos());
        statusTracker.recordBacklog(
                isBehind ? describeOutput(description, MissingInput.Cause.BACKLOG, frontier) : null);
        Supplier<MissingInput> absenceSupplier = () -> describeOutput(description, MissingInput.Cause.ABSENT, frontier);
        statusTracker.recordFallbackCause(live == null ? null : live.findFallbackCause(absenceSupplier));
        if (live != null) {
            statusTracker.recordStallCause(
                    stallDetector.updateStallCause(live, description.maxDelayNanos(), absenceSupplier));
        }
    }

    private void deliverEvents() {
        EventSequencer current = sequencer;
        boolean hasMore = current != null;
        // A slow reader pauses at each event, and would otherwise never get a status.
        boolean wasPaused = paused;
        while (current != null && hasMore && !paused && !closed) {
            try {
                hasMore = current.deliverNext(!isStartUnconfirmed(), this::deliverStatusChange);
            } catch (AustralisException | UncheckedIOException exception) {
                fail(new AustralisException(
                        AustralisException.Code.INTERNAL,
                        "cannot read the received output of query " + queryName + ": " + exception.getMessage(),
                        exception));
            }
        }
        if (current != null && current.getStableFrontier() == Timestamps.END) {
            close();
        } else if (!wasPaused) {
            deliverStatusChange();
        }
    }

    /** Returns whether the replicas may yet refuse the start as expired. No stable event would then follow a tentative one. */
    private boolean isStartUnconfirmed() {
        return !hasDeliveredSpan
                && query != null
                && receiver != null
                && leases.mayHaveRetention(query.id())
                && (receiver.isConnecting()
                        || receiver.hasStableBacklog()
                        || Objects.requireNonNull(sequencer).getStableFrontier()
                                < Objects.requireNonNull(feed).getStableFrontier());
    }

    /** Returns whether the segments may be decoded now, and otherwise pauses until there is memory. */
    private boolean requestMemory(List<Segment> segments, AdminMethods.QueryDescription description) {
        long rowBytes = Long.BYTES * (description.schema().size() + 1L);
        boolean hasCapacity = memory.hasCapacityFor(segments.stream()
                .mapToLong(segment -> segment.estimateBytes() + rowBytes * segment.getRowCount())
                .sum());
        paused |= !hasCapacity;
        return hasCapacity;
    }

    private void deliverStatusChange() {
        // The first event decides the status code of an HTTP response.
        if (isStartUnconfirmed() && endpoint.monotonicNanos() - lastEventNanos <= KEEPALIVE_NANOS) {
            return;
        }
        if (sequencer != null && query != null) {
            long originNanos = sequencer.findDeliveredOrigin();
            stallDetector.recordDeliveredOrigin(originNanos);
            statusTracker.recordDeliveredOrigin(
                    Math.max(originNanos, endpoint.monotonicNanos() - query.maxDelayNanos()));
        }
        boolean changed = sequencer == null
                ? statusTracker.updateStatus(FeedState.STABLE, List.of())
                : statusTracker.updateStatus(sequencer.getState(), sequencer.getMissing());
        if (changed) {
            deliver(statusTracker.getStatus());
        }
    }

    private void deliver(QueryEvent event) {
        if (!closed) {
            if (event instanceof QueryEvent.Stable stable) {
                hasDeliveredStable = true;
                deliveredFrontier = stable.to();
            }
            hasDeliveredSpan |= !(event instanceof QueryEvent.Status);
            lastEventNanos = endpoint.monotonicNanos();
            listener.onEvent(event);
        }
    }

    private void fail(AustralisException error) {
        if (!closed) {
            // A position that the cluster refuses would hold the record for as long as a supervisor repeats it.
            closeSubscription(error.code() == AustralisException.Code.INTERNAL);
            listener.onFailure(error);
        }
    }

    private void disconnect() {
        successors.values().forEach(FeedReceiver::close);
        successors.clear();
        if (receiver != null) {
            receiver.close();
            receiver = null;
            stallDetector.restartTimeout();
        }
    }

    private void deleteFeed() {
        if (merger != null) {
            merger.close();
            endpoint.storage().delete(spoolDirectory);
        }
    }

    private static MissingInput describeOutput(
            AdminMethods.QueryDescription description, MissingInput.Cause cause, long since) {
        return MissingInput.ofFragment(cause, description.name(), description.outputStage(), 0, since);
    }
}
