package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.config.ClusterConfig;
import org.australis.dataflow.step.WorkMeter;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The rules of docs/lane-protocol.md that keep the history of tentative output, and that end its work. */
class LaneTreeTest {
    private static final Topology TOPOLOGY = new Topology(3, 6, 1);
    private static final int SILENT_SITE = 1;

    @Test
    void historyReturnsAfterBothReplicasOfAStageRestartInALongOutage() {
        Simulation simulation = restartStageInLongOutage();
        simulation.runFor(20 * SECOND);

        assertThat(listNewestAbsentInput(simulation)).containsExactly(String.valueOf(SILENT_SITE));
        simulation.verify();
    }

    @Test
    @ExpectedToFail(value = "N840", withExceptions = AssertionError.class)
    void historyIsKeptWhileBothReplicasOfAStageRestartInALongOutage() {
        assertThat(listNewestAbsentInput(restartStageInLongOutage())).containsExactly(String.valueOf(SILENT_SITE));
    }

    private static Simulation restartStageInLongOutage() {
        QuerySpec query = QuerySpec.of(QueryTemplate.LONG_FRAME_CHAIN, "placement = 'staged'");
        Simulation simulation = new Simulation(1, TOPOLOGY, List.of(query));
        simulation.getSource(SILENT_SITE).setSilent(true);
        simulation.runFor(25 * SECOND);
        for (String node : simulation.getCluster().listReplicas(query.name(), 2)) {
            Scenarios.getNode(simulation, node).restart();
            simulation.runFor(2 * SECOND);
        }
        return simulation;
    }

    @Test
    void historyIsKeptIfEachChainHasLostAnotherPartition() {
        QuerySpec query = QuerySpec.of(QueryTemplate.LAG_AND_ROWS, "placement = 'staged'", "parallelism = 3");
        Simulation simulation = new Simulation(1, TOPOLOGY, List.of(query));
        List<List<String>> partitions = Objects.requireNonNull(
                        simulation.getCluster().getCatalog().find(QueryEntry.KIND, query.name()))
                .stages()
                .getFirst()
                .replicasByPartition();
        Scenarios.getNode(simulation, partitions.get(1).getFirst()).kill();
        Scenarios.getNode(simulation, partitions.get(2).getLast()).kill();
        simulation.runFor(SECOND);
        simulation.getSource(SILENT_SITE).setSilent(true);
        simulation.runFor(6 * SECOND);

        assertThat(listNewestAbsentInput(simulation)).containsExactly(String.valueOf(SILENT_SITE));
        simulation.verify();
    }

    @Test
    void anotherPartitionIsTheHeadWhileTheFirstIsUnreachable() {
        QuerySpec query = QuerySpec.of(QueryTemplate.TUMBLE, "placement = 'staged'", "parallelism = 2");
        Simulation simulation = new Simulation(1, TOPOLOGY, List.of(query));
        simulation.getCluster().listReplicas(query.name(), 0).forEach(simulation.getNetwork()::isolate);
        simulation.runFor(6 * SECOND);

        assertThat(listNewestAbsentInput(simulation)).containsExactly(query.name() + "/stage-1");
        assertThat(simulation.getSubscribers().getFirst().listRows(QueryEvent.Tentative.class))
                .anyMatch(row -> row.time() > simulation.getEventTime() - 2 * SECOND);
        simulation.verify();
    }

    @Test
    void eachReplicaRunsOneTreeInAnOutageAndNoneAfterIt() {
        Simulation simulation = new Simulation(1, TOPOLOGY, List.of(Scenarios.PIPELINE));
        long healthyRowCount = measureRowCount(simulation, WorkMeter.Purpose.STABLE);
        simulation.getSource(SILENT_SITE).setSilent(true);
        simulation.runFor(5 * SECOND);

        assertThat(measureRowCount(simulation, WorkMeter.Purpose.TENTATIVE)).isBetween(1L, healthyRowCount);

        simulation.getSource(SILENT_SITE).setSilent(false);
        simulation.runFor(5 * SECOND);

        assertThat(measureRowCount(simulation, WorkMeter.Purpose.TENTATIVE)).isZero();
        Scenarios.assertStableAndCurrent(simulation);
    }

    /** Returns the sites and fragments that the newest tentative event names as absent. */
    private static List<String> listNewestAbsentInput(Simulation simulation) {
        QueryEvent.Tentative newest = simulation.getSubscribers().getFirst().getReceipts().reversed().stream()
                .flatMap(receipt ->
                        receipt.event() instanceof QueryEvent.Tentative event ? Stream.of(event) : Stream.empty())
                .max(Comparator.comparingLong(QueryEvent.Tentative::to))
                .orElseThrow();
        assertThat(newest.to()).isGreaterThan(simulation.getEventTime() - 3 * SECOND);
        return newest.missing().stream()
                .filter(input -> input.cause() == MissingInput.Cause.ABSENT)
                .flatMap(input -> input.fragment().isEmpty() ? input.sites().stream() : Stream.of(input.fragment()))
                .toList();
    }

    /** Runs the simulation for 5 s, and returns the input rows of all steps for {@code purpose}. */
    private static long measureRowCount(Simulation simulation, WorkMeter.Purpose purpose) {
        LongAdder rowCount = new LongAdder();
        SimulatedCluster cluster = simulation.getCluster();
        for (ClusterConfig.Node node : cluster.getConfig().nodes()) {
            cluster.getNode(node.name())
                    .setStepListener(step -> rowCount.add(step.purpose() == purpose ? step.rowCount() : 0));
        }
        simulation.runFor(5 * SECOND);
        return rowCount.sum();
    }
}
