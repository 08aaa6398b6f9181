package org.australis.dataflow.exchange;

import java.util.Comparator;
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
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;

/** Fills a consumer's gaps, one span at a time, from one replica at a time. */
final class BacklogFetcher implements SessionHandler {
    private static final long IDLE_TIMEOUT_NANOS = 3 * Timestamps.SECOND;
    private static final long SILENCE_TIMEOUT_NANOS = Timestamps.SECOND;
    /** Tentative gaps are fetched only once the stable frontier has stood still for this long. */
    private static final long BLOCKED_NANOS = 2 * Timestamps.SECOND;

    /** After healing, stable output usually resumes within this time, and tentative history would be fetched in vain. */
    private static final long HEALING_GRACE_NANOS = 8 * Timestamps.SECOND;

    private static final long GAP_RETRY_NANOS = 5 * Timestamps.SECOND;

    private final FeedReceiver receiver;
    private final Endpoint endpoint;
    private final FeedId feedId;
    private final Feed feed;
    private final LabelCodec labels = new LabelCodec();
    /** Spans beyond the stable frontier that have been fetched, and for which no revision can have been missed since. */
    private final SpanSet verifiedSpans = new SpanSet();

    private long unverifiedEnd = Timestamps.BEGINNING;
    private @Nullable Upstream source;
    /** The last replica whose fetch has timed out. It is asked only for what no other has. */
    private @Nullable Upstream silentSource;

    private final TransferTimeout timeout;
    private @Nullable Upstream followed;
    private @Nullable Session session;
    private FeedRequest.@Nullable Fetch request;
    private boolean isTentativeFetch;
    private OpenWindows openWindows = OpenWindows.NONE;
    private long dueFrontier = Timestamps.BEGINNING;
    private boolean postponed;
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

    void setPostponed(boolean isPostponed) {
        postponed = isPostponed;
        if (postponed) {
            close();
        }
    }

    /** Fetches tentative spans only from {@code upstream}, and at once if the feed lacks part of that replica's lineage. */
    void setFollowedUpstream(@Nullable Upstream upstream) {
        if (upstream != null && !upstream.equals(followed) && feed.hasDiscontinuity()) {
            verifiedSpans.remove(Timestamps.BEGINNING, Timestamps.END);
            unverifiedEnd = feed.getLiveFrontier();
            nextGapRetryNanos = endpoint.monotonicNanos();
        }
        followed = upstream;
    }

    void setOpenWindows(OpenWindows windows) {
        openWindows = windows;
    }

    void setDueFrontier(long frontier) {
        dueFrontier = frontier;
    }

    void recordConsumerProgress() {
        nextGapRetryNanos = Math.max(nextGapRetryNanos, endpoint.monotonicNanos() + BLOCKED_NANOS);
    }

    boolean isPostponed() {
        return postponed;
    }

    boolean isFetchingStable() {
        return request != null && !isTentativeFetch;
    }

