package org.australis.dataflow.exchange;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.australis.core.AustralisException;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.dataflow.feed.LineageReset;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.australis.transport.Endpoint;
import org.australis.transport.SubscriberMemory;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;

/**
 * Copies a producer's feed into a local one, merging what the producer's replicas send. The owner calls {@link #poll}
 * about every 50 to 100 ms.
 */
public final class FeedReceiver {
    /** Three heartbeat intervals and some jitter. */
    static final long HEDGE_SILENCE_NANOS = 350 * Timestamps.MILLISECOND;

    static final long LONG_OUTAGE_NANOS = 2 * Timestamps.SECOND;
    /** How long a tentative segment waits for the better version that another replica is likely to send. */
    private static final long WORSE_SEGMENT_DELAY_NANOS = 300 * Timestamps.MILLISECOND;

    /** Which of the producer's replicas send live segments. */
    public enum Mode {
        /** All of them, so that a failure costs no time. For thin feeds. */
        ALL_REPLICAS,
        /** One, as {@link ReplicaSelector} decides. For scans. */
        FIRST_HEALTHY
    }

    /** Learns of changes of the local feed. */
    public interface Listener {
        /**
         * A segment has been merged.
         *
         * @param changedSpans the result of {@link Feed#accept}
         * @param originNanos on the local clock, or {@link OriginTimeline#NO_ORIGIN}
         * @param isLive false for fetched backlog
         */
        void onSegment(Segment segment, List<Span> changedSpans, long originNanos, boolean isLive);

        /** The tentative segments of {@code changedSpans} have been replaced by those of another replica. */
        default void onReplicaChange(List<Span> changedSpans) {}

        /** Tentative segments have become stable without a change of their rows. */
        void onConfirmation();

        /** The local feed cannot be written or read. The receiver has closed itself. */
        void onStorageFailure(RuntimeException error);
    }

    private final Endpoint endpoint;
    private final FeedId feedId;
    private final Feed feed;

    private final Listener listener;
    private final BacklogFetcher fetcher;
    private final ConfirmationQueue confirmations;

    private final ReplicaSelector selector;
    private final StallDetector stallDetector;
    private final RecentVersions recentVersions = new RecentVersions();

    private long checkpointTime = Timestamps.BEGINNING;
    private Span acceptedSpan = new Span(Timestamps.BEGINNING, Timestamps.END);
    private long spanEnd = Timestamps.END;

    private boolean isExtensionScheduled;
    private @Nullable SegmentMerger merger;
    private @Nullable ReplicaFollower follower;
    private @Nullable LineageReset requestedReset;
    private @Nullable SubscriberMemory memory;
    private boolean closed;

    public FeedReceiver(Endpoint endpoint, FeedId feedId, Feed feed, Mode mode, Listener listener) {
        this.endpoint = endpoint;
        this.feedId = feedId;
        this.feed = feed;

        this.listener = listener;
        stallDetector = new StallDetector(endpoint.monotonicNanos());
        selector = new ReplicaSelector(this, endpoint, feed, mode);
        fetcher = new BacklogFetcher(this, endpoint, feedId, feed);
        confirmations = new ConfirmationQueue(endpoint.environment(), () -> acceptProgress(false));
    }

    /** Extends the feed's stable prefix over early segments in short tasks. The feed must not outlive this receiver. */
    public void enableDeferredExtension() {
        feed.setDeferralListener(this::scheduleExtension);
    }

    /** Receives large segments only while {@code newMemory} has capacity, and fetches the others later. Call it first. */
    public void limitMemory(SubscriberMemory newMemory) {
        memory = newMemory;
    }

    boolean areReplicasInOneRegion() {
        return selector.getReplicaNames().stream()
                        .filter(endpoint.config()::hasNode)
                        .map(name -> endpoint.config().getNode(name).region())
                        .distinct()
                        .count()
                == 1;
    }

