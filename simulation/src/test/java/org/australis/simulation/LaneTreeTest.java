package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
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
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** The rules of docs/lane-protocol.md that keep the history of tentative output, and that end its work. */
class LaneTreeTest {
    private static final Topology TOPOLOGY = new Topology(3, 6, 1);
    private static final int SILENT_SITE = 1;

    /** One pass over these takes 500 ms. */
    private static final int BUSY_COMPUTATION_COUNT = 125;

    private static final int BUSY_COMPUTATION_ROW_COUNT = 10_000;

    @Test
    void historyReturnsAfterBothReplicasOfAStageRestartInALongOutage() {
        Simulation simulation = restartStageInLongOutage();
        simulation.runFor(20 * SECOND);

        assertThat(listNewestAbsentInput(simulation)).containsExactly(String.valueOf(SILENT_SITE));
        simulation.verify();
    }

    @Test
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
    void inputOfAnUnreachableStageDoesNotPreventAStall() {
        QuerySpec query = QuerySpec.of(QueryTemplate.UNION_OF_WINDOWS, "placement = 'staged'");
        Simulation simulation = new Simulation(1, TOPOLOGY, List.of(query));
        simulation.getCluster().listReplicas(query.name(), 0).forEach(simulation.getNetwork()::isolate);
        // Only site 0 sends the notices, which the second stage reads.
        simulation.getNetwork().isolate(Topology.getSourceName(0));
        simulation.runFor(8 * SECOND);

        assertThat(simulation.getSubscribers()).allMatch(subscriber -> subscriber.getState() == FeedState.STALLED);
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

    @Test
    void eventsDoNotWaitForTheQueuedComputationsOfABusyNode() {
        Simulation simulation = new Simulation(1, TOPOLOGY, List.of(Scenarios.PIPELINE));
        simulation.getSource(SILENT_SITE).setSilent(true);
        simulation.runFor(4 * SECOND);
        long endTime = simulation.getWorld().getTime() + 8 * SECOND;
        for (String name : simulation.getCluster().listReplicas(Scenarios.PIPELINE.name(), 1)) {
            SimulatedProcess node = Scenarios.getNode(simulation, name);
            node.assignHost(simulation.getWorld().createHost(1));
            for (int index = 0; index < BUSY_COMPUTATION_COUNT; index++) {
                repeatComputation(simulation, node, endTime);
            }
        }
        simulation.runFor(8 * SECOND);

        assertThat(listNewestAbsentInput(simulation)).containsExactly(String.valueOf(SILENT_SITE));
        simulation.verify();
    }

    private static void repeatComputation(Simulation simulation, SimulatedProcess node, long endTime) {
        node.getEnvironment().scheduler().executeComputation(0, () -> {
            node.chargeStep(BUSY_COMPUTATION_ROW_COUNT);
            if (simulation.getWorld().getTime() < endTime) {
                repeatComputation(simulation, node, endTime);
            }
        });
    }

    @Test
    void eachReplicaRunsOneTreeWhileTheBacklogOfAStormCommits() {
        QuerySpec query = QuerySpec.of(QueryTemplate.LONG_FRAME_CHAIN, "placement = 'scattered'");
        Simulation simulation = new Simulation(1, new Topology(4, 3, 1), List.of(query));
        simulation.getCluster().getConfig().listRegions().forEach(simulation.getNetwork()::isolate);
        simulation.runFor(20 * SECOND);
        simulation.getNetwork().heal();
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            Scenarios.getNode(simulation, node.name()).delayBackground(15 * SECOND);
        }
        simulation.runFor(3 * SECOND);

        long firstRowCount = measureRowCount(simulation, WorkMeter.Purpose.TENTATIVE);
        long laterRowCount = measureRowCount(simulation, WorkMeter.Purpose.TENTATIVE);
        simulation.runFor(15 * SECOND);
        long healthyRowCount = measureRowCount(simulation, WorkMeter.Purpose.STABLE);

        assertThat(List.of(firstRowCount, laterRowCount))
                .allSatisfy(rowCount -> assertThat(rowCount).isBetween(1L, healthyRowCount));
        simulation.verify();
    }

    @Test
    void treeStartsBeforeTheRouteHasCrossedAllStagesAfterAStorm() {
        QuerySpec query = QuerySpec.of(QueryTemplate.DEEP_PIPELINE, "placement = 'scattered'");
        Topology topology = new Topology(4, 4, 1);
        SimulatedWorld world = new SimulatedWorld(1);
        for (String first : topology.listRegions()) {
            topology.listRegions().stream()
                    .filter(second -> first.compareTo(second) < 0)
                    .forEach(second -> world.getNetwork().setRoundTrip(first, second, SECOND / 5));
        }
        Simulation simulation = new Simulation(world, topology, List.of(query));
        topology.listRegions().forEach(simulation.getNetwork()::isolate);
        simulation.runFor(20 * SECOND);
        simulation.getNetwork().heal();
        long healTime = simulation.getEventTime();
        simulation.runFor(4 * SECOND);

        long firstOutputTime = simulation.getSubscribers().getFirst().getReceipts().stream()
                .filter(receipt -> receipt.event() instanceof QueryEvent.Tentative event && event.to() > healTime)
                .mapToLong(SubscriberHistory.Receipt::time)
                .min()
                .orElseThrow();
        // One crossing of the chain takes about 0.7 s, and a request by the last stage needs three.
        assertThat(firstOutputTime - healTime).isLessThan(2 * SECOND);
        simulation.verify();
    }

    @Test
    void onlyOneHeadStartsATreeIfTheirRoutesReturnOneAfterTheOther() {
        assertThat(measureRowCountAfterStorm(SECOND / 4)).isCloseTo(measureRowCountAfterStorm(0), withinPercentage(10));
    }

    /** Returns the tentative rows of the first 5 s, if the first chain's head is paused for {@code pauseNanos} at healing. */
    private static long measureRowCountAfterStorm(long pauseNanos) {
        QuerySpec query = QuerySpec.of(QueryTemplate.FRAME_CHAIN, "placement = 'scattered'");
        Simulation simulation = new Simulation(1, new Topology(4, 3, 1), List.of(query));
        simulation.getCluster().getConfig().listRegions().forEach(simulation.getNetwork()::isolate);
        simulation.runFor(18 * SECOND);
        List<String> heads = simulation.getCluster().listReplicas(query.name(), 0);
        simulation.getNetwork().heal();
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            Scenarios.getNode(simulation, node.name()).delayBackground(5 * SECOND);
        }
        Scenarios.getNode(simulation, heads.getFirst()).pause();
        simulation.runFor(pauseNanos);
        Scenarios.getNode(simulation, heads.getFirst()).resume();
        return measureRowCount(simulation, WorkMeter.Purpose.TENTATIVE);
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
