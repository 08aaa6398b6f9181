package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HealthyClusterTest {
    @ParameterizedTest
    @ValueSource(strings = {"replicas = 1", "placement = 'staged', parallelism = 3", "placement = 'scattered'"})
    void everyOperatorGivesTheReferenceResultWithNoTentativeOutput(String options) {
        Simulation simulation = new Simulation(1, Scenarios.THREE_REGIONS, Scenarios.listAllQueries(options));
        for (SubscriberHistory subscriber : simulation.verify().subscribers()) {
            assertThat(subscriber.countEvents(QueryEvent.Tentative.class, 0))
                    .as("%s", subscriber)
                    .isZero();
            assertThat(subscriber.listRows(QueryEvent.Stable.class))
                    .as("%s", subscriber)
                    .hasSizeGreaterThan(20);
        }
    }

    @Test
    void singleNodeRunsQueries() {
        new Simulation(2, new Topology(1, 1, 2), List.of(QuerySpec.of(QueryTemplate.HOP, "replicas = 1"))).verify();
    }

    @Test
    void longLinksWithJitterCauseNoTentativeOutput() {
        SimulatedWorld world = new SimulatedWorld(3);
        world.getNetwork().setDefaultRoundTrips(MILLISECOND, 250 * MILLISECOND);
        Simulation simulation = new Simulation(
                world,
                new Topology(6, 2, 1),
                List.of(Scenarios.TUMBLE, Scenarios.PIPELINE, Scenarios.FIRST_SITE.withMaxDelay(1200 * MILLISECOND)));
        simulation.runFor(30 * SECOND);
        simulation.verify();
    }

    @Test
    void wallClockStepChangesNothing() {
        Simulation simulation = Scenarios.startMixedLoad(4);
        for (SimulatedProcess process : simulation.getWorld().listProcesses()) {
            process.stepWallClock((process.getName().hashCode() % 2 == 0 ? 3600 : -3600) * SECOND);
            simulation.runFor(SECOND);
        }
        simulation.verify();
    }

    @Test
    void queryCreatedUnderLoadCatchesUpFromTheEarliestInput() {
        Simulation simulation = new Simulation(5, Scenarios.THREE_REGIONS, List.of(Scenarios.EVENTS));
        simulation.runFor(30 * SECOND);
        simulation.createQuery(QuerySpec.of(QueryTemplate.PIPELINE, "start = 'earliest'", "placement = 'staged'"));
        simulation.runFor(10 * SECOND);
        Scenarios.assertStableAndCurrent(simulation);
        simulation.verify();
    }
}
