package org.australis.dataflow.exchange;

import java.util.List;
import java.util.Objects;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.dataflow.feed.LabelCodec;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;

/** Fills a consumer's gaps, one span at a time, from one replica at a time. */
final class BacklogFetcher implements SessionHandler {

    /** After healing, stable output usually resumes within this time, and tentative history would be fetched in vain. */
    private static final long HEALING_GRACE_NANOS = 8 * Timestamps.SECOND;

    private final FeedReceiver receiver;
    private final Endpoint endpoint;
    private final FeedId feedId;
    private final Feed feed;
    private final LabelCodec labels = new LabelCodec();
    /** Spans beyond the stable frontier that have been fetched, and for which no later version can have been missed since. */
    private final SpanSet verifiedSpans = new SpanSet();

    private long unverifiedEnd = Timestamps.BEGINNING;
    private @Nullable Upstream source;
    /** The last replica whose fetch has timed out. It is asked only for what no other has. */
    private @Nullable Upstream silentSource;

    private final TransferTimeout timeout;
    private @Nullable Session session;
    private FeedRequest.@Nullable Fetch request;
    private boolean isTentativeFetch;
    private long lastActivityNanos;
    private long lastStableFrontier;
    private long lastStableAdvanceNanos;
    private long nextGapRetryNanos;
    private final long createdNanos;

    BacklogFetcher(FeedReceiver receiver, Endpoint endpoint, FeedId feedId, Feed feed) {
        this.receiver = receiver;
        this.endpoint = endpoint;
        this.feedId = feedId;
        this.feed = feed;
        timeout = new TransferTimeout(endpoint);
        lastStableFrontier = feed.getStableFrontier();
        createdNanos = endpoint.monotonicNanos();
        lastStableAdvanceNanos = createdNanos;
    }

    /** Notes that live segments before {@code time} may have been missed. */
    void recordSkippedSegments(long time) {
        verifiedSpans.remove(Timestamps.BEGINNING, Timestamps.END);
        unverifiedEnd = Math.max(unverifiedEnd, time);
        long now = endpoint.monotonicNanos();
        nextGapRetryNanos =
                Math.max(nextGapRetryNanos, now + (now - createdNanos > HEALING_GRACE_NANOS ? HEALING_GRACE_NANOS : 0));
    }

    /** Starts a fetch if a replica has announced stable segments that the feed lacks. */
    void fetchStable(List<Upstream> upstreams) {
        long from = feed.getStableFrontier();
        if (from < receiver.getAcceptedSpan().from()
                || receiver.hasPendingConfirmations()
                || !feed.hasSpaceForBacklog()) {
            return;
        }
        if (request != null && isTentativeFetch && source != null && source.getStableFrontier() > from) {
            close();
        }
        for (int index = 0; index < upstreams.size() && request == null; index++) {
            Upstream upstream = upstreams.get(index);
            if (hasStableBacklog(upstream) && !(upstream.equals(silentSource) && hasOtherSource(upstreams, upstream))) {
                startFetch(upstream, from, Math.min(upstream.getStableFrontier(), feed.findEarlyStableStart()));
                isTentativeFetch = false;
            }
        }
    }

    /** Abandons a fetch from a failed replica, and starts one that is due. */
    void poll(List<Upstream> upstreams) {
        long now = endpoint.monotonicNanos();
        if (source != null
                && (!source.canContinueFetch()
                        || (request == null
                                && now - lastActivityNanos > endpoint.timeouts().sessionTimeoutNanos()))) {
            close();
        }
        if (source != null
                && session != null
                && request != null
                && hasOtherSource(upstreams, source)
                && timeout.tryExpire(session)) {
            silentSource = source;
            close();
        }
        if (feed.getStableFrontier() > lastStableFrontier) {
            lastStableFrontier = feed.getStableFrontier();
            lastStableAdvanceNanos = now;
            verifiedSpans.remove(Timestamps.BEGINNING, lastStableFrontier);
        }
        fetchStable(upstreams);
        // Tentative gaps are fetched only once the stable frontier stands still.
        if (now - lastStableAdvanceNanos > 2 * endpoint.timeouts().sessionTimeoutNanos() / 3
                && now >= nextGapRetryNanos) {
            fetchTentative(upstreams);
        }
    }

