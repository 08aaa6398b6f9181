package org.australis.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.util.concurrent.Future;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.australis.runtime.security.TlsContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A TCP connection whose frames are a big-endian int32 length and that many bytes. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports a failed write or close to exceptionCaught.
final class TcpConnection extends SimpleChannelInboundHandler<ByteBuf> implements Transport.Connection {
    private static final Logger LOGGER = LoggerFactory.getLogger(TcpConnection.class);
    private static final int BULK_FRAME_BYTES = 256 << 10;
    /** How long a closed connection may keep sending its queued frames. */
    private static final long LINGER_NANOS = 5 * Timestamps.SECOND;

    private final NettyEventLoop loop;
    private final Runnable flushTask = this::flush;
    private final FrameDecoder decoder = new FrameDecoder();
    private String certifiedName = "";
    private @Nullable Channel channel;
    private @Nullable BackgroundInbox backgroundInbox;
    /** Null once the connection is closed. */
    private Transport.@Nullable Handler handler;

    private boolean connected;
    private boolean flushQueued;

    TcpConnection(NettyEventLoop loop) {
        this.loop = loop;
    }

    void setHandler(Transport.Handler newHandler) {
        handler = newHandler;
    }

    /** Sets the channel that {@link #close} closes. Attach it once it has connected, since a handler joins only one. */
    void setPendingChannel(Channel newChannel) {
        channel = newChannel;
    }

    void attach(Channel newChannel) {
        channel = newChannel;
        newChannel.pipeline().addLast(decoder, this);
    }

    boolean isAbandoned() {
        return handler == null;
    }

    /** Starts TLS on an accepted connection. No frame arrives before the handshake has finished. */
    void acceptTls(TlsContext tls) {
        startTls(tls, tls.createAcceptorHandler(Objects.requireNonNull(channel)))
                .addListener(handshake -> {
                    if (handshake.cause() instanceof SSLException error) {
                        LOGGER.warn(
                                "Refusing the connection of {}: {}",
                                Objects.requireNonNull(channel).remoteAddress(),
                                describeError(error));
                    }
                });
    }

    /** Starts TLS on an outgoing connection, and reports the connection once the peer has proved to be {@code nodeName}. */
    void connectTls(TlsContext tls, String nodeName) {
        loop.queueNetworkEvent(() -> {
            if (handler != null) {
                handler.onVerificationStart();
            }
        });
        startTls(tls, tls.createDialerHandler(Objects.requireNonNull(channel))).addListener(handshake -> {
            Throwable error = handshake.cause();
            if (certifiedName.equals(nodeName)) {
                reportConnect();
            } else if (error == null) {
                closeAndNotify(target -> target.onVerificationFailure(describeWrongCertificate(certifiedName)));
            } else if (error instanceof SSLException && !(error instanceof SslHandshakeTimeoutException)) {
                closeAndNotify(target -> target.onVerificationFailure(describeError(error)));
            } else {
                reportFailure(error);
            }
        });
    }

    @Override
    public String getCertifiedName() {
        return certifiedName;
    }

    @Override
    public void limitFirstFrame(int maxBytes) {
        decoder.limitFirstFrame(maxBytes);
    }

    /** Passes an accepted connection to {@code acceptor}, before its first frame. */
    void accept(Function<Transport.Connection, Transport.Handler> acceptor) {
        connected = true;
        loop.queueNetworkEvent(() -> {
            boolean accepted = false;
            try {
                Transport.Handler newHandler = acceptor.apply(this);
                handler = connected ? newHandler : null;
                accepted = true;
            } finally {
                if (!accepted) {
                    close();
                }
            }
        });
    }

    void reportConnect() {
        loop.queueNetworkEvent(() -> {
            if (handler != null) {
                connected = true;
                handler.onConnect();
            }
        });
    }

    void reportFailure(Throwable error) {
        if (error instanceof OutOfMemoryError || error.getCause() instanceof OutOfMemoryError) {
            loop.fail(error);
        }
        if (error instanceof TooLongFrameException && channel != null) {
            LOGGER.warn("Closing the connection of {}: {}", channel.remoteAddress(), error.getMessage());
        }
        reportClose(describeError(error));
    }

