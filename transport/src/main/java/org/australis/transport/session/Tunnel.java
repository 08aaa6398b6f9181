package org.australis.transport.session;

import org.australis.core.io.Transport;
import org.australis.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * A connection through a relay node, carried by a RELAY session. The first message names the target, the first answer
 * confirms the relay's connection to it, and each later message is one frame of that connection. In a cluster with TLS, those
 * frames carry a TLS connection between the dialer and the target.
 */
final class Tunnel implements Transport.Connection, SessionHandler {
    private final String targetName;
    private final Transport.Handler handler;
    private final Session relaySession;
    private final Transport.Connection carrier = new Carrier();
    private final Transport.@Nullable NestedTlsConnection tls;
    private boolean connected;

    Tunnel(
            SessionMessenger messenger,
            String relayName,
            boolean mayBeSecondRelay,
            String targetName,
            TrafficClass trafficClass,
            Transport.Handler handler) {
        this.targetName = targetName;
        this.handler = handler;
        tls = messenger.getTransport().createNestedTls(carrier, targetName);
        relaySession = messenger.connectRelay(relayName, trafficClass, mayBeSecondRelay, this);
    }

    String getRelayName() {
        return relaySession.getPeerName();
    }

    @Override
    public void send(byte[] frame) {
        (tls != null ? tls : carrier).send(frame);
    }

    @Override
    public void close() {
        (tls != null ? tls : carrier).close();
    }

    @Override
    public void onOpen(Session session) {
        session.send(writer -> writer.writeString(targetName));
        if (tls != null) {
            // The relay holds the first frame until it has connected, which saves a round trip to it.
            tls.start(handler);
        }
    }

    @Override
    public boolean borrowsMessages() {
        return true;
    }

    @Override
    public void onMessage(Session session, WireReader message) {
        if (!connected) {
            connected = true;
            if (tls == null) {
                handler.onConnect();
            }
        } else if (tls == null) {
            handler.onFrame(message.readRaw(message.remaining()));
        } else {
            tls.receiveCarrierFrame(message.readRaw(message.remaining()));
        }
    }

    @Override
    public void onClose(Session session) {
        close();
        handler.onClose("the tunnel through " + session.getPeerName() + " closed");
    }

    /** The frames that the relay sees. */
    private final class Carrier implements Transport.Connection {
        @Override
        public void send(byte[] frame) {
            relaySession.send(writer -> writer.writeRaw(frame, 0, frame.length));
        }

        @Override
        public void close() {
            relaySession.close();
        }
    }
}
