package org.australis.cluster.catalog.raft;

import io.microraft.RaftEndpoint;
import io.microraft.RaftNodeStatus;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftGroupMembers;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.australis.core.time.Timestamps;
import org.australis.protocol.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of a voter. The first configured voter founds the group, and only when every configured voter reports
 * that it has none. So a voter with an empty disk never founds a second group or votes under a lost identity: it learns
 * the founders from a peer, finds that it is not one of them, and waits for the leader to add it as a learner.
 */
public final class CatalogVoter {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogVoter.class);
    private static final long TICK_PERIOD_NANOS = Timestamps.SECOND;

    /** How long a restarted voter waits for a silent peer, which might know that its disk has been rolled back. */
    private static final long PEER_TIMEOUT_NANOS = 5 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final DurableRaftStore store;
    private final VoterNetwork network;
    private final CatalogServer server;
    private final RollbackDetector rollbackDetector;
    private final long peerDeadlineNanos;
    private @Nullable RaftReplica replica;

    public CatalogVoter(Endpoint endpoint) {
        this.endpoint = endpoint;
        this.store = new DurableRaftStore(endpoint.storage(), createId(endpoint));
        this.rollbackDetector = new RollbackDetector(endpoint.environment().bootMemory());
        this.network = new VoterNetwork(endpoint, new NetworkListener());
        this.server = new CatalogServer(endpoint, store);
        this.peerDeadlineNanos = endpoint.monotonicNanos() + PEER_TIMEOUT_NANOS;
    }

    public void start() {
        server.start();
        network.start();
        endpoint.scheduler().scheduleRepeatedly(TICK_PERIOD_NANOS, this::runTick);
        startReplicaIfReady();
    }

    /** Returns whether this node counts in the quorum, as opposed to waiting for a group or catching up. */
    public boolean isVoting() {
        return replica != null && store.isVoting();
    }

    public boolean isLeader() {
        return replica != null && replica.isLeader();
    }

    private static VoterId createId(Endpoint endpoint) {
        return new VoterId(endpoint.name(), endpoint.environment().random().nextLong());
    }

    private void runTick() {
        if (replica != null && replica.hasFailed()) {
            stopReplica();
        } else if (replica != null && replica.getNode().getStatus() == RaftNodeStatus.TERMINATED) {
            resetIdentity("it has been removed from the group");
        }
        startReplicaIfReady();
        broadcastHello();
        if (replica != null && replica.isCurrentLeader()) {
            VoterReplacement.startNextChange(
                    replica.getNode(),
                    network.listHellos().stream()
                            .filter(hello -> hello.founders().equals(store.getFounders()))
                            .toList());
        }
    }

    private void startReplicaIfReady() {
        boolean isRolledBack = rollbackDetector.isRolledBack(store);
        if (replica != null
                || (!network.isEveryPeerConnected()
                        && (isRolledBack || endpoint.monotonicNanos() < peerDeadlineNanos))) {
            return;
        }
        try {
            // If no peer is ahead, the whole group has been restored from one backup.
            if (isRolledBack
                    && network.listHellos().stream()
                            .anyMatch(hello -> store.getProgress().isBehind(hello.progress()))) {
                resetIdentity("its disk is older than what it has sent since the machine booted");
            }
            if (store.getFounders().isEmpty()) {
                List<RaftEndpoint> founders = findFounders();
                if (founders.isEmpty()) {
                    return;
                }
                store.setFounders(founders);
            }
            store.writeBase();
        } catch (UncheckedIOException exception) {
            LOG.warn("voter {} cannot write its state: {}", store.getId(), exception.getMessage());
            return;
        }
        replica = new RaftReplica(endpoint, store, network, server::schedulePublication);
        server.setReplica(replica);
        broadcastHello();
    }

    /** Returns the founders of a peer's group, or of a new group if this voter may found one, or none. */
    private List<RaftEndpoint> findFounders() {
        List<RaftEndpoint> founders = new ArrayList<>(List.of(store.getId()));
        for (VoterHello hello : network.listHellos()) {
            if (!hello.founders().isEmpty()) {
                return hello.founders();
            }
            founders.add(hello.id());
        }
        boolean firstVoter = endpoint.config().catalogVoters().getFirst().equals(endpoint.name());
        return firstVoter && network.isEveryPeerConnected() ? founders : List.of();
    }

    private void stopReplica() {
        if (replica != null) {
            replica.close();
            replica = null;
            server.setReplica(null);
        }
    }

    private void resetIdentity(String cause) {
        LOG.warn("voter {} rejoins the catalog as a learner because {}", store.getId(), cause);
        stopReplica();
        store.resetIdentity(createId(endpoint));
    }

    private void broadcastHello() {
        RaftGroupMembers members = replica == null ? null : replica.getNode().getCommittedMembers();
        VoterHello hello = new VoterHello(
                store.getId(),
                store.getFounders(),
                store.isVoting(),
                store.getProgress(),
                members == null ? 0 : members.getLogIndex(),
                members == null ? store.getFounders() : List.copyOf(members.getMembers()));
        store.runWhenDurable(() -> network.broadcastHello(hello));
    }

    private final class NetworkListener implements VoterNetwork.Listener {
        @Override
        public void beforeSending(RaftMessage message) {
            rollbackDetector.recordSentMessage(message);
        }

        @Override
        public void onPeerConnected() {
            broadcastHello();
        }

        @Override
        public void onHello(VoterHello hello, Map<VoterId, RaftProgress> observedProgress) {
            if (store.getProgress().isBehind(observedProgress.getOrDefault(store.getId(), RaftProgress.INITIAL))) {
                resetIdentity("its disk is older than what it has acknowledged to "
                        + hello.id().node());
            } else if (isRemovedAccordingTo(hello)) {
                resetIdentity("the group has replaced this identity");
            }
            startReplicaIfReady();
        }

        @Override
        public void onRaftMessage(long catalogId, VoterId target, RaftMessage message, long senderLastIndex) {
            if (replica != null && catalogId == store.getCatalogId() && target.equals(store.getId())) {
                replica.receiveMessage(message, senderLastIndex);
            }
        }

        private boolean isRemovedAccordingTo(VoterHello hello) {
            return store.isVoting()
                    && hello.founders().equals(store.getFounders())
                    && hello.membersIndex() > store.getProgress().lastIndex()
                    && !hello.members().contains(store.getId());
        }
    }
}