    void configureSession(Session session) {
        if (memory != null) {
            session.limitMessageMemory(memory);
        }
    }

    /** Stores segments through {@code newMerger} instead of {@link Feed#accept}. */
    public void setMerger(SegmentMerger newMerger) {
        merger = newMerger;
    }

    /** Takes tentative segments from one replica at a time, and keeps those of the others in {@code directory}. */
    public void followOneReplica(String directory) {
        follower = new ReplicaFollower(endpoint, feed, directory);
    }

    /** Makes the receiver fetch tentative output for the {@code windows} of a stalled scan, as far as they are {@linkplain #setDueFrontier due}. */
    public void setOpenWindows(OpenWindows windows) {
        fetcher.setOpenWindows(windows);
    }

    /** Sets the time up to which the consumer will soon continue without this input. */
    public void setDueFrontier(long frontier) {
        fetcher.setDueFrontier(frontier);
    }

    /** Starts to fetch a gap between live segments that begins at or after {@code recentFrom}, unless a fetch is running. */
    public void fetchRecentGap(long recentFrom) {
        if (!closed) {
            fetcher.fetchRecentGap(selector.getActiveUpstreams(), recentFrom);
        }
    }

    /** Discards what arrives outside {@code span} from now on. Other versions of the query produce that output. */
    public void limitSpan(Span span) {
        acceptedSpan = span;
        recordSpanEnd(span.to());
    }

    /** Returns the end of this version's output, which is known early if a replica has announced a replacement. */
    public long getSpanEnd() {
        return spanEnd;
    }

    /** Discards nothing: until the owner knows the next version, a replica that does not either keeps the output fresh. */
    void recordSpanEnd(long end) {
        spanEnd = end;
    }

    /** Sets the producer's replicas, in order of preference. */
    public void setReplicas(List<String> nodeNames) {
        if (!closed && !nodeNames.equals(selector.getReplicaNames())) {
            selector.setReplicas(nodeNames);
        }
    }

    /** Reacts to failed replicas. */
    public void poll() {
        if (closed) {
            return;
        }
        selector.poll();
        if (isProducerBusy()) {
            stallDetector.recordBusyProducer(endpoint.monotonicNanos());
        }
        pollFollower();
        for (Segment segment :
                recentVersions.removeDueSegments(selector.getActiveUpstreams(), endpoint.monotonicNanos())) {
            if (!closed && !feed.findSpansLackingInputOf(segment).isEmpty()) {
                updateFeed(segment, () -> feed.replaceSpansLackingInputOf(segment), OriginTimeline.NO_ORIGIN, true);
            }
        }
        if (!closed) {
            fetcher.poll(selector.listStableSources(), selector.getActiveUpstreams());
            fetcher.fetchOpenWindows(selector.getActiveUpstreams());
        }
    }

    private void pollFollower() {
        ReplicaFollower current = follower;
        List<Span> changedSpans =
                current == null ? null : tryUpdateFeed(() -> current.pollReplicas(selector.getUpstreams()));
        if (current != null && changedSpans != null) {
            fetcher.setFollowedUpstream(current.getFollowedUpstream());
            if (!changedSpans.isEmpty()) {
                listener.onReplicaChange(changedSpans);
            }
        }
    }

    /** Asks all replicas for {@code reset}, or with null withdraws the request. */
    public void requestReset(@Nullable LineageReset reset) {
        if (!Objects.equals(reset, requestedReset)) {
            requestedReset = reset;
            selector.getUpstreams().forEach(upstream -> upstream.send(new FeedRequest.Reset(reset)));
        }
    }

    /** Tells the producer that it may discard its output before {@code time}. */
    public void reportCheckpoint(long time) {
        checkpointTime = time;
        selector.getUpstreams().forEach(upstream -> upstream.send(new FeedRequest.Checkpoint(time)));
    }

