package org.australis.dataflow;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.placement.MeasuredLoad;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentFailures;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.head.HeadHost;
import org.australis.dataflow.input.InputService;
import org.australis.dataflow.input.InputStatistics;
import org.australis.dataflow.input.member.InputServer;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.dataflow.replay.ReplayService;
import org.australis.dataflow.stage.StageRun;
import org.australis.dataflow.step.ScanErrors;
import org.australis.dataflow.step.StepResources;
import org.australis.dataflow.step.WorkMeter;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.LocalPartitions;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.transport.Endpoint;
import org.australis.transport.file.FileTransfer;
import org.australis.transport.session.Service;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node's stage replicas in line with the catalog, and serves their output. */
public final class FragmentHost {
    private static final Logger LOG = LoggerFactory.getLogger(FragmentHost.class);

    /** More idle replicas than this take turns, since polling thousands of them would saturate the event loop. */
    private static final int MAX_IDLE_POLL_COUNT = 200;

    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private final StepResources resources;
    private final MemoryGuard guard;
    private final InputServer inputServer;
    private final InputService input;
    private final ReplayService replay;
    private final HeadHost heads;
    private final ConsumerCheckpoints consumerCheckpoints = new ConsumerCheckpoints();
    private final ReaderLeases readerLeases;
    private final IngestFloors ingestFloors;
    private final FailureRecorder failures;
    private final FrontierCommitter frontiers;
    private final ReplicaServices replicaServices;
    private final FileTransfer fileTransfer;
    private final Map<Long, DeployedQuery> queries = new TreeMap<>();
    private final Set<FragmentId> assignedFragments = new LinkedHashSet<>();
    private final Map<FragmentId, StageReplica> replicas = new LinkedHashMap<>();
    private long nextRestartNanos;
    private int scrubCount;
    private long pollCount;
    private int idleReplicaCount;
    private boolean isPolling;
    private final CompletableFuture<Void> firstScan = new CompletableFuture<>();

