package org.australis.transport.session;

import java.util.Objects;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Transport;
import org.australis.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * The relay's end of a {@link Tunnel}. It copies frames without reading them, so authentication, heartbeats and credit are end to
 * end, and that credit also bounds what the relay buffers.
 */
final class TunnelForwarder implements SessionHandler {
    /** A TLS ClientHello fits. */
    private static final int MAX_EARLY_FRAME_BYTES = 8 << 10;

    private final String name;
    private final Transport transport;
    private final ClusterConfig config;
    private Transport.@Nullable Connection target;
    private boolean connected;
    private byte @Nullable [] earlyFrame;

    TunnelForwarder(String name, Transport transport, ClusterConfig config) {
        this.name = name;
        this.transport = transport;
        this.config = config;
    }

    @Override
    public boolean borrowsMessages() {
        return true;
    }

    @Override
    public void onMessage(Session session, WireReader message) {
        if (target == null) {
            target = transport.connect(config.getNode(message.readString()).name(), new TargetHandler(session));
        } else if (connected && message.remaining() <= Transport.MAX_FRAME_BYTES) {
            target.send(message.readRaw(message.remaining()));
        } else if (!connected && earlyFrame == null && message.remaining() <= MAX_EARLY_FRAME_BYTES) {
            earlyFrame = message.readRaw(message.remaining());
        } else {
            throw message.createError("a tunnelled frame is too large or precedes the connection");
        }
    }

    @Override
    public void onClose(Session session) {
        if (target != null) {
            target.close();
        }
    }

    private final class TargetHandler implements Transport.Handler {
        private final Session session;

        TargetHandler(Session session) {
            this.session = session;
        }

        @Override
        public void onConnect() {
            connected = true;
            Transport.Connection connection = Objects.requireNonNull(target);
            if (config.usesTls()) {
                connection.send(new Handshake(name, "", TrafficClass.CONTROL, Handshake.PeerKind.RELAY).encode());
            }
            if (earlyFrame != null) {
                connection.send(earlyFrame);
                earlyFrame = null;
            }
            session.send(writer -> {});
        }

        @Override
        public void onFrame(byte[] frame) {
            session.send(writer -> writer.writeRaw(frame, 0, frame.length));
        }

        @Override
        public void onClose(String cause) {
            session.close();
        }
    }
}