    /**
     * Returns an empty list if input can arrive, or if some has arrived that a source has just sent. Otherwise
     * returns what a replica is stalled on or, if all are silent, {@code producer}. Returns null while first connecting.
     */
    public @Nullable List<MissingInput> findStallCause(long maxDelayNanos, MissingInput producer) {
        return stallDetector.findCause(endpoint.monotonicNanos(), maxDelayNanos, selector.getUpstreams(), producer);
    }

    /** Returns an empty list if a replica gets input, or else what the replicas are stalled on. Returns null while one is connecting. */
    public @Nullable List<MissingInput> findReportedStall(Supplier<MissingInput> absenceSupplier) {
        List<MissingInput> reports = new ArrayList<>();
        for (Upstream upstream : selector.getUpstreams()) {
            if (upstream.isProducing(HEDGE_SILENCE_NANOS)
                    && upstream.getStalledOn().isEmpty()) {
                return List.of();
            }
            if (upstream.isResponsive(HEDGE_SILENCE_NANOS)) {
                reports.addAll(upstream.getStalledOn());
            }
        }
        if (selector.getUpstreams().stream().anyMatch(Upstream::isConnecting)) {
            return null;
        }
        return reports.isEmpty() ? List.of(absenceSupplier.get()) : reports;
    }

    /** Returns whether the producer has input, but none that is newer than {@code maxAgeNanos} has arrived. */
    public boolean isBehind(long maxAgeNanos) {
        return stallDetector.isBehind(endpoint.monotonicNanos(), maxAgeNanos);
    }

    /** Looks for a replica that is not busy. The call has no effect for a while after an earlier one. */
    public void requestReplicaComparison() {
        selector.requestComparison();
    }

    /** Returns whether this version of the query has produced output up to the start of the next, or that one has produced some. */
    public boolean hasReachedSpanEnd() {
        return feed.getLiveFrontier() >= spanEnd
                || selector.getUpstreams().stream().anyMatch(upstream -> upstream.getLiveFrontier() >= spanEnd);
    }

    /** Returns when the newest input was sent, or {@link OriginTimeline#NO_ORIGIN}. */
    public long getNewestOriginNanos() {
        return stallDetector.getNewestOriginNanos();
    }

    /** Returns the reason if every replica has failed and their stable output has been received; otherwise null. */
    public @Nullable StopReason findFailure() {
        StopReason reason = null;
        for (Upstream upstream : selector.getUpstreams()) {
            reason = upstream.getFailure();
            if (reason == null || upstream.getStableFrontier() > feed.getStableFrontier()) {
                return null;
            }
        }
        return selector.isComplete() ? reason : null;
    }

    /** Returns a replica's reason that passes {@code filter}, unless some replica is known to have further stable output; otherwise null. */
    public @Nullable StopReason findEndReason(Predicate<StopReason> filter) {
        StopReason match = null;
        for (Upstream upstream : selector.getUpstreams()) {
            if (upstream.getStableFrontier() > feed.getStableFrontier()) {
                return null;
            }
            StopReason reason = upstream.getFailure();
            if (match == null && reason != null && filter.test(reason)) {
                match = reason;
            }
        }
        return match;
    }

    /** Returns the earliest time that the responsive replicas can serve, as far as their refusals have shown. */
    public long findRetainedFrom() {
        return selector.getUpstreams().stream()
                .filter(upstream -> upstream.isConnecting() || upstream.isResponsive(HEDGE_SILENCE_NANOS))
                .mapToLong(Upstream::getRetainedFrom)
                .min()
                .orElse(Timestamps.BEGINNING);
    }

    /** Returns whether a replica has reported that what follows the stable frontier is damaged beyond repair. */
    public boolean isNextSpanLost() {
        return selector.getUpstreams().stream().anyMatch(upstream -> upstream.getLostEnd() > feed.getStableFrontier());
    }