    public FragmentHost(
            Endpoint endpoint,
            ReplicatedCatalog catalog,
            LocalPartitions partitions,
            LostRecordHandler lostRecordHandler) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        readerLeases = new ReaderLeases(endpoint.environment().clock());
        frontiers = new FrontierCommitter(endpoint.environment());
        fileTransfer = new FileTransfer(endpoint);
        failures = new FailureRecorder(endpoint.name(), catalog);
        resources = new StepResources(endpoint.environment());
        guard = new MemoryGuard(endpoint.environment(), replicas.values(), resources.memory());
        replicaServices = new ReplicaServices(
                endpoint,
                failures,
                frontiers,
                lostRecordHandler,
                consumerCheckpoints,
                readerLeases,
                resources.largeOutputSlots(),
                new StateCopyQueue(endpoint.environment()),
                fileTransfer);
        inputServer = new InputServer(endpoint, partitions, this::listTableStreams, this::recordInputCheckpoint);
        input = new InputService(endpoint, catalog);
        replay = new ReplayService(endpoint, input.getCommittedInput(), resources.meter(), queries);
        heads = new HeadHost(endpoint, resources, input, replay);
        ingestFloors = new IngestFloors(endpoint, catalog, partitions, consumerCheckpoints);
    }

    public void start() {
        Scheduler scheduler = endpoint.scheduler();
        endpoint.messenger().listen(Service.FEED, _ -> new FeedSessionHandler(this));
        endpoint.messenger()
                .listen(
                        Service.REPLICA_RECOVERY,
                        _ -> new ReplicaUpload(
                                this,
                                scheduler,
                                replicaServices.stateCopies(),
                                fileTransfer,
                                endpoint.capacities().blockBytes()));
        fileTransfer.start();
        inputServer.start();
        replay.start();
        Futures.addCallbacks(
                inputServer.awaitFirstSubscription(), firstScan::complete, firstScan::completeExceptionally);
        LoadMeter meter = new LoadMeter(endpoint.environment().clock());
        endpoint.rpc()
                .register(
                        MeasuredLoad.MEASURE_LOAD,
                        _ -> CompletableFuture.completedFuture(meter.takeLoad(replicas, queries)));
        endpoint.rpc()
                .register(AdminMethods.LEASE_RECORD, lease -> CompletableFuture.completedFuture(leaseRecord(lease)));
        endpoint.rpc()
                .register(
                        OpenSessions.LIST_OPEN_SESSIONS, id -> CompletableFuture.completedFuture(listOpenSessions(id)));
        catalog.addListener(this::applyCatalog);
        applyCatalog(catalog.getSnapshot());
        frontiers.synchronizeCatalog(catalog);
        DigestExchange digests = new DigestExchange(endpoint, replicas);

        FailedReplicaReporter failedReplicas = new FailedReplicaReporter(endpoint, consumerCheckpoints);
        scheduler.scheduleRepeatedly(CheckpointWriter.PERIOD_NANOS / 2, () -> {
            digests.sendReports();
            failedReplicas.sendReports(replicas.keySet(), queries, catalog.getSnapshot());
            replicas.values().forEach(StageReplica::repeatCheckpointReport);
            ingestFloors.shareReports();
            ingestFloors.updateFloors(queries);
        });
    }

    /** Completes when this node first sends or reads table rows, which is where the large flows of rows are. */
    public CompletableFuture<Void> awaitFirstScan() {
        return firstScan;
    }

    public List<ClusterStatus.FragmentStatus> listStatuses() {
        return replicas.values().stream()
                .filter(replica -> !replica.isClosed())
                .map(StageReplica::getStatus)
                .toList();
    }

    public List<ScanErrors> listScanErrors() {
        // All partitions of a stage run the same scans.
        return replicas.entrySet().stream()
                .filter(replica -> replica.getKey().partition() == 0)
                .map(replica -> new ScanErrors(
                        new ScanErrors.Source(
                                replica.getKey().queryId(), replica.getKey().stage(), ""),
                        replica.getValue().getOutput().getScanErrorCount()))
                .filter(errors -> errors.count() > 0)
                .toList();
    }

    public InputStatistics getInputStatistics() {
        return input.getStatistics();
    }

    public FileTransfer getFileTransfer() {
        return fileTransfer;
    }

    public WorkMeter getWorkMeter() {
        return resources.meter();
    }

    /** Returns whether the live output of some replica is late for lack of processing time on this node. */
    public boolean isOverloaded() {
        return replicas.values().stream().anyMatch(StageReplica::isOverloaded);
    }

    @Nullable
    StageReplica findReplica(FragmentId id) {
        StageReplica replica = replicas.get(id);
        return replica == null || replica.isClosed() ? null : replica;
    }

    /** Returns null if this node has no replica that produces {@code feed}. */
    @Nullable
    StageReplica findProducer(FeedId feed) {
        DeployedQuery query = queries.get(feed.queryId());
        if (query == null) {
            return null;
        }
        query.checkFeed(feed);
        return findReplica(new FragmentId(feed.queryId(), feed.stage(), feed.partition()));
    }

    boolean isQueryOutput(FeedId feed) {
        DeployedQuery query = queries.get(feed.queryId());
        return query != null && feed.stage() == query.getEntry().stages().size() - 1 && feed.consumerPartition() == 0;
    }

    void recordConsumerCheckpoint(FeedId feed, String consumerNode, long time) {
        DeployedQuery query = queries.get(feed.queryId());
        if (query != null) {
            int stage = query.findConsumerStage(new QueryPlan.StageInput(false, feed.stage()));
            FragmentId consumer = new FragmentId(feed.queryId(), stage, feed.consumerPartition());
            consumerCheckpoints.recordDirectReport(new ConsumerCheckpoints.Replica(consumer, consumerNode), time);
        }
    }

    private void recordInputCheckpoint(String consumerNode, InputRequest.CheckpointReport report) {
        if (queries.containsKey(report.queryId())) {
            FragmentId consumer = new FragmentId(report.queryId(), report.stage(), report.partition());
            consumerCheckpoints.recordDirectReport(
                    new ConsumerCheckpoints.Replica(consumer, consumerNode), report.time());
        }
    }

    private List<TableEntry.Stream> listTableStreams(String tableName) {
        TableEntry table = catalog.getSnapshot().find(TableEntry.KIND, tableName);
        return table == null ? List.of() : table.streams();
    }

    private OpenSessions listOpenSessions(long queryId) {
        return new OpenSessions(replicas.entrySet().stream()
                .filter(entry ->
                        entry.getKey().queryId() == queryId && !entry.getValue().isClosed())
                .map(entry -> entry.getValue().getOpenSessions())
                .toList());
    }

    private boolean leaseRecord(AdminMethods.RecordLease lease) {
        DeployedQuery query = queries.get(lease.queryId());
        boolean mayHaveRetention = query == null || query.getEntry().retentionNanos() != Timestamps.END;
        if (mayHaveRetention) {
            readerLeases.renewLease(lease);
        }
        return mayHaveRetention;
    }

    private void applyCatalog(CatalogSnapshot snapshot) {
        Set<Long> queryIds = new HashSet<>();
        assignedFragments.clear();
        for (QueryEntry entry : snapshot.list(QueryEntry.KIND)) {
            queryIds.add(entry.id());
            DeployedQuery query = queries.computeIfAbsent(
                    entry.id(), _ -> new DeployedQuery(catalog, entry, endpoint.capacities(), guard::isStateScarce));
            query.update(entry);
            collectAssignments(query);
        }
        queries.keySet().retainAll(queryIds);
        input.applyCatalog(snapshot);
        replay.applyCatalog(snapshot);
        consumerCheckpoints.retainQueries(queryIds);
        failures.applyCatalog(queries, assignedFragments);
        frontiers.applyAssignments(assignedFragments);
        for (FragmentId id : List.copyOf(replicas.keySet())) {
            if (!assignedFragments.contains(id)) {
                Objects.requireNonNull(replicas.remove(id)).close();
                endpoint.storage().delete(id.toDirectory());
            }
        }
        deleteUnassignedDirectories(
                queryIds.stream().mapToLong(Long::longValue).max().orElse(-1));
        replicas.values().forEach(StageReplica::applyCatalog);
        startReplicas();
        if (snapshot.getVersion() > 0) {
            ingestFloors.updateFloors(queries);
        }
    }

    private void collectAssignments(DeployedQuery query) {
        QueryEntry entry = query.getEntry();
        for (int stage = query.findFirstHostedStage(); stage < entry.stages().size(); stage++) {
            List<List<String>> replicasByPartition = entry.stages().get(stage).replicasByPartition();
            for (int partition = 0; partition < replicasByPartition.size(); partition++) {
                if (replicasByPartition.get(partition).contains(endpoint.name())) {
                    assignedFragments.add(new FragmentId(entry.id(), stage, partition));
                }
            }
        }
    }

    /** Deletes what was unassigned while the node was down. Query ids ascend, so a larger id may be one not yet known. */
    private void deleteUnassignedDirectories(long maxQueryId) {
        Set<String> assignedDirectories =
                assignedFragments.stream().map(FragmentId::toDirectory).collect(Collectors.toSet());
        for (String name : endpoint.storage().list(FragmentId.ROOT_DIRECTORY)) {
            String directory = FragmentId.ROOT_DIRECTORY + "/" + name;
            if (!assignedDirectories.contains(directory)
                    && Long.parseLong(name.substring(0, name.indexOf('-'))) <= maxQueryId) {
                endpoint.storage().delete(directory);
            }
        }
    }

    /** Starts one replica per turn of the event loop, since restoring one can take many milliseconds. */
    private void startReplicas() {
        nextRestartNanos = endpoint.monotonicNanos() + 4 * endpoint.timeouts().retryIntervalNanos();
        startNextReplica(new ArrayDeque<>(
                assignedFragments.stream().filter(id -> findReplica(id) == null).toList()));
    }

    private void startNextReplica(ArrayDeque<FragmentId> pendingIds) {
        FragmentId id = pendingIds.poll();
        if (id == null) {
            return;
        }
        startPolling();
        endpoint.scheduler().schedule(0, () -> startNextReplica(pendingIds));
        if (assignedFragments.contains(id) && findReplica(id) == null) {
            try {
                DeployedQuery query = Objects.requireNonNull(queries.get(id.queryId()));
                StageReplica replica = new StageReplica(replicaServices, heads.createRuntime(query, id), query, id);
                replicas.put(id, replica);
                if (id.stage() == 0) {
                    firstScan.complete(null);
                }
                replica.applyCatalog();
            } catch (RuntimeException exception) {
                onStartFailure(id, exception);
            }
        }
    }

    /** Each failed start is repeated, since even a stopped replica serves its record. */
    private void onStartFailure(FragmentId id, RuntimeException error) {
        DeployedQuery query = Objects.requireNonNull(queries.get(id.queryId()));
        if (!FragmentFailures.isPermanent(error)) {
            LOG.warn("Cannot start a replica of {}: {}", id, error.getMessage());
        } else if (query.isRunning() && failures.findFailure(query, id) == null) {
            String reason = FragmentFailures.report(query.getEntry().name(), error);
            failures.recordFailure(
                    id, FailureEntry.Cause.ERROR, reason, Timestamps.BEGINNING, false, Timestamps.BEGINNING);
        }
    }

    /** A node that has never run a replica needs no frequent timer. */
    private void startPolling() {
        if (!isPolling) {
            isPolling = true;
            Scheduler scheduler = endpoint.scheduler();
            scheduler.scheduleRepeatedly(endpoint.timeouts().heartbeatIntervalNanos() / 2, this::poll);
            scheduler.scheduleRepeatedly(2 * endpoint.timeouts().heartbeatIntervalNanos(), guard::enforceQuotas);
            resources.memory().setOverflowListener(() -> scheduler.execute(guard::enforceQuotas));
        }
    }

    /** One replica per period, so that the scrub's load on the disk does not grow with the number of queries. */
    private void scrubNextReplica() {
        replicas.values().stream()
                .skip(Math.floorMod(scrubCount++, Math.max(1, replicas.size())))
                .findFirst()
                .filter(replica -> !replica.isClosed())
                .ifPresent(StageReplica::scrubOutput);
    }

    /** Returns whether a replica has stopped, or has already announced that no input reaches it. */
    private boolean isIdle(StageReplica replica, long now) {
        StageRun run = replica.findRun();
        return run == null
                || (replica.getOutput().isStalled()
                        && run.findInputOriginNanos()
                                < now - endpoint.timeouts().sessionTimeoutNanos());
    }

    private void poll() {
        long now = endpoint.monotonicNanos();
        int stride = Math.max(1, Math.ceilDiv(idleReplicaCount, MAX_IDLE_POLL_COUNT));
        pollCount++;
        idleReplicaCount = 0;
        for (StageReplica replica : replicas.values()) {
            if (!replica.isClosed() && (!isIdle(replica, now) || (pollCount + idleReplicaCount++) % stride == 0)) {
                try {
                    replica.poll(now);
                } catch (UncheckedIOException | AustralisException exception) {
                    replica.onFailure(exception);
                }
            }
        }
        if (now >= nextRestartNanos) {
            failures.submitFailures();
            scrubNextReplica();
            startReplicas();
        }
    }
}
