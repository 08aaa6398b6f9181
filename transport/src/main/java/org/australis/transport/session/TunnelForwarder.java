package org.australis.transport.session;

import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Transport;
import org.australis.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * The relay's end of a {@link Tunnel}. The target sees the relay's certificate, so the relay overwrites the
 * identity in the handshake with the one that it has authenticated. It copies all other frames without reading them, so
 * heartbeats and credit are end to end, and that credit also bounds what the relay buffers.
 */
final class TunnelForwarder implements SessionHandler {
    private final Transport transport;
    private final ClusterConfig config;
    private Transport.@Nullable Connection target;
    private boolean connected;
    private boolean handshakeForwarded;

    TunnelForwarder(Transport transport, ClusterConfig config) {
        this.transport = transport;
        this.config = config;
    }

    @Override
    public void onMessage(Session session, WireReader message) {
        if (target == null) {
            target = transport.connect(config.getNode(message.readString()).name(), new TargetHandler(session));
        } else if (connected && message.remaining() <= Transport.MAX_FRAME_BYTES) {
            byte[] frame = message.readRaw(message.remaining());
            if (!handshakeForwarded) {
                frame = Handshake.decode(frame)
                        .createRelayed(session.getPeerName(), session.getPrincipal())
                        .encode();
                handshakeForwarded = true;
            }
            target.send(frame);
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
