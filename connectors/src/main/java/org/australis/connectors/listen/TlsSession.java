package org.australis.connectors.listen;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;

/** The receiving end of a TLS connection. No call blocks. */
final class TlsSession {
    private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

    private final SocketChannel channel;
    private final SSLEngine engine;

    /** Both have their bytes before their position. */
    private final ByteBuffer input;

    private final ByteBuffer output;
    private boolean hasHandshakeBegun;
    private boolean isEstablished;
    private long progressNanos = System.nanoTime();

    TlsSession(SocketChannel channel, SSLEngine engine) {
        this.channel = channel;
        this.engine = engine;
        input = ByteBuffer.allocate(2 * engine.getSession().getPacketBufferSize());
        output = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    }

    boolean hasHandshakeBegun() {
        return hasHandshakeBegun;
    }

    /** Returns when the peer has last sent a part of the handshake, or else when it was accepted. */
    long getProgressNanos() {
        return progressNanos;
    }

    /** Returns whether the peer is authenticated. {@code scratch} stays empty, and has room for a record. */
    boolean tryFinishHandshake(ByteBuffer scratch) throws IOException {
        int count = isEstablished ? 0 : channel.read(input);
        while (!isEstablished && tryProcessRecord(scratch)) {}
        if (count > 0) {
            hasHandshakeBegun = true;
            progressNanos = System.nanoTime();
        } else if (count < 0 && !isEstablished) {
            throw new EOFException("the peer has ended the handshake");
        }
        return isEstablished;
    }

    /** Decrypts the records that have arrived into {@code target}, which has room for four. Returns false at the end of the input. */
    boolean readBytes(ByteBuffer target) throws IOException {
        while (tryProcessRecord(target)) {}
        if (target.position() > 0) {
            return true;
        }
        int count = engine.isInboundDone() ? -1 : channel.read(input);
        while (tryProcessRecord(target)) {}
        if (count < 0 && input.position() > 0 && !engine.isInboundDone()) {
            throw new EOFException("it has ended within a TLS record");
        }
        return count >= 0 && !engine.isInboundDone();
    }

    /** Sends the pending alert, or {@code close_notify}. */
    void sendClosure() {
        try {
            engine.closeOutbound();
            engine.wrap(NO_BYTES, output);
            flushOutput();
        } catch (IOException _) {
            // The peer need not wait for it.
        }
    }

    /** Returns false if the engine waits for the peer. */
    private boolean tryProcessRecord(ByteBuffer target) throws IOException {
        flushOutput();
        if (engine.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
            engine.getDelegatedTask().run();
            return true;
        }
        SSLEngineResult result;
        if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
            result = engine.wrap(NO_BYTES, output);
        } else {
            result = engine.unwrap(input.flip(), target);
            input.compact();
        }
        isEstablished |= result.getStatus() == Status.OK && result.getHandshakeStatus() == HandshakeStatus.FINISHED;
        return result.getStatus() == Status.OK
                && (result.bytesConsumed() + result.bytesProduced() > 0
                        || result.getHandshakeStatus() == HandshakeStatus.NEED_TASK);
    }

    private void flushOutput() throws IOException {
        if (output.position() > 0) {
            try {
                channel.write(output.flip());
            } finally {
                output.compact();
            }
        }
    }
}
