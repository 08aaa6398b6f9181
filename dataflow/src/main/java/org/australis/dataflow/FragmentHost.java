package org.australis.dataflow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.catalog.CatalogState;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.placement.MeasuredLoad;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentFailures;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.fallback.FallbackHost;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.head.HeadHost;
import org.australis.dataflow.input.InputService;
import org.australis.dataflow.input.InputStatistics;
import org.australis.dataflow.input.member.InputServer;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.dataflow.replay.ReplayService;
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

    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private final StepResources resources;
    private final MemoryGuard guard;
    private final InputServer inputServer;
    private final InputService input;
    private final ReplayService replay;
    private final HeadHost heads;
    private final FallbackHost fallbackHeads;
    private final ConsumerCheckpoints consumerCheckpoints = new ConsumerCheckpoints();
    private final ReaderLeases readerLeases;
    private final ReplicaPoller poller;
    private final IngestFloors ingestFloors;
    private final FailureRecorder failures;
    private final FrontierCommitter frontiers;
    private final ReplicaServices replicaServices;
    private final FileTransfer fileTransfer;
    private final NavigableMap<Long, DeployedQuery> queries = new TreeMap<>();
    private final Set<FragmentId> assignedFragments = new LinkedHashSet<>();
    private final Map<FragmentId, StageReplica> replicas = new LinkedHashMap<>();
    private CatalogState appliedSnapshot = CatalogState.EMPTY;
    private boolean hasUnknownDirectories;
    private long nextRestartNanos;
    private int scrubCount;
    private long guardRoundCount;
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
        poller = new ReplicaPoller(endpoint.timeouts());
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
                resources.shares(),
                new StateCopyQueue(endpoint.environment()),
                fileTransfer);
        inputServer = new InputServer(endpoint, partitions, this::listTableStreams, this::recordInputCheckpoint);
        input = new InputService(endpoint, catalog);
        replay = new ReplayService(endpoint, input.getCommittedInput(), resources.meter(), queries);
        heads = new HeadHost(endpoint, resources, input, replay);
        fallbackHeads = new FallbackHost(
                endpoint,
                catalog,
                heads,
                input,
                new FallbackHost.Replicas(this::isOverloaded, guard::isStateScarce, this::prepareForScan));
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
        fallbackHeads.start();
        Futures.addCallbacks(
                inputServer.awaitFirstSubscription(), firstScan::complete, firstScan::completeExceptionally);
        LoadMeter meter = new LoadMeter(
                endpoint.environment().clock(),
                resources.shares(),
                Objects.requireNonNullElse(
                        endpoint.config().getNode(endpoint.name()).cores(), scheduler.getCoreCount()));
        endpoint.rpc()
                .register(
                        MeasuredLoad.MEASURE_LOAD,
                        _ -> CompletableFuture.completedFuture(meter.takeLoad(replicas, queries)));
        endpoint.rpc()
                .register(AdminMethods.LEASE_RECORD, lease -> CompletableFuture.completedFuture(leaseRecord(lease)));
        endpoint.rpc()
                .register(
                        OpenSessions.LIST_OPEN_SESSIONS, id -> CompletableFuture.completedFuture(listOpenSessions(id)));
        endpoint.rpc()
                .register(
                        LastUpdate.FIND_LAST_UPDATE,
                        request -> LastUpdate.findUpdate(
                                findReplica(new FragmentId(request.queryId(), request.stage(), 0)),
                                request,
                                scheduler));
        catalog.addListener(_ -> applyCatalog(catalog.getSnapshot()));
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

    public List<ClusterStatus.FallbackStatus> listFallbackStatuses() {
        return fallbackHeads.listStatuses();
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

    void onSubscription(StageReplica replica) {
        poller.markObserved(replica);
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

    /** Visits only the queries that have changed, unless the change is global. */
    private void applyCatalog(CatalogState snapshot) {
        CatalogChange change = CatalogChange.compareStates(appliedSnapshot, snapshot);
        // If this call throws, the next change is global.
        appliedSnapshot = CatalogState.EMPTY;
        applyChange(change, snapshot);
        appliedSnapshot = snapshot;
    }

    private void applyChange(CatalogChange change, CatalogState snapshot) {
        List<FragmentId> previousIds = change.isGlobal()
                ? Stream.concat(replicas.keySet().stream(), assignedFragments.stream())
                        .distinct()
                        .toList()
                : listLocalFragments(change.previousEntries());
        Set<Long> deletedIds = new HashSet<>(
                change.isGlobal()
                        ? queries.keySet()
                        : change.previousEntries().stream().map(QueryEntry::id).toList());
        change.entries().forEach(entry -> deletedIds.remove(entry.id()));
        List<FragmentId> ids = listLocalFragments(change.entries());
        previousIds.forEach(assignedFragments::remove);
        assignedFragments.addAll(ids);
        List<DeployedQuery> changedQueries =
                change.entries().stream().map(this::updateQuery).toList();
        if (queries.keySet().removeAll(deletedIds)) {
            consumerCheckpoints.retainQueries(queries.keySet());
        }
        if (change.isGlobal()) {
            input.applyCatalog(snapshot);
        }
        replay.applyCatalog(snapshot);
        failures.applyCatalog(queries, assignedFragments);
        if (change.isGlobal() || !ids.equals(previousIds)) {
            frontiers.applyAssignments(assignedFragments);
        }
        previousIds.stream().filter(id -> !assignedFragments.contains(id)).forEach(this::deleteReplica);
        if (change.isGlobal() || hasUnknownDirectories) {
            deleteUnassignedDirectories(queries.isEmpty() ? -1 : queries.lastKey());
        }
        ids.stream().map(replicas::get).filter(Objects::nonNull).forEach(StageReplica::applyCatalog);
        startReplicas(ids);
        if (!change.isGlobal()) {
            ingestFloors.lowerFloors(changedQueries, queries);
        } else if (snapshot.getVersion() > 0) {
            ingestFloors.updateFloors(queries);
        }
    }

    private DeployedQuery updateQuery(QueryEntry entry) {
        DeployedQuery query = queries.computeIfAbsent(
                entry.id(), _ -> new DeployedQuery(catalog, entry, endpoint.capacities(), guard::isStateScarce));
        query.update(entry);
        return query;
    }

    private List<FragmentId> listLocalFragments(List<QueryEntry> entries) {
        List<FragmentId> ids = new ArrayList<>();
        for (QueryEntry entry : entries) {
            for (int stage = entry.findFirstHostedStage();
                    stage < entry.stages().size();
                    stage++) {
                List<List<String>> replicasByPartition =
                        entry.stages().get(stage).replicasByPartition();
                for (int partition = 0; partition < replicasByPartition.size(); partition++) {
                    if (replicasByPartition.get(partition).contains(endpoint.name())) {
                        ids.add(new FragmentId(entry.id(), stage, partition));
                    }
                }
            }
        }
        return ids;
    }

    /** A replica that has failed to start may have a directory too. */
    private void deleteReplica(FragmentId id) {
        StageReplica replica = replicas.remove(id);
        if (replica != null) {
            replica.close();
        }
        endpoint.storage().delete(id.toDirectory());
    }

    /** Deletes what was unassigned while the node was down. Query ids ascend, so a larger id may be one not yet known. */
    private void deleteUnassignedDirectories(long maxQueryId) {
        Set<String> assignedDirectories =
                assignedFragments.stream().map(FragmentId::toDirectory).collect(Collectors.toSet());
        hasUnknownDirectories = false;
        for (String name : endpoint.storage().list(FragmentId.ROOT_DIRECTORY)) {
            String directory = FragmentId.ROOT_DIRECTORY + "/" + name;
            if (Long.parseLong(name.substring(0, name.indexOf('-'))) > maxQueryId) {
                hasUnknownDirectories = true;
            } else if (!assignedDirectories.contains(directory)) {
                endpoint.storage().delete(directory);
            }
        }
    }

    /** Starts one replica per turn of the event loop, since restoring one can take many milliseconds. */
    private void startReplicas(Collection<FragmentId> ids) {
        startNextReplica(new ArrayDeque<>(
                ids.stream().filter(id -> findReplica(id) == null).toList()));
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
                poller.markObserved(replica);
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

    private void prepareForScan() {
        startPolling();
        firstScan.complete(null);
    }

    /** A node that has never run a replica needs no frequent timer. */
    private void startPolling() {
        if (!isPolling) {
            isPolling = true;
            nextRestartNanos =
                    endpoint.monotonicNanos() + 4 * endpoint.timeouts().retryIntervalNanos();
            Scheduler scheduler = endpoint.scheduler();
            scheduler.scheduleRepeatedly(endpoint.timeouts().heartbeatIntervalNanos() / 2, this::poll);
            scheduler.scheduleRepeatedly(2 * endpoint.timeouts().heartbeatIntervalNanos(), this::enforceDueQuotas);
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

    /** A check visits every replica. Fast growth causes one at once. */
    private void enforceDueQuotas() {
        if (guardRoundCount++ % poller.computeSlowdownFactor() == 0) {
            guard.enforceQuotas();
        }
    }

    private void poll() {
        long now = endpoint.monotonicNanos();
        poller.runRound(now);
        if (now >= nextRestartNanos) {
            nextRestartNanos = now + 4 * endpoint.timeouts().retryIntervalNanos();
            failures.submitFailures();
            scrubNextReplica();
            startReplicas(assignedFragments);
        }
    }
}
