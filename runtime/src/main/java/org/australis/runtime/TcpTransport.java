package org.australis.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.handler.proxy.Socks5ProxyHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.sql.Connection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Transport;
import org.australis.runtime.security.TlsContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The transport over TCP or TLS, directly or through the SOCKS5 port of the caller's region. */
final class TcpTransport implements Transport {
    private static final Logger LOGGER = LoggerFactory.getLogger(TcpTransport.class);

    /** Together these bound the bytes that one poll reads from one connection. */
    static final int MAX_READ_BYTES = 64 << 10;

    private static final int MAX_READS_PER_POLL = 4;

    private static final int MAX_ACCEPTS_PER_POLL = 256;

    private static final int MAX_INBOUND_CONNECTION_COUNT = 8192;

    private final HostResolver resolver;
    private final Set<String> unknownNodes = new HashSet<>();
    private final NettyEventLoop loop;
    private ClusterConfig config;
    private final Identity identity;

    /** The local node or client. {@code tls} is null in a cluster without TLS. */
    record Identity(
            String name,
            String region,
            boolean isNode,
            @Nullable TlsContext tls) {}

    TcpTransport(NettyEventLoop loop, ClusterConfig config, Identity identity, HostResolver resolver) {
        if (config.usesTls() && identity.tls() == null) {
            throw new IllegalArgumentException("the cluster uses TLS, but " + identity.name() + " has no TlsContext");
        }
        this.resolver = resolver;
        this.loop = loop;
        this.config = config;
        this.identity = identity;
    }

    void updateAddresses(ClusterConfig newConfig) {
        config = config.adoptNodes(newConfig);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles a failed lookup.
    public Connection connect(String nodeName, Handler handler) {
        TcpConnection connection = new TcpConnection(loop);
        connection.setHandler(handler);
        if (!config.hasNode(nodeName)) {
            // The catalog can name a node that was added after this process read its configuration.
            if (unknownNodes.add(nodeName)) {
                LOGGER.warn(
                        "cluster.yaml has no node {}, so it is reachable only through a relay; update the file, and restart a client",
                        nodeName);
            }
            connection.reportFailure(new UnknownHostException("cluster.yaml has no node " + nodeName));
            return connection;
        }
        ClusterConfig.Node node = config.getNode(nodeName);
        CompletableFuture<List<InetAddress>> lookup = resolver.resolveHost(node.host());
        Runnable continuation = () -> {
            if (lookup.isCompletedExceptionally()) {
                connection.reportFailure(lookup.exceptionNow());
            } else if (!connection.isAbandoned()) {
                openChannel(connection, node, resolver.orderAddresses(node.host(), lookup.resultNow()));
            }
        };
        if (lookup.isDone()) {
            continuation.run();
        } else {
            lookup.whenComplete((_, _) -> loop.post(continuation));
        }
        return connection;
    }

    /** Tries {@code addresses} in order. Through a proxy, the next address is left to the next connection. */
    private void openChannel(TcpConnection connection, ClusterConfig.Node node, List<InetAddress> addresses) {
        InetAddress address = addresses.getFirst();
        Socks5ProxyHandler proxy = createProxyHandler(node);
        ChannelFuture attempt = new Bootstrap()
                .group(loop.getIoLoop())
                .channel(NettyTransports.getSocketChannelClass())
                .handler(createInitializer(channel -> {
                    if (proxy != null) {
                        channel.pipeline().addLast(proxy);
                        connection.attach(channel);
                    } else {
                        connection.setPendingChannel(channel);
                    }
                }))
                .connect(address, node.port());
        TlsContext tls = identity.tls();
        Runnable startProtocol =
                tls == null ? connection::reportConnect : () -> connection.connectTls(tls, node.name());
        attempt.addListener(_ -> {
            if (!attempt.isSuccess()) {
                resolver.recordFailure(node.host(), address);
                if (addresses.size() > 1 && proxy == null && !connection.isAbandoned()) {
                    openChannel(connection, node, addresses.subList(1, addresses.size()));
                } else {
                    connection.reportFailure(attempt.cause());
                }
            } else if (proxy == null) {
                connection.attach(attempt.channel());
                startProtocol.run();
            }
        });
        if (proxy != null) {
            proxy.connectFuture().addListener(handshake -> {
                if (handshake.isSuccess()) {
                    startProtocol.run();
                } else {
                    resolver.recordFailure(node.host(), address);
                    connection.reportFailure(handshake.cause());
                }
            });
        }
    }

    @Override
    public @Nullable NestedTlsConnection createNestedTls(Connection carrier, @Nullable String nodeName) {
        TlsContext tls = identity.tls();
        return tls == null ? null : new NestedTlsChannel(tls, carrier, nodeName);
    }

    @Override
    public void listen(Function<Connection, Handler> acceptor) {
        ClusterConfig.Node node = config.getNode(identity.name());
        TlsContext tls = identity.tls();
        ConnectionLimiter limiter = new ConnectionLimiter(MAX_INBOUND_CONNECTION_COUNT);
        ChannelFuture binding = new ServerBootstrap()
                .group(loop.getIoLoop())
                .channel(NettyTransports.getServerSocketChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                // With epoll, the default accepts one connection per poll, and a busy loop polls rarely.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(MAX_ACCEPTS_PER_POLL))
                .childHandler(createInitializer(channel -> {
                    // A handshake takes several polls.
                    loop.suspendCoalescing();
                    if (!limiter.tryAdmit(channel)) {
                        return;
                    }
                    TcpConnection connection = new TcpConnection(loop);
                    connection.attach(channel);
                    if (tls != null) {
                        connection.acceptTls(tls);
                    }
                    connection.accept(acceptor);
                }))
                .bind(ListenAddresses.selectAddress(node.host(), node.port(), tls != null));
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
