package org.australis.catalog;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.catalog.CatalogProtocol.SubmitRequest;
import org.australis.catalog.CatalogProtocol.SubmitResponse;
import org.australis.catalog.CatalogProtocol.VersionRequest;
import org.australis.catalog.CatalogProtocol.VersionResponse;
import org.australis.catalog.metadata.RestoreHoldEntry;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.HedgedCall;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's access to the Raft catalog. {@link WatchSelector} keeps its copy current. */
public final class ReplicatedCatalog implements Catalog {
    /** How long a change waits for the leader. It covers an election. */
    public static final long CHANGE_TIMEOUT_NANOS = 10 * Timestamps.SECOND;

    /** How long a request waits for the leader if its caller should learn soon that there is none. */
    public static final long LOOKUP_TIMEOUT_NANOS = 2 * Timestamps.SECOND;

    private static final Logger LOG = LoggerFactory.getLogger(ReplicatedCatalog.class);
    private static final long WATCH_CHECK_PERIOD_NANOS = 2 * Timestamps.SECOND;
    private static final long OPTIONAL_SYNCHRONIZE_TIMEOUT_NANOS = Timestamps.SECOND;

    /** A large transaction goes to the leader alone at first; a small one goes to all voters almost at once. */
    private static final long HEDGE_NANOS_PER_BYTE = 2 * Timestamps.MICROSECOND;

    /** Bounds the bytes of one transaction behind which another can queue. */
    private static final int MAX_PENDING_PART_COUNT = 4;

    private record VersionWaiter(long version, CompletableFuture<CatalogState> future) {}

    private interface VersionBarrier {
        CompletableFuture<CatalogState> awaitVersion(VersionResponse response, long timeoutNanos);
    }

    private final Endpoint endpoint;
    private final long openTime;
    private final boolean hasOpenedStoredCopy;
    private final CatalogCopy copy;
    private final RestoreGuard restoreGuard;
    private final List<Consumer<CatalogSnapshot>> listeners = new ArrayList<>();
    private final List<VersionWaiter> versionWaiters = new ArrayList<>();
    private final List<Consumer<CatalogSnapshot>> receiptListeners = new ArrayList<>();
    private final List<VersionWaiter> receiptWaiters = new ArrayList<>();
    private final RestoreDetector restoreDetector;
    private final WatchSelector watches;
    private final CatalogPublisher publisher;
    private List<String> voters = List.of();
    private long synchronizedNanos = Long.MIN_VALUE;
    /** How often a voter without a log has asked for the copy. A catalog that is restored from a copy knows no outcome of a request. */
    private long copyRequestCount;

    /** Reads the copy on disk. */
    public ReplicatedCatalog(Endpoint endpoint) {
        this.endpoint = endpoint;
        openTime = endpoint.environment().clock().wallNanos();
        this.copy = new CatalogCopy(endpoint.storage(), this::notifyReceiptListeners, this::notifyListeners);
        hasOpenedStoredCopy = copy.getReceivedVersion() > 0;
        restoreGuard = new RestoreGuard(endpoint.environment(), copy);
        restoreDetector = new RestoreDetector(endpoint, copy, this::notifyReceiptListeners);
        this.publisher = new CatalogPublisher(copy::getCatalogId);
        this.watches = new WatchSelector(endpoint.messenger(), copy, this::publishCopy);
        publishOrigin();
    }

    /** Starts watching. {@code votersByDistance} lists the voters from nearest to farthest. */
    public void start(Supplier<List<String>> votersByDistance) {
        if (!endpoint.config().catalogVoters().contains(endpoint.name())) {
            publisher.acceptWatches(endpoint.messenger());
            publishCopy();
        }
        endpoint.rpc()
                .register(
                        CatalogProtocol.GET_COPY,
                        request -> CompletableFuture.completedFuture(describeCopy(request.knownVersion())));
        checkWatches(votersByDistance.get());
        endpoint.scheduler().scheduleRepeatedly(WATCH_CHECK_PERIOD_NANOS, () -> checkWatches(votersByDistance.get()));
        restoreGuard.resolveRestore(this, this::notifyReceiptListeners);
    }

    /** Returns the wall clock at which this process opened the catalog. */
    public long getOpenTime() {
        return openTime;
    }

    /** Returns whether the node had a copy of the catalog when this process started. */
    public boolean hasOpenedStoredCopy() {
        return hasOpenedStoredCopy;
    }

