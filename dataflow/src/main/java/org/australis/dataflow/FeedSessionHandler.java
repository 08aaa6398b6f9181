package org.australis.dataflow;

import org.australis.core.time.Span;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.exchange.BacklogSender;
import org.australis.dataflow.exchange.LiveBroadcaster;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.protocol.security.Role;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.jspecify.annotations.Nullable;

/** Serves one consumer session. If the feed is not here, the session is closed and the consumer tries again. */
final class FeedSessionHandler implements SessionHandler {
    private final FragmentHost host;
    private @Nullable BacklogSender transfer;
    private @Nullable FeedId subscribedFeed;
    private @Nullable LiveBroadcaster broadcaster;

    FeedSessionHandler(FragmentHost host) {
        this.host = host;
    }

    @Override
    public void onMessage(Session session, WireReader message) {
        FeedRequest feedRequest = FeedRequest.read(message);
        if (session.getPrincipal().role() != Role.NODE && !isPermittedForClient(feedRequest)) {
            onClose(session);
            session.close();
            return;
        }
        switch (feedRequest) {
            case FeedRequest.Subscribe request -> {
                StageReplica replica = host.findProducer(request.feed());
                if (replica == null || (subscribedFeed != null && !subscribedFeed.equals(request.feed()))) {
                    onClose(session);
                    session.close();
                    return;
                }
                onClose(session);
                subscribedFeed = request.feed();
                broadcaster = replica.getBroadcaster(request.feed().consumerPartition());
                broadcaster.addSubscriber(session, request.from());
                host.onSubscription(replica);
            }
            case FeedRequest.Fetch request -> {
                StageReplica replica = host.findProducer(request.feed());
                if (replica == null) {
                    session.close();
                    return;
                }
                transfer = replica.createTransfer(
                        session, request.feed().consumerPartition(), new Span(request.from(), request.to()));
                transfer.onWritable();
            }
            case FeedRequest.Checkpoint request -> {
                if (subscribedFeed != null) {
                    host.recordConsumerCheckpoint(subscribedFeed, session.getPeerName(), request.time());
                }
            }
        }
    }

    /** A client reads the output of a query. The feeds between stages, and checkpoints, which allow trimming, are for nodes. */
    private boolean isPermittedForClient(FeedRequest request) {
        return (request instanceof FeedRequest.Subscribe subscribe && host.isQueryOutput(subscribe.feed()))
                || (request instanceof FeedRequest.Fetch fetch && host.isQueryOutput(fetch.feed()));
    }

    @Override
    public void onWritable(Session session) {
        if (broadcaster != null) {
            broadcaster.onWritable(session);
        }
        if (transfer != null) {
            transfer.onWritable();
        }
    }

    @Override
    public void onClose(Session session) {
        if (broadcaster != null) {
            broadcaster.removeSubscriber(session);
        }
    }
}
