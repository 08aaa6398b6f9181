package org.australis.simulation;

import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.client.admin.AdminClient;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.node.ClusterNode;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;

/** Real nodes and clients in a simulated world. An exception in any of their handlers fails the run. */
public final class SimulatedCluster {
    private static final String TOKEN = "simulation";
    private static final long CALL_TIMEOUT_NANOS = 60 * Timestamps.SECOND;

    private final SimulatedWorld world;
    private final Map<String, ClusterNode> nodes = new LinkedHashMap<>();
    private final Map<String, Endpoint> endpoints = new LinkedHashMap<>();
    private final CatalogChecker catalogChecker;
    private final AdminClient admin;
    private ClusterConfig config;
    private Predicate<Throwable> expectedFailures = _ -> false;

    /** Starts the nodes and runs the world until all of them are ready. The admin client is in the first region. */
    public SimulatedCluster(SimulatedWorld world, ClusterConfig config) {
        this.world = world;
        this.config = config;
        catalogChecker = new CatalogChecker(world);
        config.nodes().forEach(node -> startNode(node.name()));
        admin = new AdminClient(createClient("admin", config.listRegions().getFirst()));
        long deadline = world.getTime() + CALL_TIMEOUT_NANOS;
        while (!await(admin.getStatus("")).ready()) {
            if (world.getTime() > deadline) {
                throw new AssertionError(world.describe("the cluster did not become ready"));
            }
            world.runFor(Timestamps.SECOND / 2);
        }
    }

    public ClusterConfig getConfig() {
        return config;
    }

    /** Sets the configuration of the processes that start or restart from now on. */
    public void setConfig(ClusterConfig config) {
        this.config = config;
    }

    /** Starts a node of the configuration that has no process yet. */
    public void startNode(String name) {
        String region = config.getNode(name).region();
        world.addProcess(name, region).start(environment -> {
            Endpoint endpoint = Endpoints.create(
                    name, region, config, environment, TOKEN, true, failure -> reportFailure(name, failure));
            ClusterNode clusterNode = new ClusterNode(endpoint);
            endpoints.put(name, endpoint);
            nodes.put(name, clusterNode);
            catalogChecker.observeCatalog(name, (ReplicatedCatalog) clusterNode.getCatalog());
            clusterNode.start();
        });
    }

    /** Selects the exceptions of the nodes' handlers that do not fail the run. */
    public void setExpectedFailures(Predicate<Throwable> filter) {
        expectedFailures = filter;
    }

    public CatalogChecker getCatalogChecker() {
        return catalogChecker;
    }

    /** Returns the latest run of a node. */
    public ClusterNode getNode(String name) {
        return Objects.requireNonNull(nodes.get(name));
    }

    public Endpoint getEndpoint(String nodeName) {
        return Objects.requireNonNull(endpoints.get(nodeName), nodeName);
    }

    public AdminClient getAdmin() {
        return admin;
    }

    /** Starts a client process. */
    public Endpoint createClient(String name, String region) {
        return startClient(world.addProcess(name, region));
    }

    /** Starts a client process that is new or down. */
    public Endpoint startClient(SimulatedProcess process) {
        return Endpoints.create(
                process.getName(), process.getRegion(), config, process.start(), TOKEN, false, world::fail);
    }

    /** Runs the world until the statements have finished. */
    public AdminMethods.SqlResponse executeSql(String sql) {
        return await(admin.executeSql(sql));
    }

    public <T> T await(CompletableFuture<T> call) {
        return world.await(call, CALL_TIMEOUT_NANOS);
    }

    /** Returns the newest copy of the catalog that any node has. */
    public CatalogSnapshot getCatalog() {
        return nodes.values().stream()
                .map(node -> node.getCatalog().getSnapshot())
                .max(Comparator.comparingLong(CatalogSnapshot::getVersion))
                .orElseThrow();
    }

    /** Returns the current members of an ingest partition, primary first. */
    public List<String> listMembers(String table, String region) {
        String partitionName = new PartitionId(table, region).toString();
        return Objects.requireNonNull(getCatalog().find(PartitionEntry.KIND, partitionName))
                .members();
    }

    /** Returns the current replicas of a stage's first partition. A negative {@code stage} counts from the last. */
    public List<String> listReplicas(String query, int stage) {
        List<QueryEntry.StageAssignment> stages = Objects.requireNonNull(
                        getCatalog().find(QueryEntry.KIND, query))
                .stages();
        return stages.get(Math.floorMod(stage, stages.size()))
                .replicasByPartition()
                .getFirst();
    }

    /** Returns the directory in which a replica of the last stage keeps the record of {@code query}. */
    public static String getRecordDirectory(QueryEntry query) {
        return "fragments/" + query.id() + "-" + (query.stages().size() - 1) + "-0/output-0/stable/";
    }

    /** Returns the time up to which a node's record of {@code query} is durable, or {@code Timestamps.BEGINNING}. */
    public long getCheckpointTime(String nodeName, QueryEntry query) {
        return Objects.requireNonNull(nodes.get(nodeName)).listFragmentStatuses().stream()
                .filter(status -> status.queryId() == query.id()
                        && status.stage() == query.stages().size() - 1)
                .mapToLong(ClusterStatus.FragmentStatus::checkpointTime)
                .findFirst()
                .orElse(Timestamps.BEGINNING);
    }

    /** A handler may let the error of a full disk or a corrupted file reset its session. */
    private void reportFailure(String nodeName, Throwable failure) {
        if (world.getProcess(nodeName).getDisk().isCorrupted()
                && failure instanceof AustralisException
                && String.valueOf(failure.getMessage()).contains("corrupt record")) {
            return;
        }
        if (!expectedFailures.test(failure)
                && !(failure instanceof UncheckedIOException
                        && world.getProcess(nodeName).getDisk().isLimited())) {
            world.fail(failure);
        }
    }
}
