package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.protocol.admin.NodeMethods.NodeState;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class NodeOperationsTest {
    private static final String SITE_RANKING = """
            SELECT site, id, row_rank
            FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, site
                                               ORDER BY amount DESC, id) AS row_rank
                  FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND)))
            WHERE row_rank <= 10""";

    @Test
    void allMembersOfAPartitionAreDrainedWhileDataFlows() {
        Simulation simulation = new Simulation(
                1,
                Scenarios.THREE_REGIONS,
                List.of(Scenarios.PIPELINE, QuerySpec.of(QueryTemplate.TUMBLE, "replicas = 1", "regions = 'r1'")));
        SimulatedCluster cluster = simulation.getCluster();
        List<String> members = cluster.listMembers(InputData.EVENTS, "r1");

        members.forEach(node -> setState(cluster, node, NodeState.DRAINING));
        members.forEach(node -> waitUntilDrained(simulation.getWorld(), cluster, node));
        simulation.createQuery(
                QuerySpec.of(QueryTemplate.TOP_N, "placement = 'staged'", "regions = 'r1'", "start = 'earliest'"));

        assertThat(members).allMatch(node -> listReplicas(cluster, node).isEmpty());
        members.stream()
                .filter(node -> !cluster.getConfig().catalogVoters().contains(node))
                .forEach(node -> simulation.getWorld().getProcess(node).eraseDisk());
        simulation.runFor(10 * SECOND);
        Scenarios.assertStableAndCurrent(simulation);
        simulation.verify();
    }

    @Test
    void rollingRestartThatWaitsForTheCheckKeepsEveryPromise() {
        Simulation simulation = Scenarios.startMixedLoad(2);
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            waitUntilSafe(simulation.getWorld(), simulation.getCluster(), node.name());
            simulation.getWorld().getProcess(node.name()).crash();
            simulation.runFor(SECOND);
            simulation.getWorld().getProcess(node.name()).restart();
        }
        simulation.verify();
    }

    /** A restarted member serves scans before it has read the log that it missed, and a window keeps that gap for 10 s. */
    @Test
    void rollingRestartWithSlowCatchUpDeliversEveryWindowInTime() {
        Simulation simulation = new Simulation(2, Scenarios.THREE_REGIONS, List.of());
        SimulatedWorld world = simulation.getWorld();
        // Consecutive queries prefer different ingest members.
        Map<RecordReader, Set<Row>> timelyRowsByReader = new LinkedHashMap<>();
        for (String name : List.of("first_ranking", "second_ranking")) {
            simulation.getCluster().executeSql("CREATE QUERY " + name + " WITH (max_delay = '3s') AS " + SITE_RANKING);
            RecordReader reader = new RecordReader(simulation, name, BEGINNING);
            Set<Row> timelyRows = new HashSet<>();
            timelyRowsByReader.put(reader, timelyRows);
            collectTimelyRows(simulation, reader, timelyRows);
        }

        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            waitUntilSafe(world, simulation.getCluster(), node.name());
            world.getProcess(node.name()).crash();
            world.runFor(1500 * MILLISECOND);
            world.getProcess(node.name()).restart();
            world.getProcess(node.name()).delayBackground(8 * SECOND);
        }
        world.runFor(15 * SECOND);

        timelyRowsByReader.forEach((reader, timelyRows) -> {
            assertThat(reader.getFrontier()).isGreaterThan(simulation.getEventTime() - 3 * SECOND);
            assertThat(reader.getStableRows())
                    .isNotEmpty()
                    .filteredOn(row -> row.time() < simulation.getEventTime() - 3 * SECOND && !timelyRows.contains(row))
                    .as("rows that arrived after max_delay")
                    .isEmpty();
        });
    }

    @Test
    void checkWaitsUntilTheSurvivorHasRepairedItsRecord() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(3, 1);
        RecordReader reader = script.createQuery("amounts", "regions = 'r2,r3'", "SELECT amount FROM readings");
        List<String> replicas = script.cluster.listReplicas("amounts", -1);
        script.commitSegment(1, 0, 10, new ScriptedCluster.Reading(5, 1));
        script.waitUntilStable(reader, 10);
        script.world.runFor(15 * SECOND);
        SimulatedProcess survivor = script.world.getProcess(replicas.getLast());
        String directory =
                SimulatedCluster.getRecordDirectory(script.cluster.getCatalog().get(QueryEntry.KIND, "amounts"));
        // The repair waits for the only intact replica.
        script.world.getProcess(replicas.getFirst()).pause();
        survivor.getDisk().listFiles().stream()
                .filter(path -> path.startsWith(directory))
                .forEach(survivor.getEnvironment().storage()::delete);
        script.world.runFor(SECOND);

        survivor.restart();
        script.world.runFor(2 * SECOND);

        assertThat(checkStop(script.cluster, replicas.subList(0, 1)))
                .anyMatch(reason -> reason.startsWith("fragment amounts"));
        script.world.getProcess(replicas.getFirst()).resume();
        waitUntilSafe(script.world, script.cluster, replicas.getFirst());
    }

    @Test
    void erasedReplicaIsNoSurvivorWhileItsPeerIsSilent() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(3, 1);
        RecordReader reader = script.createQuery("amounts", "regions = 'r2,r3'", "SELECT amount FROM readings");
        List<String> replicas = script.cluster.listReplicas("amounts", -1);
        script.commitSegment(1, 0, 10, new ScriptedCluster.Reading(5, 1));
        script.waitUntilStable(reader, 10);
        script.world.getProcess(replicas.getFirst()).crash();
        script.world.runFor(5 * SECOND);
        assertThat(checkStop(script.cluster, replicas.subList(0, 1)))
                .noneMatch(reason -> reason.startsWith("fragment"));

        // With all of its input, the erased replica could compute the record again.
        Transaction transaction = Transaction.create();
        transaction.put(TrimLimitEntry.KIND, ScriptedCluster.READINGS, new TrimLimitEntry(8 * SECOND));
        script.cluster.await(script.cluster.getNode("r1-n1").getCatalog().submit(transaction));
        script.world.getProcess(replicas.getLast()).eraseDisk();
        script.world.runFor(5 * SECOND);

        assertThat(checkStop(script.cluster, replicas.subList(0, 1)))
                .anyMatch(reason -> reason.startsWith("fragment amounts"));
    }

    @Test
    void restartedReplicaOfAFirstStageIsASurvivorWithoutNewInput() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(3, 1);
        RecordReader reader = script.createQuery(
                "lags",
                "regions = 'r2,r3', parallelism = 2",
                "SELECT LAG(amount) OVER (PARTITION BY stream_id ORDER BY ts) AS previous_amount FROM readings");
        script.commitSegment(1, 0, 10, new ScriptedCluster.Reading(5, 1));
        script.waitUntilStable(reader, 10);
        script.world.runFor(15 * SECOND);
        script.listNodeNames().forEach(node -> script.world.getProcess(node).restart());
        script.world.runFor(15 * SECOND);
        List<String> deadNodes = script.cluster.listReplicas("lags", 0).subList(0, 1);

        script.world.getProcess(deadNodes.getFirst()).crash();
        script.world.runFor(10 * SECOND);

        assertThat(checkStop(script.cluster, deadNodes)).noneMatch(reason -> reason.startsWith("fragment"));
    }

    @Test
    void checkNamesWhatWouldLoseItsLastCurrentReplica() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(3, 1);
        SimulatedCluster cluster = script.cluster;
        RecordReader reader = script.createQuery("amounts", "regions = 'r1,r3'", "SELECT amount FROM readings");
        List<String> replicas = cluster.listReplicas("amounts", -1);
        script.commitSegment(1, 0, 10);
        waitUntilSafe(script.world, cluster, replicas.getFirst());

        assertThat(checkStop(cluster, replicas)).anyMatch(reason -> reason.startsWith("fragment amounts/stage-1"));
        assertThat(checkStop(cluster, List.of("r1-n1", "r3-n1"))).anyMatch(reason -> reason.contains("1 of 3 voters"));
        List<String> members = cluster.listMembers(ScriptedCluster.READINGS, "r1");
        assertThat(checkStop(cluster, members)).anyMatch(reason -> reason.startsWith("ingest partition readings/r1"));

        script.commitSegment(1, 10, 20, new ScriptedCluster.Reading(15, 1));
        script.waitUntilStable(reader, 20);
        script.world.getProcess(replicas.getLast()).pause();
        assertThat(checkStop(cluster, replicas.subList(0, 1)))
                .anyMatch(reason -> reason.startsWith("fragment amounts"));
        script.world.getProcess(replicas.getLast()).resume();
        waitUntilSafe(script.world, cluster, replicas.getFirst());
    }

    @Test
    void nodeIsRemovedOnlyWhenDrained() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(4, 1);
        SimulatedCluster cluster = script.cluster;
        RecordReader reader = script.createQuery("amounts", "replicas = 5", "SELECT amount FROM readings");

        assertThatThrownBy(() -> setState(cluster, "r1-n1", NodeState.REMOVED)).hasMessageContaining("catalog voter");
        assertThatThrownBy(() -> setState(cluster, "r1-n2", NodeState.REMOVED)).hasMessageContaining("drain it first");
        assertThat(listReplicas(cluster, "r1-n2")).hasSize(2);
        setState(cluster, "r1-n2", NodeState.DRAINING);
        assertThatThrownBy(() -> setState(cluster, "r2-n1", NodeState.DRAINING)).hasMessageContaining("active nodes");
        waitUntilDrained(script.world, cluster, "r1-n2");
        setState(cluster, "r1-n2", NodeState.REMOVED);
        script.world.getProcess("r1-n2").crash();

        assertThatThrownBy(() -> setState(cluster, "r1-n2", NodeState.ACTIVE)).hasMessageContaining("has been removed");
        script.commitSegment(1, 0, 10, new ScriptedCluster.Reading(5, 7));
        script.waitUntilStable(reader, 10);
        assertThat(reader.formatStableValues()).containsExactly("[7.0]");
    }

    /** Every 100 ms from now on, adds the reader's rows whose result time is at most 3 s old to {@code timelyRows}. */
    private static void collectTimelyRows(Simulation simulation, RecordReader reader, Set<Row> timelyRows) {
        Stream.concat(reader.getStableRows().stream(), reader.getTentativeRows().stream())
                .filter(row -> simulation.getEventTime() - row.time() <= 3 * SECOND)
                .forEach(timelyRows::add);
        simulation.getWorld().schedule(100 * MILLISECOND, () -> collectTimelyRows(simulation, reader, timelyRows));
    }

    private static void setState(SimulatedCluster cluster, String node, NodeState state) {
        cluster.await(cluster.getAdmin().setNodeState(node, state));
    }

    private static List<String> checkStop(SimulatedCluster cluster, List<String> nodes) {
        return cluster.await(cluster.getAdmin().checkStop(nodes)).reasons();
    }

    private static List<String> listReplicas(SimulatedCluster cluster, String name) {
        return cluster.await(cluster.getAdmin().listNodes()).nodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow()
                .replicas();
    }

    private static void waitUntilSafe(SimulatedWorld world, SimulatedCluster cluster, String node) {
        waitUntilEmpty(world, () -> checkStop(cluster, List.of(node)), 20 * SECOND);
    }

    private static void waitUntilDrained(SimulatedWorld world, SimulatedCluster cluster, String node) {
        waitUntilEmpty(world, () -> listReplicas(cluster, node), 120 * SECOND);
    }

    private static void waitUntilEmpty(
            SimulatedWorld world, Supplier<List<String>> pendingSupplier, long timeoutNanos) {
        long deadline = world.getTime() + timeoutNanos;
        for (List<String> pending = pendingSupplier.get(); !pending.isEmpty(); pending = pendingSupplier.get()) {
            assertThat(world.getTime()).as("%s", pending).isLessThan(deadline);
            world.runFor(200 * MILLISECOND);
        }
    }
}
