package org.australis.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.socksx.v5.Socks5CommandStatus;
import io.netty.handler.proxy.ProxyConnectException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.util.concurrent.Future;
import java.net.ConnectException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.runtime.security.TlsContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A TCP connection whose frames are a big-endian int32 length and that many bytes. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports a failed write or close to exceptionCaught.
final class TcpConnection extends ChannelInboundHandlerAdapter implements Transport.Connection {
    private static final Logger LOGGER = LoggerFactory.getLogger(TcpConnection.class);
    /** How long a closed connection may keep sending its queued frames. */
    private static final long LINGER_NANOS = 5 * Timestamps.SECOND;

    private final NettyEventLoop loop;
    private final Runnable flushTask = this::flush;
    private final FrameDecoder decoder = new FrameDecoder();
    private final DirectFrames retainedFrames = new DirectFrames();

    /** What has been read, and waits for its event. */
    private final ArrayDeque<ByteBuf> unreadBuffers = new ArrayDeque<>();

    private final Runnable shutdownTask = this::releaseInput;
    private final Runnable readTask = this::deliverNextBuffer;
    private String certifiedName = "";
    private @Nullable Channel channel;
    private @Nullable BackgroundInbox backgroundInbox;
    /** Null once the connection is closed. */
    private Transport.@Nullable Handler handler;

    private boolean connected;
    private boolean flushQueued;

    /** Whether Netty's callbacks may run on one of the {@link IoThreads}, where they must touch only {@link #readBuffers}. */
    private boolean isOnIoThread;

    /** What the channel's thread has read in its current poll, if that is not the event loop. */
    private List<ByteBuf> readBuffers = new ArrayList<>();

