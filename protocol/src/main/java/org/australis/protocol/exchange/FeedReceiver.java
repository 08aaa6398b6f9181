package org.australis.protocol.exchange;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.australis.core.AustralisException;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.Endpoint;
import org.australis.protocol.feed.Feed;
import org.australis.protocol.feed.FeedId;
import org.australis.protocol.feed.FeedMessage;
import org.australis.protocol.feed.FeedRequest;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.australis.protocol.feed.OriginTimeline;
import org.australis.protocol.feed.Segment;
import org.jspecify.annotations.Nullable;

/**
 * Copies a producer's feed into a local one, merging what the producer's replicas send. The owner calls {@link #poll}
 * about every 50 to 100 ms.
 */
public final class FeedReceiver {
    /** Three heartbeat intervals and some jitter. */
    static final long HEDGE_SILENCE_NANOS = 350 * Timestamps.MILLISECOND;

    private static final long HEDGE_RELEASE_NANOS = 100 * Timestamps.MILLISECOND;
    /** After healing, all replicas become reachable at once. The others wait at least this long for the first to deliver. */
    private static final long RECONNECT_STAGGER_NANOS = 700 * Timestamps.MILLISECOND;

    static final long LONG_OUTAGE_NANOS = 2 * Timestamps.SECOND;
    /** How long a tentative segment waits for the better version that another replica is likely to send. */
    private static final long WORSE_SEGMENT_DELAY_NANOS = 300 * Timestamps.MILLISECOND;

    /** Which of the producer's replicas send live segments. */
    public enum Mode {
        /** All of them, so that a failure costs no time. For thin feeds. */
        ALL_REPLICAS,
        /** The first in the list, and the next ones while it does not deliver. For scans. */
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

        /** Tentative segments have become stable without a change of their rows. */
        void onConfirmation();

        /** The local feed cannot be written or read. The receiver has closed itself. */
        void onStorageFailure(RuntimeException error);
    }

    private final Endpoint endpoint;
    private final FeedId feedId;
    private final Feed feed;
    private final Mode mode;
    private final Listener listener;
    private final BacklogFetcher fetcher;
    private final ConfirmationQueue confirmations;
    private final RelayedRoutes relayedRoutes;
    private final LagProbe lagProbe = new LagProbe();
    private final StallDetector stallDetector = new StallDetector();
    private final RecentVersions recentVersions = new RecentVersions();
    private List<String> replicaNames = List.of();
    private List<Upstream> upstreams = List.of();
    private long checkpointTime = Timestamps.BEGINNING;
    private Span acceptedSpan = new Span(Timestamps.BEGINNING, Timestamps.END);
    private long spanEnd = Timestamps.END;
    private long lastHedgeNanos;
    private long lastHealthyNanos;
    private long lastRedoNanos = Long.MIN_VALUE / 2;
    private long staggerNanos = RECONNECT_STAGGER_NANOS;
    private boolean usesRelays;
    private @Nullable SegmentMerger merger;
    private boolean closed;

    public FeedReceiver(Endpoint endpoint, FeedId feedId, Feed feed, Mode mode, Listener listener) {
        this.endpoint = endpoint;
        this.feedId = feedId;
        this.feed = feed;
        this.mode = mode;
        this.listener = listener;
        fetcher = new BacklogFetcher(this, endpoint, feedId, feed);
        confirmations =
                new ConfirmationQueue(endpoint.environment(), this::applyConfirmation, () -> acceptProgress(false));
        relayedRoutes = new RelayedRoutes(this, endpoint);
        lastHealthyNanos = endpoint.monotonicNanos();
    }

    /** Also subscribes through third regions: always under ALL_REPLICAS, and otherwise while no replica delivers. */
    public void enableRelays() {
        usesRelays = true;
    }

    /** Stores segments through {@code newMerger} instead of {@link Feed#accept}. */
    public void setMerger(SegmentMerger newMerger) {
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
        if (!closed && !nodeNames.equals(replicaNames)) {
            replicaNames = nodeNames;
            lastHedgeNanos = endpoint.monotonicNanos();
            // A replica that delivers is kept until the ones before it in the new order have taken over.
            int count = mode == Mode.ALL_REPLICAS ? nodeNames.size() : 1;
            for (Upstream upstream : upstreams) {
                count = Math.max(count, nodeNames.indexOf(upstream.getNodeName()) + 1);
            }
            subscribeToFirst(count);
            if (usesRelays) {
                relayedRoutes.setReplicas(nodeNames);
                updateRelays();
            }
        }
    }

