package org.australis.catalog.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.CatalogProtocol;
import org.australis.catalog.CatalogProtocol.SubmitRequest;
import org.australis.catalog.CatalogProtocol.SubmitResponse;
import org.australis.catalog.CatalogProtocol.VersionRequest;
import org.australis.catalog.CatalogProtocol.VersionResponse;
import org.australis.catalog.CatalogPublisher;
import org.australis.catalog.CatalogState;
import org.australis.catalog.TransactionPart;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.Rpc;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's service to the nodes: transactions, the leader's version, and watches. A follower holds a transaction until
 * it sees it in the log or becomes the leader, so that no time passes between an election and the append.
 */
final class CatalogServer {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogServer.class);
    private static final long HOLD_TIMEOUT_NANOS = 5 * Timestamps.SECOND;
    private static final long FORWARD_TIMEOUT_NANOS = Timestamps.SECOND;

    private static final class PendingRequest {
        final SubmitRequest request;
        final CompletableFuture<SubmitResponse> response = new CompletableFuture<>();
        int appendedTerm;

        PendingRequest(SubmitRequest request) {
            this.request = request;
        }
    }

    private final Endpoint endpoint;
    private final DurableRaftStore store;
    private final VoterRestores restores;
    private final List<PendingRequest> pendingRequests = new ArrayList<>();
    private final CatalogPublisher publisher;
    private @Nullable RaftReplica replica;

    private boolean publicationScheduled;
    private int restoreAppendedTerm;

    CatalogServer(Endpoint endpoint, DurableRaftStore store, VoterRestores restores) {
        this.restores = restores;
        this.endpoint = endpoint;
        this.store = store;
        publisher = new CatalogPublisher(store::getCatalogId);
    }

    void start() {
        endpoint.rpc().registerWithCaller(CatalogProtocol.SUBMIT, (caller, request) -> {
            // A restored node learns its origin by committing an empty transaction.
            if (caller.isForeign() && !request.part().isEmptyTransaction()) {
                throw new AustralisException(AustralisException.Code.UNAVAILABLE, Rpc.FOREIGN_CALLER_MESSAGE);
            }
            return submitTransaction(request);
        });
        endpoint.rpc().register(CatalogProtocol.GET_LEADER_VERSION, this::getLeaderVersion);
        publisher.acceptWatches(endpoint.messenger());
    }

    void setReplica(@Nullable RaftReplica replica) {
        this.replica = replica;
        schedulePublication();
    }

    /** Makes the replica's state visible after the current task, once it is durable. */
    void schedulePublication() {
        if (!publicationScheduled) {
            publicationScheduled = true;
            endpoint.scheduler().execute(this::publishChanges);
        }
    }

    private void publishChanges() {
        publicationScheduled = false;
        publishState();
        if (replica != null) {
            if (restores.hasUnresolvedRestore()) {
                recordRestore(replica);
            }
            for (PendingRequest pending : List.copyOf(pendingRequests)) {
                advanceRequest(replica, pending);
            }
        }
    }

    /** The entry precedes every request of the term, so each partition that is created after the restore follows it. */
    private void recordRestore(RaftReplica currentReplica) {
        TransactionPart part = restores.getEntryTransaction();
        int term = currentReplica.getNode().getTerm().getTerm();
        if (currentReplica.getStateMachine().findOutcome(part.computeRequestId()) != null) {
            store.runWhenDurable(restores::resolveRestores);
        } else if (currentReplica.isLeader() && restoreAppendedTerm != term) {
            restoreAppendedTerm = term;
            replicatePart(currentReplica, part, term);
        }
    }

    private static void replicatePart(RaftReplica leader, TransactionPart part, int term) {
        Futures.addCallbacks(
                leader.getNode().replicate(part),
                result -> {},
                error -> LOG.debug("request {} was not committed in term {}", part.computeRequestId(), term, error));
    }

    private void publishState() {
        CatalogState state =
                replica == null ? CatalogState.EMPTY : replica.getStateMachine().getState();
        String leader = replica == null ? "" : replica.getLeader();
        store.runWhenDurable(() -> {
            if (!leader.equals(publisher.getLeader())) {
                LOG.info("the catalog leader is {}", leader.isEmpty() ? "unknown" : leader);
            }
            publisher.publishState(state, leader);
        });
    }

    private CompletableFuture<SubmitResponse> submitTransaction(SubmitRequest request) {
        PendingRequest pending = new PendingRequest(request);
        pendingRequests.add(pending);
        Futures.addCallbacks(pending.response, response -> {}, error -> pendingRequests.remove(pending));
        schedulePublication();
        return Futures.setTimeout(
                pending.response,
                endpoint.scheduler(),
                HOLD_TIMEOUT_NANOS,
                "voter " + endpoint.name() + " cannot reach a majority of "
                        + endpoint.config().catalogVoters());
    }

    private void advanceRequest(RaftReplica currentReplica, PendingRequest pending) {
        SubmitRequest request = pending.request;
        Boolean applied =
                currentReplica.getStateMachine().findOutcome(request.part().computeRequestId());
        int term = currentReplica.getNode().getTerm().getTerm();
        if (applied != null) {
            pendingRequests.remove(pending);
            store.runWhenDurable(() ->
                    pending.response.complete(new SubmitResponse(applied, createResponse(request.knownVersion()))));
        } else if (currentReplica.isLeader() && pending.appendedTerm != term) {
            pending.appendedTerm = term;
            replicatePart(currentReplica, request.part(), term);
        }
    }

    /** Describes the published state. The changes after {@code knownVersion} are omitted if they are large. */
    private VersionResponse createResponse(long knownVersion) {
        byte[] update = publisher.encodeUpdate(knownVersion);
        return new VersionResponse(
                endpoint.name(),
                publisher.getVersion(),
                update.length <= TransactionPart.MAX_BYTES ? update : publisher.encodeUpdate(publisher.getVersion()));
    }

    /** Completes once the replica's current state is durable and published. */
    private CompletableFuture<VersionResponse> awaitPublication() {
        CompletableFuture<VersionResponse> response = new CompletableFuture<>();
        publishState();
        store.runWhenDurable(() -> response.complete(createResponse(publisher.getVersion())));
        return response;
    }

    private CompletableFuture<VersionResponse> getLeaderVersion(VersionRequest request) {
        if (replica != null && replica.isLeader()) {
            return replica.confirmLeadership().thenCompose(_ -> awaitPublication());
        }
        if (request.forwarded() || publisher.getLeader().isEmpty()) {
            return CompletableFuture.failedFuture(new AustralisException(
                    AustralisException.Code.UNAVAILABLE, "voter " + endpoint.name() + " knows no catalog leader"));
        }
        return endpoint.rpc()
                .call(
                        publisher.getLeader(),
                        CatalogProtocol.GET_LEADER_VERSION,
                        new VersionRequest(true),
                        FORWARD_TIMEOUT_NANOS);
    }
}
