package org.australis.protocol.session;

import java.util.LinkedHashMap;
import java.util.Map;
import org.australis.core.wire.WireReader;

/** A client's offer to carry one node's {@link SealedConnection}s to other nodes, which that node may not reach itself. */
public final class BridgeOffer implements SessionHandler {
    private final Messenger messenger;
    private final Session session;
    private final Map<Long, Session> targetSessions = new LinkedHashMap<>();

    public BridgeOffer(Messenger messenger, String nodeName) {
        this.messenger = messenger;
        session = messenger.connect(nodeName, Service.BRIDGE_OFFER, TrafficClass.LIVE, this);
    }

    public void close() {
        session.close();
        onClose(session);
    }

    @Override
    public void onMessage(Session source, WireReader reader) {
        BridgeMessage message = BridgeMessage.read(reader);
        Session target = targetSessions.get(message.connectionId());
        if (!message.targetName().isEmpty()) {
            targetSessions.put(
                    message.connectionId(),
                    messenger.connect(
                            message.targetName(),
                            Service.BRIDGED_CONNECTION,
                            TrafficClass.LIVE,
                            new TargetHandler(message)));
        } else if (target != null && message.packet().length > 0) {
            target.send(writer -> writer.writeBytes(message.packet()));
        } else if (target != null) {
            targetSessions.remove(message.connectionId());
            target.close();
        }
    }

    @Override
    public void onClose(Session closed) {
        targetSessions.values().forEach(Session::close);
        targetSessions.clear();
    }

    private final class TargetHandler implements SessionHandler {
        private final BridgeMessage firstMessage;

        TargetHandler(BridgeMessage firstMessage) {
            this.firstMessage = firstMessage;
        }

        @Override
        public void onOpen(Session target) {
            target.send(writer -> writer.writeBytes(firstMessage.packet()));
        }

        @Override
        public void onMessage(Session target, WireReader reader) {
            session.send(new BridgeMessage(firstMessage.connectionId(), "", reader.readBytes())::write);
        }

        @Override
        public void onClose(Session target) {
            target.close();
            targetSessions.remove(firstMessage.connectionId());
            session.send(BridgeMessage.createClose(firstMessage.connectionId())::write);
        }
    }
}
