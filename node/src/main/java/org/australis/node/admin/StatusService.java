package org.australis.node.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.placement.NodeProbe;
import org.australis.catalog.placement.RegionTopology;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.FragmentHost;
import org.australis.dataflow.step.ScanErrors;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.StreamAdministration;
import org.australis.ingest.replication.DiskProbe;
import org.australis.ingest.store.DiskSpace;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.AdminMethods.NameRequest;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.admin.ClusterStatus.NodeStatus;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.australis.protocol.security.Permission;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** Serves GET_STATUS by asking every node, so it shows what is reachable from this side of a split. */
public final class StatusService {
    private static final RpcMethod<ReportRequest, NodeReport> GET_NODE_REPORT =
            new RpcMethod<>("get_node_report", ReportRequest.class, NodeReport.class, Permission.ANY_NODE);

    private static final long OVERLOAD_DELAY_NANOS = 200 * Timestamps.MILLISECOND;
    private static final long REFRESH_DELAY_NANOS = 250 * Timestamps.MILLISECOND;
    /** Leaves time for one more report after a silent node's has timed out. */
    private static final long REFRESH_TIMEOUT_NANOS = NodeProbe.TIMEOUT_NANOS + Timestamps.SECOND;

    /** {@code queryId} selects the fragments of one query, or is 0 for all. */
    record ReportRequest(long queryId) {}

    record NodeReport(
            boolean ready,
            long heapUsedBytes,
            boolean diskLow,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            String diskProblem,

            boolean overloaded,
            String catalogProblem,
            ClusterStatus.@Nullable DiskStatus disk,
            List<PartitionId> unrepairedPartitions,
            List<ScanErrors> scanErrors,
            List<ClusterStatus.FallbackStatus> fallbackHeads,
            List<FragmentStatus> fragments) {}

    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private final StreamAdministration streams;
    private final FragmentHost fragmentHost;
    private final Supplier<List<PartitionId>> unrepairedPartitions;

    private final LongSupplier heapUsedBytes;
    private final Supplier<String> diskProblem;
    private final Supplier<ClusterStatus.DiskStatus> diskStatus;
    private final Supplier<String> catalogProblem;

    public StatusService(
            Endpoint endpoint,
            ReplicatedCatalog catalog,
            StreamAdministration streams,
            FragmentHost fragmentHost,
            Supplier<List<PartitionId>> unrepairedPartitions,
            LongSupplier heapUsedBytes,
            Supplier<String> diskProblem,
            Supplier<ClusterStatus.DiskStatus> diskStatus,
            Supplier<String> catalogProblem) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.streams = streams;
        this.fragmentHost = fragmentHost;
        this.unrepairedPartitions = unrepairedPartitions;

