package org.australis.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslHandler;
import java.util.function.Consumer;
import org.australis.core.io.Transport;
import org.australis.runtime.security.TlsContext;
import org.jspecify.annotations.Nullable;

/** The TLS and framing of a {@link TcpConnection}, on an in-memory channel whose bytes another connection carries. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports a failed write or close to exceptionCaught.
final class NestedTlsChannel extends ChannelInboundHandlerAdapter implements Transport.NestedTlsConnection {
    /** Leaves room for the framing of a carrier that is itself tunnelled. */
    private static final int MAX_CARRIER_FRAME_BYTES = Transport.MAX_FRAME_BYTES / 4;

    private enum State {
        HANDSHAKING,
        OPEN,
        CLOSED
    }

    private final TlsContext tls;
    private final Transport.Connection carrier;
    private final @Nullable String nodeName;
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final FrameDecoder decoder = new FrameDecoder();
    private final SslHandler tlsHandler;
    private State state = State.HANDSHAKING;
    private String certifiedName = "";
    private Transport.@Nullable Handler handler;
    private @Nullable Throwable failure;

    /** See {@link Transport#createNestedTls}. */
    NestedTlsChannel(TlsContext tls, Transport.Connection carrier, @Nullable String nodeName) {
        this.tls = tls;
        this.carrier = carrier;
        this.nodeName = nodeName;
        tlsHandler = nodeName == null ? tls.createAcceptorHandler(channel) : tls.createDialerHandler(channel);
        // Nothing drives the timers of the channel. The session layer limits the handshake.
        tlsHandler.setHandshakeTimeoutMillis(0);
        channel.pipeline().addLast(tlsHandler, this);
    }

    @Override
    public void start(Transport.Handler newHandler) {
        handler = newHandler;
        sendCiphertext();
    }

    @Override
    public void send(byte[] frame) {
        if (state == State.OPEN) {
            channel.writeAndFlush(
                    FrameDecoder.allocateFrame(channel.alloc(), frame.length).writeBytes(frame), channel.voidPromise());
            sendCiphertext();
        }
    }

    /** The handler is called outside the channel's pipeline, so it may send and close. */
    @Override
    public void receiveCarrierFrame(byte[] frame) {
        Transport.Handler receiver = handler;
        if (receiver == null || state == State.CLOSED) {
            return;
        }
        channel.pipeline()
                .fireChannelRead(channel.alloc().ioBuffer(frame.length).writeBytes(frame))
                .fireChannelReadComplete();
        channel.runPendingTasks();
        sendCiphertext();
        Throwable error = failure;
        if (error != null) {
            closeAndNotify(
                    state == State.HANDSHAKING ? receiver::onVerificationFailure : receiver::onClose,
                    TcpConnection.describeError(error));
        } else if (state == State.HANDSHAKING && tlsHandler.handshakeFuture().isSuccess()) {
            finishHandshake(receiver);
        }
        for (ByteBuf buffer; state == State.OPEN && (buffer = channel.readInbound()) != null; ) {
            decoder.addBuffer(buffer);
        }
        try {
            for (int length; (length = decoder.findFrameLength()) != FrameDecoder.INCOMPLETE; ) {
                byte[] plaintext = new byte[length];
                decoder.readFrame(plaintext);
                receiver.onFrame(plaintext);
            }
        } catch (TooLongFrameException exception) {
            closeAndNotify(receiver::onClose, TcpConnection.describeError(exception));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        failure = failure == null ? error : failure;
    }

    @Override
    public void close() {
        if (state != State.CLOSED) {
            state = State.CLOSED;
            channel.close();
            decoder.releaseBuffers();
            channel.releaseInbound();
            channel.releaseOutbound();
            carrier.close();
        }
    }

    @Override
    public String getCertifiedName() {
        return certifiedName;
    }

    @Override
    public void limitFirstFrame(int maxBytes) {
        decoder.limitFirstFrame(maxBytes);
    }

    @Override
    public void deliverInBackground() {
        carrier.deliverInBackground();
    }

    @Override
    public void raiseReadLimit(int byteCount) {
        carrier.raiseReadLimit(byteCount);
    }

    @Override
    public boolean hasUndeliveredFrames() {
        return carrier.hasUndeliveredFrames();
    }

    private void finishHandshake(Transport.Handler receiver) {
        certifiedName = tls.getCertifiedName(tlsHandler);
        if (nodeName == null) {
            state = State.OPEN;
        } else if (certifiedName.equals(nodeName)) {
            state = State.OPEN;
            receiver.onConnect();
        } else {
            closeAndNotify(receiver::onVerificationFailure, TcpConnection.describeWrongCertificate(certifiedName));
        }
    }

    private void sendCiphertext() {
        for (ByteBuf buffer; (buffer = channel.readOutbound()) != null; buffer.release()) {
            while (buffer.isReadable()) {
                byte[] frame = new byte[Math.min(buffer.readableBytes(), MAX_CARRIER_FRAME_BYTES)];
                buffer.readBytes(frame);
                carrier.send(frame);
            }
        }
    }

    private void closeAndNotify(Consumer<String> callback, String cause) {
        close();
        callback.accept(cause);
    }
}
