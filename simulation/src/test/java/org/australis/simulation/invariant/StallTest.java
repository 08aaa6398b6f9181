package org.australis.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.protocol.feed.FeedState;
import org.australis.simulation.Simulation;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory.Receipt;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

/** The sources are cut off for less than {@code max_delay}, and stop sending at the moment of healing. */
class StallTest {
    private final History history = runSplitBeforeSilence();

    @Test
    void boundCountsFromTheLastInputThatArrivesAfterHealing() {
        assertThat(Invariant.checkAll(history)).isEmpty();
    }

    @Test
    void stallThatIsReportedOneSecondLaterIsAViolation() {
        history.subscribers()
                .getFirst()
                .getReceipts()
                .replaceAll(receipt ->
                        receipt.event() instanceof QueryEvent.Status status && status.state() == FeedState.STALLED
                                ? new Receipt(receipt.time() + SECOND, status, receipt.rows())
                                : receipt);

        assertThat(Invariant.checkAll(history))
                .extracting(Violation::severity)
                .contains(Violation.Severity.FALSE_STABLE);
    }

    private static History runSplitBeforeSilence() {
        Simulation simulation = new Simulation(
                1,
                new Topology(2, 2, 1),
                List.of(QuerySpec.of(QueryTemplate.TUMBLE).withMaxDelay(2 * SECOND)));
        simulation.runFor(2 * SECOND);
        simulation.getNetwork().isolate(Topology.getSourceName(0), Topology.getSourceName(1));
        simulation.runFor(SECOND);
        simulation.getSource(0).setSilent(true);
        simulation.getSource(1).setSilent(true);
        simulation.getNetwork().heal();
        simulation.runFor(5 * SECOND);
        return simulation.verify();
    }
}
