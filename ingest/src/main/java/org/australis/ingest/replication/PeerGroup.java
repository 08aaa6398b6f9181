package org.australis.ingest.replication;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.store.DiskSpace;
import org.australis.protocol.source.Term;
import org.australis.transport.session.Session;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * The traffic between members that needs no primary: heartbeats, relayed commits and offers. Silence is measured on the
 * failure detector's clock, so members that are all busy or paused do not suspect each other.
 */
final class PeerGroup {

    private final Replica replica;
    private final MemberClocks clocks;
    private final Map<String, Peer> peers = new TreeMap<>();
    private final StreamSet activeStreams = new StreamSet();

    private static final class Peer {
        private final PeerSession session;
        private long lastHeardNanos;
        private long inboundQueueNanos;
        private @Nullable Session inboundSession;
        private PeerMessage.@Nullable Heartbeat lastHeartbeat;

        Peer(PeerSession session, long now) {
            this.session = session;
            lastHeardNanos = now;
        }
    }

    PeerGroup(Replica replica) {
        this.replica = replica;
        clocks = new MemberClocks(replica);
    }

    MemberClocks getClocks() {
        return clocks;
    }

    /** Connects to the members of the current entry, and passes the entry on to them. */
    void updatePeers() {
        List<String> members = replica.isMember() ? replica.getEntry().members() : List.of();
        for (String name : List.copyOf(peers.keySet())) {
            if (!members.contains(name)) {
                Objects.requireNonNull(peers.remove(name)).session.close();
            }
        }
        peers.values().forEach(peer -> peer.session.send(new PeerMessage.Hello(replica.getEntry())));
        for (String name : members) {
            if (!name.equals(replica.endpoint.name()) && !peers.containsKey(name)) {
                PeerSession session = new PeerSession(replica, name, TrafficClass.LIVE, _ -> {});
                peers.put(name, new Peer(session, replica.getObserverNanos()));
            }
        }
    }

    /** Returns the time since the last sign of life from a member; 0 for this node and for others that are no members. */
    long getSilenceNanos(String name) {
        Peer peer = peers.get(name);
        return peer == null ? 0 : measureSilence(peer);
    }

    /** Returns {@link Session#getFrameAgeNanos} of the connection that brings a member's heartbeats. */
    long getFrameAgeNanos(String name) {
        Peer peer = peers.get(name);
        return peer == null || peer.inboundSession == null ? Long.MAX_VALUE : peer.inboundSession.getFrameAgeNanos();
    }

    /** Returns the queuing delay of live frames from this node to a member, as of its last heartbeat. */
    long getLiveQueueNanos(String name) {
        Peer peer = peers.get(name);
        return peer == null || peer.lastHeartbeat == null ? 0 : peer.lastHeartbeat.queueNanos();
    }

    /** Returns the longer silence of the two directions. In a one-way split, a member is heard but does not hear. */
    long getDisconnectionNanos(String name) {
        Peer peer = peers.get(name);
        long reportedNanos = peer == null || peer.lastHeartbeat == null ? 0 : peer.lastHeartbeat.silenceNanos();
        return Math.max(getSilenceNanos(name), reportedNanos);
    }

    /** Returns whether heartbeats pass between this node and another member, so that an answer of it is merely late. */
    boolean isConnected(String name) {
        Peer peer = peers.get(name);
        return peer != null
                && peer.lastHeartbeat != null
                && getDisconnectionNanos(name) < replica.timeouts.getProbeNanos();
    }

    /** Returns the lag of this node's disk, or that of another member's as of its last heartbeat. */
    long getLagNanos(String name) {
        Peer peer = peers.get(name);
        if (peer == null) {
            return replica.syncMonitor.getLagNanos(replica.endpoint.monotonicNanos());
        }
        return peer.lastHeartbeat == null ? 0 : peer.lastHeartbeat.lagNanos();
    }

    /** Returns the shortest duration of a sync that a connected member has reported. */
    OptionalLong findMinSyncNanos() {
        return streamConnectedHeartbeats()
                .mapToLong(PeerMessage.Heartbeat::syncNanos)
                .min();
    }

    long findMaxSyncNanos() {
        return streamConnectedHeartbeats()
                .mapToLong(PeerMessage.Heartbeat::syncNanos)
                .max()
                .orElse(0);
    }

