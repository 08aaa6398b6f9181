package org.australis.ingest;

import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.IngestCluster.HOME;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.InMemoryCatalog;
import org.australis.catalog.RingCluster;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.placement.RegionTopology;
import org.australis.core.io.Scheduler;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.ingest.replication.Member;
import org.australis.protocol.admin.AdminMethods;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;

/** Simulated nodes that run only ingest. The catalog is in memory, and is reachable as a process of region "catalog" is. */
final class IngestCluster {
    static final String TABLE = "events";
    static final String HOME = "r01";
    static final PartitionId PARTITION = new PartitionId(TABLE, HOME);
    static final Schema SCHEMA = Schema.of(
            new Field("ts", DataType.TIMESTAMP),
            new Field("stream_id", DataType.INT),
            new Field("site", DataType.INT),
            new Field("amount", DataType.BIGINT));
    static final int STREAMS_PER_SITE = 3;
    private static final long CHUNK_BYTES = 16 << 10;

    private record Node(
            Endpoint endpoint,
            IngestService service,
            StreamAdministration administration,
            InMemoryCatalog.NodeView catalog) {}

    final SimulatedWorld world;
    final SimulatedNetwork network;
    final InMemoryCatalog catalog = new InMemoryCatalog();
    private final RingCluster ring;
    private final Map<String, Node> nodes = new LinkedHashMap<>();
    private final Map<String, InMemoryCatalog> frozenCatalogs = new HashMap<>();
    private int clientCount;

    IngestCluster(long seed) {
        this(seed, 4, 3, Map.of());
    }

    IngestCluster(long seed, int regionCount, int nodesPerRegion, Map<String, String> tableOptions) {
        ring = new RingCluster(seed, regionCount, nodesPerRegion);
        world = ring.world;
        network = world.getNetwork();
        world.addProcess("catalog", "catalog");
        catalog.put(
                TableEntry.KIND,
                TABLE,
                new TableEntry(new TableDefinition(TABLE, SCHEMA, false, 0, 1, 2, tableOptions), 0, List.of()));
        ring.startNodes(this::startNode);
        updateCatalogReachability();
    }

    static List<String> listStreamNames(int site) {
        return IntStream.range(0, STREAMS_PER_SITE)
                .mapToObj(index -> String.valueOf(site * STREAMS_PER_SITE + index))
                .toList();
    }

    static List<NewStream> describeSite(int site, String region, Long start, boolean paused) {
        return listStreamNames(site).stream()
                .map(name -> new NewStream(name, String.valueOf(site), region, start, paused))
                .toList();
    }

    /** Runs one task after another on the loop of {@code process}, which needs a host. Each has some steps of 4 ms. */
    static void saturateLoop(SimulatedProcess process, IntSupplier stepCountSupplier, BooleanSupplier stopCondition) {
        Scheduler scheduler = process.getEnvironment().scheduler();
        scheduler.execute(() -> {
            for (int count = stepCountSupplier.getAsInt(); count > 0; count--) {
                process.chargeStep(10_000);
                scheduler.canRunOnLoop(0);
            }
            if (!stopCondition.getAsBoolean()) {
                saturateLoop(process, stepCountSupplier, stopCondition);
            }
        });
    }

    /** Creates the streams of a site, and returns a source for it that has not started. */
    TestSite createSite(int site, String region) {
        await(getAdministration().createStreams(TABLE, describeSite(site, region, Timestamps.BEGINNING, false)));
        return new TestSite(this, site, region, 0);
    }

    /** Creates site 0 in the home region, and runs its source for two seconds. */
    TestSite startSite() {
        TestSite site = createSite(0, HOME);
        site.start();
        world.runFor(2 * SECOND);
        return site;
    }

    /** From its next start on, a node has the catalog as it is now, as if it had copied it from a cut-off neighbour. */
    void freezeCatalogCopy(String node) {
        InMemoryCatalog copy = new InMemoryCatalog();
        copy.put(TableEntry.KIND, TABLE, getTable());
        copy.put(PartitionEntry.KIND, PARTITION.toString(), getEntry());
        frozenCatalogs.put(node, copy);
    }

    Endpoint startClient(String region) {
        return ring.startClient("source-" + clientCount++, region);
    }

    /** Starts a client whose {@code main} runs again at each restart. */
    SimulatedProcess startRestartableClient(String region, Consumer<Endpoint> main) {
        SimulatedProcess process = world.addProcess("source-" + clientCount++, region);
        process.start(environment -> main.accept(ring.createClientEndpoint(process.getName(), region, environment)));
        return process;
    }

