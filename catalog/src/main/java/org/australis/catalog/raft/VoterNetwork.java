package org.australis.catalog.raft;

import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.australis.core.wire.WireReader;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;

/**
 * The sessions between voters. A voter sends Raft messages on the sessions that it opens, and hellos on those that it
 * accepts. So one that starts hears from its peers at once, before they have noticed that their connections are stale.
 */
final class VoterNetwork {
    /** Receives the events of all sessions. */
    interface Listener {
        void onPeerConnected();

        /** {@code observedProgress} is what the peer has seen the identities of this node prove. */
        void onHello(VoterHello hello, Map<VoterId, TermAndIndex> observedProgress);

        /** {@code senderLastIndex} is the end of the sender's log. */
        void onRaftMessage(long catalogId, VoterId target, RaftMessage message, long senderLastIndex);
    }

    private final Endpoint endpoint;
    private final Listener listener;
    private final Map<String, Session> outgoingSessions = new TreeMap<>();
    private final Set<Session> acceptedSessions = new LinkedHashSet<>();
    private final Map<String, VoterHello> hellosByPeer = new TreeMap<>();
    private final Map<VoterId, TermAndIndex> progressByPeer = new LinkedHashMap<>();

    VoterNetwork(Endpoint endpoint, Listener listener) {
        this.endpoint = endpoint;
        this.listener = listener;
    }

    void start() {
        endpoint.messenger().listen(Service.RAFT, RaftReceiver::new);
        for (String voter : endpoint.config().catalogVoters()) {
            if (!voter.equals(endpoint.name())) {
                outgoingSessions.put(
                        voter,
                        endpoint.messenger().connect(voter, Service.RAFT, TrafficClass.CONSENSUS, new HelloReceiver()));
            }
        }
    }

    /** Returns the last hello of each peer that is connected, in the order of their names. */
    List<VoterHello> listHellos() {
        return List.copyOf(hellosByPeer.values());
    }

    /** Returns the other voters from which there is no hello on an open session. */
    List<String> listSilentPeers() {
        return endpoint.config().catalogVoters().stream()
                .filter(voter -> !voter.equals(endpoint.name()) && !hellosByPeer.containsKey(voter))
                .toList();
    }

    void broadcastHello(VoterHello hello) {
        acceptedSessions.forEach(session -> session.send(writer -> {
            hello.write(writer);
            writer.writeList(
                    progressByPeer.entrySet().stream()
                            .filter(entry -> entry.getKey().node().equals(session.getPeerName()))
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
            session.send(writer -> {
                writer.writeLong(catalogId);
                VoterId.write(writer, target);
                RaftMessageCodec.write(writer, message);
                writer.writeVarLong(lastIndex);
            });
        }
    }

    /** Returns the current term and last log index that the sender of {@code message} has made durable. */
    private static TermAndIndex deriveProgress(RaftMessage message) {
        if (message instanceof AppendEntriesSuccessResponse response) {
            return new TermAndIndex(response.getTerm(), response.getLastLogIndex());
        }
        if (message instanceof AppendEntriesRequest request) {
            return new TermAndIndex(
                    request.getTerm(),
                    request.getPreviousLogIndex() + request.getLogEntries().size());
        }
        // A pre-vote names a term that its sender has not entered.
        return message instanceof PreVoteRequest || message instanceof PreVoteResponse
                ? TermAndIndex.INITIAL
                : new TermAndIndex(message.getTerm(), 0);
    }

    private final class HelloReceiver implements SessionHandler {
        @Override
        public void onMessage(Session session, WireReader reader) {
            VoterHello hello = VoterHello.read(reader);
            Map<VoterId, TermAndIndex> observedProgress = new LinkedHashMap<>();
            reader.readList(entryReader -> Map.entry(VoterId.read(entryReader), TermAndIndex.read(entryReader)))
                    .forEach(entry -> observedProgress.put(entry.getKey(), entry.getValue()));
            hellosByPeer.put(session.getPeerName(), hello);
            listener.onHello(hello, observedProgress);
        }

        @Override
        public void onClose(Session session) {
            hellosByPeer.remove(session.getPeerName());
        }
    }

    private final class RaftReceiver implements SessionHandler {
        RaftReceiver(Session session) {
            acceptedSessions.add(session);
            listener.onPeerConnected();
        }

        @Override
        public void onMessage(Session session, WireReader reader) {
            long catalogId = reader.readLong();
            VoterId target = VoterId.read(reader);
            RaftMessage message = RaftMessageCodec.read(reader);
            progressByPeer.merge(
                    (VoterId) message.getSender(),
                    deriveProgress(message),
                    (known, next) -> known.isBefore(next) ? next : known);
            listener.onRaftMessage(catalogId, target, message, reader.readVarLong());
        }

        @Override
        public void onClose(Session session) {
            acceptedSessions.remove(session);
        }
    }
}
