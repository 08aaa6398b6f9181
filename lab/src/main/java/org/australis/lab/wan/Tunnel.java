package org.australis.lab.wan;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.australis.core.config.ClusterConfig;

/** One emulated connection from a SOCKS client to a node. All its state belongs to the client's event loop. */
final class Tunnel {
    /** Completes the SOCKS handshake. */
    interface ConnectListener {
        void onConnectResult(boolean connected);
    }

    private final WanNetwork network;
    private final Channel client;
    private final InetSocketAddress nodeAddress;
    private final Link forwardLink;
    private final Link reverseLink;
    private final boolean fromSource;
    private final ConnectListener listener;
    private boolean waitingForHeal;
    private List<DelayQueue> queues = List.of();

    Tunnel(
            WanNetwork network,
            Channel client,
            String clientRegion,
            boolean fromSource,
            ClusterConfig.Node node,
            ConnectListener listener) {
        this.network = network;
        this.client = client;
        this.fromSource = fromSource;
        this.listener = listener;
        nodeAddress = new InetSocketAddress(node.host(), node.port());
        forwardLink = network.getLink(clientRegion, node.region());
        reverseLink = network.getLink(node.region(), clientRegion);
    }

    void startConnecting() {
        network.addTunnel(this);
        var _ = client.closeFuture().addListener(_ -> {
            if (queues.isEmpty()) {
                network.removeTunnel(this);
            }
        });
        scheduleConnect();
    }

    /** May be called from any thread. */
    void notifyReachabilityChange() {
        client.eventLoop().execute(() -> {
            if (waitingForHeal) {
                waitingForHeal = false;
                scheduleConnect();
            }
            queues.forEach(DelayQueue::deliverDueChunks);
        });
    }

    private boolean isBlocked(Link link) {
        return link.isBlocked() || (fromSource && network.areSourcesDisconnected());
    }

    private void scheduleConnect() {
        RandomGenerator random = ThreadLocalRandom.current();
        long roundTripNanos = forwardLink.getConditions().drawDelayNanos(1, random)
                + reverseLink.getConditions().drawDelayNanos(1, random);
        var _ = client.eventLoop().schedule(this::connectToNode, roundTripNanos, TimeUnit.NANOSECONDS);
    }

    private void connectToNode() {
        waitingForHeal = isBlocked(forwardLink) || isBlocked(reverseLink);
        if (waitingForHeal || !client.isActive()) {
            return;
        }
        ChannelFuture connection = new Bootstrap()
                .group(client.eventLoop())
                .channel(client.getClass())
                .option(ChannelOption.AUTO_READ, false)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(nodeAddress);
        var _ = connection.addListener(_ -> {
            if (!client.isActive()) {
                var _ = connection.channel().close();
                return;
            }
            listener.onConnectResult(connection.isSuccess());
            if (connection.isSuccess()) {
                startForwarding(connection.channel());
            }
        });
    }

    private void startForwarding(Channel node) {
        DelayQueue forward = new DelayQueue(client, node, forwardLink, () -> isBlocked(forwardLink));
        DelayQueue reverse = new DelayQueue(node, client, reverseLink, () -> isBlocked(reverseLink));
        queues = List.of(forward, reverse);
        client.pipeline().addLast(new ForwardingHandler(forward, reverse, node));
        node.pipeline().addLast(new ForwardingHandler(reverse, forward, client));
        queues.forEach(DelayQueue::deliverDueChunks);
    }

    /** Passes the events of one channel to the queue that reads from it and the queue that writes to it. */
    private final class ForwardingHandler extends ChannelInboundHandlerAdapter {
        private final DelayQueue readingQueue;
        private final DelayQueue writingQueue;
        private final Channel otherChannel;

        ForwardingHandler(DelayQueue readingQueue, DelayQueue writingQueue, Channel otherChannel) {
            this.readingQueue = readingQueue;
            this.writingQueue = writingQueue;
            this.otherChannel = otherChannel;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            readingQueue.enqueueData((ByteBuf) message);
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                // A flush inside deliverDueChunks can raise this event, and that method is not reentrant.
                context.executor().execute(writingQueue::deliverDueChunks);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            writingQueue.discardChunks();
            if (otherChannel.isActive()) {
                readingQueue.enqueueEnd();
            } else {
                network.removeTunnel(Tunnel.this);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