        this.heapUsedBytes = heapUsedBytes;
        this.diskProblem = diskProblem;
        this.diskStatus = diskStatus;
        this.catalogProblem = catalogProblem;
    }

    public void start() {
        endpoint.rpc()
                .registerWithCaller(
                        GET_NODE_REPORT,
                        (caller, request) -> probeOverload()
                                .thenApply(overloaded -> createReport(request, overloaded, caller.isForeign())));
        endpoint.rpc()
                .register(
                        AdminMethods.PING,
                        _ -> CompletableFuture.completedFuture(new AdminMethods.PingResponse(
                                catalog.isAvailable(), !diskProblem.get().isEmpty())));
        ListingAdmission admission = new ListingAdmission(catalog, endpoint.heap(), "the status requests");
        endpoint.rpc().register(AdminMethods.GET_STATUS, request -> admission.runRequest(() -> getStatus(request)));
    }

    /** Returns the fragment replicas of one node. */
    public CompletableFuture<List<FragmentStatus>> fetchFragmentStatuses(String node) {

        return endpoint.rpc()
                .call(node, GET_NODE_REPORT, new ReportRequest(0), NodeProbe.TIMEOUT_NANOS)
                .thenApply(NodeReport::fragments);
    }

    /** Completes with whether a new computation waits for longer than {@link #OVERLOAD_DELAY_NANOS}, or steps on workers are late. */
    private CompletableFuture<Boolean> probeOverload() {
        CompletableFuture<Boolean> overloaded = new CompletableFuture<>();
        Scheduler.Timer timer = endpoint.scheduler().schedule(OVERLOAD_DELAY_NANOS, () -> overloaded.complete(true));
        endpoint.scheduler().executeComputation(Timestamps.SECOND, () -> {
            timer.cancel();
            overloaded.complete(fragmentHost.isOverloaded());
        });
        return overloaded;
    }

    /** The copies and replicas of this node mean nothing to a foreign one. */
    private NodeReport createReport(ReportRequest request, boolean overloaded, boolean isCallerForeign) {
        return new NodeReport(
                catalog.getSnapshot().getVersion() > 0
                        && catalog.getDivergence().isEmpty(),
                heapUsedBytes.getAsLong(),
                DiskSpace.measure(endpoint.storage()) != DiskSpace.AMPLE,
                diskProblem.get(),
                overloaded,
                catalogProblem.get(),
                isCallerForeign ? null : diskStatus.get(),
                isCallerForeign ? List.of() : unrepairedPartitions.get(),
                isCallerForeign ? List.of() : fragmentHost.listScanErrors(),
                isCallerForeign ? List.of() : fragmentHost.listFallbackStatuses(),
                isCallerForeign
                        ? List.of()
                        : fragmentHost.listStatuses().stream()
                                .filter(fragment -> request.queryId() == 0 || fragment.queryId() == request.queryId())
                                .toList());
    }

    private CompletableFuture<ClusterStatus> getStatus(NameRequest request) {
        String name = request.name().toLowerCase(Locale.ROOT);
        if (name.isEmpty()) {
            return catalog.trySynchronize()
                    .thenCompose(snapshot -> collectStatus(
                            snapshot,
                            0,
                            snapshot.list(QueryEntry.KIND).stream()
                                    .filter(query -> !query.dropped())
                                    .toList(),
                            snapshot.list(TableEntry.KIND).stream()
                                    .map(table -> table.definition().name())
                                    .toList()));
        }
        return CatalogLookup.readSnapshotWith(catalog, QueryEntry.KIND, name).thenCompose(snapshot -> {
            QueryEntry query = snapshot.get(QueryEntry.KIND, name);
            return collectStatus(
                    snapshot,
                    query.listVersions(snapshot).size() == 1 ? query.id() : 0,
                    List.of(query),
                    query.listProducers(snapshot).stream()
                            .filter(version -> version.id() == query.id() || !version.dropped())
                            .flatMap(version -> version.plan().scans().stream())
                            .map(QueryPlan.Scan::table)
                            .distinct()
                            .toList());
        });
    }

    private CompletableFuture<ClusterStatus> collectStatus(
            CatalogSnapshot snapshot, long queryId, List<QueryEntry> queries, List<String> tables) {
        long deadlineNanos = endpoint.monotonicNanos() + REFRESH_TIMEOUT_NANOS;
        Map<Long, List<FragmentStatus>> fragmentsByQuery = new LinkedHashMap<>();
        List<ScanErrors> scanErrors = new ArrayList<>();
        List<ClusterStatus.FallbackStatus> fallbackHeads = new ArrayList<>();
        Map<PartitionId, Set<String>> unrepairedHolders = new HashMap<>();
        CompletableFuture<List<NodeStatus>> nodes = Futures.collectAll(endpoint.config().nodes().stream()
                .map(node -> endpoint.rpc()
                        .call(node.name(), GET_NODE_REPORT, new ReportRequest(queryId), NodeProbe.TIMEOUT_NANOS)
                        .handle((report, error) -> {
                            if (error != null) {
                                return new NodeStatus(
                                        node.name(),
                                        node.region(),
                                        node.url(),
                                        false,
                                        false,
                                        0,
                                        false,
                                        "",
                                        false,
                                        "",
                                        null);
                            }
                            addFragments(fragmentsByQuery, report);
                            scanErrors.addAll(report.scanErrors());
                            fallbackHeads.addAll(report.fallbackHeads());
                            report.unrepairedPartitions()
                                    .forEach(id -> unrepairedHolders
                                            .computeIfAbsent(id, _ -> new TreeSet<>())
                                            .add(node.name()));
                            return new NodeStatus(
                                    node.name(),
                                    node.region(),
                                    node.url(),
                                    true,
                                    report.ready(),
                                    report.heapUsedBytes(),
                                    report.diskLow(),
                                    report.diskProblem(),
                                    report.overloaded(),
                                    report.catalogProblem(),
                                    report.disk());
                        }))
                .toList());
        CompletableFuture<List<StreamAdministration.TableStatus>> streamsByTable = Futures.collectAll(tables.stream()
                .filter(table -> !snapshot.get(TableEntry.KIND, table).streams().isEmpty())
                .map(streams::fetchTableStatus)
                .toList());
        return nodes.thenCompose(nodeStatuses -> streamsByTable.thenCompose(tableStatuses -> {
            List<StreamStatus> streamStatuses = tableStatuses.stream()
                    .flatMap(table -> table.streams().stream())
                    .toList();
            // Without the catalog, an evicted member may have answered.
            ConfirmedFrontiers confirmedFrontiers = new ConfirmedFrontiers(tableStatuses.stream()
                    .filter(_ -> catalog.isAvailable())
                    .flatMap(table -> table.confirmedStreams().stream())
                    .collect(Collectors.toMap(
                            stream -> List.of(stream.table(), stream.region(), stream.name()),
                            StreamStatus::committedFrontier,
                            Math::max)));
            Set<String> reachableNodes = nodeStatuses.stream()
                    .filter(node -> node.reachable() && catalog.isAvailable())
                    .map(NodeStatus::name)
                    .collect(Collectors.toSet());
            Function<QueryEntry, RecordFrontier> frontierFinder = query -> RecordFrontier.computeFrontier(
                    snapshot,
                    query.listProducers(snapshot),
                    listFragments(fragmentsByQuery, query.listProducers(snapshot)),
                    confirmedFrontiers,
                    reachableNodes);
            return refreshLiveReplicas(queryId, queries, fragmentsByQuery, frontierFinder, deadlineNanos)
                    .thenApply(_ -> {
                        BlockerDiagnosis diagnosis = new BlockerDiagnosis(
                                snapshot,
                                nodeStatuses,
                                streamStatuses,
                                fragmentsByQuery.values().stream()
                                        .flatMap(List::stream)
                                        .toList(),
                                unrepairedHolders);
                        RegionTopology topology = new RegionTopology(endpoint.config(), catalog);
                        boolean isCatalogAvailable = catalog.isAvailable() && !lacksSyncingMajority(nodeStatuses);
                        return new ClusterStatus(
                                isCatalogAvailable && topology.isMeasured(),
                                isCatalogAvailable,
                                catalog.describeRestoreHold(),
                                nodeStatuses,
                                listLinks(topology),
                                streamStatuses,
                                queries.stream()
                                        .map(query -> QuerySummary.summarizeQuery(
                                                query.listProducers(snapshot),
                                                listFragments(fragmentsByQuery, query.listProducers(snapshot)),
                                                fallbackHeads,
                                                frontierFinder.apply(query),
                                                scanErrors,
                                                diagnosis,
                                                PlanCheckEntry.findProblem(snapshot, query)))
                                        .toList());
                    });
        }));
    }

    /**
     * While a replica is silent or recovering, only one that has reached the confirmed input proves the end of a record. Under live input each trails
     * it, so this replaces their statuses in {@code fragmentsByQuery} by later ones, until they have reached it or {@code deadlineNanos} is near.
     */
    private CompletableFuture<Boolean> refreshLiveReplicas(
            long queryId,
            List<QueryEntry> queries,
            Map<Long, List<FragmentStatus>> fragmentsByQuery,
            Function<QueryEntry, RecordFrontier> frontierFinder,
            long deadlineNanos) {
        long timeoutNanos = deadlineNanos - endpoint.monotonicNanos() - REFRESH_DELAY_NANOS;
        List<String> nodes = queries.stream()
                .map(frontierFinder)
                .filter(frontier -> !frontier.isKnown())
                .flatMap(frontier -> frontier.liveNodes().stream())
                .distinct()
                .toList();
        if (nodes.isEmpty() || timeoutNanos <= 0) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> delay = new CompletableFuture<>();
        endpoint.scheduler().schedule(REFRESH_DELAY_NANOS, () -> delay.complete(true));
        return delay.thenCompose(_ -> Futures.collectAll(nodes.stream()
                        .map(node -> endpoint.rpc()
                                .call(node, GET_NODE_REPORT, new ReportRequest(queryId), timeoutNanos)
                                .thenApply(report -> {
                                    fragmentsByQuery
                                            .values()
                                            .forEach(fragments -> fragments.removeIf(
                                                    fragment -> fragment.node().equals(node)));
                                    addFragments(fragmentsByQuery, report);
                                    return true;
                                })
                                .exceptionally(_ -> false))
                        .toList()))
                .thenCompose(
                        _ -> refreshLiveReplicas(queryId, queries, fragmentsByQuery, frontierFinder, deadlineNanos));
    }

    /** A leader keeps its role while a voter whose disk is stalled answers it, but that voter counts in no commit. */
    private boolean lacksSyncingMajority(List<NodeStatus> nodes) {
        List<String> voters = endpoint.config().catalogVoters();
        List<NodeStatus> reachableVoters = nodes.stream()
                .filter(node -> node.reachable() && voters.contains(node.name()))
                .toList();
        long stalledCount = reachableVoters.stream()
                .filter(node -> node.diskProblem().equals(DiskProbe.STALLED))
                .count();
        return stalledCount > 0 && 2 * (reachableVoters.size() - stalledCount) <= voters.size();
    }

    private static void addFragments(Map<Long, List<FragmentStatus>> fragmentsByQuery, NodeReport report) {
        report.fragments()
                .forEach(fragment -> fragmentsByQuery
                        .computeIfAbsent(fragment.queryId(), _ -> new ArrayList<>())
                        .add(fragment));
    }

    private static List<FragmentStatus> listFragments(
            Map<Long, List<FragmentStatus>> fragmentsByQuery, List<QueryEntry> versions) {
        return versions.stream()
                .flatMap(version -> fragmentsByQuery.getOrDefault(version.id(), List.of()).stream())
                .toList();
    }

    private static List<ClusterStatus.RegionLink> listLinks(RegionTopology topology) {
        return topology.listRegions().stream()
                .flatMap(first -> topology.listRegions().stream()
                        .filter(second -> first.compareTo(second) < 0)
                        .map(second ->
                                new ClusterStatus.RegionLink(first, second, topology.getRoundTripNanos(first, second))))
                .toList();
    }
}