    /** Returns whether every replica has refused a fetch, because it has trimmed what follows the stable frontier. */
    public boolean isTrimmedEverywhere() {
        return !selector.getUpstreams().isEmpty()
                && selector.isComplete()
                && selector.getUpstreams().stream().allMatch(upstream -> upstream.hasTrimmed(feed.getStableFrontier()));
    }

    /** Abandons the current fetch and holds back new ones, or allows them again. */
    public void setFetchPostponed(boolean isPostponed) {
        fetcher.setPostponed(isPostponed);
    }

    /** Starts a fetch that has waited for space in the feed. */
    public void resumeFetch() {
        if (!closed) {
            fetcher.fetchStable(selector.getActiveUpstreams());
        }
    }

    /** Notes that the consumer's stable lane advances, so that it needs no tentative history. */
    public void recordConsumerProgress() {
        fetcher.recordConsumerProgress();
    }

    public boolean isFetchingStable() {
        return hasPendingConfirmations() || fetcher.isFetchingStable() || (fetcher.isPostponed() && hasStableBacklog());
    }

    /** Returns whether a replica has announced stable segments that the feed lacks. */
    public boolean hasStableBacklog() {
        return selector.getActiveUpstreams().stream()
                .anyMatch(upstream -> upstream.getStableFrontier() > feed.getStableFrontier());
    }

    /** Returns whether the replicas that could deliver the next segment are reachable, and all short of processing time. */
    public boolean isProducerBusy() {
        boolean isBusy = false;
        for (Upstream upstream : selector.getActiveUpstreams()) {
            isBusy |= upstream.isBusy() && upstream.isProducing(HEDGE_SILENCE_NANOS);
        }
        return isBusy
                && selector.getActiveUpstreams().stream()
                        .noneMatch(upstream -> !upstream.isBusy()
                                && upstream.hasDeliveredSegment()
                                && upstream.isProducing(HEDGE_SILENCE_NANOS));
    }

    public boolean isAnyReplicaResponsive() {
        return selector.getUpstreams().stream().anyMatch(upstream -> upstream.isResponsive(HEDGE_SILENCE_NANOS));
    }

    public boolean areAllReplicasResponsive() {
        return selector.getUpstreams().stream().allMatch(upstream -> upstream.isResponsive(HEDGE_SILENCE_NANOS));
    }

    public void close() {
        closed = true;
        confirmations.clear();
        fetcher.close();
        selector.close();
        if (follower != null) {
            follower.close();
        }
    }

    Span getAcceptedSpan() {
        return acceptedSpan;
    }

    FeedId getFeedId() {
        return feedId;
    }

    void subscribe(Upstream upstream) {
        upstream.send(
                new FeedRequest.Subscribe(feedId, upstream.isActive() ? feed.getStableFrontier() : Timestamps.END));
        if (checkpointTime != Timestamps.BEGINNING) {
            upstream.send(new FeedRequest.Checkpoint(checkpointTime));
        }
        if (requestedReset != null) {
            upstream.send(new FeedRequest.Reset(requestedReset));
        }
    }

    void acceptLive(Upstream sender, Segment received, long originNanos, boolean isRevision) {
        stallDetector.recordOrigin(originNanos, endpoint.monotonicNanos());
        Segment segment = clipSegment(received);
        if (segment == null) {
            return;
        }
        boolean hasTimeToWait = originNanos == OriginTimeline.NO_ORIGIN
                || endpoint.monotonicNanos() - originNanos < WORSE_SEGMENT_DELAY_NANOS;
        if (follower == null && !segment.isStable() && hasTimeToWait && isBetterVersionLikely(segment)) {
            endpoint.scheduler()
                    .schedule(WORSE_SEGMENT_DELAY_NANOS, () -> mergeLive(sender, segment, originNanos, isRevision));
        } else {
            mergeLive(sender, segment, originNanos, isRevision);
            fetcher.fetchStable(selector.getActiveUpstreams());
        }
    }

