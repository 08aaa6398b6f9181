package org.australis.transport.session;

import org.australis.core.io.Transport;
import org.australis.core.wire.WireReader;

/**
 * A connection through a relay node, carried by a RELAY session. The first message names the target, the first answer
 * confirms the relay's connection to it, and each later message is one frame.
 */
final class Tunnel implements Transport.Connection, SessionHandler {
    private final String targetName;
    private final Transport.Handler handler;
    private final Session relaySession;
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
        relaySession = messenger.connectRelay(relayName, trafficClass, mayBeSecondRelay, this);
    }

    String getRelayName() {
        return relaySession.getPeerName();
    }

    @Override
    public void send(byte[] frame) {
        relaySession.send(writer -> writer.writeRaw(frame, 0, frame.length));
    }

    @Override
    public void close() {
        relaySession.close();
    }

    @Override
    public void onOpen(Session session) {
        session.send(writer -> writer.writeString(targetName));
    }

    @Override
    public void onMessage(Session session, WireReader message) {
        if (connected) {
            handler.onFrame(message.readRaw(message.remaining()));
        } else {
            connected = true;
            handler.onConnect();
        }
    }

    @Override
    public void onClose(Session session) {
        session.close();
        handler.onClose("the tunnel through " + session.getPeerName() + " closed");
    }
}
