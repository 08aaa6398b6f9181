package org.australis.cluster.catalog;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.cluster.catalog.CatalogProtocol.SubmitRequest;
import org.australis.cluster.catalog.CatalogProtocol.SubmitResponse;
import org.australis.cluster.catalog.CatalogProtocol.VersionRequest;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.Endpoint;
import org.australis.protocol.admin.Futures;
import org.australis.protocol.admin.HedgedCall;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's access to the Raft catalog. {@link WatchSelector} keeps its copy current. */
public final class ReplicatedCatalog implements Catalog {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicatedCatalog.class);
    private static final long WATCH_CHECK_PERIOD_NANOS = 2 * Timestamps.SECOND;
    private static final long OPTIONAL_SYNCHRONIZE_TIMEOUT_NANOS = Timestamps.SECOND;
    private static final long SUBMIT_TIMEOUT_NANOS = 10 * Timestamps.SECOND;

    /** A large transaction goes to the leader alone at first; a small one goes to all voters almost at once. */
    private static final long HEDGE_NANOS_PER_BYTE = 2 * Timestamps.MICROSECOND;

    private record VersionWaiter(long version, CompletableFuture<CatalogState> future) {}

    private final Endpoint endpoint;
    private final CatalogCopy copy;
    private final List<Consumer<CatalogSnapshot>> listeners = new ArrayList<>();
    private final List<VersionWaiter> versionWaiters = new ArrayList<>();
    private final WatchSelector watches;
    private final CatalogPublisher publisher;
    private List<String> voters = List.of();

    /** Reads the copy on disk. */
    public ReplicatedCatalog(Endpoint endpoint) {
        this.endpoint = endpoint;
        this.copy = new CatalogCopy(endpoint.storage(), this::notifyListeners);
        this.publisher = new CatalogPublisher(copy::getCatalogId);
        this.watches = new WatchSelector(endpoint.messenger(), copy, this::publishCopy);
    }

    /** Starts watching. {@code votersByDistance} lists the voters from nearest to farthest. */
    public void start(Supplier<List<String>> votersByDistance) {
        if (!endpoint.config().catalogVoters().contains(endpoint.name())) {
            publisher.acceptWatches(endpoint.messenger());
            publishCopy();
        }
        checkWatches(votersByDistance.get());
        endpoint.scheduler().scheduleRepeatedly(WATCH_CHECK_PERIOD_NANOS, () -> checkWatches(votersByDistance.get()));
    }

    @Override
    public CatalogState getSnapshot() {
        return copy.getState();
    }

    @Override
    public void addListener(Consumer<CatalogSnapshot> listener) {
        listeners.add(listener);
    }

    /** Returns whether a watched node knows a leader. It lags a fault by up to 3 s. */
    public boolean isAvailable() {
        return !watches.listLeaders().isEmpty();
    }

    @Override
    public CompletableFuture<Boolean> submit(Transaction transaction) {
        WireWriter writer = new WireWriter();
        transaction.write(writer);
        SubmitRequest request = new SubmitRequest(
                endpoint.environment().random().nextLong(), writer.toByteArray(), copy.getReceivedVersion());
        Set<String> targets = new LinkedHashSet<>(watches.listLeaders());
        targets.addAll(endpoint.config().catalogVoters());
        long hedgeDelayNanos = HEDGE_NANOS_PER_BYTE * writer.size();
        long timeoutNanos = SUBMIT_TIMEOUT_NANOS + hedgeDelayNanos;
        return Futures.prefixError(
                        HedgedCall.start(
                                endpoint.scheduler(),
                                List.copyOf(targets),
                                hedgeDelayNanos,
                                timeoutNanos,
                                voter -> endpoint.rpc().call(voter, CatalogProtocol.SUBMIT, request, timeoutNanos)),
                        "the catalog did not confirm the change")
                .thenCompose(this::awaitTransaction);
    }

    /**
     * Completes with a snapshot that includes every transaction acknowledged before the call, on any node. Fails with
     * UNAVAILABLE if the leader does not answer within the timeout.
     */
    public CompletableFuture<CatalogState> synchronize(long timeoutNanos) {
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
                        "the catalog has no reachable leader")
                .thenCompose(response -> awaitVersion(response.version(), timeoutNanos));
    }

    /** Like {@link #synchronize}, but returns the local copy if the leader is unreachable or slow. */
    public CompletableFuture<CatalogState> trySynchronize() {
        return isAvailable()
                ? synchronize(OPTIONAL_SYNCHRONIZE_TIMEOUT_NANOS).exceptionally(error -> getSnapshot())
                : CompletableFuture.completedFuture(getSnapshot());
    }

    private CompletableFuture<Boolean> awaitTransaction(SubmitResponse response) {
        if (response.update().length > 0) {
            CatalogProtocol.Update update = CatalogProtocol.Update.read(new WireReader(response.update()));
            copy.applyDelta(update.catalogId(), update.delta());
        }
        return awaitVersion(response.version(), SUBMIT_TIMEOUT_NANOS).thenApply(snapshot -> response.applied());
    }

    private CompletableFuture<CatalogState> awaitVersion(long version, long timeoutNanos) {
        if (getSnapshot().getVersion() >= version) {
            return CompletableFuture.completedFuture(getSnapshot());
        }
        CompletableFuture<CatalogState> future = new CompletableFuture<>();
        versionWaiters.removeIf(waiter -> waiter.future().isDone());
        versionWaiters.add(new VersionWaiter(version, future));
        return Futures.setTimeout(
                future,
                endpoint.scheduler(),
                timeoutNanos,
                "node " + endpoint.name() + " has not received catalog version " + version);
    }

    private void publishCopy() {
        // An empty copy has no catalog id yet.
        if (getSnapshot().getVersion() > 0) {
            publisher.publishState(
                    getSnapshot(), watches.listLeaders().stream().findFirst().orElse(""));
        }
    }

    private void notifyListeners() {
        publishCopy();
        CatalogState snapshot = getSnapshot();
        for (Consumer<CatalogSnapshot> listener : List.copyOf(listeners)) {
            try {
                listener.accept(snapshot);
            } catch (RuntimeException exception) {
                LOG.error("a listener failed at catalog version {}", snapshot.getVersion(), exception);
            }
        }
        for (VersionWaiter waiter : List.copyOf(versionWaiters)) {
            if (waiter.version() <= snapshot.getVersion()) {
                waiter.future().complete(snapshot);
            }
        }
        versionWaiters.removeIf(waiter -> waiter.future().isDone());
    }

    private void checkWatches(List<String> votersByDistance) {
        voters = votersByDistance;
        watches.updateWatches(
                WatchSelector.listParents(endpoint.config().listNodeNames(endpoint.region()), endpoint.name()), voters);
    }
}