    @Override
    public CatalogState getSnapshot() {
        return copy.getState();
    }

    @Override
    public String describeRestoreHold() {
        if (restoreDetector.hasMissedRestore()) {
            return "node " + endpoint.name() + " serves no clients, since " + getDivergence();
        }
        return restoreGuard.isWaiting()
                ? "node " + endpoint.name()
                        + " has been restored from a backup, and accepts no input and only admin.token until it has reached the catalog leader"
                : RestoreHoldEntry.describeHold(getReceivedState());
    }

    @Override
    public void addListener(Consumer<CatalogSnapshot> listener) {
        listeners.add(listener);
    }

    /** Returns the latest committed state that this node has received, which may not be on its disk yet. */
    public CatalogState getReceivedState() {
        return copy.getReceivedState();
    }

    /** Calls {@code listener} after each change of {@link #getReceivedState} or {@link #describeRestoreHold}. */
    public void addReceiptListener(Consumer<CatalogSnapshot> listener) {
        receiptListeners.add(listener);
    }

    /** Returns the identifier of the catalog that the node's copy belongs to, or 0 if the copy is empty. */
    public long getCatalogId() {
        return copy.getCatalogId();
    }

    /** Returns whether a watched node knows a leader. It lags a fault by up to 3 s. */
    public boolean isAvailable() {
        return !watches.listLeaders().isEmpty();
    }

    /** Returns how the node's copy differs from the catalog, or empty. A copy that differs receives no changes. */
    public String getDivergence() {
        return copy.getDivergence();
    }

    @Override
    public CompletableFuture<Boolean> submit(Transaction transaction) {
        return submitTransaction(transaction, this::awaitVersion);
    }

    /** Like {@link #submit}, but also completes while this node's fsyncs hang. {@link #getSnapshot} then lacks the change. */
    public CompletableFuture<Boolean> commitTransaction(Transaction transaction) {
        return submitTransaction(transaction, this::awaitReceivedVersion);
    }

