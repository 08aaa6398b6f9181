package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.Scenarios.getNode;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.australis.catalog.metadata.DisplacementEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.client.admin.AdminClient;
import org.australis.client.subscriber.QueryEvent;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegionLifecycleTest {
    private static final QuerySpec QUERY = QuerySpec.of(QueryTemplate.TUMBLE, "regions = 'r1,r3'");
    private static final long REPLACEMENT_TIMEOUT_NANOS = 18 * 60 * SECOND;

    @Test
    void replicasOfADestroyedRegionAreReplacedInAnother() {
        Simulation simulation = startSimulation(1);
        eraseRegion(simulation, "r3");
        simulation.runFor(REPLACEMENT_TIMEOUT_NANOS);
        assertReplicaRegions(simulation, "r1", "r2");
        Scenarios.assertStableAndCurrent(simulation);
        // The replica in r1 may be on a voter, and the catalog needs two of its three voters' disks.
        getNode(simulation, "r3-n1").restart();
        simulation.runFor(10 * SECOND);
        assertReplicaRegions(simulation, "r1", "r2");
        // Only the replacement has the record from here on.
        getNode(
                        simulation,
                        simulation.getCluster().listReplicas(QUERY.name(), -1).getFirst())
                .eraseDisk();
        simulation.verify();
    }

    /** Without a catalog majority, {@code verify} cannot create its audit query, so this reads the record directly. */
    @Test
    void recordSurvivesTheLossOfTheCatalogMajority() {
        Simulation simulation = startSimulation(1);
        eraseRegion(simulation, "r3");
        simulation.runFor(REPLACEMENT_TIMEOUT_NANOS);
        long frontier = simulation.getSubscriber(QUERY, "r1").getStableFrontier();
        String replica = simulation.getCluster().listReplicas(QUERY.name(), -1).getFirst();
        Stream.of("r1-n1", replica)
                .distinct()
                .forEach(name -> getNode(simulation, name).eraseDisk());
        simulation.healAll();
        RecordReader reader = new RecordReader(simulation, QUERY.name(), BEGINNING);
        simulation.runFor(60 * SECOND);
        assertThat(reader.getFailure()).isEmpty();
        assertThat(reader.getFrom())
                .isEqualTo(simulation.getSubscriber(QUERY, "r1").getQueryStart());
        assertThat(reader.getFrontier()).isGreaterThanOrEqualTo(frontier);
        reader.assertExactRows(simulation, QUERY.template());
    }

    @Test
    void cutOffRegionIsServedByEvictedReplicasAndGetsNewOnesAfterHealing() {
        Simulation simulation = startSimulation(2);
        simulation.getNetwork().isolate("r3");
        simulation.runFor(14 * 60 * SECOND);
        assertReplicaRegions(simulation, "r1", "r3");
        simulation.runFor(REPLACEMENT_TIMEOUT_NANOS - 14 * 60 * SECOND);
        assertReplicaRegions(simulation, "r1", "r2");
        assertThat(simulation
                        .getSubscriber(QUERY, "r3")
                        .countEvents(QueryEvent.Tentative.class, simulation.getEventTime() - 3 * SECOND))
                .isPositive();
        simulation.healAll();
        simulation.runFor(120 * SECOND);
        assertReplicaRegions(simulation, "r1", "r3");
        assertThat(simulation.getCluster().getCatalog().list(DisplacementEntry.KIND))
                .isEmpty();
        simulation.verify();
    }

    @Test
    void regionIsAddedByARollingRestartWhileDataFlows() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(3, 3);
        RecordReader reader = script.createQuery("before_growth", "replicas = 2", "SELECT stream_id FROM readings");
        int secondCount = 100;
        for (int stream = 1; stream <= 3; stream++) {
            scheduleSeconds(script, stream, 0, secondCount);
        }
        List<String> oldNodes = script.listNodeNames();
        script.cluster.setConfig(new Topology(4, 2, 1).createConfig());
        for (String name : oldNodes) {
            long frontier = reader.getFrontier();
            script.world.getProcess(name).restart();
            script.world.runFor(8 * SECOND);
            assertThat(reader.getFrontier()).isGreaterThan(frontier);
        }
        script.cluster.getConfig().listNodeNames("r4").forEach(script.cluster::startNode);
        script.world.runFor(10 * SECOND);
        script.createStream(ScriptedCluster.READINGS, 4);
        long start = script.cluster
                .getCatalog()
                .get(TableEntry.KIND, ScriptedCluster.READINGS)
                .streams()
                .getLast()
                .start();
        int firstSecond = (int) (start / SECOND) + 1;
        script.commitSegment(4, 0, firstSecond);
        scheduleSeconds(script, 4, firstSecond, secondCount);
        RecordReader laterReader = script.createQuery(
                "after_growth", "regions = 'r4,r1', start = 'earliest'", "SELECT stream_id FROM readings");
        script.world.runFor(40 * SECOND);
        script.waitUntilStable(reader, secondCount);
        script.waitUntilStable(laterReader, secondCount);
        assertThat(firstSecond).isLessThan(70);
        assertThat(reader.getStableRows())
                .hasSize(4 * secondCount - firstSecond)
                .doesNotHaveDuplicates()
                .isEqualTo(laterReader.getStableRows());
    }

    /** The split comes when the first node learns of the stream, so the far region r3 has only its fence. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void replicaThatKeepsItsInputButMissesANewRegionStopsAtTheFence(long seed) {
        ScriptedCluster script = new ScriptedCluster(seed, new Topology(5, 2, 1));
        script.createStream(ScriptedCluster.READINGS, 3);
        RecordReader reader = script.createQuery("stream_ids", "regions = 'r3,r1'", "SELECT stream_id FROM readings");
        script.commitSegment(3, 0, 10);
        List.of("r1", "r2", "r4", "r5")
                .forEach(region -> script.world.getNetwork().setRoundTrip("r3", region, 200 * MILLISECOND));
        AdminClient admin = new AdminClient(script.startSource(ScriptedCluster.READINGS, 1));
        CompletableFuture<?> creation = admin.executeSql("CREATE STREAM '1' INTO readings WITH (region = 'r1')");
        script.world.runUntil(
                () -> script.cluster
                                .getCatalog()
                                .get(TableEntry.KIND, ScriptedCluster.READINGS)
                                .streams()
                                .size()
                        == 2,
                10 * SECOND);
        script.world
                .getNetwork()
                .isolate(
                        "stream_ids",
                        "r3",
                        script.cluster
                                .listMembers(ScriptedCluster.READINGS, "r3")
                                .getLast());
        script.commitSegment(3, 10, 20, new ScriptedCluster.Reading(16, 0));
        script.world.runFor(5 * SECOND);
        assertThat(reader.getStableRows()).isEmpty();
        assertThat(reader.getTentativeRows()).hasSize(1);
        script.world.getNetwork().heal();
        script.cluster.await(creation);
        script.commitSegment(1, 0, 20, new ScriptedCluster.Reading(15, 0));
        script.waitUntilStable(reader, 20);
        assertThat(reader.formatStableValues()).containsExactly("[1]", "[3]");
    }

    private static void scheduleSeconds(ScriptedCluster script, int stream, long fromSecond, long toSecond) {
        LongStream.range(fromSecond, toSecond)
                .forEach(second ->
                        script.world.schedule((second - fromSecond) * SECOND, () -> script.sendSecond(stream, second)));
    }

    /** The retention of 10 s keeps a new replica from recomputing the record. */
    private static Simulation startSimulation(long seed) {
        Simulation simulation =
                new Simulation(new SimulatedWorld(seed), new Topology(3, 2, 1), List.of(QUERY), 3, 10 * SECOND);
        simulation.runFor(60 * SECOND);
        return simulation;
    }

    private static void eraseRegion(Simulation simulation, String region) {
        simulation
                .getCluster()
                .getConfig()
                .listNodeNames(region)
                .forEach(name -> getNode(simulation, name).eraseDisk());
    }

    private static void assertReplicaRegions(Simulation simulation, String... expectedRegions) {
        SimulatedCluster cluster = simulation.getCluster();
        for (QueryEntry.StageAssignment stage :
                cluster.getCatalog().get(QueryEntry.KIND, QUERY.name()).stages()) {
            assertThat(stage.replicasByPartition().getFirst())
                    .map(node -> cluster.getConfig().getNode(node).region())
                    .containsExactly(expectedRegions);
        }
    }
}
