package org.australis.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Detects a client that has closed its connection before the response. A client that has only half-closed sends the same FIN, so
 * after a FIN this handler sends the first bytes of the status line early: a closed socket answers them with a reset.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write also fails the next one.
final class DisconnectDetector extends ChannelDuplexHandler {
    private static final byte[] STATUS_LINE_PREFIX = "HT".getBytes(StandardCharsets.US_ASCII);
    /** Lets the event loop poll the socket first. */
    private static final long READ_DELAY_MILLIS = 1;
    /** Exceeds the round trip to a client. */
    private static final long RESET_TIMEOUT_MILLIS = 1_000;

    private boolean isInputClosed;
    private int sentPrefixLength;
    /** The result of the probe for the current response. */
    private @Nullable CompletableFuture<Boolean> probe;

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        isInputClosed |= event instanceof ChannelInputShutdownEvent;
        context.fireUserEventTriggered(event);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (probe != null && message instanceof ByteBuf bytes && bytes.isReadable()) {
            bytes.skipBytes(sentPrefixLength);
            sentPrefixLength = 0;
            probe.complete(false);
            probe = null;
        }
        context.write(message, promise);
    }

    /** Completes with whether the client is connected. Call it on the channel's event loop, before the response starts. */
    CompletableFuture<Boolean> isConnected(ChannelHandlerContext context) {
        if (!isInputClosed || !context.channel().isActive()) {
            return CompletableFuture.completedFuture(context.channel().isActive());
        }
        if (probe == null) {
            probe = startProbe(context);
        }
        return probe;
    }

    /** Completes once a received FIN has been read. Automatic reads are off while a request is served. */
    static CompletableFuture<Boolean> pollSocket(ChannelHandlerContext context) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        context.executor().execute(() -> {
            if (!((DuplexChannel) context.channel()).isInputShutdown()) {
                context.read();
            }
            context.executor().schedule(() -> result.complete(true), READ_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        });
        return result;
    }

    private CompletableFuture<Boolean> startProbe(ChannelHandlerContext context) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        sendPrefixByte(context);
        Runnable completion = () -> {
            if (!result.isDone()) {
                sendPrefixByte(context).addListener(write -> result.complete(write.isSuccess()));
            }
        };
        context.executor().schedule(completion, RESET_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        return result;
    }

    private ChannelFuture sendPrefixByte(ChannelHandlerContext context) {
        return context.writeAndFlush(Unpooled.wrappedBuffer(STATUS_LINE_PREFIX, sentPrefixLength++, 1));
    }
}
