package org.australis.cluster.catalog.raft;

import io.microraft.model.message.RaftMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.australis.core.wire.WireReader;
import org.australis.protocol.Endpoint;
import org.australis.protocol.session.Service;
import org.australis.protocol.session.Session;
import org.australis.protocol.session.SessionHandler;
import org.australis.protocol.session.TrafficClass;
import org.jspecify.annotations.Nullable;

/** The sessions between voters. Each voter sends on the sessions that it opens, and receives on those it accepts. */
final class VoterNetwork {
    /** Receives the events of all sessions. */
    interface Listener {
        void onPeerConnected();

        void beforeSending(RaftMessage message);

        /** {@code observedProgress} is what the peer has seen the identities of this node prove. */
        void onHello(VoterHello hello, Map<VoterId, RaftProgress> observedProgress);

        /** {@code senderLastIndex} is the end of the sender's log. */
        void onRaftMessage(long catalogId, VoterId target, RaftMessage message, long senderLastIndex);
    }

    private final Endpoint endpoint;
    private final Listener listener;
    private final Map<String, Session> outgoingSessions = new TreeMap<>();
    private final Map<String, Receiver> receivers = new TreeMap<>();
    private final Map<VoterId, RaftProgress> progressByPeer = new LinkedHashMap<>();

    VoterNetwork(Endpoint endpoint, Listener listener) {
        this.endpoint = endpoint;
        this.listener = listener;
    }

    void start() {
        endpoint.messenger().listen(Service.RAFT, session -> new Receiver());
        for (String voter : endpoint.config().catalogVoters()) {
            if (!voter.equals(endpoint.name())) {
                outgoingSessions.put(
                        voter, endpoint.messenger().connect(voter, Service.RAFT, TrafficClass.CONTROL, new Sender()));
            }
        }
    }

    /** Returns the last hello of each peer that is connected, in the order of their names. */
    List<VoterHello> listHellos() {
        return receivers.values().stream()
                .map(receiver -> Objects.requireNonNull(receiver.hello))
                .toList();
    }

    boolean isEveryPeerConnected() {
        return receivers.keySet().containsAll(outgoingSessions.keySet());
    }

    void broadcastHello(VoterHello hello) {
        outgoingSessions.forEach((peer, session) -> session.send(writer -> {
            writer.writeBoolean(true);
            hello.write(writer);
            writer.writeList(
                    progressByPeer.entrySet().stream()
                            .filter(entry -> entry.getKey().node().equals(peer))
                            .toList(),
                    (entryWriter, entry) -> {
                        VoterId.write(entryWriter, entry.getKey());
                        entry.getValue().write(entryWriter);
                    });
        }));
    }

    /** Drops the message if the connection is down or full. Raft repeats what it needs. */
    void sendRaftMessage(long catalogId, VoterId target, RaftMessage message, long lastIndex) {
        Session session = outgoingSessions.get(target.node());
        if (session != null && session.isWritable()) {
            listener.beforeSending(message);
            session.send(writer -> {
                writer.writeBoolean(false);
                writer.writeLong(catalogId);
                VoterId.write(writer, target);
                RaftMessageCodec.write(writer, message);
                writer.writeVarLong(lastIndex);
            });
        }
    }

    private final class Sender implements SessionHandler {
        @Override
        public void onOpen(Session session) {
            listener.onPeerConnected();
        }

        @Override
        public void onMessage(Session session, WireReader message) {
            throw message.createError("unexpected message on an outgoing Raft session");
        }
    }

    private final class Receiver implements SessionHandler {
        private @Nullable VoterHello hello;

        @Override
        public void onMessage(Session session, WireReader reader) {
            if (reader.readBoolean()) {
                hello = VoterHello.read(reader);
                Map<VoterId, RaftProgress> observedProgress = new LinkedHashMap<>();
                reader.readList(entryReader -> Map.entry(VoterId.read(entryReader), RaftProgress.read(entryReader)))
                        .forEach(entry -> observedProgress.put(entry.getKey(), entry.getValue()));
                receivers.put(session.getPeerName(), this);
                listener.onHello(hello, observedProgress);
                return;
            }
            long catalogId = reader.readLong();
            VoterId target = VoterId.read(reader);
            RaftMessage message = RaftMessageCodec.read(reader);
            progressByPeer.merge(
                    (VoterId) message.getSender(),
                    RaftProgress.deriveFrom(message),
                    (known, next) -> known.isBehind(next) ? next : known);
            listener.onRaftMessage(catalogId, target, message, reader.readVarLong());
        }

        @Override
        public void onClose(Session session) {
            receivers.remove(session.getPeerName(), this);
        }
    }
}