    <T> T await(CompletableFuture<T> future) {
        return world.await(future, 60 * SECOND);
    }

    /** Returns the administration of the last node, which is outside the default set of the home region. */
    StreamAdministration getAdministration() {
        return nodes.get(listNodeNames().getLast()).administration();
    }

    Endpoint getEndpoint(String node) {
        return nodes.get(node).endpoint();
    }

    List<String> listNodeNames() {
        return List.copyOf(nodes.keySet());
    }

    TableEntry getTable() {
        return catalog.getSnapshot().get(TableEntry.KIND, TABLE);
    }

    PartitionEntry getEntry() {
        return catalog.getSnapshot().get(PartitionEntry.KIND, PARTITION.toString());
    }

    /** Returns the process of the member at {@code index} of the current set. */
    SimulatedProcess getMember(int index) {
        return world.getProcess(getEntry().members().get(index));
    }

    Member findMember(String node) {
        return world.getProcess(node).isRunning() ? nodes.get(node).service().findMember(PARTITION) : null;
    }

    PartitionView findView(String node) {
        return findView(node, PARTITION);
    }

    PartitionView findView(String node, PartitionId id) {
        return world.getProcess(node).isRunning() ? nodes.get(node).service().findPartition(id) : null;
    }

    List<String> listPrimaries() {
        return listNodeNames().stream()
                .filter(node -> findMember(node) != null && findMember(node).getPrimary() != null)
                .toList();
    }

    /** Returns the smallest committed frontier of a node's streams, or BEGINNING if it has no view. */
    long getCommittedFrontier(String node) {
        PartitionView view = findView(node);
        return view == null
                ? Timestamps.BEGINNING
                : view.getStreams().stream()
                        .mapToLong(PartitionView.StreamView::getCommittedFrontier)
                        .min()
                        .orElseThrow();
    }

    /** Runs until the set is the default one, and each of its members has committed and can read all up to {@code time}. */
    void awaitConvergence(long time) {
        world.runUntil(
                () -> getEntry().predecessors().isEmpty()
                        && getEntry().members().stream()
                                .allMatch(node -> getCommittedFrontier(node) >= time
                                        && findMember(node).isHistoryComplete()),
                60 * SECOND);
    }

    private void startNode(Endpoint endpoint) {
        InMemoryCatalog.NodeView view = frozenCatalogs
                .getOrDefault(endpoint.name(), catalog)
                .createView(endpoint.scheduler(), 100 * MILLISECOND);
        RegionTopology topology = new RegionTopology(endpoint.config(), view);
        IngestService service = new IngestService(endpoint, view, topology, CHUNK_BYTES);
        nodes.put(
                endpoint.name(), new Node(endpoint, service, new StreamAdministration(endpoint, view, topology), view));
        view.setReachable(reachesCatalog(endpoint.name()));
        endpoint.rpc()
                .register(
                        AdminMethods.PING,
                        _ -> CompletableFuture.completedFuture(new AdminMethods.PingResponse(true, false)));
        endpoint.rpc()
                .register(
                        AdminMethods.DESCRIBE_TABLE,
                        request ->
                                CompletableFuture.completedFuture(describeTable(view.getSnapshot(), request.name())));
        service.start();
    }

    private static AdminMethods.TableDescription describeTable(CatalogSnapshot snapshot, String name) {
        TableEntry table = snapshot.get(TableEntry.KIND, name);
        Map<String, List<String>> membersByRegion = new TreeMap<>();
        snapshot.list(PartitionEntry.KIND)
                .forEach(entry -> membersByRegion.put(entry.id().region(), entry.members()));
        return new AdminMethods.TableDescription(
                table.definition(),
                table.streams().stream()
                        .map(stream -> new AdminMethods.StreamDescription(
                                stream.name(), stream.site(), stream.region(), stream.start()))
                        .toList(),
                membersByRegion,
                0,
                false,
                0,
                List.of());
    }

    private boolean reachesCatalog(String node) {
        SimulatedProcess catalogProcess = world.getProcess("catalog");
        SimulatedProcess process = world.getProcess(node);
        return !network.isBlocked(process, catalogProcess) && !network.isBlocked(catalogProcess, process);
    }

    private void updateCatalogReachability() {
        nodes.forEach((name, node) -> {
            if (world.getProcess(name).isRunning() && !world.getProcess(name).isPaused()) {
                node.catalog().setReachable(reachesCatalog(name));
            }
        });
        world.schedule(100 * MILLISECOND, this::updateCatalogReachability);
    }
}
