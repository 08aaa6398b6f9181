package org.australis.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.australis.core.io.HeapBudget;
import org.australis.runtime.ConnectionLimiter;
import org.australis.runtime.ListenAddresses;
import org.australis.runtime.NettyTransports;
import org.australis.runtime.security.TlsContext;
import org.australis.transport.Authenticator;
import org.australis.transport.MemoryBudget;
import org.australis.transport.SubscriberMemory;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 listener that requires a bearer token and enforces the size limits. */
public final class HttpServer implements AutoCloseable {
    public static final int MAX_BODY_BYTES = 8 << 20;
    /** The bodies of all requests in progress. Beyond it, a request gets 503. */
    static final int MAX_TOTAL_BODY_BYTES = 4 * MAX_BODY_BYTES;

    static final int MAX_CONNECTION_COUNT = 1000;
    static final int MAX_REQUEST_LINE_BYTES = 4096;
    static final int MAX_HEADER_BYTES = 8192;
    private static final int READ_TIMEOUT_SECONDS = 60;
    /** A live event cannot overtake the bytes of a correction that a slow subscriber's socket holds. */
    private static final int MAX_UNSENT_BYTES = 128 << 10;

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("http", true), NettyTransports.createHalfClosureIoHandlerFactory());
    private final MemoryBudget bodyBudget;
    private final MemoryBudget memoryBudget;
    /** Between {@link #MAX_CONNECTION_COUNT} and this limit, a connection gets 503. */
    private final ConnectionLimiter limiter =
            new ConnectionLimiter(2 * MAX_CONNECTION_COUNT + SubscriberMemory.MAX_SUBSCRIBER_COUNT);

    private final @Nullable TlsContext tls;
    private final RequestAuthorizer authorizer;
    private final HttpHandler handler;

    private HttpServer(@Nullable TlsContext tls, Authenticator authenticator, HeapBudget heap, HttpHandler handler) {
        bodyBudget =
                new MemoryBudget("the bodies of the requests", MAX_TOTAL_BODY_BYTES, heap, HeapBudget.Holder.REQUESTS);
        memoryBudget = MemoryBudget.createHeapShare("the parsed requests and the responses", heap, 6);
        this.tls = tls;
        this.handler = handler;
        authorizer = new RequestAuthorizer(authenticator, handler, group);
    }

    /** Binds the address. {@code tls} is null for plain HTTP. */
    public static HttpServer start(
            InetSocketAddress address,
            @Nullable TlsContext tls,
            Authenticator authenticator,
            HeapBudget heap,
            HttpHandler handler) {
        HttpServer server = new HttpServer(tls, authenticator, heap, handler);
        ChannelFuture binding = new ServerBootstrap()
                .group(server.group)
                .channel(NettyTransports.getServerSocketChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        server.initializeConnection(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            server.close();
            throw ListenAddresses.describeBindFailure(address.getHostString(), address.getPort(), binding.cause());
        }
        return server;
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void initializeConnection(Channel channel) {
        if (!limiter.tryAdmit(channel)) {
            return;
        }
        NettyTransports.limitUnsentBytes(channel, MAX_UNSENT_BYTES);
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(READ_TIMEOUT_SECONDS, 0, 0),
                        new ProtocolDetector(this::addHttpHandlers, handler::acceptPostgresConnection));
    }

    private void addHttpHandlers(Channel channel) {
        channel.pipeline().remove(IdleStateHandler.class);
        if (tls != null) {
            channel.pipeline().addLast(tls.createHttpHandler(channel));
        }
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES);
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(READ_TIMEOUT_SECONDS, 0, 0),
                        new DisconnectDetector(),
                        new HttpServerCodec(limits),
                        new FlowControlHandler(),
                        new RequestReader(
                                authorizer,
                                bodyBudget,
                                memoryBudget,
                                () -> limiter.getConnectionCount() - handler.countEventStreams() > MAX_CONNECTION_COUNT,
                                handler::handleRequest));
    }
}
