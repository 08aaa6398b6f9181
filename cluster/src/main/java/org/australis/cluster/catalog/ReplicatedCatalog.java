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

/**
 * A node's access to the Raft catalog. It watches the nearest voter and one more, so that losing one delays no change,
 * and moves the second watch to another voter while that one has no leader.
 */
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
    private final List<CatalogWatch> watches = new ArrayList<>();
    private List<String> voters = List.of();

    /** Reads the copy on disk. */
    public ReplicatedCatalog(Endpoint endpoint) {
        this.endpoint = endpoint;
        this.copy = new CatalogCopy(endpoint.storage(), this::notifyListeners);
    }

    /** Starts watching. {@code votersByDistance} lists the voters from nearest to farthest. */
    public void start(Supplier<List<String>> votersByDistance) {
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

    /** Returns whether a watched voter has a leader. It lags a fault by up to 3 s. */
    public boolean isAvailable() {
        return watches.stream().anyMatch(CatalogWatch::hasLeader);
    }

    @Override
    public CompletableFuture<Boolean> submit(Transaction transaction) {
        WireWriter writer = new WireWriter();
        transaction.write(writer);
        SubmitRequest request = new SubmitRequest(
                endpoint.environment().random().nextLong(), writer.toByteArray(), copy.getReceivedVersion());
        Set<String> targets = new LinkedHashSet<>();
        watches.stream().filter(CatalogWatch::hasLeader).forEach(watch -> targets.add(watch.getLeader()));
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
        Set<String> targets = new LinkedHashSet<>();
        watches.stream().filter(CatalogWatch::hasLeader).forEach(watch -> targets.add(watch.getVoter()));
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

    private void notifyListeners() {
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
        if (!votersByDistance.equals(voters)) {
            voters = votersByDistance;
            for (int index = 0; index < Math.min(2, voters.size()); index++) {
                setWatch(index, voters.get(index));
            }
        } else if (voters.size() > 2 && !watches.get(1).hasLeader()) {
            setWatch(1, voters.get(voters.indexOf(watches.get(1).getVoter()) % (voters.size() - 1) + 1));
        }
    }

    private void setWatch(int index, String voter) {
        if (index == watches.size()) {
            watches.add(new CatalogWatch(endpoint.messenger(), voter, copy));
        } else if (!watches.get(index).getVoter().equals(voter)) {
            watches.set(index, new CatalogWatch(endpoint.messenger(), voter, copy))
                    .close();
        }
    }
}