    /**
     * Reacts to failed replicas.
     *
     * @param isLagging whether the consumer's other inputs are well ahead of this one
     * @param silenceTimeoutNanos how long the consumer can afford to wait for a silent replica
     */
    public void poll(boolean isLagging, long silenceTimeoutNanos) {
        if (closed) {
            return;
        }
        if (mode == Mode.FIRST_HEALTHY) {
            staggerNanos = Math.max(RECONNECT_STAGGER_NANOS, 5 * silenceTimeoutNanos / 2);
            if (endpoint.monotonicNanos() - lastHealthyNanos > 3 * LONG_OUTAGE_NANOS && !isAnyReplicaProducing()) {
                lagProbe.skipProbe(endpoint.monotonicNanos());
            }
            updateHedge(
                    lagProbe.update(endpoint.monotonicNanos(), isLagging),
                    Math.max(HEDGE_SILENCE_NANOS, silenceTimeoutNanos));
        }
        updateRelays();
        for (Segment segment : recentVersions.removeDueSegments(upstreams, endpoint.monotonicNanos())) {
            if (!closed && !feed.findSpansLackingInputOf(segment).isEmpty()) {
                updateFeed(segment, () -> feed.replaceSpansLackingInputOf(segment), OriginTimeline.NO_ORIGIN, true);
            }
        }
        if (!closed) {
            fetcher.poll(upstreams);
        }
    }

    /** Tells the producer that it may discard its output before {@code time}. */
    public void reportCheckpoint(long time) {
        checkpointTime = time;
        upstreams.forEach(upstream -> upstream.send(new FeedRequest.Checkpoint(time)));
    }

    /**
     * Returns an empty list if input can arrive, or if some has arrived that a source has just sent. Otherwise
     * returns what a replica is stalled on or, if all are silent, {@code producer}. Returns null while first connecting.
     */
    public @Nullable List<MissingInput> findStallCause(long maxDelayNanos, MissingInput producer) {
        return stallDetector.findCause(endpoint.monotonicNanos(), maxDelayNanos, upstreams, producer);
    }

    /** Returns when the newest input was sent, or {@link OriginTimeline#NO_ORIGIN}. */
    public long getNewestOriginNanos() {
        return stallDetector.getNewestOriginNanos();
    }

    /** Returns the reason if every replica has failed and their stable output has been received; otherwise null. */
    public @Nullable String findFailure() {
        String reason = null;
        for (Upstream upstream : upstreams) {
            reason = upstream.getFailure();
            if (reason == null || upstream.getStableFrontier() > feed.getStableFrontier()) {
                return null;
            }
        }
        return upstreams.size() == replicaNames.size() ? reason : null;
    }

    /** Returns the earliest time that the responsive replicas can serve, as far as their refusals have shown. */
    public long findRetainedFrom() {
        return upstreams.stream()
                .filter(upstream -> upstream.isConnecting() || upstream.isResponsive(HEDGE_SILENCE_NANOS))
                .mapToLong(Upstream::getRetainedFrom)
                .min()
                .orElse(Timestamps.BEGINNING);
    }

    /** Returns whether every replica has refused a fetch, because it has trimmed what follows the stable frontier. */
    public boolean isTrimmedEverywhere() {
        return !upstreams.isEmpty()
                && upstreams.size() == replicaNames.size()
                && upstreams.stream().allMatch(upstream -> upstream.getRetainedFrom() > feed.getStableFrontier());
    }

    /** Abandons the current fetch and holds back new ones, or allows them again. */
    public void setFetchPostponed(boolean isPostponed) {
        fetcher.setPostponed(isPostponed);
    }

    /** Notes that the consumer's stable lane advances, so that it needs no tentative history. */
    public void recordConsumerProgress() {
        fetcher.recordConsumerProgress();
        lastRedoNanos = endpoint.monotonicNanos();
    }

