package org.australis.ingest.streams;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.SchemaEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.placement.RegionTopology;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.ingest.NewStream;
import org.australis.ingest.replication.Probes;
import org.australis.ingest.replication.ReplicaSetPlanner;
import org.australis.protocol.source.Term;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds streams to a table, at boundaries that no consumer can have passed. There are three ways:
 *
 * <ul>
 *   <li>No query reads the table: one catalog transaction, which fails if a query is created meanwhile.
 *   <li>An unclosed sibling holds back every scan that matches: an entry in the partition's log, then the catalog.
 *   <li>Otherwise: a fence in every partition, then one catalog transaction that resolves it.
 * </ul>
 */
public final class StreamCreator {
    private static final Logger LOG = LoggerFactory.getLogger(StreamCreator.class);
    private static final int MAX_ATTEMPT_COUNT = 10;

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final RegionTopology topology;
    private final PartitionCaller caller;
    private final String tableName;
    private final List<NewStream> streams;
    private final CompletableFuture<List<TableEntry.Stream>> result = new CompletableFuture<>();
    /** The streams once a partition's log has them. Only the catalog is then left to update. */
    private List<TableEntry.Stream> loggedStreams = List.of();

    private int attemptCount;

    private StreamCreator(
            Endpoint endpoint, Catalog catalog, RegionTopology topology, String tableName, List<NewStream> streams) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.topology = topology;
        this.caller = new PartitionCaller(endpoint, catalog);
        this.tableName = tableName;
        this.streams = streams;
    }

    /** Completes when the catalog lists the streams. The primaries then add them to their logs, where they have not. */
    public static CompletableFuture<List<TableEntry.Stream>> createStreams(
            Endpoint endpoint, Catalog catalog, RegionTopology topology, String table, List<NewStream> streams) {
        StreamCreator creator = new StreamCreator(endpoint, catalog, topology, table, streams);
        creator.runAttempt();
        return creator.result;
    }

    /** An attempt that yields no streams has met a concurrent change of the catalog. */
    private void runAttempt() {
        Futures.addCallbacks(
                CompletableFuture.completedFuture(catalog.getSnapshot()).thenCompose(this::startAttempt),
                created -> {
                    if (!created.isEmpty()) {
                        result.complete(created);
                    } else if (++attemptCount < MAX_ATTEMPT_COUNT) {
                        endpoint.scheduler().schedule(endpoint.timeouts().retryIntervalNanos(), this::runAttempt);
                    } else {
                        result.completeExceptionally(new AustralisException(
                                AustralisException.Code.UNAVAILABLE,
                                "table '" + tableName + "' changed during each of " + attemptCount + " attempts"));
                    }
                },
                result::completeExceptionally);
    }

    private CompletableFuture<List<TableEntry.Stream>> startAttempt(CatalogSnapshot snapshot) {
        TableEntry table = snapshot.get(TableEntry.KIND, tableName);
        if (!loggedStreams.isEmpty()) {
            return registerLoggedStreams();
        }
        StreamDefinitions.checkStreamCount(snapshot, streams.size());
        StreamDefinitions.checkNewStreams(endpoint.config(), table, streams);
        TableReaders readers = TableReaders.find(snapshot, table.definition());
        if (readers.queries().isEmpty()) {
            return planPartitions(snapshot)
                    .thenCompose(partitions -> createWithoutReaders(snapshot, table, partitions));
        }
        return createBesideSiblings(table, readers).thenCompose(created -> {
            loggedStreams = created;
            return created.isEmpty()
                    ? planPartitions(snapshot)
                            .thenCompose(partitions -> createAtFence(snapshot, table, readers, partitions))
                    : registerLoggedStreams();
        });
    }

    private CompletableFuture<List<TableEntry.Stream>> createWithoutReaders(
            CatalogSnapshot snapshot, TableEntry table, List<PartitionEntry> newPartitions) {
        return caller.describePartitions(
                        PartitionCaller.listPartitions(snapshot, tableName),
                        false,
                        endpoint.timeouts().sessionTimeoutNanos())
                .thenCompose(descriptions -> {
                    long latestTime = SiteTimes.resolveLatest(descriptions.stream()
                            .map(StreamMethods.Description::latest)
                            .toList());
                    List<TableEntry.Stream> created =
                            resolveStreams(Timestamps.BEGINNING, latestTime, table.membershipVersion());
                    Transaction transaction = StreamDefinitions.createTableUpdate(
                            snapshot, table, table.membershipVersion(), StreamDefinitions.mergeStreams(table, created));
                    return submitCreation(snapshot, transaction, newPartitions, created);
                });
    }

    private CompletableFuture<List<TableEntry.Stream>> createBesideSiblings(TableEntry table, TableReaders readers) {
        String region = streams.getFirst().region();
        List<TableEntry.Stream> candidates = table.streams().stream()
                .filter(stream -> stream.region().equals(region))
                .toList();
        if (candidates.isEmpty()
                || streams.stream().anyMatch(stream -> !stream.region().equals(region))) {
            return CompletableFuture.completedFuture(List.of());
        }
        PartitionId id = new PartitionId(tableName, region);
        return endpoint.scheduler()
                .offload(() -> readers.findSiblings(streams, candidates))
                .thenCompose(siblings -> caller.call(
                        id,
                        StreamMethods.CREATE,
                        new StreamMethods.CreateRequest(id, table.membershipVersion(), streams, siblings),
                        PartitionCaller.COMMIT_TIMEOUT_NANOS))
                .thenApply(StreamMethods.CreateResult::streams);
    }

    private CompletableFuture<List<TableEntry.Stream>> registerLoggedStreams() {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        TableEntry table = snapshot.get(TableEntry.KIND, tableName);
        List<TableEntry.Stream> merged = StreamDefinitions.mergeStreams(table, loggedStreams);
        Set<TableEntry.Stream> mergedSet = new HashSet<>(merged);
        for (TableEntry.Stream stream : loggedStreams) {
            if (!mergedSet.contains(stream)) {
                throw StreamDefinitions.createDuplicateError(tableName, stream.name());
            }
        }
        return catalog.submit(StreamDefinitions.createTableUpdate(snapshot, table, table.membershipVersion(), merged))
                .thenApply(applied -> applied ? loggedStreams : List.of());
    }

    private CompletableFuture<List<TableEntry.Stream>> createAtFence(
            CatalogSnapshot snapshot, TableEntry table, TableReaders readers, List<PartitionEntry> newPartitions) {
        long version = table.membershipVersion() + 1;
        return caller.commitFences(snapshot, tableName, version)
                .thenCompose(fence -> endpoint.scheduler()
                        .offload(() -> readers.findMinStart(streams, fence))
                        .thenCompose(
                                minStart -> resolveFence(snapshot, table, readers, newPartitions, fence, minStart)))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        Futures.addCallbacks(
                                catalog.submit(
                                        StreamDefinitions.createTableUpdate(snapshot, table, version, table.streams())),
                                _ -> {},
                                cause -> LOG.warn(
                                        "Cannot resolve fence {} of table {}: {}",
                                        version,
                                        tableName,
                                        cause.getMessage()));
                    }
                });
    }

    private CompletableFuture<List<TableEntry.Stream>> resolveFence(
            CatalogSnapshot snapshot,
            TableEntry table,
            TableReaders readers,
            List<PartitionEntry> newPartitions,
            TableFence fence,
            long minStart) {
        long version = table.membershipVersion() + 1;
        long time = Math.max(minStart, fence.resolveLatestTime());
        // A log may have streams that were created beside a sibling and that the catalog does not list yet.
        TableEntry fencedTable =
                new TableEntry(table.definition(), version, StreamDefinitions.mergeStreams(table, fence.listStreams()));
        StreamDefinitions.checkNewStreams(endpoint.config(), fencedTable, streams);
        List<TableEntry.Stream> created = resolveStreams(time, time, version);
        Set<String> closedNames = Set.copyOf(fence.listClosedNames());
        return endpoint.scheduler()
                .offload(() -> readers.finishClosedScans(fencedTable.streams(), closedNames, table.membershipVersion()))
                .thenCompose(changedQueries -> {
                    Transaction transaction = StreamDefinitions.createTableUpdate(
                            snapshot, table, version, StreamDefinitions.mergeStreams(fencedTable, created));
                    for (QueryEntry query : changedQueries) {
                        transaction.requireUnchanged(snapshot, QueryEntry.KIND, query.name());
                        transaction.put(QueryEntry.KIND, query.name(), query);
                    }
                    return submitCreation(snapshot, transaction, newPartitions, created);
                });
    }

    private CompletableFuture<List<TableEntry.Stream>> submitCreation(
            CatalogSnapshot snapshot,
            Transaction transaction,
            List<PartitionEntry> newPartitions,
            List<TableEntry.Stream> created) {
        transaction.requireUnchanged(snapshot, SchemaEntry.KIND, SchemaEntry.NAME);
        for (PartitionEntry entry : newPartitions) {
            transaction.requireUnchanged(
                    snapshot, PartitionEntry.KIND, entry.id().toString());
            transaction.put(PartitionEntry.KIND, entry.id().toString(), entry);
        }
        return catalog.submit(transaction).thenApply(applied -> applied ? created : List.of());
    }

    private List<TableEntry.Stream> resolveStreams(long minStart, long latestTime, long version) {
        return streams.stream()
                .map(stream -> StreamDefinitions.resolveStream(stream, minStart, latestTime, version))
                .toList();
    }

    /** Chooses, among the nodes that answer and can sync, a replica set for each region that has no partition of the table yet. */
    private CompletableFuture<List<PartitionEntry>> planPartitions(CatalogSnapshot snapshot) {
        ReplicaSetPlanner planner = new ReplicaSetPlanner(endpoint.config(), topology, snapshot);
        List<PartitionId> ids = streams.stream()
                .map(stream -> new PartitionId(tableName, stream.region()))
                .distinct()
                .filter(id -> snapshot.find(PartitionEntry.KIND, id.toString()) == null)
                .toList();
        if (ids.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<String> candidates = ids.stream()
                .flatMap(id -> planner.listCandidates(id.region(), false).stream())
                .toList();
        return Probes.probeNodes(
                        endpoint.rpc(),
                        candidates,
                        new Probes.Request(ids.getFirst(), null, Term.NONE, true),
                        endpoint.timeouts().sessionTimeoutNanos())
                .thenApply(statuses -> {
                    // The first term needs every member, so one whose syncs hang could never be replaced.
                    // Several disks that fail the test together are more likely slow.
                    if (statuses.values().stream()
                                    .filter(Probes.Status::diskStalled)
                                    .count()
                            == 1) {
                        statuses.values().removeIf(Probes.Status::diskStalled);
                    }
                    return ids.stream()
                            .map(id -> planner.planFirstEntry(id, statuses.keySet()))
                            .toList();
                });
    }
}
