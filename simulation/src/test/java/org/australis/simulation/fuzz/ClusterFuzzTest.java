package org.australis.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.client.RowBuffer;
import org.australis.client.admin.AdminClient;
import org.australis.core.AustralisException;
import org.australis.core.batch.BatchCodec;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Futures;
import org.australis.core.io.Storage;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.protocol.source.SourceMessage;
import org.australis.simulation.SimulatedCluster;
import org.australis.simulation.Simulation;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Damages what running nodes read. The queries that run meanwhile must keep every promise. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusterFuzzTest {
    private static final String CLIENT_PREFIX = "damaged-";
    private static final int CLIENT_COUNT = 300;

    static LongStream listSeeds() {
        return LongStream.range(0, Mutator.SCALE).map(index -> Mutator.SEED * 1_000_000 + index);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void nodeWithDamagedFilesRecoversFromItsPeers(long seed) {
        Simulation simulation = startSimulation(seed);
        SplittableRandom random = simulation.getWorld().createRandom();
        // A handler that meets a checksum error resets its session.
        simulation
                .getCluster()
                .setExpectedFailures(failure ->
                        failure instanceof AustralisException error && error.code() == AustralisException.Code.CORRUPT);
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            simulation.runFor(20 * SECOND);
            SimulatedProcess process = simulation.getWorld().getProcess(node.name());
            Storage storage = process.getEnvironment().storage();
            process.crash();
            for (String path : process.getDisk().listFiles()) {
                if (random.nextInt(4) == 0) {
                    byte[] bytes = Mutator.mutateBytes(RecordedBytes.readFile(storage, path), random);
                    Storage.File file = storage.open(path);
                    file.truncate(0);
                    file.append(bytes, 0, bytes.length);
                    file.close();
                }
            }
            simulation.runFor(SECOND / 2);
            process.restart();
        }
        // A node that cannot open its copy of a partition would stay out of the replica set.
        simulation
                .getWorld()
                .runUntil(
                        () -> simulation.getCluster().getCatalog().list(PartitionEntry.KIND).stream()
                                .allMatch(partition -> partition
                                        .members()
                                        .containsAll(simulation
                                                .getCluster()
                                                .getConfig()
                                                .listNodeNames(partition.id().region()))),
                        120 * SECOND);
        simulation.verify();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void damagedFramesOfClientsAffectNoOtherClient(long seed) {
        Simulation simulation = startSimulation(seed);
        SimulatedCluster cluster = simulation.getCluster();
        cluster.executeSql("""
                CREATE TABLE scratch (ts TIMESTAMP(6) NOT NULL, name VARCHAR, amount DECIMAL(9, 2)) WITH (time_column = 'ts');
                CREATE STREAM 's' INTO scratch WITH (region = 'r1');
                CREATE QUERY scratch_rows AS SELECT UPPER(name) AS name, amount + 1 AS amount FROM scratch""");
        RowBuffer rows = new RowBuffer(
                cluster.getCatalog().get(TableEntry.KIND, "scratch").definition());
        SplittableRandom random = simulation.getWorld().createRandom();
        List<Throwable> refusals = new ArrayList<>();
        cluster.setExpectedFailures(failure -> failure instanceof AustralisException && refusals.add(failure));
        simulation
                .getNetwork()
                .setInterceptor((sender, frame) -> sender.startsWith(CLIENT_PREFIX) && random.nextInt(3) == 0
                        ? Mutator.mutateBytes(frame, random)
                        : frame);
        for (int index = 0; index < CLIENT_COUNT; index++) {
            Endpoint endpoint = cluster.createClient(CLIENT_PREFIX + index, "r1");
            rows.appendRow(Instant.ofEpochSecond(index), "name", "1.25");
            sendMessages(
                    endpoint,
                    cluster.listMembers("scratch", "r1"),
                    Service.SOURCE,
                    List.of(
                            new SourceMessage.Hello("scratch", "r1", true)::write,
                            new SourceMessage.Heartbeat(List.of("s"), true, 0)::write,
                            new SourceMessage.Segment(
                                    1,
                                    List.of("s"),
                                    index == 0 ? BEGINNING : index * SECOND,
                                    (index + 1) * SECOND,
                                    endpoint.monotonicNanos(),
                                    BatchCodec.encode(rows.takeRows()),
                                    index % 2 == 1,
                                    true)::write));
            for (QueryEntry query : cluster.getCatalog().list(QueryEntry.KIND)) {
                FeedId feed = new FeedId(query.id(), query.stages().size() - 1, 0, 0);
                long now = simulation.getEventTime();
                sendMessages(
                        endpoint,
                        query.listOutputNodes(),
                        Service.FEED,
                        List.of(new FeedRequest.Subscribe(feed, now)::write, new FeedRequest.Checkpoint(now)::write));
                sendMessages(
                        endpoint,
                        query.listOutputNodes(),
                        Service.FEED,
                        List.of(new FeedRequest.Fetch(feed, now - SECOND, now)::write));
            }
            Futures.addCallbacks(new AdminClient(endpoint).executeSql("SHOW QUERIES"), _ -> {}, _ -> {});
            simulation.runFor(SECOND / 5);
            simulation.getWorld().getProcess(endpoint.name()).restart();
        }
        assertThat(refusals).isNotEmpty();
        simulation.verify();
    }

    private static Simulation startSimulation(long seed) {
        List<QuerySpec> queries = List.of(
                QuerySpec.of(QueryTemplate.ALL_EVENTS), QuerySpec.of(QueryTemplate.PIPELINE, "placement = 'staged'"));
        return new Simulation(new SimulatedWorld(seed), new Topology(3, 2, 1), queries, 3, 60 * SECOND);
    }

    /** Sends the messages whenever a session with one of {@code nodes} opens. */
    private static void sendMessages(
            Endpoint endpoint, List<String> nodes, Service service, List<Consumer<WireWriter>> messages) {
        for (String node : nodes) {
            endpoint.messenger().connect(node, service, TrafficClass.LIVE, new SessionHandler() {
                @Override
                public void onOpen(Session session) {
                    messages.forEach(session::send);
                }

                @Override
                public void onMessage(Session session, WireReader message) {}
            });
        }
    }
}