    public boolean isFetchingStable() {
        return hasPendingConfirmations() || fetcher.isFetchingStable() || (fetcher.isPostponed() && hasStableBacklog());
    }

    /** Returns whether a replica has announced stable segments that the feed lacks. */
    public boolean hasStableBacklog() {
        return upstreams.stream().anyMatch(upstream -> upstream.getStableFrontier() > feed.getStableFrontier());
    }

    public boolean isAnyReplicaProducing() {
        for (Upstream upstream : upstreams) {
            if (upstream.isProducing(HEDGE_SILENCE_NANOS)) {
                return true;
            }
        }
        return false;
    }

    public boolean areAllReplicasResponsive() {
        return upstreams.stream().allMatch(upstream -> upstream.isResponsive(HEDGE_SILENCE_NANOS));
    }

    public void close() {
        closed = true;
        confirmations.clear();
        fetcher.close();
        subscribeToFirst(0);
        relayedRoutes.close();
    }

    FeedId getFeedId() {
        return feedId;
    }

    /** Returns how long a replica whose session has just opened waits before it is subscribed to. */
    long findSubscriptionDelay(Upstream upstream) {
        int index = upstreams.indexOf(upstream);
        if (mode == Mode.ALL_REPLICAS
                || index == 0
                || endpoint.monotonicNanos() - lastHealthyNanos <= LONG_OUTAGE_NANOS) {
            return 0;
        }
        // A relayed route has already taken longer to connect.
        return index < 0 ? RECONNECT_STAGGER_NANOS / 2 : staggerNanos;
    }

    void subscribe(Upstream upstream) {
        upstream.send(new FeedRequest.Subscribe(feedId, feed.getStableFrontier()));
        if (checkpointTime != Timestamps.BEGINNING) {
            upstream.send(new FeedRequest.Checkpoint(checkpointTime));
        }
    }

    void acceptLive(Upstream sender, Segment received, long originNanos, boolean isRevision) {
        stallDetector.recordOrigin(originNanos);
        Segment segment = clipSegment(received);
        if (segment == null) {
            return;
        }
        boolean hasTimeToWait = originNanos == OriginTimeline.NO_ORIGIN
                || endpoint.monotonicNanos() - originNanos < WORSE_SEGMENT_DELAY_NANOS;
        if (!segment.isStable() && hasTimeToWait && isBetterVersionLikely(segment)) {
            endpoint.scheduler()
                    .schedule(WORSE_SEGMENT_DELAY_NANOS, () -> mergeLive(sender, segment, originNanos, isRevision));
        } else {
            mergeLive(sender, segment, originNanos, isRevision);
            fetcher.fetchStable(upstreams);
        }
    }