    private void fetchTentative(List<Upstream> upstreams) {
        if (request != null) {
            return;
        }
        Upstream best = upstreams.stream()
                .filter(upstream -> upstream.acceptsFetch() && upstream.getLiveFrontier() > lastStableFrontier)
                .reduce((first, second) -> second.hasMoreInputThan(first.getNewestLabel()) ? second : first)
                .orElse(null);
        if (best == null) {
            return;
        }
        SpanSet dueSpans = new SpanSet();
        dueSpans.add(lastStableFrontier, Math.min(unverifiedEnd, best.getLiveFrontier()));
        feed.findGaps(lastStableFrontier, best.getLiveFrontier()).forEach(gap -> dueSpans.add(gap.from(), gap.to()));
        dueSpans.remove(Timestamps.BEGINNING, receiver.getAcceptedSpan().from());
        dueSpans.remove(receiver.getAcceptedSpan().to(), Timestamps.END);
        verifiedSpans.toList().forEach(span -> dueSpans.remove(span.from(), span.to()));
        Span newest = dueSpans.findLast();
        if (newest != null) {
            startFetch(best, newest.from(), newest.to());
            isTentativeFetch = true;
        } else if (!verifiedSpans.isEmpty()) {
            // A gap that the replica did not have either is requested again later.
            verifiedSpans.remove(Timestamps.BEGINNING, Timestamps.END);
            unverifiedEnd = Timestamps.BEGINNING;
            nextGapRetryNanos = endpoint.monotonicNanos() + endpoint.timeouts().sessionTimeoutNanos();
        }
    }

    private boolean hasOtherSource(List<Upstream> upstreams, Upstream excluded) {
        return upstreams.stream().anyMatch(upstream -> !upstream.equals(excluded) && hasStableBacklog(upstream));
    }

    private boolean hasStableBacklog(Upstream upstream) {
        return upstream.getStableFrontier() > feed.getStableFrontier() && upstream.acceptsFetch();
    }

    private void startFetch(Upstream upstream, long from, long to) {
        if (!upstream.equals(source)) {
            close();
        }
        source = upstream;
        timeout.recordActivity();
        request = new FeedRequest.Fetch(feedId, from, to);
        if (session == null) {
            session = endpoint.messenger()
                    .connect(upstream.getNodeName(), upstream.getService(), TrafficClass.BULK, this);
            receiver.configureSession(session);
        } else {
            session.send(request::write);
        }
    }

    void close() {
        if (session != null) {
            session.close();
        }
        session = null;
        source = null;
        request = null;
    }

    @Override
    public void onOpen(Session opened) {
        if (request != null) {
            opened.send(request::write);
        }
    }

    @Override
    public void onMessage(Session sender, WireReader reader) {
        lastActivityNanos = endpoint.monotonicNanos();
        timeout.recordActivity();
        switch (Objects.requireNonNull(source).readMessage(reader, labels)) {
            case FeedMessage.Data data -> {
                receiver.mergeSegment(data.segment(), OriginTimeline.NO_ORIGIN);
                if (!isTentativeFetch && feed.isStablePrefixFull()) {
                    close();
                }
            }
            case FeedMessage.FetchDone _ -> finishFetch();
            case FeedMessage.Trimmed trimmed -> abandonFetch(trimmed.retainedFrom(), trimmed.isFinal());
            case FeedMessage.Damaged damaged -> {
                long lostEnd = damaged.isLost() ? damaged.end() : Timestamps.BEGINNING;
                Objects.requireNonNull(source).recordLoss(lostEnd);
                abandonFetch(lostEnd, true);
            }
            case FeedMessage unexpected ->
                throw reader.createError("unexpected " + unexpected + " on a backlog session");
        }
    }

    @Override
    public void onClose(Session closed) {
        abandonFetch(Timestamps.BEGINNING, false);
    }

    private void finishFetch() {
        FeedRequest.Fetch finished = Objects.requireNonNull(request);
        Upstream upstream = Objects.requireNonNull(source);
        request = null;
        if (isTentativeFetch) {
            verifiedSpans.add(finished.from(), finished.to());
        } else if (feed.getStableFrontier() < finished.to() && !receiver.hasPendingConfirmations()) {
            upstream.recordFailedFetch(Timestamps.BEGINNING, false);
        }
        receiver.acceptProgress(false);
    }

    private void abandonFetch(long retainedFrom, boolean isFinal) {
        if (source != null && request != null) {
            source.recordFailedFetch(retainedFrom, isFinal);
        }
        close();
    }
}