    void acceptConfirmation(FeedMessage.Confirm confirmation) {
        confirmations.add(() -> applyConfirmation(confirmation));
    }

    /** Returns whether spans that the replicas have announced as stable may need no fetch. */
    boolean hasPendingConfirmations() {
        return !confirmations.isEmpty();
    }

    private void applyConfirmation(FeedMessage.Confirm confirmation) {
        Span span = confirmation.span();
        if (span.from() >= acceptedSpan.from()
                && span.to() <= acceptedSpan.to()
                && span.to() > feed.getStableFrontier()
                && Boolean.TRUE.equals(tryUpdateFeed(() -> feed.confirm(span, confirmation.digest())))) {
            listener.onConfirmation();
        }
    }

    private void scheduleExtension() {
        if (!isExtensionScheduled && !closed) {
            isExtensionScheduled = true;
            confirmations.add(this::extendStablePrefix);
        }
    }

    private void extendStablePrefix() {
        isExtensionScheduled = false;
        if (tryUpdateFeed(() -> {
                    feed.extendStablePrefix();
                    return true;
                })
                != null) {
            listener.onConfirmation();
        }
    }

    void acceptFetched(Upstream sender, Segment received) {
        Segment segment = clipSegment(received);
        if (segment != null) {
            updateFeed(segment, () -> acceptSegment(sender, segment, true), OriginTimeline.NO_ORIGIN, false);
        }
    }

    void acceptProgress(boolean skippedSegments) {
        if (skippedSegments) {
            fetcher.recordSkippedSegments(feed.getLiveFrontier());
        }
        fetcher.fetchStable(selector.getActiveUpstreams());
    }

    private void mergeLive(Upstream sender, Segment segment, long originNanos, boolean isRevision) {

        if (merger == null
                && follower == null
                && selector.getActiveUpstreams().size() > 1
                && MissingInputs.weighAbsentInput(segment.missing()) > 0) {
            recentVersions.addSegment(segment.loadIntoMemory(), sender, endpoint.monotonicNanos());
        }
        updateFeed(segment, () -> acceptSegment(sender, segment, isRevision), originNanos, true);
    }

    private List<Span> acceptSegment(Upstream sender, Segment segment, boolean isRevision) {
        if (follower != null) {
            return follower.mergeSegment(sender, segment);
        }
        return merger != null ? merger.mergeSegment(segment, isRevision) : feed.accept(segment, isRevision);
    }

    private @Nullable Segment clipSegment(Segment segment) {
        return Math.max(segment.from(), acceptedSpan.from()) < Math.min(segment.to(), acceptedSpan.to())
                ? segment.slice(acceptedSpan.from(), acceptedSpan.to())
                : null;
    }

    private void updateFeed(Segment segment, Supplier<List<Span>> update, long originNanos, boolean isLive) {
        List<Span> changedSpans = segment.to() > feed.getStableFrontier() ? tryUpdateFeed(update) : null;
        if (changedSpans != null) {
            listener.onSegment(segment, changedSpans, originNanos, isLive);
        }
    }

    /** Returns null if the receiver is closed, or closes because the storage fails. */
    private <T> @Nullable T tryUpdateFeed(Supplier<T> update) {
        try {
            return closed ? null : update.get();
        } catch (UncheckedIOException | AustralisException exception) {
            close();
            listener.onStorageFailure(exception);
            return null;
        }
    }

    /** Returns whether a replica with a more complete view is still producing tentative output. */
    private boolean isBetterVersionLikely(Segment segment) {
        int weight = MissingInputs.weighAbsentInput(segment.missing());
        for (Upstream upstream : selector.getActiveUpstreams()) {
            if (upstream.getAbsentWeight() < weight
                    && upstream.getLiveFrontier() > feed.getStableFrontier()
                    && upstream.isProducing(HEDGE_SILENCE_NANOS)) {
                return true;
            }
        }
        return false;
    }
}