    private CompletableFuture<Boolean> submitTransaction(Transaction transaction, VersionBarrier barrier) {
        WireWriter writer = new WireWriter();
        transaction.write(writer);
        if (writer.size() > Transaction.MAX_BYTES) {
            return CompletableFuture.failedFuture(new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the catalog change has " + writer.size() + " bytes, but the limit is " + Transaction.MAX_BYTES));
        }
        if (!getDivergence().isEmpty()) {
            return createDivergenceError();
        }
        List<byte[]> slices = ByteSlices.splitBytes(writer.toByteArray(), TransactionPart.MAX_BYTES);
        long transactionId = endpoint.environment().random().nextLong();
        long hedgeDelayNanos =
                HEDGE_NANOS_PER_BYTE * Math.min(writer.size(), 2 * MAX_PENDING_PART_COUNT * TransactionPart.MAX_BYTES);
        // A part follows the one that is MAX_PENDING_PART_COUNT before it, and the last part follows all others.
        List<CompletableFuture<SubmitResponse>> responses = new ArrayList<>();
        for (int index = 0; index < slices.size(); index++) {
            TransactionPart part = new TransactionPart(transactionId, index, slices.size(), slices.get(index));
            int startIndex = Math.max(0, index - MAX_PENDING_PART_COUNT);
            int endIndex = part.completesTransaction() ? index : Math.max(0, index - MAX_PENDING_PART_COUNT + 1);
            responses.add(Futures.collectAll(List.copyOf(responses.subList(startIndex, endIndex)))
                    .thenCompose(_ -> submitPart(part, hedgeDelayNanos)));
        }
        long updateTimeoutNanos = CHANGE_TIMEOUT_NANOS + HEDGE_NANOS_PER_BYTE * writer.size();
        return Futures.prefixError(responses.getLast(), "the catalog did not confirm the change")
                .thenCompose(response -> barrier.awaitVersion(response.current(), updateTimeoutNanos)
                        .thenApply(_ -> response.applied()));
    }

    /**
     * Completes with a snapshot that includes every transaction acknowledged before the call, on any node. Fails with
     * UNAVAILABLE if the leader does not answer within the timeout.
     */
    public CompletableFuture<CatalogState> synchronize(long timeoutNanos) {
        return readLeaderState(timeoutNanos, this::awaitVersion);
    }

    /** Like {@link #synchronize}, but fails with UNAVAILABLE if the disk is full, so that no restart undoes the snapshot. */
    public CompletableFuture<CatalogState> synchronizeDurably(long timeoutNanos) {
        return synchronize(timeoutNanos).thenCompose(snapshot -> {
            CompletableFuture<CatalogState> result = new CompletableFuture<>();
            if (!copy.tryStoreReceivedState(() -> result.complete(snapshot))) {
                throw new AustralisException(
                        AustralisException.Code.UNAVAILABLE,
                        "node " + endpoint.name() + " cannot store catalog version " + snapshot.getVersion());
            }
            return result;
        });
    }

    /** Like {@link #synchronize}, but also completes while this node's fsyncs hang, with a state ahead of {@link #getSnapshot}. */
    public CompletableFuture<CatalogState> readCommittedState(long timeoutNanos) {
        return readLeaderState(timeoutNanos, this::awaitReceivedVersion);
    }

    private CompletableFuture<CatalogState> readLeaderState(long timeoutNanos, VersionBarrier barrier) {
        long startNanos = endpoint.monotonicNanos();
        return fetchLeaderVersion(timeoutNanos)
                .thenCompose(response -> barrier.awaitVersion(response, timeoutNanos)
                        .thenApply(snapshot -> {
                            if (getSnapshot().getVersion() >= response.version()) {
                                synchronizedNanos = Math.max(synchronizedNanos, startNanos);
                            }
                            return snapshot;
                        }));
    }

    private CompletableFuture<VersionResponse> fetchLeaderVersion(long timeoutNanos) {
        Set<String> targets = new LinkedHashSet<>(watches.listSourcesWithLeader());
        targets.retainAll(voters);
        targets.addAll(watches.listLeaders());
        targets.addAll(voters);
        return Futures.prefixError(
                HedgedCall.start(
                        endpoint.scheduler(),
                        List.copyOf(targets),
                        400 * Timestamps.MILLISECOND,
                        timeoutNanos,
                        voter -> endpoint.rpc()
                                .call(
                                        voter,
                                        CatalogProtocol.GET_LEADER_VERSION,
                                        new VersionRequest(false),
                                        timeoutNanos)),
                "the catalog has no reachable leader");
    }

    /** Returns whether the copy is known to include every transaction acknowledged before a monotonic time. */
    public boolean isSynchronizedSince(long timeNanos) {
        return synchronizedNanos >= timeNanos;
    }

    /**
     * Like {@link #synchronize}, but returns the latest state received if the leader is unreachable or slow. On a node whose
     * fsyncs hang, that is ahead of {@link #getSnapshot}.
     */
    public CompletableFuture<CatalogState> trySynchronize() {
        return isAvailable()
                ? synchronize(OPTIONAL_SYNCHRONIZE_TIMEOUT_NANOS).exceptionally(error -> copy.getReceivedState())
                : CompletableFuture.completedFuture(copy.getReceivedState());
    }

    /** Advances the copy to the latest of all nodes' copies, and completes with the nodes that have not answered. */
    public CompletableFuture<List<String>> fetchLatestCopy() {
        CatalogProtocol.CopyRequest request = new CatalogProtocol.CopyRequest(copy.getReceivedVersion());
        return Futures.collectAll(endpoint.config().nodes().stream()
                        .map(ClusterConfig.Node::name)
                        .map(node -> endpoint.rpc()
                                .call(node, CatalogProtocol.GET_COPY, request, LOOKUP_TIMEOUT_NANOS)
                                .thenCompose(response -> awaitVersion(response, LOOKUP_TIMEOUT_NANOS))
                                .handle((_, error) -> error == null ? List.<String>of() : List.of(node)))
                        .toList())
                .thenApply(results -> results.stream().flatMap(List::stream).toList());
    }

    private VersionResponse describeCopy(long knownVersion) {
        copyRequestCount++;
        CatalogState state = copy.getReceivedState();
        WireWriter writer = new WireWriter();
        new CatalogProtocol.Update(
                        copy.getCatalogId(), "", state.createDelta(Math.min(knownVersion, state.getVersion())))
                .write(writer);
        return new VersionResponse(endpoint.name(), state.getVersion(), writer.toByteArray());
    }

    private CompletableFuture<SubmitResponse> submitPart(TransactionPart part, long hedgeDelayNanos) {
        SubmitRequest request = new SubmitRequest(part, copy.getReceivedVersion());
        Set<String> targets = new LinkedHashSet<>(watches.listLeaders());
        targets.addAll(endpoint.config().catalogVoters());
        long timeoutNanos = CHANGE_TIMEOUT_NANOS + hedgeDelayNanos;
        long initialCopyRequestCount = copyRequestCount;
        return HedgedCall.start(
                        endpoint.scheduler(),
                        List.copyOf(targets),
                        hedgeDelayNanos,
                        timeoutNanos,
                        voter -> endpoint.rpc().call(voter, CatalogProtocol.SUBMIT, request, timeoutNanos))
                .thenApply(response -> {
                    if (part.completesTransaction()
                            && !response.applied()
                            && copyRequestCount != initialCopyRequestCount) {
                        throw new AustralisException(
                                AustralisException.Code.UNAVAILABLE,
                                "a voter has lost its log, so an earlier attempt may have been applied");
                    }
                    return response;
                });
    }

    private <T> CompletableFuture<T> createDivergenceError() {
        return CompletableFuture.failedFuture(new AustralisException(
                AustralisException.Code.UNAVAILABLE, "on node " + endpoint.name() + ", " + getDivergence()));
    }

    /** Waits a bounded time for the disk too, so that on a healthy node the listeners have seen the version. */
    private CompletableFuture<CatalogState> awaitReceivedVersion(VersionResponse response, long timeoutNanos) {
        return awaitState(response, timeoutNanos, this::getReceivedState, receiptWaiters)
                .thenCompose(received -> awaitVersion(response, OPTIONAL_SYNCHRONIZE_TIMEOUT_NANOS)
                        .exceptionally(_ -> received));
    }

    private CompletableFuture<CatalogState> awaitVersion(VersionResponse response, long timeoutNanos) {
        return awaitState(response, timeoutNanos, this::getSnapshot, versionWaiters);
    }

    private CompletableFuture<CatalogState> awaitState(
            VersionResponse response, long timeoutNanos, Supplier<CatalogState> state, List<VersionWaiter> waiters) {
        copy.applyUpdate(response.voter(), CatalogProtocol.Update.read(new WireReader(response.update())));
        if (!getDivergence().isEmpty()) {
            return createDivergenceError();
        }
        long version = response.version();
        if (state.get().getVersion() >= version) {
            return CompletableFuture.completedFuture(state.get());
        }
        CompletableFuture<CatalogState> future = new CompletableFuture<>();
        waiters.removeIf(waiter -> waiter.future().isDone());
        waiters.add(new VersionWaiter(version, future));
        return Futures.setTimeout(
                future,
                endpoint.scheduler(),
                timeoutNanos,
                "node " + endpoint.name() + " has not received catalog version " + version);
    }

    private void publishCopy() {
        if (!getDivergence().isEmpty()) {
            publisher.withdrawState();
        } else if (getSnapshot().getVersion() > 0) {
            // An empty copy has no catalog id yet.
            publisher.publishState(
                    getSnapshot(), watches.listLeaders().stream().findFirst().orElse(""));
        }
    }

    private void notifyListeners() {
        restoreGuard.recordVersion();
        publishCopy();
        CatalogState snapshot = getSnapshot();
        for (Consumer<CatalogSnapshot> listener : List.copyOf(listeners)) {
            try {
                listener.accept(snapshot);
            } catch (UncheckedIOException | AustralisException exception) {
                // A full disk or a refused entry must not keep the change from the other listeners.
                LOG.error("a listener failed at catalog version {}", snapshot.getVersion(), exception);
            }
        }
        completeWaiters(versionWaiters, snapshot);
    }

    private void publishOrigin() {
        endpoint.authenticator().setCatalogOrigin(restoreGuard.getOrigin(), restoreDetector.hasMissedRestore());
    }

    private void notifyReceiptListeners() {
        restoreDetector.checkOtherCatalog();
        publishOrigin();
        receiptListeners.forEach(listener -> listener.accept(getReceivedState()));
        completeWaiters(receiptWaiters, getReceivedState());
    }

    private static void completeWaiters(List<VersionWaiter> waiters, CatalogState snapshot) {
        for (VersionWaiter waiter : List.copyOf(waiters)) {
            if (waiter.version() <= snapshot.getVersion()) {
                waiter.future().complete(snapshot);
            }
        }
        waiters.removeIf(waiter -> waiter.future().isDone());
    }

    private void checkWatches(List<String> votersByDistance) {
        voters = votersByDistance;
        restoreDetector.checkOtherCatalog();
        watches.updateWatches(
                WatchSelector.listParents(endpoint.config().listNodeNames(endpoint.region()), endpoint.name()), voters);
    }
}
