package org.australis.catalog.raft;

import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.impl.statemachine.NoOp;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftNodeReport;
import io.microraft.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of MicroRaft under one identity. */
final class RaftReplica implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(RaftReplica.class);

    /** In real time: a heartbeat every 250 ms, a leader timeout of 1 s, and election rounds of 400 to 825 ms. */
    private static final RaftConfig CONFIG = RaftConfig.newBuilder()
            .setLeaderHeartbeatTimeoutSecs(RaftExecutor.CLOCK_RATE)
            .setLeaderHeartbeatPeriodSecs(1)
            .setLeaderElectionTimeoutMillis(400L * RaftExecutor.CLOCK_RATE)
            .setCommitCountToTakeSnapshot(128)
            .setMaxPendingLogEntryCount(256)
            .setAppendEntriesRequestBatchSize(32)
            .setTransferSnapshotsFromFollowersEnabled(false)
            .setRaftNodeReportPublishPeriodSecs(3600 * RaftExecutor.CLOCK_RATE)
            .build();

    private final Endpoint endpoint;
    private final DurableRaftStore store;
    private final VoterRecovery recovery;
    private final VoterNetwork network;
    private final Runnable changeListener;
    private final RaftExecutor executor;
    private final ElectionFilter electionFilter;
    private final CatalogStateMachine stateMachine;
    private final RaftNode node;
    private int lastCommitTerm;
    private boolean failed;

    /** {@code changeListener} runs when the state or the leader may have changed. */
    RaftReplica(
            Endpoint endpoint,
            DurableRaftStore store,
            VoterRecovery recovery,
            VoterNetwork network,
            Runnable changeListener) {
        this.endpoint = endpoint;
        this.store = store;
        this.recovery = recovery;
        this.network = network;
        this.changeListener = changeListener;
        this.executor = new RaftExecutor(endpoint.environment());
        this.electionFilter = new ElectionFilter(endpoint.name());
        // The chunks of an own snapshot must not mix with received ones of the same index.
        this.stateMachine = new CatalogStateMachine(this::recordCommit, index -> store.deleteSnapshotChunks(index, 0));
        this.node = RaftNode.newBuilder()
                .setGroupId(RaftMessageCodec.GROUP_ID)
                .setRestoredState(store.createRestoredState())
                .setConfig(CONFIG)
                .setExecutor(executor)
                .setClock(executor.createClock())
                .setRandom(Random.from(endpoint.environment().random()))
                .setTransport(this)
                .setStore(store)
                .setStateMachine(stateMachine)
                .setRaftNodeReportListener(this::handleReport)
                .build();
        Futures.addCallbacks(node.start(), result -> {}, error -> LOG.error("cannot start Raft", error));
    }

    RaftNode getNode() {
        return node;
    }

    CatalogStateMachine getStateMachine() {
        return stateMachine;
    }

    /** Returns the node that leads the group, or empty. */
    String getLeader() {
        return !failed && node.getTerm().getLeaderEndpoint() instanceof VoterId leader ? leader.node() : "";
    }

    boolean isLeader() {
        return !failed && store.getId().equals(node.getTerm().getLeaderEndpoint());
    }

    /** Returns whether this is the leader and has committed in its term, so that it has applied all earlier commits. */
    boolean isCurrentLeader() {
        return isLeader() && lastCommitTerm == node.getTerm().getTerm();
    }

    /**
     * Completes with the commit index once the state machine has applied every commit before the call. A majority must acknowledge a later heartbeat,
     * so it fails with UNAVAILABLE on a follower and on a deposed leader.
     */
    CompletableFuture<Long> confirmLeadership() {
        return node.query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
                .handle((result, error) -> {
                    if (error != null) {
                        throw new AustralisException(
                                AustralisException.Code.UNAVAILABLE,
                                "no majority has confirmed voter " + endpoint.name() + " as the catalog leader",
                                error);
                    }
                    return result.getCommitIndex();
                });
    }

    /** Returns whether MicroRaft has stopped because a write failed. */
    boolean hasFailed() {
        return failed;
    }

    void receiveMessage(RaftMessage message, long senderLastIndex) {
        if (!recovery.isPermitted(message)) {
            return;
        }
        if (message instanceof AppendEntriesFailureResponse failure && isLeader()) {
            skipAbsentEntries(failure, senderLastIndex);
        } else if (message instanceof PreVoteResponse response
                && !response.isGranted()
                && response.getTerm() > node.getTerm().getTerm() + 1) {
            adoptTerm(response);
        } else if (!electionFilter.isSuppressed(message, endpoint.monotonicNanos())) {
            node.handle(message);
        }
    }

    void close() {
        executor.close();
    }

    @Override
    public void send(@Nullable RaftEndpoint target, RaftMessage message) {
        if (target == null) {
            // MicroRaft acknowledges a snapshot to the leader, also when it knows none.
            return;
        }
        electionFilter.recordSentMessage((VoterId) target, message, endpoint.monotonicNanos());
        long lastIndex = store.getProgress().index();
        recovery.sendWhenDurable(
                () -> network.sendRaftMessage(store.getCatalogId(), (VoterId) target, limitSize(message), lastIndex));
    }

    @Override
    public boolean isReachable(RaftEndpoint target) {
        return endpoint.messenger().isResponsive(((VoterId) target).node());
    }

    /** MicroRaft limits a batch only by count, and sends no heartbeat behind it. Any prefix is a valid batch. */
    private static RaftMessage limitSize(RaftMessage message) {
        if (!(message instanceof AppendEntriesRequest request)) {
            return message;
        }
        List<LogEntry> entries = new ArrayList<>();
        int sizeBytes = 0;
        for (LogEntry entry : request.getLogEntries()) {
            sizeBytes += RaftLogCodec.getPayloadBytes(entry);
            if (sizeBytes > RaftMessageCodec.MAX_PAYLOAD_BYTES && !entries.isEmpty()) {
                break;
            }
            entries.add(entry);
        }
        return RaftLogCodec.MODELS
                .createAppendEntriesRequestBuilder()
                .setGroupId(request.getGroupId())
                .setSender(request.getSender())
                .setTerm(request.getTerm())
                .setPreviousLogTerm(request.getPreviousLogTerm())
                .setPreviousLogIndex(request.getPreviousLogIndex())
                .setCommitIndex(request.getCommitIndex())
                .setQuerySequenceNumber(request.getQuerySequenceNumber())
                .setFlowControlSequenceNumber(request.getFlowControlSequenceNumber())
                .setLogEntries(entries)
                .build();
    }

    /**
     * MicroRaft searches for the end of a follower's log one entry per round trip. This delivers at once the rejections
     * that the follower would send for the entries that it lacks. Only the last one releases the flow control.
     */
    private void skipAbsentEntries(AppendEntriesFailureResponse failure, long followerLastIndex) {
        long lastRejectedIndex = Math.min(failure.getExpectedNextIndex(), followerLastIndex + 2);
        for (long index = failure.getExpectedNextIndex(); index >= lastRejectedIndex; index--) {
            node.handle(RaftLogCodec.MODELS
                    .createAppendEntriesFailureResponseBuilder()
                    .setGroupId(failure.getGroupId())
                    .setSender(failure.getSender())
                    .setTerm(failure.getTerm())
                    .setExpectedNextIndex(index)
                    .setFlowControlSequenceNumber(
                            index == lastRejectedIndex ? failure.getFlowControlSequenceNumber() : -1)
                    .build());
        }
    }

    /**
     * MicroRaft learns no term from a rejected pre-vote, so a voter with the longer log and one with the later term would
     * reject each other for ever. A vote request with an empty log makes it adopt the term.
     */
    private void adoptTerm(PreVoteResponse rejection) {
        node.handle(RaftLogCodec.MODELS
                .createVoteRequestBuilder()
                .setGroupId(rejection.getGroupId())
                .setSender(rejection.getSender())
                .setTerm(rejection.getTerm())
                .setLastLogTerm(0)
                .setLastLogIndex(0)
                .setSticky(true)
                .build());
    }

    private void recordCommit() {
        lastCommitTerm = node.getTerm().getTerm();
        changeListener.run();
    }

    private void handleReport(RaftNodeReport report) {
        failed |= report.getReason() == RaftNodeReport.RaftNodeReportReason.FATAL_FAILURE;
        changeListener.run();
    }
}