    /** Notes that live segments or revisions before {@code time} may have been missed. */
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
        if (postponed
                || from < receiver.getAcceptedSpan().from()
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
    void poll(List<Upstream> stableSources, List<Upstream> tentativeSources) {
        long now = endpoint.monotonicNanos();
        if (source != null
                && (!source.isResponsive(SILENCE_TIMEOUT_NANOS)
                        || (request == null && now - lastActivityNanos > IDLE_TIMEOUT_NANOS))) {
            close();
        }
        if (source != null && request != null && hasOtherSource(stableSources, source) && timeout.tryExpire()) {
            silentSource = source;
            close();
        }
        if (feed.getStableFrontier() > lastStableFrontier) {
            lastStableFrontier = feed.getStableFrontier();
            lastStableAdvanceNanos = now;
            verifiedSpans.remove(Timestamps.BEGINNING, lastStableFrontier);
        }
        fetchStable(stableSources);
        if (now - lastStableAdvanceNanos > BLOCKED_NANOS && now >= nextGapRetryNanos) {
            fetchTentative(tentativeSources);
        }
    }

    /** Fetches a gap that begins at or after {@code recentFrom}, as a failover leaves. Its rows are due before any backlog is fetched. */
    void fetchRecentGap(List<Upstream> upstreams, long recentFrom) {
        if (request != null
                || recentFrom >= feed.getLiveFrontier()
                || feed.getLiveFrontier() <= feed.getStableFrontier()) {
            return;
        }
        for (Span gap : feed.findGaps(Timestamps.subtract(recentFrom, 1), feed.getLiveFrontier())) {
            if (gap.from() < Math.max(recentFrom, feed.getEvictedEnd())
                    || verifiedSpans.contains(gap.from(), gap.to())) {
                continue;
            }
            for (Upstream upstream : upstreams) {
                if (isUsable(upstream)
                        && upstream.getLiveFrontier() >= gap.to()
                        && (followed == null || upstream.equals(followed))
                        && !upstream.wasBusyWithin(endpoint.timeouts().sessionTimeoutNanos())) {
                    startFetch(upstream, gap.from(), gap.to());
                    isTentativeFetch = true;
                    return;
                }
            }
        }
    }

    /** Fetches the due windows of a scan that receives no input at any replica. */
    void fetchOpenWindows(List<Upstream> upstreams) {
        long from = feed.getLiveFrontier();
        if (request != null
                || postponed
                || from >= dueFrontier
                || upstreams.stream()
                        .anyMatch(upstream ->
                                upstream.isResponsive(SILENCE_TIMEOUT_NANOS) && !upstream.lacksAllInput())) {
            return;
        }
        for (Upstream upstream : upstreams) {
            long to =
                    openWindows.findDueEnd(Math.max(upstream.getLiveFrontier(), feed.getStableFrontier()), dueFrontier);
            if (isUsable(upstream)
                    && upstream.getLiveFrontier() <= from
                    && to > from
                    && !verifiedSpans.contains(from, to)) {
                startFetch(upstream, from, to);
                isTentativeFetch = true;
                return;
            }
        }
    }

    private void fetchTentative(List<Upstream> upstreams) {
        if (request != null || postponed) {
            return;
        }
        Upstream best = upstreams.stream()
                .filter(upstream -> isUsable(upstream) && upstream.getLiveFrontier() > lastStableFrontier)
                .filter(upstream -> followed == null || upstream.equals(followed))
                .min(Comparator.comparingInt(Upstream::getAbsentWeight))
                .orElse(null);
        // A busy producer is about to have more, or stable, output.
        if (best == null || best.wasBusyWithin(endpoint.timeouts().sessionTimeoutNanos())) {
            return;
        }
        SpanSet dueSpans = new SpanSet();
        dueSpans.add(lastStableFrontier, Math.min(unverifiedEnd, best.getLiveFrontier()));
        feed.findGaps(lastStableFrontier, best.getLiveFrontier()).forEach(gap -> dueSpans.add(gap.from(), gap.to()));
        dueSpans.remove(
                Timestamps.BEGINNING,
                Math.max(feed.getEvictedEnd(), receiver.getAcceptedSpan().from()));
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
            nextGapRetryNanos = endpoint.monotonicNanos() + GAP_RETRY_NANOS;
        }
    }

    private boolean hasOtherSource(List<Upstream> upstreams, Upstream excluded) {
        return upstreams.stream().anyMatch(upstream -> !upstream.equals(excluded) && hasStableBacklog(upstream));
    }

    private boolean hasStableBacklog(Upstream upstream) {
        return upstream.getStableFrontier() > feed.getStableFrontier() && isUsable(upstream);
    }

    private static boolean isUsable(Upstream upstream) {
        return upstream.acceptsFetch() && upstream.isResponsive(SILENCE_TIMEOUT_NANOS);
    }

    private void startFetch(Upstream upstream, long from, long to) {
        if (!upstream.equals(source)) {
            close();
        }
        source = upstream;
        timeout.recordActivity();
        request = new FeedRequest.Fetch(feedId, from, to);
        if (session == null) {
            session = endpoint.messenger().connect(upstream.getNodeName(), Service.FEED, TrafficClass.BULK, this);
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
        switch (FeedMessage.read(reader, labels)) {
            case FeedMessage.Data data -> {
                receiver.acceptFetched(Objects.requireNonNull(source), data.segment());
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
