package org.australis.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.australis.core.AustralisException;
import org.australis.protocol.security.Principal;
import org.australis.transport.MemoryBudget;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the requests of one connection, one at a time. It checks the token before it buffers any of a body, and reads
 * nothing while a request is being served.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class RequestReader extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOGGER = LoggerFactory.getLogger(RequestReader.class);

    /** How long input is discarded after a refusal. Closing at once would reset the connection and lose the response. */
    private static final long DRAIN_SECONDS = 5;

    private final RequestAuthorizer authorizer;
    private final MemoryBudget bodyBudget;
    private final MemoryBudget memoryBudget;
    private final BooleanSupplier hasTooManyConnections;
    private final Consumer<HttpExchange> handler;
    private @Nullable HttpRequest request;
    private ByteArrayOutputStream body = new ByteArrayOutputStream();
    private MemoryBudget.Reservation bodyReservation;
    private Principal principal = Principal.ANONYMOUS;
    private boolean refused;
    private boolean isInputClosed;
    /** Incomplete while a refusal waits to be written. */
    private CompletableFuture<?> refusalWrite = CompletableFuture.completedFuture(true);

    RequestReader(
            RequestAuthorizer authorizer,
            MemoryBudget bodyBudget,
            MemoryBudget memoryBudget,
            BooleanSupplier hasTooManyConnections,
            Consumer<HttpExchange> handler) {
        this.authorizer = authorizer;
        this.bodyBudget = bodyBudget;
        bodyReservation = bodyBudget.reserveBytes(0);
        this.memoryBudget = memoryBudget;
        this.hasTooManyConnections = hasTooManyConnections;
        this.handler = handler;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (refused) {
            return;
        }
        try {
            requireDecoded(message);
            if (message instanceof HttpRequest head) {
                acceptHead(context, head);
            }
            if (message instanceof HttpContent content) {
                appendBody(content);
            }
            if (message instanceof LastHttpContent) {
                dispatchRequest(context.channel());
            }
        } catch (AustralisException error) {
            refused = true;
            discardBody();
            refusalWrite = (message instanceof HttpRequest head
                            ? authorizer.resolveRefusal(head, error)
                            : CompletableFuture.completedFuture(error))
                    .thenAcceptAsync(refusal -> refuseRequest(context.channel(), refusal), context.executor());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        refused = true;
        discardBody();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        boolean isServing = !context.channel().config().isAutoRead();
        if (event instanceof IdleStateEvent && !isServing) {
            context.close();
        }
        if (event instanceof ChannelInputShutdownEvent) {
            isInputClosed = true;
            closeAfterLastResponse(context.channel());
        }
    }

    /** Closes a half-closed connection unless a request is being served. A refusal may still be in the write buffer. */
    private void closeAfterLastResponse(Channel channel) {
        if (isInputClosed && channel.config().isAutoRead()) {
            refusalWrite.thenRun(
                    () -> channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE));
        }
    }

    private void resumeReading(Channel channel) {
        // This dispatches the next pipelined request, if any, which turns reading off again.
        channel.config().setAutoRead(true);
        closeAfterLastResponse(channel);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (!(error instanceof IOException) && !(error.getCause() instanceof SSLException)) {
            LOGGER.warn("closing the HTTP connection of {}", context.channel().remoteAddress(), error);
        }
        context.close();
    }

    private static void requireDecoded(HttpObject message) {
        Throwable cause = message.decoderResult().cause();
        if (cause instanceof TooLongFrameException) {
            throw new AustralisException(AustralisException.Code.LIMIT_EXCEEDED, String.valueOf(cause.getMessage()));
        }
        if (cause != null) {
            throw AustralisException.invalid("malformed HTTP request: " + cause.getMessage());
        }
    }

    private void acceptHead(ChannelHandlerContext context, HttpRequest head) {
        principal = authorizer.authorizeRequest(context.channel(), head);
        if (hasTooManyConnections.getAsBoolean()) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "the node has over " + HttpServer.MAX_CONNECTION_COUNT + " HTTP connections");
        }
        requireBodySize(HttpUtil.getContentLength(head, 0L));
        request = head;
        if (HttpUtil.is100ContinueExpected(head)) {
            context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void appendBody(HttpContent content) {
        int byteCount = content.content().readableBytes();
        requireBodySize((long) body.size() + byteCount);
        bodyReservation.resize((long) body.size() + byteCount);
        body.writeBytes(ByteBufUtil.getBytes(content.content()));
    }

    private static void requireBodySize(long byteCount) {
        if (byteCount > HttpServer.MAX_BODY_BYTES) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the request body exceeds " + HttpServer.MAX_BODY_BYTES + " bytes");
        }
    }

    private void dispatchRequest(Channel channel) {
        HttpExchange exchange = new HttpExchange(
                channel, Objects.requireNonNull(request), principal, body.toByteArray(), memoryBudget.reserveBytes(0));
        MemoryBudget.Reservation servedBody = bodyReservation;
        bodyReservation = bodyBudget.reserveBytes(0);
        body = new ByteArrayOutputStream();
        request = null;
        channel.config().setAutoRead(false);
        Thread.ofVirtual().name("http-request").start(() -> {
            boolean isReusable = false;
            try {
                isReusable = exchange.serve(handler);
            } finally {
                servedBody.close();
                channel.eventLoop().execute(isReusable ? () -> resumeReading(channel) : channel::close);
            }
        });
    }

    private void refuseRequest(Channel channel, AustralisException error) {
        FullHttpResponse response = HttpResponses.createErrorResponse(error);
        HttpUtil.setKeepAlive(response, false);
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        channel.writeAndFlush(response).addListener(_ -> {
            if (tls == null) {
                ((DuplexChannel) channel).shutdownOutput();
            } else {
                tls.closeOutbound();
            }
        });
        channel.eventLoop().schedule(() -> channel.close(), DRAIN_SECONDS, TimeUnit.SECONDS);
    }

    private void discardBody() {
        bodyReservation.close();
        body = new ByteArrayOutputStream();
    }
}
