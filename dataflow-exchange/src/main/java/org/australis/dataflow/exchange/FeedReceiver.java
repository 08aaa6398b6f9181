package org.australis.dataflow.exchange;

import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.protocol.feed.MissingInput;
import org.australis.transport.Endpoint;
import org.australis.transport.SubscriberMemory;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;

/**
 * Copies a producer's feed into a local one, merging what the producer's replicas send. The owner calls {@link #poll}
 * about every 50 to 100 ms.
 */
public final class FeedReceiver {

    /** Learns of changes of the local feed. */
    public interface Listener {
        /**
         * A segment has been merged.
         *
         * @param changedSpans the result of {@link Feed#accept}
         * @param originNanos on the local clock, or {@link OriginTimeline#NO_ORIGIN}
         */
        void onSegment(Segment segment, List<Span> changedSpans, long originNanos);

        /** Tentative segments have become stable without a change of their rows. */
        void onConfirmation();

        /** {@link #getInputOriginNanos} has advanced. */
        default void onInputOrigin() {}

        /** The local feed cannot be written or read. The receiver has closed itself. */
        void onStorageFailure(RuntimeException error);
    }

    private final Endpoint endpoint;
    private final FeedId feedId;
    private final Feed feed;

    private final Listener listener;
    private final BacklogFetcher fetcher;
    private final ConfirmationQueue confirmations;
    private final FallbackRequester fallback;

    private List<Upstream> upstreams = List.of();

    private long checkpointTime = Timestamps.BEGINNING;
    private Span acceptedSpan = new Span(Timestamps.BEGINNING, Timestamps.END);
    private long spanEnd = Timestamps.END;

    private boolean isExtensionScheduled;
    private Function<Segment, List<Span>> merger;
    private @Nullable SubscriberMemory memory;
    private long inputOriginNanos = OriginTimeline.NO_ORIGIN;
    private boolean closed;

