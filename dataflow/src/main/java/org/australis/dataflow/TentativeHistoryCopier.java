package org.australis.dataflow;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.feed.Feed;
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
 * Copies from a peer the tentative output that precedes the start of a last-stage replica in an outage. Tentative output is not synced, so
 * a rolling restart would otherwise leave new subscribers without the outage's earlier rows.
 *
 * <p>It only fills gaps with tentative segments, so it changes neither the record nor a frontier.
 */
final class TentativeHistoryCopier implements SessionHandler {
    private final Endpoint endpoint;
    private final FeedId feedId;
    private final Feed feed;
    private final Consumer<Runnable> taskGuard;

    /** The peers that have sent all that they had. */
    private final Set<String> copiedPeers = new HashSet<>();

    private @Nullable Session session;
    private LabelCodec labels = new LabelCodec();
    private int attemptCount;
    private long polledFrontier;
    private long nextAttemptNanos;

    /** The gap ends at or before this time, which is the end of the replica's first output. */
    private long historyEnd = Timestamps.BEGINNING;

    /** {@code taskGuard} runs the writes to {@code feed}, and handles their errors. */
    TentativeHistoryCopier(Endpoint endpoint, FragmentId id, Feed feed, Consumer<Runnable> taskGuard) {
        this.endpoint = endpoint;
        this.feed = feed;
        this.taskGuard = taskGuard;
        feedId = new FeedId(id.queryId(), id.stage(), id.partition(), 0);
        polledFrontier = feed.getStableFrontier();
    }

    /** Starts a copy once the stable frontier stands still before a gap. */
    void poll(Supplier<List<String>> peerSupplier) {
        if (historyEnd == Timestamps.BEGINNING && feed.getLiveFrontier() > feed.getStableFrontier()) {
            historyEnd = feed.getLiveFrontier();
        }
        long now = endpoint.monotonicNanos();
        if (feed.getStableFrontier() > polledFrontier) {
            polledFrontier = feed.getStableFrontier();
            nextAttemptNanos = now + 2 * endpoint.timeouts().failureTimeoutNanos();
            close();
        }
        if (polledFrontier >= historyEnd || now < nextAttemptNanos) {
            return;
        }
        if (session != null && !session.isPeerReachable()) {
            close();
        }
        nextAttemptNanos = now + endpoint.timeouts().sessionTimeoutNanos();
        List<String> peers = peerSupplier.get().stream()
                .filter(peer -> !copiedPeers.contains(peer))
                .toList();
        if (session == null && !peers.isEmpty() && !listGaps().isEmpty()) {
            labels = new LabelCodec();
            session = endpoint.messenger()
                    .connect(peers.get(attemptCount++ % peers.size()), Service.FEED, TrafficClass.BULK, this);
        }
    }

    void close() {
        Session closedSession = session;
        session = null;
        if (closedSession != null) {
            closedSession.close();
        }
    }

    @Override
    public void onOpen(Session opened) {
        List<Span> gaps = listGaps();
        if (gaps.isEmpty()) {
            close();
        } else {
            opened.send(new FeedRequest.Fetch(
                    feedId, gaps.getFirst().from(), gaps.getLast().to())::write);
        }
    }

    @Override
    public void onMessage(Session sender, WireReader reader) {
        if (!(FeedMessage.read(reader, labels) instanceof FeedMessage.Data data)) {
            copiedPeers.add(sender.getPeerName());
            close();
        } else if (data.segment().isStable()) {
            // The peer is ahead, and this replica is about to compute the same span.
            close();
        } else {
            Segment segment = data.segment();
            taskGuard.accept(() -> feed.findGaps(segment.from(), Math.min(segment.to(), historyEnd))
                    .forEach(gap -> feed.accept(segment.slice(gap.from(), gap.to()))));
        }
    }

    @Override
    public void onClose(Session closed) {
        close();
    }

    private List<Span> listGaps() {
        return feed.getStableFrontier() < historyEnd ? feed.findGaps(feed.getStableFrontier(), historyEnd) : List.of();
    }
}
