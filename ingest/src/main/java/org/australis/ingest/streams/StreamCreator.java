package org.australis.ingest.streams;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.SchemaEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.catalog.placement.RegionTopology;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.NewStream;
import org.australis.ingest.replication.Probes;
import org.australis.ingest.replication.ReplicaSetPlanner;
import org.australis.ingest.streams.StreamMethods.FenceRequest;
import org.australis.ingest.streams.StreamMethods.FenceResult;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.source.Term;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.CallerCheck;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds streams to a table, at boundaries that no consumer can have passed. A stream exists once the catalog lists it, and
 * only then does its primary log it. If a query reads the table, that transaction resolves a fence, which has limited
 * the stable output of every query that matches a new stream. See docs/ingest.md#streams.
 */
public final class StreamCreator {
    private static final Logger LOG = LoggerFactory.getLogger(StreamCreator.class);
    private static final int MAX_ATTEMPT_COUNT = 10;

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final RegionTopology topology;
    private final PartitionCaller caller;
    private final CallerCheck callerCheck;
    private final String tableName;
    private final List<NewStream> streams;
    private final CompletableFuture<List<TableEntry.Stream>> result = new CompletableFuture<>();
    /** The newest fence that this statement has requested in each table. */
    private final Map<String, Long> fenceVersionsByTable = new TreeMap<>();

    private int attemptCount;

    private StreamCreator(
            Endpoint endpoint,
            Catalog catalog,
            RegionTopology topology,
            String tableName,
            List<NewStream> streams,
            CallerCheck callerCheck) {
        this.callerCheck = callerCheck;
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.topology = topology;
        this.caller = new PartitionCaller(endpoint, catalog);
        this.tableName = tableName;
        this.streams = streams;
    }

    /** Completes when the catalog lists the streams. The primaries then add them to their logs, where they have not. */
    public static CompletableFuture<List<TableEntry.Stream>> createStreams(
            Endpoint endpoint,
            Catalog catalog,
            RegionTopology topology,
            String table,
            List<NewStream> streams,
            CallerCheck callerCheck) {
        StreamCreator creator = new StreamCreator(endpoint, catalog, topology, table, streams, callerCheck);
        creator.runAttempt();
        return creator.result.whenComplete((_, _) -> creator.resolveRemainingFences());
    }

    /** An attempt that yields no streams has met a concurrent change of the catalog, or needs a disk whose test sync is pending. */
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

