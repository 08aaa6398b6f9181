package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.client.RowBuffer;
import org.australis.client.admin.AdminClient;
import org.australis.client.source.SourceSender;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Capacities;
import org.australis.core.io.Futures;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;

/**
 * A simulated cluster whose input the test sends row by row. Stream n is in region rn and has its own source process.
 * Event times are whole seconds from the Unix epoch.
 */
final class ScriptedCluster {
    static final String READINGS = "readings";
    static final String MARKERS = "markers";
    static final String TUMBLING_WINDOWS =
            " FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND)) GROUP BY window_start, window_end";
    static final String HOPPING_WINDOWS =
            " FROM TABLE(HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '10' SECOND))"
                    + " GROUP BY window_start, window_end";

    /** One input row. */
    record Reading(long second, double amount) {}

    private record Source(String table, SourceSender sender) {}

    final SimulatedWorld world;
    final SimulatedCluster cluster;
    private final Map<Integer, Source> sources = new TreeMap<>();

    ScriptedCluster(long seed, Topology topology) {
        this(seed, topology, Capacities.DEFAULT, "");
    }

    /** {@code tableOptions} is empty or begins with a comma. */
    ScriptedCluster(long seed, Topology topology, Capacities capacities, String tableOptions) {
        world = new SimulatedWorld(seed);
        world.setCapacities(capacities);
        cluster = new SimulatedCluster(world, topology.createConfig());
        for (String table : List.of(READINGS, MARKERS)) {
            cluster.executeSql(
                    "CREATE TABLE " + table + " (ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL, amount DOUBLE)"
                            + " WITH (time_column = 'ts', stream_column = 'stream_id'" + tableOptions + ")");
        }
    }

    /** Starts three or more regions of two nodes, with streams 1 to {@code streamCount} of {@link #READINGS}. */
    static ScriptedCluster startWithStreams(long seed, int streamCount) {
        ScriptedCluster script = new ScriptedCluster(seed, new Topology(Math.max(3, streamCount), 2, 1));
        IntStream.rangeClosed(1, streamCount).forEach(stream -> script.createStream(READINGS, stream));
        return script;
    }

    void createStream(String table, int stream) {
        cluster.executeSql("CREATE STREAM '" + stream + "' INTO " + table + " WITH (region = 'r" + stream + "')");
        startSource(table, stream);
    }

    Endpoint startSource(String table, int stream) {
        Endpoint endpoint = cluster.createClient(Topology.getSourceName(stream), "r" + stream);
        sources.put(stream, new Source(table, new SourceSender(endpoint, table)));
        return endpoint;
    }

    /** Replaces the source of {@code stream} by one in a new process. */
    SourceSender startSource(String table, int stream, String processName) {
        SourceSender sender = new SourceSender(cluster.createClient(processName, "r" + stream), table);
        sources.put(stream, new Source(table, sender));
        return sender;
    }

    /** Creates a query, and subscribes to it from a process in r1 that has the query's name. */
    RecordReader createQuery(String name, String options, String select) {
        cluster.executeSql("CREATE QUERY " + name + " WITH (" + options + ") AS " + select);
        RecordReader reader = new RecordReader(cluster.createClient(name, "r1"), name, BEGINNING);
        world.runFor(2 * SECOND);
        return reader;
    }

    /** Subscribes from a new process in r1. */
    RecordReader subscribe(String query, long from) {
        return new RecordReader(
                cluster.createClient("reader-" + world.listProcesses().size(), "r1"), query, from);
    }

    /** Returns the name under which the catalog has the first version of {@code query} once that is replaced. */
    String formatFirstVersionName(String query) {
        return query + "@"
                + cluster.await(cluster.getAdmin().describeQuery(query)).firstId();
    }

    List<List<String>> showQueries() {
        return cluster.executeSql("SHOW QUERIES").results().getFirst().rows();
    }