    public FeedReceiver(Endpoint endpoint, FeedId feedId, Feed feed, Listener listener) {
        this.endpoint = endpoint;
        this.feedId = feedId;
        this.feed = feed;

        this.listener = listener;
        merger = feed::accept;
        fetcher = new BacklogFetcher(this, endpoint, feedId, feed);
        fallback = new FallbackRequester(this, endpoint);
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

    private boolean areReplicasInOneRegion() {
        return upstreams.stream()
                        .map(Upstream::getNodeName)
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
    public void setMerger(Function<Segment, List<Span>> newMerger) {
        merger = newMerger;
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
        if (closed) {
            return;
        }
        Map<String, Upstream> obsolete = new LinkedHashMap<>();
        upstreams.forEach(upstream -> obsolete.put(upstream.getNodeName(), upstream));
        upstreams = nodeNames.stream()
                .map(name -> Objects.requireNonNullElseGet(
                        obsolete.remove(name), () -> new Upstream(this, endpoint, name, Service.FEED)))
                .toList();
        obsolete.values().forEach(Upstream::close);
        // One failed link cuts off such a feed, and a search for a relay takes seconds.
        if (areReplicasInOneRegion()) {
            upstreams.forEach(Upstream::keepStandbyRelays);
        }
    }

    /** Sets the nodes that a subscriber asks for a fallback head, in order of preference. */
    public void setFallbackHosts(List<String> nodeNames, long maxDelayNanos) {
        fallback.setHosts(nodeNames, maxDelayNanos);
    }

    /** Reacts to failed replicas. */
    public void poll() {
        if (!closed) {
            fallback.poll(upstreams);
            fetcher.poll(listProducers());
        }
    }

    /**
     * Returns null unless a fallback head has output, and otherwise the fragments that the replicas lack.
     *
     * @param absenceSupplier describes the last stage as absent
     */
    public @Nullable List<MissingInput> findFallbackCause(Supplier<MissingInput> absenceSupplier) {
        Upstream head = fallback.findHead();
        if (head == null || !head.isProducing()) {
            return null;
        }
        return upstreams.stream()
                .filter(Upstream::isResponsive)
                .map(Upstream::listAbsentFragments)
                .min(Comparator.comparingInt(List::size))
                .orElseGet(() -> List.of(absenceSupplier.get()));
    }

    /** Returns the replicas, and then the fallback head while that has output. */
    private List<Upstream> listProducers() {
        Upstream head = fallback.findHead();
        return head == null || !head.isProducing()
                ? upstreams
                : Stream.concat(upstreams.stream(), Stream.of(head)).toList();
    }

    /** Tells the producer that it may discard its output before {@code time}. */
    public void reportCheckpoint(long time) {
        checkpointTime = time;
        upstreams.forEach(upstream -> upstream.send(new FeedRequest.Checkpoint(time)));
    }

    /** Returns an empty list if a replica gets input, or else what one is stalled on. Returns null while one is connecting. */
    public @Nullable List<MissingInput> findReportedStall(Supplier<MissingInput> absenceSupplier) {
        List<MissingInput> report = List.of();
        boolean isConnecting = false;
        for (Upstream upstream : listProducers()) {
            if (upstream.isProducing()) {
                return List.of();
            }
            isConnecting |= upstream.isConnecting();
            if (upstream.isResponsive() && (report.isEmpty() || upstream.isStalledOnSources())) {
                report = upstream.getStalledOn();
            }
        }
        if (isConnecting) {
            return null;
        }
        return report.isEmpty() ? List.of(absenceSupplier.get()) : report;
    }

    /** Returns whether every replica answers, and reports that no source reaches it. */
    public boolean areAllStalledOnSources() {
        return upstreams.stream().allMatch(upstream -> upstream.isResponsive() && upstream.isStalledOnSources());
    }

    /** Returns whether this version of the query has produced output up to the start of the next, or that one has produced some. */
    public boolean hasReachedSpanEnd() {
        return feed.getLiveFrontier() >= spanEnd
                || upstreams.stream().anyMatch(upstream -> upstream.getLiveFrontier() >= spanEnd);
    }

    /** Returns the reason if every replica has failed and their stable output has been received; otherwise null. */
    public @Nullable StopReason findFailure() {
        StopReason reason = null;
        for (Upstream upstream : upstreams) {
            reason = upstream.getFailure();
            if (reason == null || upstream.getStableFrontier() > feed.getStableFrontier()) {
                return null;
            }
        }
        return reason;
    }

    /** Returns a replica's reason that passes {@code filter}, unless some replica is known to have further stable output; otherwise null. */
    public @Nullable StopReason findEndReason(Predicate<StopReason> filter) {
        StopReason match = null;
        for (Upstream upstream : upstreams) {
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
        return upstreams.stream()
                .filter(upstream -> upstream.isConnecting() || upstream.isResponsive())
                .mapToLong(Upstream::getRetainedFrom)
                .min()
                .orElse(Timestamps.BEGINNING);
    }

    /** Returns whether a replica has reported that what follows the stable frontier is damaged beyond repair. */
    public boolean isNextSpanLost() {
        return upstreams.stream().anyMatch(upstream -> upstream.getLostEnd() > feed.getStableFrontier());
    }

    /** Returns whether every replica has refused a fetch, because it has trimmed what follows the stable frontier. */
    public boolean isTrimmedEverywhere() {
        return !upstreams.isEmpty()
                && upstreams.stream().allMatch(upstream -> upstream.hasTrimmed(feed.getStableFrontier()));
    }

    /** Starts a fetch that has waited for space in the feed. */
    public void resumeFetch() {
        if (!closed) {
            fetcher.fetchStable(upstreams);
        }
    }

    /** Returns whether a replica has announced stable segments that the feed lacks. */
    public boolean hasStableBacklog() {
        return upstreams.stream().anyMatch(upstream -> upstream.getStableFrontier() > feed.getStableFrontier());
    }

    /** Returns whether the feed has all stable output, and would get the next segment of a replica. A feed that begins later would not. */
    public boolean isAtLiveFrontier() {
        return !hasStableBacklog()
                && upstreams.stream().anyMatch(upstream -> upstream.getLiveFrontier() >= feed.getStableFrontier());
    }

    /** Returns whether some replica gets input, and each that does is behind. */
    public boolean isProducerBehind() {
        return listProducers().stream()
                .filter(Upstream::isProducing)
                .map(Upstream::isBehind)
                .reduce(Boolean::logicalAnd)
                .orElse(false);
    }

    /** Returns the newest {@link FeedMessage.Status#inputOriginNanos} of any replica, on the local clock. */
    public long getInputOriginNanos() {
        return inputOriginNanos;
    }

    void recordInputOrigin(long originNanos) {
        if (originNanos > inputOriginNanos) {
            inputOriginNanos = originNanos;
            listener.onInputOrigin();
        }
    }

    /** Returns whether no replica answers, but the first answer of one may still be on its way. */
    public boolean isConnecting() {
        return !hasResponsiveReplica() && upstreams.stream().anyMatch(Upstream::isConnecting);
    }

    public boolean hasResponsiveReplica() {
        return upstreams.stream().anyMatch(Upstream::isResponsive);
    }

    /** Returns whether a replica answers, and reports neither a stall nor a failure. */
    public boolean hasProducingReplica() {
        return listProducers().stream().anyMatch(Upstream::isProducing);
    }

    public boolean areAllReplicasResponsive() {
        return upstreams.stream().allMatch(Upstream::isResponsive);
    }

    public void close() {
        closed = true;
        confirmations.clear();
        fallback.close();
        fetcher.close();
        upstreams.forEach(Upstream::close);
        upstreams = List.of();
    }

    Span getAcceptedSpan() {
        return acceptedSpan;
    }

    FeedId getFeedId() {
        return feedId;
    }

    void subscribe(Upstream upstream) {
        if (upstream.isFallbackHead()) {
            upstream.send(
                    new FeedRequest.Subscribe(feedId, Math.max(feed.getStableFrontier(), fallback.getChainFrontier())));
            return;
        }
        upstream.send(new FeedRequest.Subscribe(feedId, feed.getStableFrontier()));
        if (checkpointTime != Timestamps.BEGINNING) {
            upstream.send(new FeedRequest.Checkpoint(checkpointTime));
        }
    }

    void acceptLive(Segment segment, long originNanos) {
        long waitNanos = endpoint.timeouts().retryIntervalNanos();
        boolean hasTimeToWait =
                originNanos == OriginTimeline.NO_ORIGIN || endpoint.monotonicNanos() - originNanos < waitNanos;
        if (!segment.isStable() && hasTimeToWait && isBetterVersionLikely(segment)) {
            endpoint.scheduler().schedule(waitNanos, () -> mergeSegment(segment, originNanos));
        } else {
            mergeSegment(segment, originNanos);
            resumeFetch();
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

    void mergeSegment(Segment received, long originNanos) {
        long end = Math.min(received.to(), acceptedSpan.to());
        if (end <= Math.max(received.from(), acceptedSpan.from()) || end <= feed.getStableFrontier()) {
            return;
        }
        Segment segment = received.slice(acceptedSpan.from(), end);
        List<Span> changedSpans = tryUpdateFeed(() -> merger.apply(segment));
        if (changedSpans != null) {
            fallback.recordSegment(segment);
            listener.onSegment(segment, changedSpans, originNanos);
        }
    }

    void acceptProgress(boolean skippedSegments) {
        if (skippedSegments) {
            fetcher.recordSkippedSegments(feed.getLiveFrontier());
        }
        fetcher.fetchStable(upstreams);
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
        for (Upstream upstream : listProducers()) {
            if (upstream.hasMoreInputThan(segment.getLabel())
                    && upstream.getLiveFrontier() > feed.getStableFrontier()
                    && upstream.isProducing()) {
                return true;
            }
        }
        return false;
    }
}
