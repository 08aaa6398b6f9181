package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.Scenarios.THREE_REGIONS;
import static org.australis.simulation.Scenarios.getNode;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.protocol.admin.Blocker;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.history.SubscriberHistory;
import org.junit.jupiter.api.Test;

/** A query that gets no input is stalled within its bound, although every source is connected. */
class SilentInputTest {
    private final Simulation simulation = Scenarios.startMixedLoad(1);

    @Test
    void queriesStallWhileEverySourceIsSilent() {
        setSourcesSuspended(true);
        assertStalledWithinBounds(
                Blocker.Cause.PIPELINE_SILENT, input -> input.sites().contains("0"));
        setSourcesSuspended(false);
        simulation.runFor(8 * SECOND);
        Scenarios.assertStableAndCurrent(simulation);
        simulation.verify();
    }

    @Test
    void queriesStallWhileEveryDiskIsFull() {
        simulation
                .getCluster()
                .getConfig()
                .nodes()
                .forEach(node -> getNode(simulation, node.name()).getDisk().setCapacity(0));
        // A member learns of its free space when it next measures it.
        simulation.getWorld().runUntil(() -> simulation.getSource(0).getOutstandingCount() > 4, 5 * SECOND);
        // A replica that cannot write its checkpoint restarts, and is then missing itself.
        assertStalledWithinBounds(
                Blocker.Cause.DISK,
                input -> input.sites().contains("0") || !input.fragment().isEmpty());
    }

    private void assertStalledWithinBounds(Blocker.Cause expectedCause, Predicate<MissingInput> isExpectedInput) {
        long faultTime = simulation.getEventTime();
        simulation.runFor(10 * SECOND);
        for (SubscriberHistory subscriber : simulation.getSubscribers()) {
            List<SubscriberHistory.Receipt> statuses = subscriber.getReceipts().stream()
                    .filter(receipt -> receipt.event() instanceof QueryEvent.Status)
                    .toList();
            long dueTime = faultTime + subscriber.getQuery().maxDelayNanos();
            int dueIndex = (int) statuses.stream()
                            .filter(receipt -> receipt.time() <= dueTime)
                            .count()
                    - 1;
            assertThat(statuses.subList(dueIndex, statuses.size()))
                    .as(subscriber.toString())
                    .allSatisfy(receipt -> {
                        QueryEvent.Status status = (QueryEvent.Status) receipt.event();
                        assertThat(status.state()).isEqualTo(FeedState.STALLED);
                        assertThat(status.missing()).anyMatch(isExpectedInput);
                    });
        }
        SimulatedCluster cluster = simulation.getCluster();
        assertThat(cluster.await(cluster.getAdmin().getStatus("")).queries()).allSatisfy(query -> {
            assertThat(query.state()).isEqualTo(FeedState.STALLED);
            assertThat(query.blockers()).extracting(Blocker::cause).containsOnly(expectedCause);
        });
    }

    private void setSourcesSuspended(boolean isSuspended) {
        IntStream.range(0, THREE_REGIONS.getSiteCount())
                .forEach(site -> simulation.getSource(site).setSuspended(isSuspended));
    }
}