    /** Sends a segment. A {@code fromSecond} of 0 stands for the start of the stream. */
    CompletableFuture<?> sendSegment(int stream, long fromSecond, long toSecond, Reading... readings) {
        Source source = Objects.requireNonNull(sources.get(stream));
        RowBuffer rows = new RowBuffer(
                cluster.getCatalog().get(TableEntry.KIND, source.table()).definition());
        for (Reading reading : readings) {
            rows.appendRow(Instant.ofEpochSecond(reading.second()), stream, reading.amount());
        }
        return source.sender()
                .send(
                        List.of(String.valueOf(stream)),
                        fromSecond == 0 ? BEGINNING : fromSecond * SECOND,
                        toSecond * SECOND,
                        rows.takeRows());
    }

    /** Sends a segment, and runs until it is acknowledged. */
    void commitSegment(int stream, long fromSecond, long toSecond, Reading... readings) {
        cluster.await(sendSegment(stream, fromSecond, toSecond, readings));
    }

    /** Sends one second with one row, whose amount is that second. A refusal fails the test. */
    void sendSecond(int stream, long second) {
        Futures.addCallbacks(
                sendSegment(stream, second, second + 1, new Reading(second, (double) second)), _ -> {}, world::fail);
    }

    void waitUntilStable(RecordReader reader, long second) {
        world.runUntil(
                () -> reader.getFrontier() >= second * SECOND
                        || !reader.getFailure().isEmpty(),
                30 * SECOND);
        assertThat(reader.getFailure()).isEmpty();
    }

    List<ClusterStatus.FragmentStatus> listFragments(String query) {
        return cluster.await(cluster.getAdmin().getStatus(query))
                .queries()
                .getFirst()
                .fragments();
    }

    List<String> listNodeNames() {
        return cluster.getConfig().nodes().stream()
                .map(ClusterConfig.Node::name)
                .toList();
    }

    /** Cuts the power of all nodes at once, and restarts them. */
    void restartNodes() {
        listNodeNames().forEach(name -> world.getProcess(name).powerOff());
        listNodeNames().forEach(name -> world.getProcess(name).restart());
    }

    /** Returns a client with the token that the first voter issues during a hold. */
    AdminClient connectWithRestoreToken() {
        SimulatedProcess process =
                world.addProcess("restorer-" + world.listProcesses().size(), "r1");
        String token = cluster.await(
                cluster.getNode(cluster.getConfig().catalogVoters().getFirst()).awaitRestoreToken());
        return new AdminClient(Endpoints.createClient(
                process.getName(), process.getRegion(), cluster.getConfig(), process.start(), token));
    }

    /** Returns whether the cluster was held. */
    boolean releaseCluster() {
        cluster.await(cluster.getNode(listNodeNames().getFirst()).getCatalog().submit(Transaction.create()));
        boolean isHeld = !cluster.getNode(listNodeNames().getFirst())
                .getCatalog()
                .describeRestoreHold()
                .isEmpty();
        return cluster.await((isHeld ? connectWithRestoreToken() : cluster.getAdmin()).releaseCluster())
                .wasHeld();
    }

    /** Stores each ended version as a release did that stored no record ends. */
    void discardRecordEnds() {
        Transaction transaction = Transaction.create();
        for (QueryEntry version : cluster.getCatalog().list(QueryEntry.KIND)) {
            if (version.findRecordEnd() != null) {
                transaction.put(
                        QueryEntry.KIND,
                        version.name(),
                        new QueryEntry(
                                version.id(),
                                version.name(),
                                version.sql(),
                                version.plan(),
                                version.keyColumns(),
                                version.start(),
                                version.settings(),
                                new VersionState.Released(),
                                version.scans(),
                                version.stages(),
                                version.span(),
                                version.repair(),
                                version.referenceSwitches()));
            }
        }
        cluster.await(cluster.getNode("r1-n1").getCatalog().submit(transaction));
    }
}