    /** Returns the longest lag that a connected member has reported, or 0. */
    long findMaxLagNanos() {
        return streamConnectedHeartbeats()
                .mapToLong(PeerMessage.Heartbeat::lagNanos)
                .max()
                .orElse(0);
    }

    private Stream<PeerMessage.Heartbeat> streamConnectedHeartbeats() {
        return peers.entrySet().stream()
                .filter(peer -> getDisconnectionNanos(peer.getKey()) <= replica.timeouts.getMemberSilenceNanos())
                .map(peer -> peer.getValue().lastHeartbeat)
                .filter(Objects::nonNull);
    }

    /** Returns whether every other member has reported a commit in {@code term} and a complete history. */
    boolean isHistoryComplete(Term term) {
        return peers.values().stream()
                .map(peer -> peer.lastHeartbeat)
                .allMatch(heartbeat -> heartbeat != null
                        && heartbeat.historyComplete()
                        && heartbeat.committed().term().equals(term));
    }

    /** Returns whether this node's disk, or that of another member as of its last heartbeat, is full. */
    boolean isDiskFull(String name) {
        return DiskSpace.fromUsableBytes(getUsableBytes(name)) == DiskSpace.FULL;
    }

    /** Returns the free space of this node's disk, or of another member's as of its last heartbeat. */
    long getUsableBytes(String name) {
        Peer peer = peers.get(name);
        if (peer == null) {
            return replica.getUsableBytes();
        }
        return peer.lastHeartbeat == null ? Long.MAX_VALUE : peer.lastHeartbeat.usableBytes();
    }

    void recordMessage(String name) {
        Peer peer = peers.get(name);
        if (peer != null) {
            peer.lastHeardNanos = replica.getObserverNanos();
        }
    }

    void recordSourceActivity(StreamSet streams) {
        activeStreams.or(streams);
        replica.store.getView().recordSourceActivity(streams, 0);
    }

    void handleHeartbeat(Session session, PeerMessage.Heartbeat heartbeat) {
        String name = session.getPeerName();
        Peer peer = peers.get(name);
        if (peer != null) {
            peer.lastHeartbeat = heartbeat;
            peer.inboundSession = session;
            peer.inboundQueueNanos = Math.max(0, session.getFrameAgeNanos() - session.getRoundTripNanos() / 2);
            clocks.recordClock(name, heartbeat.wallNanos());
        }
        replica.store.getView().recordSourceActivity(heartbeat.activeStreams(), 0);
        if (replica.store.getLogged().getOutline().contains(heartbeat.committed())) {
            replica.owner.commit(heartbeat.committed().index());
        }
    }

    /** Sends an offer to each member that has credit. A member that misses it gets the segment through the log. */
    void broadcastOffer(PeerMessage.Offer offer) {
        peers.keySet().forEach(name -> sendOffer(name, offer));
    }

    void sendOffer(String name, PeerMessage.Offer offer) {
        Peer peer = peers.get(name);
        if (peer != null && peer.session.isWritable()) {
            peer.session.send(offer);
        }
    }

    void sendHeartbeats(boolean historyComplete) {
        long now = replica.endpoint.monotonicNanos();

        for (Peer peer : peers.values()) {
            peer.session.send(new PeerMessage.Heartbeat(
                    replica.store.getCommitted().getLastPosition(),
                    historyComplete,
                    replica.getUsableBytes(),
                    replica.syncMonitor.getSyncNanos(now),
                    replica.syncMonitor.getLagNanos(now),
                    measureSilence(peer),
                    peer.inboundQueueNanos,
                    replica.endpoint.environment().clock().wallNanos(),
                    activeStreams));
        }
        activeStreams.clear();
    }

    void close() {
        peers.values().forEach(peer -> peer.session.close());
    }

    /** A busy member's messages wait in its queues, but its frames do not. They count while its copy has a session open. */
    private long measureSilence(Peer peer) {
        if (peer.inboundSession != null && peer.inboundSession.isOpen()) {
            peer.lastHeardNanos =
                    Math.max(peer.lastHeardNanos, replica.getObserverNanos() - peer.inboundSession.getSilenceNanos());
        }
        return replica.getObserverNanos() - peer.lastHeardNanos;
    }
}
