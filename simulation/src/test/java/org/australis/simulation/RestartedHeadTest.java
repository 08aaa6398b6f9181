package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Comparator;
import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A head restarts while a region is cut off, so its checkpoint is far behind the live input, and then becomes the only replica. */
class RestartedHeadTest {
    @ParameterizedTest
    @CsvSource({"LAG_AND_ROWS, 8", "LAG_AND_ROWS, 30", "TEMPORAL_JOIN, 30"})
    void tentativeOutputRegainsTheHistoryOfTheReachableSites(QueryTemplate template, int outageSeconds) {
        QuerySpec query = QuerySpec.of(template, "regions = 'r1,r3'");
        Simulation simulation = new Simulation(1, new Topology(3, 3, 1), List.of(query));
        List<String> replicas = simulation.getCluster().listReplicas(query.name(), -1);
        simulation.getNetwork().isolate("r2");
        simulation.runFor(outageSeconds * SECOND);

        simulation.getWorld().getProcess(replicas.getFirst()).kill();
        simulation.getWorld().getProcess(replicas.getFirst()).restart();
        simulation.runFor(10 * SECOND);
        simulation.getWorld().getProcess(replicas.getLast()).kill();
        simulation.runFor(5 * SECOND);

        QueryEvent.Tentative newest = simulation.getSubscriber(query, "r1").getReceipts().stream()
                .map(SubscriberHistory.Receipt::event)
                .filter(QueryEvent.Tentative.class::isInstance)
                .map(QueryEvent.Tentative.class::cast)
                .max(Comparator.comparingLong(QueryEvent.Tentative::to))
                .orElseThrow();
        assertThat(newest.versions().getFirst().missing())
                .filteredOn(entry -> entry.cause() == MissingInput.Cause.ABSENT)
                .extracting(MissingInput::region)
                .containsOnly("r2");
        simulation.verify();
    }
}
