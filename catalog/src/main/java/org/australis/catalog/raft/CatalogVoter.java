package org.australis.catalog.raft;

import io.microraft.RaftEndpoint;
import io.microraft.RaftNodeStatus;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftGroupMembers;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.core.time.Timestamps;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of a voter. The first configured voter founds the group, and only when every configured voter reports
 * that it has none and has lost none ({@link LostLog}). So a voter with an empty disk never founds a second group or votes under a lost identity: it learns
 * the founders from a peer, finds that it is not one of them, and waits for the leader to add it as a learner. A
 * voter that finds an identity on its disk runs Raft as far as {@link VoterRecovery} permits.
 */
public final class CatalogVoter {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogVoter.class);
    private static final long TICK_PERIOD_NANOS = Timestamps.SECOND;

    private final Endpoint endpoint;
    private final DurableRaftStore store;
    private final VoterNetwork network;
    private final CatalogServer server;
    private final VoterRecovery recovery;
    private final LostLog lostLog;
    private final VoterRestores restores;
    private final RecoveryBarriers barriers = new RecoveryBarriers(this::broadcastHello);
    private @Nullable RaftReplica replica;

    /** {@code catalog} is the copy on the same node. */
    public CatalogVoter(Endpoint endpoint, ReplicatedCatalog catalog) {
        this.endpoint = endpoint;
        VoterId freshId = createId(endpoint);
        this.store = new DurableRaftStore(endpoint.storage(), freshId);
        this.recovery =
                new VoterRecovery(endpoint.environment(), store, store.getId().equals(freshId));
        this.network = new VoterNetwork(endpoint, new NetworkListener());
        this.lostLog = new LostLog(endpoint, store, catalog, network);
        this.restores = new VoterRestores(endpoint.environment(), recovery.isDiskRolledBack());
        this.server = new CatalogServer(endpoint, store, restores);
    }

    public void start() {
        server.start();
        network.start();
        endpoint.scheduler().scheduleRepeatedly(TICK_PERIOD_NANOS, this::runTick);
        startReplicaIfReady();
    }

    /** Returns whether this node counts in the quorum, as opposed to waiting for a group or catching up. */
    public boolean isVoting() {
        return replica != null && store.isVoting() && recovery.getState() == VoterRecovery.State.RECOVERED;
    }

    /** Returns what this voter waits for before it counts in the quorum, or empty. */
    public String describeWait() {
        String silentPeers = String.join(", ", network.listSilentPeers());
        if (lostLog.isLostByAnyVoter()) {
            return lostLog.describeWait();
        }
        if (store.getFounders().isEmpty()) {
            return "the voter waits for " + (silentPeers.isEmpty() ? "the first voter" : silentPeers)
                    + " to found the catalog";
        }
        String alternatives = ", for a catalog leader, or for 'australis nodes force-vote " + endpoint.name() + "'";
        return switch (recovery.getState()) {
            case WAITING_FOR_FLOOR ->
                "the voter cannot verify that its disk is current, and waits for " + silentPeers + alternatives;
            case CATCHING_UP -> {
                TermAndIndex floor = recovery.getFloor().position();
                boolean isHolderSilent = network.listHellos().stream()
                        .allMatch(hello -> hello.voteFloor().position().isBefore(floor));
                yield "the voter is catching up to log index " + floor.index()
                        + (isHolderSilent ? ", and waits for " + silentPeers + alternatives : "");
            }
            case RECOVERED -> {
                if (replica == null) {
                    yield "the voter cannot write its log";
                }
                yield store.isVoting() ? "" : "the voter has a new identity, and waits for a catalog leader to add it";
            }
        };
    }

    /**
     * Ends the recovery with the hellos of the voters that answer. That loses a committed entry if only silent voters
     * still hold it. Has no effect on a voter that has recovered. If no voter has a log, restores the catalog from this
     * node's copy, which loses the versions that only silent nodes' copies hold.
     */
    public void forceVote() {
        if (lostLog.canRestoreFromCopy()) {
            restoreFromCopy();
            startReplicaIfReady();
        } else if (!store.getFounders().isEmpty() && recovery.updateFloor(network.listHellos(), true)) {
            LOG.warn(
                    "an operator has made voter {} vote without hearing from {}",
                    store.getId(),
                    network.listSilentPeers());
            stopReplica();
            startReplicaIfReady();
        }
    }

    public boolean isLeader() {
        return replica != null && replica.isLeader();
    }

    private static VoterId createId(Endpoint endpoint) {
        return new VoterId(endpoint.name(), endpoint.environment().random().nextLong());
    }

    private void restoreFromCopy() {
        recovery.recordNewIdentity();
        lostLog.restoreFromCopy();
    }

    private void runTick() {
        lostLog.fetchCopies();
        lostLog.logWait();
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
        try {
            if (lostLog.canRestoreFromCopy() && lostLog.hasOnlyCopy()) {
                restoreFromCopy();
            } else if (store.getFounders().isEmpty()) {
                List<RaftEndpoint> founders = findFounders();
                if (founders.isEmpty()) {
                    return;
                }
                store.setFounders(founders);
            }
            if (recovery.updateFloor(
                    network.listHellos(), network.listSilentPeers().isEmpty())) {
                stopReplica();
            }
            if (replica != null || recovery.getState() == VoterRecovery.State.WAITING_FOR_FLOOR) {
                return;
            }
            store.writeBase();
            store.spendVote(recovery.getFloor().term());
        } catch (UncheckedIOException exception) {
            LOG.warn("voter {} cannot write its state: {}", store.getId(), exception.getMessage());
            return;
        }
        replica = new RaftReplica(endpoint, store, recovery, network, server::schedulePublication);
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
        return firstVoter && network.listSilentPeers().isEmpty() && !lostLog.isLostByAnyVoter() ? founders : List.of();
    }

    private void stopReplica() {
        if (replica != null) {
            replica.close();
            replica = null;
            server.setReplica(null);
            barriers.clearRequests();
        }
    }

    private void resetIdentity(String cause) {
        LOG.warn("voter {} rejoins the catalog as a learner because {}", store.getId(), cause);
        stopReplica();
        recovery.recordNewIdentity();
        store.resetIdentity(createId(endpoint));
    }

    private void broadcastHello() {
        RaftGroupMembers members = replica == null ? null : replica.getNode().getCommittedMembers();
        VoterHello hello = new VoterHello(
                store.getId(),
                store.getFounders(),
                lostLog.isLost(),
                lostLog.getCopyVersion(),
                store.isVoting(),
                restores.hasUnresolvedRestore(),
                store.getVoteFloor(),
                recovery.getBarrierRequestId(),
                barriers.listBarriers(),
                members == null ? 0 : members.getLogIndex(),
                members == null ? store.getFounders() : List.copyOf(members.getMembers()));
        recovery.sendWhenDurable(() -> network.broadcastHello(hello));
    }

    private final class NetworkListener implements VoterNetwork.Listener {
        @Override
        public void onPeerConnected() {
            broadcastHello();
        }

        @Override
        public void onHello(VoterHello hello, Map<VoterId, TermAndIndex> observedProgress) {
            if (hello.voting() && !hello.restored() && hello.founders().equals(store.getFounders())) {
                restores.resolveRestores();
            }
            if (store.getProgress().isBefore(observedProgress.getOrDefault(store.getId(), TermAndIndex.INITIAL))) {
                resetIdentity("its disk is older than what it has acknowledged to "
                        + hello.id().node());
            } else if (isRemovedAccordingTo(hello)) {
                resetIdentity("the group has replaced this identity");
            }
            startReplicaIfReady();
            if (replica != null && replica.isLeader() && hello.founders().equals(store.getFounders())) {
                barriers.handleHello(replica.getNode(), hello);
            }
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
                    && hello.membersIndex() > store.getProgress().index()
                    && !hello.members().contains(store.getId());
        }
    }
}
