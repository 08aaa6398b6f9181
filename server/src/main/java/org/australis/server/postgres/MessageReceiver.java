package org.australis.server.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.australis.core.AustralisException;
import org.australis.runtime.security.TlsContext;
import org.australis.transport.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** Negotiates TLS, divides the bytes of one connection into messages, and queues them for its session. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class MessageReceiver extends ByteToMessageDecoder {
    static final int MAX_MESSAGE_BYTES = 1 << 20;

    private static final int MAX_UNAUTHENTICATED_BYTES = 10_000;
    private static final int MAX_QUEUED_BYTES = 16 << 10;
    private static final int MESSAGE_OVERHEAD_BYTES = 128;
    private static final int TLS_REQUEST_CODE = 80877103;
    private static final int GSS_REQUEST_CODE = 80877104;

    private final Channel channel;
    private final @Nullable TlsContext tls;
    private final Object monitor = new Object();
    private final ArrayDeque<FrontendMessage> messages = new ArrayDeque<>();
    private final MemoryBudget.Reservation reservation;
    private final Set<Integer> answeredRequests = new HashSet<>();
    private int queuedBytes;
    private boolean isClosed;
    private @Nullable AustralisException failure;
    private boolean hasStartupMessage;
    private volatile boolean isAuthenticated;

    MessageReceiver(Channel channel, @Nullable TlsContext tls, MemoryBudget.Reservation reservation) {
        this.channel = channel;
        this.tls = tls;
        this.reservation = reservation;
    }

    /** Blocks until the next message. Throws {@link UncheckedIOException} once the client has closed the connection. */
    FrontendMessage takeMessage() throws InterruptedException {
        synchronized (monitor) {
            while (messages.isEmpty() && failure == null && !isClosed) {
                monitor.wait();
            }
            // A client may close its connection directly after a cancellation request.
            if (isClosed && (isAuthenticated || messages.isEmpty())) {
                throw new UncheckedIOException(new IOException("the client has closed the connection"));
            }
            if (messages.isEmpty()) {
                throw Objects.requireNonNull(failure);
            }
            FrontendMessage message = messages.remove();
            boolean wasFull = isFull();
            addQueuedBytes(-message.body().capacity() - MESSAGE_OVERHEAD_BYTES);
            if (wasFull && !isFull()) {
                channel.eventLoop().execute(() -> {
                    channel.config().setAutoRead(true);
                    ChannelHandlerContext context = channel.pipeline().context(this);
                    if (context != null) {
                        callDecode(context, internalBuffer(), new ArrayList<>());
                    }
                });
            }
            return message;
        }
    }

    void markAuthenticated() {
        isAuthenticated = true;
    }

    boolean isAuthenticated() {
        return isAuthenticated;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        synchronized (monitor) {
            try {
                if (failure != null || isClosed) {
                    input.skipBytes(input.readableBytes());
                } else if (isFull()) {
                    channel.config().setAutoRead(false);
                } else {
                    decodeMessage(context, input);
                }
            } catch (AustralisException error) {
                failure = error;
            }
            monitor.notifyAll();
        }
    }

    /** The base class would read on whenever it has passed no message to the next handler. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        synchronized (monitor) {
            isClosed = true;
            reservation.close();
            monitor.notifyAll();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        context.close();
    }

    private boolean isFull() {
        return queuedBytes > MAX_QUEUED_BYTES;
    }

    private void addQueuedBytes(int byteCount) {
        reservation.resize(isClosed ? 0 : Math.max(0, queuedBytes + byteCount - MAX_QUEUED_BYTES));
        queuedBytes += byteCount;
    }

    private void decodeMessage(ChannelHandlerContext context, ByteBuf input) {
        int typeBytes = hasStartupMessage ? 1 : 0;
        if (input.readableBytes() < typeBytes + Integer.BYTES) {
            return;
        }
        int length = input.getInt(input.readerIndex() + typeBytes);
        int maxLength = isAuthenticated ? MAX_MESSAGE_BYTES : MAX_UNAUTHENTICATED_BYTES;
        if (length < Integer.BYTES || length > maxLength) {
            throw AustralisException.corrupt(
                    "a message has the length " + length + "; expected 4 to " + maxLength + " bytes");
        }
        if (input.readableBytes() < typeBytes + length) {
            return;
        }
        char type = hasStartupMessage ? (char) input.readUnsignedByte() : FrontendMessage.STARTUP;
        ByteBuffer body = ByteBuffer.wrap(
                ByteBufUtil.getBytes(input.skipBytes(Integer.BYTES).readSlice(length - Integer.BYTES)));
        int requestCode = !hasStartupMessage && body.capacity() == Integer.BYTES ? body.getInt(0) : 0;
        if ((requestCode == TLS_REQUEST_CODE || requestCode == GSS_REQUEST_CODE) && answeredRequests.add(requestCode)) {
            answerEncryptionRequest(context, requestCode == TLS_REQUEST_CODE ? tls : null, input);
        } else {
            hasStartupMessage = true;
            addQueuedBytes(body.capacity() + MESSAGE_OVERHEAD_BYTES);
            messages.add(new FrontendMessage(type, body));
        }
    }

    private void answerEncryptionRequest(
            ChannelHandlerContext context, @Nullable TlsContext offeredTls, ByteBuf input) {
        if (input.isReadable()) {
            throw AustralisException.corrupt("unencrypted bytes follow a request for encryption");
        }
        context.writeAndFlush(Unpooled.copiedBuffer(offeredTls == null ? "N" : "S", StandardCharsets.US_ASCII));
        if (offeredTls != null) {
            context.pipeline().addFirst(offeredTls.createHttpHandler(channel));
        }
    }
}
