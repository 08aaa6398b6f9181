package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.australis.core.config.ClusterConfig;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** Fails if the cost of a fixed input rises by 20%. The counts are deterministic; lower a baseline when a change reduces its count. */
class HealthyCostTest {
    private static final Map<String, Long> BASELINES =
            Map.of("steps", 5_320L, "frames", 31_837L, "bytes", 4_092_094L, "WAN bytes", 2_897_362L);

    private long stepCount;

    @Test
    void countsStayWithinAFifthOfTheirBaselines() {
        List<QuerySpec> queries = Stream.of(QueryTemplate.values())
                .map(template -> QuerySpec.of(template, "replicas = 2"))
                .toList();
        Simulation simulation = new Simulation(new SimulatedWorld(1), new Topology(4, 3, 2), queries);
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            simulation.getCluster().getNode(node.name()).setStepListener(_ -> stepCount++);
        }
        simulation.runFor(5 * SECOND);
        Map<String, Long> startCounts = readCounts(simulation);
        simulation.runFor(10 * SECOND);
        Map<String, Long> counts = new TreeMap<>(readCounts(simulation));
        startCounts.forEach((name, count) -> counts.merge(name, -count, Long::sum));

        BASELINES.forEach((name, baseline) ->
                assertThat(counts.get(name)).as("%s of %s", name, counts).isBetween(1L, Math.max(1, baseline * 6 / 5)));
        simulation.verify();
    }

    private Map<String, Long> readCounts(Simulation simulation) {
        return Map.of(
                "steps",
                stepCount,
                "frames",
                simulation.getNetwork().getFrameCount(),
                "bytes",
                simulation.getNetwork().getByteCount(),
                "WAN bytes",
                simulation.getNetwork().getWanByteCount());
    }
}