        StreamDefinitions.checkStreamCount(snapshot, streams.size());
        StreamDefinitions.checkNewStreams(endpoint.config(), table, streams);
        return callerCheck
                .requireWaiting()
                .thenCompose(_ -> planPartitions(snapshot))
                .thenCompose(partitions -> partitions.isPresent()
                        ? createInPartitions(snapshot, table, partitions.get())
                        : CompletableFuture.completedFuture(List.of()));
    }

    private CompletableFuture<List<TableEntry.Stream>> createInPartitions(
            CatalogSnapshot snapshot, TableEntry table, List<PartitionEntry> newPartitions) {
        return TableReaders.listQueries(snapshot, tableName).isEmpty()
                ? createWithoutReaders(snapshot, table, newPartitions)
                : endpoint.scheduler()
                        .offload(() -> TableReaders.find(snapshot, tableName, streams))
                        .thenCompose(readers -> createAtFence(snapshot, readers, newPartitions));
    }

    /** A first pass only probes, so that no fence stays open while the statement waits for a partition that does not answer. */
    private CompletableFuture<List<TableEntry.Stream>> createAtFence(
            CatalogSnapshot snapshot, TableReaders readers, List<PartitionEntry> newPartitions) {
        FencedAttempt attempt = new FencedAttempt(snapshot, readers, newPartitions);
        return attempt.findConstraint(StreamMethods.PROBE_FENCE)
                .thenCompose(_ -> attempt.findConstraint(StreamMethods.FENCE))
                .thenCompose(attempt::resolveFences);
    }

    /** Returns the latest event time of the table's partitions that answer. */
    private CompletableFuture<Long> fetchLatestTime(CatalogSnapshot snapshot) {
        return caller.describePartitions(
                        PartitionCaller.listPartitions(snapshot, tableName),
                        false,
                        endpoint.timeouts().sessionTimeoutNanos())
                .thenApply(descriptions -> SiteTimes.resolveLatest(descriptions.stream()
                        .map(StreamMethods.Description::latest)
                        .toList()));
    }

    private CompletableFuture<List<TableEntry.Stream>> createWithoutReaders(
            CatalogSnapshot snapshot, TableEntry table, List<PartitionEntry> newPartitions) {
        return fetchLatestTime(snapshot).thenCompose(latestTime -> {
            List<TableEntry.Stream> created =
                    resolveStreams(Timestamps.BEGINNING, latestTime, table.membershipVersion());
            Transaction transaction = StreamDefinitions.createTableUpdate(
                    snapshot, table, table.membershipVersion(), StreamDefinitions.mergeStreams(table, created));
            return submitCreation(snapshot, transaction, newPartitions, created);
        });
    }

    /** Fences more partitions until every matching query is limited, or is known to have ended. */
    private final class FencedAttempt {
        private final CatalogSnapshot snapshot;
        private final TableEntry table;
        private final TableReaders readers;
        private final List<PartitionEntry> newPartitions;
        private final Map<String, TableFence> fencesByTable = new TreeMap<>();

        /** The result of {@link #fetchLatestTime}, once the home partition has not sufficed. */
        private @Nullable CompletableFuture<Long> tableLatestTime;

        FencedAttempt(CatalogSnapshot snapshot, TableReaders readers, List<PartitionEntry> newPartitions) {
            this.snapshot = snapshot;
            this.readers = readers;
            this.newPartitions = newPartitions;
            table = snapshot.get(TableEntry.KIND, tableName);
        }

        /** The partition of the new streams suffices if every matching scan reads an unclosed stream in it. */
        CompletableFuture<TableReaders.Constraint> findConstraint(RpcMethod<FenceRequest, FenceResult> method) {
            fencesByTable.clear();
            String region = streams.getFirst().region();
            PartitionEntry home = snapshot.find(PartitionEntry.KIND, new PartitionId(tableName, region).toString());
            if (home == null
                    || streams.stream().anyMatch(stream -> !stream.region().equals(region))
                    || readers.addsRegion()) {
                return fenceReadPartitions(method);
            }
            return requestFences(method, Set.of(tableName), List.of(home)).thenCompose(constraint -> {
                long minStart = Math.max(
                        constraint.minStart(),
                        getFence().findOutputLimit(table.streams()).orElse(Timestamps.END));
                // Streams that are closed or far ahead give no useful start, and other regions may allow an earlier
                // one.
                return constraint.unlimitedQueries().isEmpty() && !getFence().isImplausible(minStart)
                        ? CompletableFuture.completedFuture(new TableReaders.Constraint(minStart, List.of()))
                        : fenceReadPartitions(method);
            });
        }

        private CompletableFuture<TableReaders.Constraint> fenceReadPartitions(
                RpcMethod<FenceRequest, FenceResult> method) {
            if (tableLatestTime == null) {
                tableLatestTime = fetchLatestTime(snapshot);
            }
            // A query retains no rows in a partition until it reads a stream there.
            long trimLimit = TrimLimitEntry.findLimit(snapshot, tableName);
            return tableLatestTime.thenCombine(
                    fenceTables(method, Set.of(tableName)),
                    (latestTime, constraint) -> new TableReaders.Constraint(
                            LongStream.of(latestTime, getFence().resolveLatestTime(), trimLimit)
                                    .reduce(constraint.minStart(), Math::max),
                            constraint.unlimitedQueries()));
        }

        /** Fences the partitions of {@code names} that a matching query reads or that get a new stream. */
        private CompletableFuture<TableReaders.Constraint> fenceTables(
                RpcMethod<FenceRequest, FenceResult> method, Set<String> names) {
            Set<PartitionId> ids = new HashSet<>(readers.listPartitions());
            streams.forEach(stream -> ids.add(new PartitionId(tableName, stream.region())));
            List<PartitionEntry> partitions = snapshot.list(PartitionEntry.KIND).stream()
                    .filter(entry -> names.contains(entry.id().table()) && ids.contains(entry.id()))
                    .toList();
            return requestFences(method, names, partitions).thenCompose(constraint -> {
                Set<String> otherTables = constraint.unlimitedQueries().stream()
                        .flatMap(query -> query.plan().scans().stream())
                        .map(QueryPlan.Scan::table)
                        .filter(name -> !fencesByTable.containsKey(name))
                        .collect(Collectors.toSet());
                return otherTables.isEmpty()
                        ? CompletableFuture.completedFuture(constraint)
                        : fenceTables(method, otherTables);
            });
        }

        CompletableFuture<List<TableEntry.Stream>> resolveFences(TableReaders.Constraint constraint) {
            Transaction transaction = Transaction.create();
            if (tableLatestTime != null) {
                transaction.requireUnchanged(snapshot, TrimLimitEntry.KIND, tableName);
            }
            long version = table.membershipVersion() + 1;
            List<TableEntry.Stream> existing =
                    StreamDefinitions.mergeStreams(table, getFence().listStreamsWithRows());
            StreamDefinitions.checkNewStreams(
                    endpoint.config(), new TableEntry(table.definition(), version, existing), streams);
            List<TableEntry.Stream> created =
                    resolveStreams(constraint.minStart(), getFence().resolveLatestTime(), version);
            for (String name : fencesByTable.keySet()) {
                TableEntry fenced = snapshot.get(TableEntry.KIND, name);
                List<TableEntry.Stream> nextStreams = name.equals(tableName)
                        ? Stream.concat(existing.stream(), created.stream()).toList()
                        : fenced.streams();
                transaction.requireUnchanged(snapshot, TableEntry.KIND, name);
                transaction.put(
                        TableEntry.KIND,
                        name,
                        new TableEntry(fenced.definition(), fenced.membershipVersion() + 1, nextStreams));
            }
            readers.listAwaitedTables().forEach(name -> transaction.requireUnchanged(snapshot, TableEntry.KIND, name));
            readers.putEventStreamMarks(snapshot, transaction);
            for (QueryEntry query : constraint.unlimitedQueries()) {
                transaction.requireUnchanged(snapshot, QueryEntry.KIND, query.name());
                transaction.put(QueryEntry.KIND, query.name(), readers.markEnded(snapshot, query, fencesByTable));
            }
            return submitCreation(snapshot, transaction, newPartitions, created);
        }

        private CompletableFuture<TableReaders.Constraint> requestFences(
                RpcMethod<FenceRequest, FenceResult> method, Set<String> names, List<PartitionEntry> partitions) {
            if (method.equals(StreamMethods.FENCE)) {
                names.forEach(name -> fenceVersionsByTable.put(
                        name, snapshot.get(TableEntry.KIND, name).membershipVersion() + 1));
            }
            return caller.requestFences(method, snapshot, partitions, PartitionCaller.COMMIT_TIMEOUT_NANOS)
                    .thenCompose(fences -> {
                        names.forEach(
                                name -> fencesByTable.put(name, fences.getOrDefault(name, new TableFence(List.of()))));
                        return endpoint.scheduler().offload(() -> readers.computeConstraint(fencesByTable));
                    });
        }

        private TableFence getFence() {
            return Objects.requireNonNull(fencesByTable.get(tableName));
        }
    }

    /** Resolves the fences of failed attempts without new streams. If that fails, the primaries do so after a timeout. */
    private void resolveRemainingFences() {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        fenceVersionsByTable.forEach((name, version) -> {
            TableEntry table = snapshot.find(TableEntry.KIND, name);
            if (table != null && table.membershipVersion() < version) {
                Futures.addCallbacks(
                        catalog.submit(StreamDefinitions.createTableUpdate(snapshot, table, version, table.streams())),
                        _ -> {},
                        cause ->
                                LOG.warn("Cannot resolve fence {} of table {}: {}", version, name, cause.getMessage()));
            }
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
    private CompletableFuture<Optional<List<PartitionEntry>>> planPartitions(CatalogSnapshot snapshot) {
        ReplicaSetPlanner planner = new ReplicaSetPlanner(endpoint.config(), topology, snapshot, tableName);
        List<PartitionId> ids = streams.stream()
                .map(stream -> new PartitionId(tableName, stream.region()))
                .distinct()
                .filter(id -> snapshot.find(PartitionEntry.KIND, id.toString()) == null)
                .toList();
        if (ids.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.of(List.of()));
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
                    statuses.values().removeIf(Probes.Status::diskFull);
                    return planWithWorkingDisks(snapshot, ids, statuses);
                });
    }

    /**
     * A disk that fails the test may be merely slow. Several are used if the others give no sets of the full size. If a set needs
     * the only such disk, the result is empty, and the next attempt tests it again.
     */
    private Optional<List<PartitionEntry>> planWithWorkingDisks(
            CatalogSnapshot snapshot, List<PartitionId> ids, Map<String, Probes.Status> statuses) {
        List<PartitionEntry> fullSets = planSets(snapshot, ids, statuses);
        List<String> stalledNodes = statuses.keySet().stream()
                .filter(node -> Objects.requireNonNull(statuses.get(node)).diskStalled())
                .toList();
        Map<String, Probes.Status> workingStatuses = new TreeMap<>(statuses);
        stalledNodes.forEach(workingStatuses::remove);
        try {
            List<PartitionEntry> workingSets = planSets(snapshot, ids, workingStatuses);
            return Optional.of(
                    stalledNodes.size() <= 1 || countMembers(workingSets) == countMembers(fullSets)
                            ? workingSets
                            : fullSets);
        } catch (AustralisException exception) {
            if (stalledNodes.size() > 1) {
                return Optional.of(fullSets);
            }
            if (attemptCount + 1 < MAX_ATTEMPT_COUNT) {
                return Optional.empty();
            }
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "a new ingest partition of table '" + tableName + "' needs node " + stalledNodes.getFirst()
                            + ", whose disk is stalled",
                    exception);
        }
    }

    private List<PartitionEntry> planSets(
            CatalogSnapshot snapshot, List<PartitionId> ids, Map<String, Probes.Status> statuses) {
        ReplicaSetPlanner planner = new ReplicaSetPlanner(endpoint.config(), topology, snapshot, tableName);
        return ids.stream().map(id -> planner.planFirstEntry(id, statuses)).toList();
    }

    private static int countMembers(List<PartitionEntry> entries) {
        return entries.stream().mapToInt(entry -> entry.members().size()).sum();
    }
}
