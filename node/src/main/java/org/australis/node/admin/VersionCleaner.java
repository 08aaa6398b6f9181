package org.australis.node.admin;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.CatalogState;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.ingest.streams.PartitionCaller;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks a replaced version as dropped once every replica of its record is durable up to the boundary, which releases its
 * input and its earlier stages. It ends the drain of a dropped query in the same way. It deletes the version when the retention of a later one has passed it.
 */
public final class VersionCleaner {
    private static final Logger LOG = LoggerFactory.getLogger(VersionCleaner.class);
    private static final long PERIOD_NANOS = 3 * Timestamps.SECOND;

    private final Scheduler scheduler;
    private final Catalog catalog;
    private final GapFiller gapFiller;
    private final Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher;

    private boolean isScheduled;

    /** The catalog of the previous round. */
    private CatalogSnapshot previousSnapshot = CatalogState.EMPTY;

    /** {@code statusFetcher} returns the fragments of a node. */
    public VersionCleaner(
            Endpoint endpoint,
            ReplicatedCatalog catalog,
            Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
        scheduler = endpoint.scheduler();
        gapFiller = new GapFiller(
                scheduler, new PartitionCaller(endpoint, catalog), new DraftCommitter(catalog, scheduler));

        this.catalog = catalog;
        this.statusFetcher = statusFetcher;
    }

    /** Starts the cleaner. Every voter runs one, and it has a timer only while a version is pending. */
    public void start() {
        catalog.addListener(_ -> scheduleRound());
        scheduleRound();
    }

    private void scheduleRound() {
        if (!isScheduled && !listPendingVersions(catalog.getSnapshot()).isEmpty()) {
            isScheduled = true;
            scheduler.schedule(PERIOD_NANOS, this::runRound);
        }
    }

    private void runRound() {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        CatalogSnapshot earlierSnapshot = previousSnapshot;
        previousSnapshot = snapshot;
        Map<String, CompletableFuture<List<FragmentStatus>>> statusesByNode = new HashMap<>();
        List<QueryEntry> versions = listPendingVersions(snapshot);

        for (QueryEntry version : versions) {
            Futures.addCallbacks(
                    RecordReplicas.fetchStatuses(version, node -> statusesByNode.computeIfAbsent(node, statusFetcher))
                            .thenCompose(outputs -> cleanVersion(
                                    snapshot, version, outputs, isDraining(version.findCurrent(earlierSnapshot)))),
                    _ -> {},
                    error -> LOG.debug("Cannot clean up query {}: {}", version.name(), error.getMessage()));
        }
        isScheduled = false;
        scheduleRound();
    }

    private static boolean isDraining(@Nullable QueryEntry version) {
        return version != null && version.findDrain() != null;
    }

    private CompletableFuture<Boolean> cleanVersion(
            CatalogSnapshot snapshot, QueryEntry version, List<FragmentStatus> outputs, boolean isDropOld) {
        Transaction transaction = Transaction.create();
        VersionState.Draining drain = version.findDrain();
        VersionState nextState =
                drain == null ? version.state() : DrainPlanner.planState(snapshot, version, drain, outputs, isDropOld);
        if (!version.dropped()
                && version.span().to() != Timestamps.END
                && (version.hasEmptySpan()
                        || outputs.stream()
                                        .filter(output -> DrainPlanner.isDurable(version, output, Timestamps.END))
                                        .count()
                                == version.listOutputNodes().size())) {
            nextState = version.createRecordEnd(snapshot, Timestamps.END);
        }
        if (lacksRecordEnd(version)
                && outputs.stream().filter(FragmentStatus::finished).count()
                        == version.listOutputNodes().size()) {
            long end = outputs.stream()
                    .mapToLong(FragmentStatus::stableFrontier)
                    .reduce(version.computeRecordStart(), Math::max);
            // Any stream may have been created after the drop.
            nextState = new VersionState.Ended(
                    end, end, Collections.nCopies(version.scans().size(), 0), false);
        }
        if (!nextState.equals(version.state())) {
            transaction.put(QueryEntry.KIND, version.name(), version.withState(nextState));
        }
        // A subscriber's lease may reach only one replica.
        if (!outputs.isEmpty() && outputs.stream().allMatch(output -> hasExpiredRecordStart(version, output))) {
            version.listVersions(snapshot).stream()
                    .filter(earlier -> earlier.id() < version.id())
                    .forEach(earlier -> VersionEntries.deleteVersion(snapshot, earlier, transaction::delete));
        }
        transaction.requireUnchanged(snapshot, QueryEntry.KIND, version.name());
        return gapFiller
                .tryFillGap(snapshot, version)
                .thenCompose(_ ->
                        transaction.puts().isEmpty() && transaction.deletes().isEmpty()
                                ? CompletableFuture.completedFuture(false)
                                : catalog.submit(transaction));
    }

    /**
     * Returns whether the retention has trimmed the start of a replica's record. A log can also begin late without a trim, as that of
     * a cancelled version does, so the output in the span must cover a whole retention too.
     */
    private static boolean hasExpiredRecordStart(QueryEntry version, FragmentStatus output) {
        long horizon = Timestamps.subtract(
                Math.min(output.stableFrontier(), version.span().to()), version.retentionNanos());
        return version.retentionNanos() != Timestamps.END
                && Math.min(output.retainedFrom(), horizon) > version.computeRecordStart();
    }

    /** Returns whether a dropped query has no stored end. After its drain, that holds only if an earlier release has dropped it. */
    private static boolean lacksRecordEnd(QueryEntry version) {
        return version.state() instanceof VersionState.Released
                && version.span().to() == Timestamps.END;
    }

    private static List<QueryEntry> listPendingVersions(CatalogSnapshot snapshot) {
        return snapshot.list(QueryEntry.KIND).stream()
                .filter(version -> (version.dropped()
                                ? version.findDrain() != null
                                        || lacksRecordEnd(version)
                                        || GapFiller.hasGap(snapshot, version)
                                : version.span().to() != Timestamps.END)
                        || (version.retentionNanos() != Timestamps.END
                                && version.listVersions(snapshot).size() > 1))
                .toList();
    }
}