    @Override
    public void send(byte[] frame) {
        if (frame.length > Transport.MAX_FRAME_BYTES) {
            throw new IllegalArgumentException(
                    "a frame of " + frame.length + " bytes exceeds the limit of " + Transport.MAX_FRAME_BYTES);
        }
        if (!connected || channel == null || !channel.isActive()) {
            return;
        }
        channel.write(FrameDecoder.encodeFrame(channel.alloc(), frame), channel.voidPromise());
        if (!flushQueued) {
            flushQueued = true;
            loop.queueFlush(flushTask);
        }
    }

    @Override
    public void deliverInBackground() {
        backgroundInbox = new BackgroundInbox(loop, Objects.requireNonNull(channel));
    }

    @Override
    public void raiseReadLimit(int byteCount) {
        MaxMessagesRecvByteBufAllocator allocator =
                Objects.requireNonNull(channel).config().getRecvByteBufAllocator();
        allocator.maxMessagesPerRead(Math.max(allocator.maxMessagesPerRead(), byteCount / TcpTransport.MAX_READ_BYTES));
    }

    @Override
    public boolean hasUndeliveredFrames() {
        return backgroundInbox != null && !backgroundInbox.isEmpty();
    }

    @Override
    public void close() {
        boolean wasConnected = connected;
        handler = null;
        connected = false;
        if (channel == null) {
            return;
        }
        if (wasConnected && channel.isActive()) {
            Scheduler.Timer lingerTimer = loop.schedule(LINGER_NANOS, channel::close);
            channel.closeFuture().addListener(_ -> lingerTimer.cancel());
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        } else {
            channel.close();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf buffer) {
        byte[] frame = ByteBufUtil.getBytes(buffer);
        if (frame.length >= BULK_FRAME_BYTES) {
            loop.suspendCoalescing();
        }
        queueEvent(frame.length, () -> deliverFrame(frame));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        reportClose("the peer closed the connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        reportFailure(error);
    }

    /** Anyone can send a frame, so one that its handler cannot process ends the connection and not the process. */
    private void deliverFrame(byte[] frame) {
        Transport.Handler receiver = handler;
        if (receiver == null) {
            return;
        }
        try {
            receiver.onFrame(frame);
        } catch (RuntimeException | StackOverflowError error) {
            LOGGER.warn("Closing a connection after its handler failed", error);
            if (handler != null) {
                close();
                receiver.onClose("a frame could not be processed: " + error);
            }
        }
    }

    private void queueEvent(int byteCount, Runnable event) {
        // Passing through the network events keeps the order of the frames that arrived with the handshake.
        loop.queueNetworkEvent(() -> {
            if (backgroundInbox == null) {
                event.run();
            } else {
                backgroundInbox.queueEvent(event, byteCount);
            }
        });
    }

    private Future<Channel> startTls(TlsContext tls, SslHandler tlsHandler) {
        ChannelPipeline pipeline = Objects.requireNonNull(channel).pipeline();
        pipeline.addBefore(pipeline.context(decoder).name(), "tls", tlsHandler);
        return tlsHandler
                .handshakeFuture()
                .addListener(
                        handshake -> certifiedName = handshake.isSuccess() ? tls.getCertifiedName(tlsHandler) : "");
    }

    static String describeWrongCertificate(String certifiedName) {
        return certifiedName.isEmpty()
                ? "its certificate is revoked"
                : "its certificate is that of '" + certifiedName + "'";
    }

    static String describeError(Throwable error) {
        if (error instanceof NotSslRecordException) {
            // The peer's bytes may hold a token, so no message that could quote them is passed on.
            return "the peer does not use TLS";
        }
        return error.getCause() != null
                ? describeError(error.getCause())
                : Objects.requireNonNullElse(error.getMessage(), error.toString());
    }

    private void reportClose(String cause) {
        closeAndNotify(target -> target.onClose(cause));
    }

    private void closeAndNotify(Consumer<Transport.Handler> notification) {
        queueEvent(0, () -> {
            Transport.Handler closedHandler = handler;
            connected = false;
            close();
            if (closedHandler != null) {
                notification.accept(closedHandler);
            }
        });
    }

    private void flush() {
        flushQueued = false;
        Objects.requireNonNull(channel).flush();
    }
}
