package org.australis.dataflow;

import org.australis.core.time.Span;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.deployment.FeedProvider;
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
    private FeedProvider.@Nullable Transfer transfer;
    private @Nullable FeedId subscribedFeed;
    private @Nullable FeedId fetchedFeed;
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
                FeedProvider provider = host.findProvider(request.feed(), request.from());
                if (provider == null || (subscribedFeed != null && !subscribedFeed.equals(request.feed()))) {
                    onClose(session);
                    session.close();
                    return;
                }
                onClose(session);
                subscribedFeed = request.feed();
                broadcaster = provider.getBroadcaster(request.feed().consumerPartition());
                broadcaster.addSubscriber(session, request.from());
            }
            case FeedRequest.Fetch request -> {
                FeedProvider provider = host.findProvider(request.feed(), request.from());
                if (provider == null) {
                    session.close();
                    return;
                }
                Span span = new Span(request.from(), request.to());
                if (transfer == null || !request.feed().equals(fetchedFeed) || !transfer.tryContinue(span)) {
                    transfer = provider.createTransfer(session, request.feed().consumerPartition(), span);
                }
                fetchedFeed = request.feed();
                transfer.onWritable();
            }
            case FeedRequest.Reset request -> {
                if (broadcaster != null) {
                    broadcaster.recordResetRequest(session, request.reset());
                }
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