    /** Whether the loop has {@link #shutdownTask}. */
    private boolean isRegistered;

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
        newChannel.pipeline().addLast(this);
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
        if (isConnectionRefusal(error)) {
            closeAndNotify(target -> target.onConnectionRefused(describeError(error)));
        } else {
            reportClose(describeError(error));
        }
    }

    /** An unreachable host or network is another {@code SocketException}. Netty reports the status of a SOCKS proxy only as text. */
    private static boolean isConnectionRefusal(Throwable error) {
        return error instanceof ProxyConnectException
                ? String.valueOf(error.getMessage()).contains(Socks5CommandStatus.CONNECTION_REFUSED.toString())
                : error instanceof ConnectException && !(error instanceof ConnectTimeoutException);
    }

    @Override
    public void send(byte[] frame) {
        ByteBuf buffer = allocateFrame(frame.length);
        if (buffer != null) {
            writeFrame(buffer.writeBytes(frame));
        }
    }

    @Override
    public Transport.RetainedFrame sendAndRetain(ChunkedBytes frame) {
        ByteBuf buffer = allocateFrame(frame.getSize());
        if (buffer == null) {
            return frame.toByteArray()::clone;
        }
        frame.forEachChunk(buffer::writeBytes);
        Transport.RetainedFrame retainedFrame = retainedFrames.retainFrame(buffer);
        // TLS would append later frames to a buffer that has spare capacity.
        writeFrame(buffer.slice());
        return retainedFrame;
    }

    @Override
    public void deliverInBackground() {
        backgroundInbox = new BackgroundInbox(loop, Objects.requireNonNull(channel));
    }

    @Override
    public void raiseReadLimit(int byteCount) {
        getAllocator().maxMessagesPerRead(Math.max(getReadLimit(), byteCount) / TcpTransport.MAX_READ_BYTES);
    }

    @Override
    public void optimizeForThroughput() {
        if (!isOnIoThread && connected) {
            isOnIoThread = true;
            NettyTransports.trySelectBbr(Objects.requireNonNull(channel));
            loop.getIoThreads().adoptChannel(channel);
        }
    }

    /** Returns the most bytes that one poll reads. */
    int getReadLimit() {
        return getAllocator().maxMessagesPerRead() * TcpTransport.MAX_READ_BYTES;
    }

    private MaxMessagesRecvByteBufAllocator getAllocator() {
        return Objects.requireNonNull(channel).config().getRecvByteBufAllocator();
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
        releaseInput();
        if (channel == null) {
            return;
        }
        if (wasConnected && channel.isActive()) {
            Scheduler.Timer lingerTimer = loop.schedule(LINGER_NANOS, channel::close);
            channel.closeFuture().addListener(_ -> loop.getIoThreads().deliverEvent(lingerTimer::cancel));
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        } else {
            channel.close();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (loop.isLoopThread()) {
            queueBuffer((ByteBuf) message);
        } else {
            readBuffers.add((ByteBuf) message);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!readBuffers.isEmpty()) {
            List<ByteBuf> buffers = readBuffers;
            readBuffers = new ArrayList<>();
            loop.getIoThreads().deliverEvent(() -> {
                if (buffers.size() > 1) {
                    loop.suspendCoalescing();
                }
                buffers.forEach(this::queueBuffer);
            });
        }
    }

    private void queueBuffer(ByteBuf buffer) {
        if (!isRegistered) {
            isRegistered = true;
            loop.getShutdownTasks().add(shutdownTask);
        }
        if (buffer.readableBytes() >= TcpTransport.MAX_READ_BYTES) {
            loop.suspendCoalescing();
        }
        unreadBuffers.add(buffer);
        queueEvent(buffer.readableBytes(), readTask);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        channelReadComplete(context);
        loop.getIoThreads().deliverEvent(() -> {
            retainedFrames.moveToHeap();
            reportClose("the peer closed the connection");
        });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        channelReadComplete(context);
        loop.getIoThreads().deliverEvent(() -> reportFailure(error));
    }

    /** Returns null if the connection cannot send. */
    private @Nullable ByteBuf allocateFrame(int length) {
        if (length > Transport.MAX_FRAME_BYTES) {
            throw new IllegalArgumentException(
                    "a frame of " + length + " bytes exceeds the limit of " + Transport.MAX_FRAME_BYTES);
        }
        return connected && channel != null && channel.isActive()
                ? FrameDecoder.allocateFrame(channel.alloc(), length)
                : null;
    }

    private void writeFrame(ByteBuf buffer) {
        Objects.requireNonNull(channel).write(buffer, channel.voidPromise());
        if (!flushQueued) {
            flushQueued = true;
            loop.queueFlush(flushTask);
        }
    }

    private void releaseInput() {
        decoder.releaseBuffers();
        unreadBuffers.forEach(ByteBuf::release);
        unreadBuffers.clear();
        isRegistered = false;
        loop.getShutdownTasks().remove(shutdownTask);
    }

    /** Anyone can send a frame, so one that its handler cannot process ends the connection and not the process. */
    private void deliverNextBuffer() {
        Transport.Handler receiver = handler;
        if (receiver == null) {
            releaseInput();
            return;
        }
        decoder.addBuffer(unreadBuffers.remove());
        try {
            for (int length; (length = decoder.findFrameLength()) != FrameDecoder.INCOMPLETE; ) {
                byte[] frame = loop.getFrameBuffer(length);
                decoder.readFrame(frame);
                receiver.onBorrowedFrame(frame, length);
            }
        } catch (TooLongFrameException error) {
            LOGGER.warn(
                    "Closing the connection of {}: {}",
                    Objects.requireNonNull(channel).remoteAddress(),
                    error.getMessage());
            close();
            receiver.onClose(describeError(error));
        } catch (RuntimeException | StackOverflowError error) {
            LOGGER.warn("Closing a connection after its handler failed", error);
            if (handler != null) {
                close();
                receiver.onClose("a frame could not be processed: " + error);
            }
        }
    }

    private void queueEvent(int byteCount, Runnable event) {
        if (backgroundInbox == null) {
            loop.queueNetworkEvent(event);
        } else if (byteCount > 0) {
            backgroundInbox.queueEvent(event, byteCount);
        } else {
            // A close must also follow the buffers that arrived with the handshake.
            BackgroundInbox inbox = backgroundInbox;
            loop.queueNetworkEvent(() -> inbox.queueEvent(event, 0));
        }
    }

    private Future<Channel> startTls(TlsContext tls, SslHandler tlsHandler) {
        ChannelPipeline pipeline = Objects.requireNonNull(channel).pipeline();
        pipeline.addBefore(pipeline.context(this).name(), "tls", tlsHandler);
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
