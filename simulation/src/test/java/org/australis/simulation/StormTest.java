package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ExpectedViolations.restrictFailure;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/**
 * Twelve regions on a ring are cut off from each other. Just after healing, the nodes and sources of two regions are paused, and no node can
 * replay its backlog. A row over input that was sent after healing may be late by that pause, and must not wait for the correction.
 */
class StormTest {
    private static final Topology TOPOLOGY = new Topology(12, 2, 1);
    private static final long[] ROUND_TRIP_MILLIS_BY_DISTANCE = {1, 20, 66, 112, 158, 204, 250};
    private static final List<String> PAUSED_REGIONS = List.of("r4", "r7");
    private static final String CHAIN_REGIONS = "regions = 'r1,r7'";
    private static final long SPLIT_NANOS = 20 * SECOND;
    private static final long PAUSE_NANOS = 4 * SECOND;
    private static final long REPLAY_DELAY_NANOS = 20 * SECOND;

    @Test
    void pauseAfterHealingDelaysSingleFragmentQueriesOnlyByItsDuration() {
        verifyStorm(List.of(
                QuerySpec.of(QueryTemplate.TUMBLE, CHAIN_REGIONS),
                QuerySpec.of(QueryTemplate.SELF_JOIN, CHAIN_REGIONS),
                QuerySpec.of(QueryTemplate.ANTI_JOIN, CHAIN_REGIONS),
                QuerySpec.of(QueryTemplate.TOP_N, CHAIN_REGIONS),
                QuerySpec.of(QueryTemplate.OVER, CHAIN_REGIONS)));
    }

    @Test
    void pauseAfterHealingDelaysStagedQueriesOnlyByItsDuration() {
        verifyStorm(List.of(
                QuerySpec.of(QueryTemplate.PIPELINE, CHAIN_REGIONS, "placement = 'staged'"),
                QuerySpec.of(QueryTemplate.FRAME_CHAIN, CHAIN_REGIONS, "placement = 'staged'")));
    }

    private static void verifyStorm(List<QuerySpec> queries) {
        Simulation simulation = new Simulation(createRing(), TOPOLOGY, queries);
        List<SimulatedProcess> nodes = simulation.getCluster().getConfig().nodes().stream()
                .map(node -> simulation.getWorld().getProcess(node.name()))
                .toList();
        TOPOLOGY.listRegions().forEach(simulation.getNetwork()::isolate);
        simulation.runFor(SPLIT_NANOS);

        simulation.getNetwork().heal();
        long healTime = simulation.getEventTime();
        nodes.forEach(node -> node.delayBackground(REPLAY_DELAY_NANOS));
        simulation.runFor(SECOND);
        simulation.getWorld().listProcesses().stream()
                .filter(process -> PAUSED_REGIONS.contains(process.getRegion()))
                .forEach(SimulatedProcess::pause);
        simulation.runFor(PAUSE_NANOS);
        simulation.getWorld().listProcesses().forEach(SimulatedProcess::resume);
        simulation.runFor(healTime + REPLAY_DELAY_NANOS - simulation.getEventTime());

        assertThat(simulation.getSubscribers())
                .as("subscribers at the end of the replay delay, which must still await their correction")
                .allMatch(subscriber -> subscriber.getStableFrontier() < healTime);
        History history = restrictFailure(Severity.LATENESS, simulation::verify);
        Map<String, Long> latenciesBySubscriber = new TreeMap<>();
        history.subscribers()
                .forEach(subscriber -> latenciesBySubscriber.put(
                        subscriber.toString(), findMaxLatencyNanos(history, subscriber, healTime)));
        assertThat(latenciesBySubscriber.values())
                .as("worst latencies in nanoseconds: %s", latenciesBySubscriber)
                .allMatch(nanos -> nanos <= PAUSE_NANOS + queries.getFirst().maxDelayNanos());
    }

    private static SimulatedWorld createRing() {
        SimulatedWorld world = new SimulatedWorld(1);
        List<String> regions = TOPOLOGY.listRegions();
        for (int first = 0; first < regions.size(); first++) {
            for (int second = 0; second < first; second++) {
                int distance = Math.min(first - second, regions.size() - first + second);
                world.getNetwork()
                        .setRoundTrip(
                                regions.get(first),
                                regions.get(second),
                                ROUND_TRIP_MILLIS_BY_DISTANCE[distance] * MILLISECOND);
            }
        }
        return world;
    }

    /** Returns the longest time from sending to first receipt among the rows of the record whose whole lookback follows {@code healTime}. */
    private static long findMaxLatencyNanos(History history, SubscriberHistory subscriber, long healTime) {
        Map<Row, Long> arrivalTimes = subscriber.findArrivalTimes();
        return history.computeExpectedRows(subscriber).stream()
                .filter(row -> row.time() - subscriber.getQuery().template().getLookbackNanos() >= healTime)
                .mapToLong(row -> arrivalTimes.get(row) - InputData.getTickStart(InputData.getTick(row.time()) + 1))
                .max()
                .orElseThrow();
    }
}
