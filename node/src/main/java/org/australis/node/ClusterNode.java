package org.australis.node;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogImage;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.CommittedCatalog;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.operations.NodeService;
import org.australis.catalog.operations.ReplicaReport;
import org.australis.catalog.placement.LatencyMonitor;
import org.australis.catalog.placement.RegionTopology;
import org.australis.catalog.placement.ReplicaReplacer;
import org.australis.catalog.raft.CatalogVoter;
import org.australis.catalog.security.RestoreTokens;
import org.australis.catalog.security.TokenService;
import org.australis.core.config.ClusterConfig;
import org.australis.core.storage.FileFormats;
import org.australis.dataflow.FragmentHost;
import org.australis.dataflow.input.InputStatistics;
import org.australis.dataflow.step.ScanErrors;
import org.australis.dataflow.step.WorkMeter;
import org.australis.ingest.IngestService;
import org.australis.ingest.StreamAdministration;
import org.australis.node.admin.AdminService;
import org.australis.node.admin.CatalogMemory;
import org.australis.node.admin.RecordRecomputer;
import org.australis.node.admin.StatusService;
import org.australis.node.admin.VersionController;
import org.australis.node.select.StoredData;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.transport.Endpoint;
import org.australis.transport.session.LinkStatistics;
import org.jspecify.annotations.Nullable;

/** Assembles the services of one node on its endpoint. Use it on the event loop. */
public final class ClusterNode {
    private static final List<String> STORAGE_DIRECTORIES = List.of("catalog", "ingest", "fragments");

    private final Endpoint endpoint;
    private final LongSupplier heapUsedBytes;
    private final ReplicatedCatalog catalog;
    private final RegionTopology topology;
    private final TokenService tokens;
    private final RestoreTokens restoreTokens;
    private final IngestService ingest;
    private final FragmentHost fragments;
    private @Nullable StoredData storedData;

    /** Creates a node that reports no heap use, which keeps a simulation deterministic. */
    public ClusterNode(Endpoint endpoint) {
        this(endpoint, () -> 0);
    }

    /** Reads the node's copy of the catalog from its storage. */
    public ClusterNode(Endpoint endpoint, LongSupplier heapUsedBytes) {
        STORAGE_DIRECTORIES.forEach(directory -> FileFormats.requireReadable(endpoint.storage(), directory));
        this.endpoint = endpoint;
        this.heapUsedBytes = heapUsedBytes;
        this.catalog = new ReplicatedCatalog(endpoint);
        this.topology = new RegionTopology(endpoint.config(), catalog);
        this.tokens = new TokenService(endpoint, catalog);
        this.restoreTokens = new RestoreTokens(endpoint, catalog);
        this.ingest = new IngestService(endpoint, catalog, topology);
        this.fragments = new FragmentHost(endpoint, catalog, ingest, new RecordRecomputer(endpoint, catalog));
    }

    /** Recovers the rest of the node's state and starts serving. Call it once. */
    public void start() {
        CatalogVoter voter = endpoint.config().catalogVoters().contains(endpoint.name())
                ? new CatalogVoter(endpoint, catalog)
                : null;
        if (voter != null) {
            voter.start();
        }
        new NodeService(
                        endpoint,
                        catalog,
                        voter,
                        () -> ingest.checkWritable()
                                .thenApply(isWritable ->
                                        createReplicaReport(isWritable, voter != null && voter.isVoting())))
                .start();
        CatalogMemory catalogMemory = new CatalogMemory(endpoint);
        catalog.addListener(_ -> catalogMemory.applyCatalog(catalog.getSnapshot()));
        catalogMemory.applyCatalog(catalog.getSnapshot());
        tokens.start();
        restoreTokens.start();
        catalog.start(this::listVotersByDistance);
        ingest.start();
        fragments.start();
        StreamAdministration streams = new StreamAdministration(endpoint, new CommittedCatalog(catalog), topology);

        StatusService status = new StatusService(
                endpoint,
                catalog,
                streams,
                fragments,
                ingest::listUnrepairedPartitions,
                heapUsedBytes,
                ingest::findDiskProblem,
                ingest::describeDisk,
                () -> describeCatalogProblem(voter));
        status.start();
        storedData = new StoredData(endpoint, catalog, status::fetchFragmentStatuses);
        new AdminService(endpoint, catalog, streams, status::fetchFragmentStatuses).start();
        new ReplicaReplacer(endpoint, catalog, status::fetchFragmentStatuses).start();
        if (voter != null) {
            new VersionController(endpoint, catalog, voter::isLeader, status::fetchFragmentStatuses).start();
        }
        new LatencyMonitor(endpoint, catalog).start();
    }

