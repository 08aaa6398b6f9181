package org.australis.protocol.session;

import java.security.GeneralSecurityException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.australis.core.AustralisException;
import org.australis.core.io.Transport;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection between two nodes whose packets an untrusted client carries. The dialer's first packet has its
 * name and a nonce, and the answer has the target's. Each later packet is a frame, encrypted with a key that is derived
 * from those two packets and the nodes' secret.
 */
final class SealedConnection implements Transport.Connection {
    private static final int NONCE_BYTES = 16;

    /** What a node seals with. */
    record Identity(String nodeName, String secret, RandomGenerator random) {}

    private record Ciphers(FrameCipher outgoing, FrameCipher incoming) {}

    private final Identity identity;
    private final Consumer<byte[]> packetSender;
    private final Runnable carrierCloser;
    private final byte[] hello;
    private Transport.@Nullable Handler handler;
    private @Nullable Ciphers ciphers;
    private String peerName = "";
    private int maxFrameBytes = Transport.MAX_FRAME_BYTES;

    SealedConnection(Identity identity, Consumer<byte[]> packetSender, Runnable carrierCloser) {
        this.identity = identity;
        this.packetSender = packetSender;
        this.carrierCloser = carrierCloser;
        byte[] nonce = new byte[NONCE_BYTES];
        identity.random().nextBytes(nonce);
        WireWriter writer = new WireWriter();
        writer.writeString(identity.nodeName());
        writer.writeBytes(nonce);
        hello = writer.toByteArray();
    }

    void dialNode(String targetName, Transport.Handler newHandler) {
        peerName = targetName;
        handler = newHandler;
        packetSender.accept(hello);
    }

    void acceptDialer(Transport.Handler newHandler) {
        handler = newHandler;
    }

    void receivePacket(byte[] packet) {
        if (handler == null) {
            return;
        }
        try {
            if (ciphers == null) {
                receiveHello(packet, handler);
            } else if (packet.length > maxFrameBytes + FrameCipher.TAG_BYTES) {
                abortConnection("a bridged frame exceeds " + maxFrameBytes + " bytes");
            } else {
                maxFrameBytes = Transport.MAX_FRAME_BYTES;
                handler.onFrame(ciphers.incoming().decryptFrame(packet));
            }
        } catch (GeneralSecurityException | AustralisException exception) {
            abortConnection("a bridged packet is not authentic: " + exception.getMessage());
        }
    }

    /** Closes the connection and notifies its handler. */
    void abortConnection(String cause) {
        Transport.Handler closedHandler = handler;
        close();
        if (closedHandler != null) {
            closedHandler.onClose(cause);
        }
    }

    @Override
    public void send(byte[] frame) {
        if (handler != null) {
            packetSender.accept(Objects.requireNonNull(ciphers).outgoing().encryptFrame(frame));
        }
    }

    @Override
    public void close() {
        if (handler != null) {
            handler = null;
            carrierCloser.run();
        }
    }

    @Override
    public void limitFirstFrame(int maxBytes) {
        maxFrameBytes = maxBytes;
    }

    /** The name is part of the keys, so any frame that has been decrypted proves that a holder of the secret claims it. */
    @Override
    public String getCertifiedName() {
        return peerName;
    }

    private void receiveHello(byte[] peerHello, Transport.Handler target) {
        boolean isDialer = !peerName.isEmpty();
        String name = new WireReader(peerHello).readString();
        if (peerHello.length > Handshake.MAX_BYTES || (isDialer && !name.equals(peerName))) {
            throw AustralisException.corrupt("the first packet is too long or names another node than " + peerName);
        }
        peerName = name;
        ciphers = new Ciphers(createCipher(isDialer, hello, peerHello), createCipher(!isDialer, peerHello, hello));
        if (isDialer) {
            target.onConnect();
        } else {
            packetSender.accept(hello);
        }
    }

    private FrameCipher createCipher(boolean isSentByDialer, byte[] senderHello, byte[] receiverHello) {
        WireWriter context = new WireWriter();
        context.writeBoolean(isSentByDialer);
        context.writeBytes(senderHello);
        context.writeBytes(receiverHello);
        return new FrameCipher(identity.secret(), context.toByteArray());
    }
}
