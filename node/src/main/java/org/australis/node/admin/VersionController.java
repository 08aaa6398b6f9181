package org.australis.node.admin;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.CatalogState;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.placement.NodeProbe;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.ingest.streams.PartitionCaller;
import org.australis.node.admin.VersionTransitions.Action;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies {@link VersionTransitions}. Every voter has a controller, and only the leader's acts. Each {@link Action} runs one round at a
 * time, so a partition that cannot commit a fence delays no recovery. There is a timer only while an action is due.
 */
public final class VersionController {
    private static final Logger LOG = LoggerFactory.getLogger(VersionController.class);

    private static final long LEADER_CHECK_PERIOD_NANOS = SECOND / 2;

    /**
     * When the rounds of an action run.
     *
     * @param delayNanos from the time that a round is due, which is no earlier than {@code pauseNanos} after the last one
     * @param minBackoffNanos the pause after a failure, which doubles up to {@code maxBackoffNanos}
     */
    private record Pacing(long delayNanos, long pauseNanos, long minBackoffNanos, long maxBackoffNanos) {}

    private final Scheduler scheduler;
    private final ReplicatedCatalog catalog;
    private final BooleanSupplier isLeader;
    private final Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher;
    private final GapFiller gapFiller;
    private final List<ActionLoop> loops;

    /** The catalog of the previous round of {@link Action#POLL_RECORD}. */
    private CatalogSnapshot polledSnapshot = CatalogState.EMPTY;

    /** {@code statusFetcher} returns the fragments of a node. */
    public VersionController(
            Endpoint endpoint,
            ReplicatedCatalog catalog,
            BooleanSupplier isLeader,
            Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
        this.catalog = catalog;
        this.isLeader = isLeader;
        this.statusFetcher = statusFetcher;
        scheduler = endpoint.scheduler();
        gapFiller = new GapFiller(
                scheduler, new PartitionCaller(endpoint, catalog), new DraftCommitter(catalog, scheduler));
        QueryRecoverer recoverer = new QueryRecoverer(scheduler, catalog, statusFetcher);
        // A fence that cannot commit delays the stable output of other queries, so its actions have long backoffs.
        loops = List.of(
                new ActionLoop(
                        Action.RECOVER,
                        new Pacing(0, 0, NodeProbe.TIMEOUT_NANOS, NodeProbe.TIMEOUT_NANOS),
                        _ -> recoverer.recoverVersion(),
                        QueryRecoverer::hasObsoleteFailures),
                new ActionLoop(
                        Action.FENCE_DRAIN,
                        new Pacing(0, 3 * SECOND, 15 * SECOND, 600 * SECOND),
                        new DrainFencer(endpoint, catalog)::fenceDrains,
                        _ -> false),
                new ActionLoop(
                        Action.UPGRADE_PLAN,
                        new Pacing(SECOND / 2, 0, 60 * SECOND, 60 * SECOND),
                        new PlanUpgrader(endpoint, catalog, statusFetcher)::upgradeNextQuery,
                        _ -> false),
                new ActionLoop(Action.POLL_RECORD, new Pacing(3 * SECOND, 0, 0, 0), this::pollRecords, _ -> false));
    }

    public void start() {
        catalog.addListener(_ -> loops.forEach(ActionLoop::scheduleRound));
        loops.forEach(ActionLoop::scheduleRound);
    }

    /** Completes at once, so that a silent replica delays no other version. */
    private CompletableFuture<?> pollRecords(List<QueryEntry> versions) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        Map<String, CompletableFuture<List<FragmentStatus>>> statusesByNode = new HashMap<>();
        for (QueryEntry version : versions) {
            QueryEntry earlier = version.findDrain() == null ? null : version.findCurrent(polledSnapshot);
            boolean isDropOld = earlier != null && earlier.findDrain() != null;
            Futures.addCallbacks(
                    RecordReplicas.fetchStatuses(version, node -> statusesByNode.computeIfAbsent(node, statusFetcher))
                            .thenCompose(outputs -> applyReports(snapshot, version, outputs, isDropOld)),
                    _ -> {},
                    error -> LOG.debug("Cannot advance query {}: {}", version.name(), error.getMessage()));
        }
        polledSnapshot = snapshot;
        return CompletableFuture.completedFuture(true);
    }

    private CompletableFuture<Boolean> applyReports(
            CatalogSnapshot snapshot, QueryEntry version, List<FragmentStatus> outputs, boolean isDropOld) {
        Transaction transaction = Transaction.create();
        transaction.requireUnchanged(snapshot, QueryEntry.KIND, version.name());
        VersionState nextState = VersionTransitions.planState(snapshot, version, outputs, isDropOld);
        if (!nextState.equals(version.state())) {
            transaction.put(QueryEntry.KIND, version.name(), version.withState(nextState));
        }
        if (VersionTransitions.hasExpiredPredecessors(version, outputs)) {
            version.listVersions(snapshot).stream()
                    .filter(earlier -> earlier.id() < version.id())
                    .forEach(earlier -> VersionEntries.deleteVersion(snapshot, earlier, transaction::delete));
        }
        return gapFiller
                .tryFillGap(snapshot, version)
                .thenCompose(_ ->
                        transaction.puts().isEmpty() && transaction.deletes().isEmpty()
                                ? CompletableFuture.completedFuture(false)
                                : catalog.submit(transaction));
    }

    private final class ActionLoop {
        private final Action action;
        private final Pacing pacing;
        private final Function<List<QueryEntry>, CompletableFuture<?>> executor;
        private final Predicate<CatalogSnapshot> hasOtherWork;
        private long backoffNanos;
        private boolean isBusy;

        /** {@code executor} gets the versions for which {@code action} is due. There is one at least, unless {@code hasOtherWork}. */
        ActionLoop(
                Action action,
                Pacing pacing,
                Function<List<QueryEntry>, CompletableFuture<?>> executor,
                Predicate<CatalogSnapshot> hasOtherWork) {
            this.action = action;
            this.pacing = pacing;
            this.executor = executor;
            this.hasOtherWork = hasOtherWork;
            backoffNanos = pacing.minBackoffNanos();
        }

        void scheduleRound() {
            if (!isBusy && isDue()) {
                isBusy = true;
                scheduler.schedule(pacing.delayNanos(), this::runRound);
            }
        }

        private void runRound() {
            if (!isLeader.getAsBoolean() || !isDue()) {
                finishRound(LEADER_CHECK_PERIOD_NANOS);
                return;
            }
            Futures.addCallbacks(
                    executor.apply(listVersions()),
                    _ -> {
                        backoffNanos = pacing.minBackoffNanos();
                        finishRound(pacing.pauseNanos());
                    },
                    error -> {
                        LOG.warn("Cannot run {} for a query: {}", action, error.getMessage());
                        finishRound(backoffNanos);
                        backoffNanos = Math.min(2 * backoffNanos, pacing.maxBackoffNanos());
                    });
        }

        private void finishRound(long pauseNanos) {
            scheduler.schedule(pauseNanos, () -> {
                isBusy = false;
                scheduleRound();
            });
        }

        private boolean isDue() {
            return hasOtherWork.test(catalog.getSnapshot()) || !listVersions().isEmpty();
        }

        private List<QueryEntry> listVersions() {
            return VersionTransitions.listDueVersions(action, catalog.getSnapshot());
        }
    }
}