    public boolean isReady() {
        return describeUnreadiness().isEmpty();
    }

    /** Returns why the node cannot serve clients, or empty. */
    public String describeUnreadiness() {
        if (endpoint.authenticator().isOwnNodeRemoved()) {
            return "the node has been removed from the cluster";
        }
        return catalog.getSnapshot().getVersion() > 0
                ? catalog.getDivergence()
                : "the node has no copy of the catalog yet";
    }

    /** Completes when this node first runs or reads a scan. */
    public CompletableFuture<Void> awaitFirstScan() {
        return fragments.awaitFirstScan();
    }

    /** See {@link RestoreTokens#awaitToken}. */
    public CompletableFuture<String> awaitRestoreToken() {
        return restoreTokens.awaitToken();
    }

    public void setAdminTokenHash(String tokenHash) {
        tokens.setAdminTokenHash(tokenHash);
    }

    /** Returns the leader's version of the catalog if the leader answers, and otherwise that of this node's copy. */
    public CompletableFuture<Long> fetchCatalogVersion() {
        return catalog.trySynchronize().thenApply(CatalogSnapshot::getVersion);
    }

    /** Returns the catalog with every committed change. It needs a majority of the voters. */
    public CompletableFuture<CatalogImage> fetchCatalogImage() {
        return catalog.readCommittedState(ReplicatedCatalog.LOOKUP_TIMEOUT_NANOS)
                .thenApply(state -> new CatalogImage(catalog.getCatalogId(), state));
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /** Call it after {@link #start}. */
    public StoredData getStoredData() {
        return Objects.requireNonNull(storedData);
    }

    public IngestService getIngestService() {
        return ingest;
    }

    public InputStatistics getInputStatistics() {
        return fragments.getInputStatistics();
    }

    public LinkStatistics getLinkStatistics() {
        return endpoint.messenger().getStatistics();
    }

    /** Returns the status of the replicas on this node. */
    public List<ClusterStatus.FragmentStatus> listFragmentStatuses() {
        return fragments.listStatuses();
    }

    public ClusterStatus.DiskStatus describeDisk() {
        return ingest.describeDisk();
    }

    public List<ClusterStatus.FallbackStatus> listFallbackStatuses() {
        return fragments.listFallbackStatuses();
    }

    private String describeCatalogProblem(@Nullable CatalogVoter voter) {
        return voter == null || !catalog.getDivergence().isEmpty() ? catalog.getDivergence() : voter.describeWait();
    }

    public List<ScanErrors> listScanErrors() {
        return fragments.listScanErrors();
    }

    public List<WorkMeter.Total> listWorkTotals() {
        return fragments.getWorkMeter().listTotals();
    }

    public List<WorkMeter.WaitTotal> listWaitTotals() {
        return fragments.getWorkMeter().listWaitTotals();
    }

    public void setStepListener(Consumer<WorkMeter.Step> listener) {
        fragments.getWorkMeter().setStepListener(listener);
    }

    private ReplicaReport createReplicaReport(boolean isWritable, boolean isVoting) {
        return new ReplicaReport(
                isWritable,
                isVoting && catalog.isAvailable(),
                ingest.listCurrentPartitions(),
                fragments.listStatuses());
    }

    private List<String> listVotersByDistance() {
        ClusterConfig config = endpoint.config();
        List<String> regions = topology.listRegionsByDistance(endpoint.region());
        return config.catalogVoters().stream()
                .sorted(Comparator.comparingInt(voter -> voter.equals(endpoint.name())
                        ? -1
                        : regions.indexOf(config.getNode(voter).region())))
                .toList();
    }
}
