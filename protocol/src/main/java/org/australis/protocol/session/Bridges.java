package org.australis.protocol.session;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.australis.core.io.Transport;
import org.australis.core.wire.WireReader;

/** A node's side of the {@link BridgeOffer}s of its clients, and of the connections that other nodes make through theirs. */
final class Bridges {
    private final SealedConnection.Identity identity;
    private final BooleanSupplier isSecretRevoked;
    private final Function<Transport.Connection, Transport.Handler> acceptor;

    private final Map<String, List<Offer>> offersByClient = new LinkedHashMap<>();

    private long nextConnectionId;

    Bridges(
            SealedConnection.Identity identity,
            BooleanSupplier isSecretRevoked,
            Function<Transport.Connection, Transport.Handler> acceptor) {
        this.identity = identity;
        this.isSecretRevoked = isSecretRevoked;
        this.acceptor = acceptor;
    }

    SessionHandler acceptOffer(Session session) {
        Offer offer = new Offer(session);
        offersByClient
                .computeIfAbsent(session.getPeerName(), _ -> new ArrayList<>())
                .add(offer);
        return offer;
    }

    SessionHandler acceptConnection(Session session) {
        if (isSecretRevoked.getAsBoolean()) {
            return (source, _) -> source.close();
        }
        SealedConnection connection = new SealedConnection(
                identity, packet -> session.send(writer -> writer.writeBytes(packet)), session::close);
        connection.acceptDialer(acceptor.apply(connection));
        return new SessionHandler() {
            @Override
            public void onMessage(Session source, WireReader reader) {
                connection.receivePacket(reader.readBytes());
            }

            @Override
            public void onClose(Session closed) {
                connection.abortConnection("the bridge closed");
            }
        };
    }

    /** Connects through a client. Successive values of {@code attemptIndex} try each. Without one, the attempt never ends. */
    Transport.Connection openConnection(String targetName, int attemptIndex, Transport.Handler handler) {
        if (offersByClient.isEmpty() || isSecretRevoked.getAsBoolean()) {
            return new SealedConnection(identity, _ -> {}, () -> {});
        }
        return List.copyOf(offersByClient.values())
                .get(attemptIndex % offersByClient.size())
                .getLast()
                .openConnection(targetName, handler);
    }

    private final class Offer implements SessionHandler {
        private final Session session;
        private final Map<Long, SealedConnection> connections = new LinkedHashMap<>();

        Offer(Session session) {
            this.session = session;
        }

        SealedConnection openConnection(String targetName, Transport.Handler handler) {
            long id = nextConnectionId++;
            SealedConnection connection = new SealedConnection(
                    identity,
                    packet -> session.send(
                            new BridgeMessage(id, connections.containsKey(id) ? "" : targetName, packet)::write),
                    () -> {
                        connections.remove(id);
                        session.send(BridgeMessage.createClose(id)::write);
                    });
            connection.dialNode(targetName, handler);
            connections.put(id, connection);
            return connection;
        }

        @Override
        public void onMessage(Session source, WireReader reader) {
            BridgeMessage message = BridgeMessage.read(reader);
            SealedConnection connection = connections.get(message.connectionId());
            if (connection != null && message.packet().length > 0) {
                connection.receivePacket(message.packet());
            } else if (connection != null) {
                connection.abortConnection("the bridge lost the target");
            }
        }

        @Override
        public void onClose(Session closed) {
            offersByClient.computeIfPresent(session.getPeerName(), (_, offers) -> {
                offers.remove(this);
                return offers.isEmpty() ? null : offers;
            });
            List.copyOf(connections.values()).forEach(connection -> connection.abortConnection("the bridge closed"));
        }
    }
}
