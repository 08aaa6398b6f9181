package org.australis.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.proxy.Socks5ProxyHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.Function;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Transport;
import org.jspecify.annotations.Nullable;

/** The transport over TCP, directly or through the SOCKS5 port of the caller's region. */
final class TcpTransport implements Transport {
    /** Together these bound the bytes that one poll reads from one connection. */
    private static final int MAX_READ_BYTES = 64 << 10;

    private static final int MAX_READS_PER_POLL = 4;

    private final NettyEventLoop loop;
    private final ClusterConfig config;
    private final Identity identity;

    /** The local node or client. */
    record Identity(String name, String region, boolean isNode) {}

    TcpTransport(NettyEventLoop loop, ClusterConfig config, Identity identity) {
        this.loop = loop;
        this.config = config;
        this.identity = identity;
    }

    @Override
    public Connection connect(String nodeName, Handler handler) {
        ClusterConfig.Node node = config.getNode(nodeName);
        Socks5ProxyHandler proxy = createProxyHandler(node);
        TcpConnection connection = new TcpConnection(loop);
        connection.setHandler(handler);
        ChannelFuture attempt = new Bootstrap()
                .group(loop.getIoLoop())
                .channel(NettyTransports.getSocketChannelClass())
                .handler(createInitializer(channel -> {
                    if (proxy != null) {
                        channel.pipeline().addLast(proxy);
                    }
                    connection.attach(channel);
                }))
                .connect(node.host(), node.port());
        attempt.addListener(_ -> {
            if (!attempt.isSuccess()) {
                connection.reportFailure(attempt.cause());
            } else if (proxy == null) {
                connection.reportConnect();
            }
        });
        if (proxy != null) {
            proxy.connectFuture().addListener(handshake -> {
                if (handshake.isSuccess()) {
                    connection.reportConnect();
                } else {
                    connection.reportFailure(handshake.cause());
                }
            });
        }
        return connection;
    }

    @Override
    public void listen(Function<Connection, Handler> acceptor) {
        ClusterConfig.Node node = config.getNode(identity.name());
        ChannelFuture binding = new ServerBootstrap()
                .group(loop.getIoLoop())
                .channel(NettyTransports.getServerSocketChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(createInitializer(channel -> {
                    TcpConnection connection = new TcpConnection(loop);
                    connection.attach(channel);
                    connection.accept(acceptor);
                }))
                .bind(ListenAddresses.resolveLoopback(node.host(), node.port()));
        // Netty binds in a task of its own. Running it now makes a failure an exception of this call.
        while (!binding.isDone()) {
            loop.getIoLoop().runNonBlockingTasks(0);
        }
        if (!binding.isSuccess()) {
            throw ListenAddresses.describeBindFailure(node.host(), node.port(), binding.cause());
        }
    }

    /** Returns null for a direct connection. A client always uses the proxy, and gives its name as the user name. */
    private @Nullable Socks5ProxyHandler createProxyHandler(ClusterConfig.Node target) {
        Integer socksPort = config.socksPorts().get(identity.region());
        if (socksPort == null || (identity.isNode() && target.region().equals(identity.region()))) {
            return null;
        }
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), socksPort);
        return identity.isNode()
                ? new Socks5ProxyHandler(address)
                : new Socks5ProxyHandler(address, identity.name(), identity.name());
    }

    private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setOption(ChannelOption.TCP_NODELAY, true);
                channel.config()
                        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(4096, 4096, MAX_READ_BYTES)
                                .maxMessagesPerRead(MAX_READS_PER_POLL));
                initializer.accept(channel);
            }
        };
    }
}