    void acceptConfirmation(FeedMessage.Confirm confirmation) {
        confirmations.add(confirmation);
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

    void acceptFetched(Segment received) {
        Segment segment = clipSegment(received);
        if (segment != null) {
            updateFeed(segment, () -> acceptSegment(segment, true), OriginTimeline.NO_ORIGIN, false);
        }
    }

    void acceptProgress(boolean skippedSegments) {
        if (skippedSegments) {
            fetcher.recordSkippedSegments(feed.getLiveFrontier());
        }
        fetcher.fetchStable(upstreams);
    }

    private void mergeLive(Upstream sender, Segment segment, long originNanos, boolean isRevision) {

        if (merger == null && upstreams.size() > 1 && MissingInputs.weighAbsentInput(segment.missing()) > 0) {
            recentVersions.addSegment(segment.loadIntoMemory(), sender, endpoint.monotonicNanos());
        }
        updateFeed(segment, () -> acceptSegment(segment, isRevision), originNanos, true);
    }

    private List<Span> acceptSegment(Segment segment, boolean isRevision) {
        return merger != null ? merger.mergeSegment(segment, isRevision) : feed.accept(segment, isRevision);
    }

    private @Nullable Segment clipSegment(Segment segment) {
        return Math.max(segment.from(), acceptedSpan.from()) < Math.min(segment.to(), acceptedSpan.to())
                ? segment.slice(acceptedSpan.from(), acceptedSpan.to())
                : null;
    }

    private void updateRelays() {
        if (!usesRelays) {
            return;
        }
        boolean anyProducing = false;
        boolean anySilent = false;
        for (Upstream upstream : upstreams) {
            anyProducing |= upstream.isProducing(HEDGE_SILENCE_NANOS);
            anySilent |= !upstream.isConnecting() && !upstream.isResponsive(HEDGE_SILENCE_NANOS);
        }
        if (mode == Mode.ALL_REPLICAS) {
            relayedRoutes.openAllRoutes();
        } else if (anySilent && !anyProducing) {
            relayedRoutes.openUsableRoutes();
        } else {
            relayedRoutes.close();
        }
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
        for (Upstream upstream : upstreams) {
            if (upstream.getAbsentWeight() < weight
                    && upstream.getLiveFrontier() > feed.getStableFrontier()
                    && upstream.isProducing(HEDGE_SILENCE_NANOS)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Subscribes to the replicas up to the first healthy one. If none is, it adds those up to the next whose node is known
     * to be alive, which is all of them if their region has failed. Each added replica repeats the producer's work.
     */
    private void updateHedge(boolean isLagging, long silenceTimeoutNanos) {
        int healthyIndex = 0;
        while (healthyIndex < upstreams.size()
                && (isLagging || !isHealthy(upstreams.get(healthyIndex), silenceTimeoutNanos))) {
            healthyIndex++;
        }
        long now = endpoint.monotonicNanos();
        if (healthyIndex >= upstreams.size() - 1) {
            lastHedgeNanos = now;
        }
        if (healthyIndex < upstreams.size()) {
            lastHealthyNanos = now;
            // A member that has restarted does not know when its uncommitted input was sent, so it would hold
            // that input too long. Once it delivers, the others have delivered everything older.
            if (now - lastHedgeNanos > HEDGE_RELEASE_NANOS
                    && upstreams.get(healthyIndex).hasDeliveredSegment()) {
                subscribeToFirst(healthyIndex + 1);
            }
        } else if (upstreams.size() < replicaNames.size()
                && !upstreams.getLast().isConnecting()
                && !isProbablyBusy(now, silenceTimeoutNanos)) {
            boolean isNextAlive = silenceTimeoutNanos > HEDGE_SILENCE_NANOS
                    && endpoint.messenger().isResponsive(replicaNames.get(upstreams.size()));
            subscribeToFirst(isNextAlive ? upstreams.size() + 1 : replicaNames.size());
        }
    }

    /** During a correction, a connected replica gets a second timeout: starting its scans elsewhere would delay that node too. */
    private boolean isProbablyBusy(long now, long silenceTimeoutNanos) {
        return now - lastRedoNanos < LONG_OUTAGE_NANOS
                && now - lastHealthyNanos < silenceTimeoutNanos
                && upstreams.getLast().isResponsive(Long.MAX_VALUE);
    }

    private boolean isHealthy(Upstream upstream, long silenceTimeoutNanos) {
        for (int index = 0; index < upstreams.size(); index++) {
            Upstream other = upstreams.get(index);
            if (upstream.hasJustLostInput()
                    || upstream.isBehind(other, silenceTimeoutNanos)
                    || (other.getAbsentWeight() < upstream.getAbsentWeight()
                            && other.hasDeliveredSegment()
                            && other.isProducing(silenceTimeoutNanos))) {
                return false;
            }
        }
        return upstream.isProducing(silenceTimeoutNanos) && upstream.getRetainedFrom() <= feed.getStableFrontier();
    }

    private void subscribeToFirst(int count) {
        List<Upstream> obsolete = new ArrayList<>(upstreams);
        List<Upstream> selected = new ArrayList<>();
        for (String nodeName : replicaNames.subList(0, Math.min(count, replicaNames.size()))) {
            Upstream upstream = obsolete.stream()
                    .filter(candidate -> candidate.getNodeName().equals(nodeName))
                    .findFirst()
                    .orElseGet(() -> new Upstream(this, endpoint, nodeName, null));
            obsolete.remove(upstream);
            selected.add(upstream);
        }
        obsolete.forEach(Upstream::close);
        upstreams = selected;
    }
}
