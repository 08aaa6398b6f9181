package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.client.source.SourceSender;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.testkit.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutdatedRefusalTest {
    private final IngestCluster cluster = new IngestCluster(11);
    private final TestSite site = cluster.createSite(0, IngestCluster.HOME);
    private final List<String> names = IngestCluster.listStreamNames(0);
    private final StreamSet streams = new StreamSet();
    private String primary;

    @BeforeEach
    void pauseStreams() {
        cluster.await(site.sender.send(names, BEGINNING, 10, TestSite.buildRows(5, 0, 0, 1)));
        cluster.await(cluster.getAdministration().changeStreamStates(IngestCluster.TABLE, names, StreamState.PAUSED));
        primary = cluster.listPrimaries().getFirst();
        streams.set(0, names.size());
    }

    /** The first transmission is refused while the second, which a new term has caused, is still on its way. */
    @Test
    void refusalIsNotReportedWhileAnotherTransmissionIsUnanswered() {
        cluster.network.setExtraDelay(site.endpoint.name(), 600 * MILLISECOND);
        CompletableFuture<Void> outcome = site.sender.send(names, 10, 20, TestSite.buildRows(15, 0, 0, 1));
        cluster.world.runFor(200 * MILLISECOND);
        cluster.getMember(1).restart();
        cluster.world.runFor(550 * MILLISECOND);
        cluster.findMember(primary).getPrimary().append(new LogEntry.PauseChange(streams, false));
        cluster.world.runFor(10 * SECOND);

        assertThat(cluster.getCommittedFrontier(primary)).isEqualTo(20);
        assertThat(outcome).isCompleted();
    }

    /** The restart of a backup begins a new term, in which the source sends its live segments again. */
    @Test
    void segmentThatIsLoggedAfterAResumeIsNotReportedAsRefused() {
        cluster.getMember(1).crash();
        CompletableFuture<Void> outcome = site.sender.send(names, 10, 20, TestSite.buildRows(15, 0, 0, 1));
        cluster.world.runFor(SECOND / 20);
        cluster.findMember(primary).getPrimary().append(new LogEntry.PauseChange(streams, false));
        cluster.getMember(1).restart();
        cluster.world.runFor(5 * SECOND);

        assertThat(cluster.getCommittedFrontier(primary)).isEqualTo(20);
        assertThat(outcome).isCompleted();
    }

    /** A node cancels the segment of an HTTP request when it answers 503. */
    @Test
    void cancelledSegmentOfANodeIsNotCommittedAfterItsRepetitionWasRefused() {
        String node = "r03-n01";
        SourceSender forwarder = new SourceSender(cluster.getEndpoint(node), IngestCluster.TABLE);
        cluster.await(forwarder.send(names, BEGINNING, 10, TestSite.buildRows(5, 0, 0, 1)));
        SimulatedNetwork.Split split = cluster.network.isolate(node);
        forwarder.send(names, 10, 20, TestSite.buildRows(15, 0, 0, 1)).cancel(false);

        assertThatThrownBy(() -> cluster.await(site.sender.send(names, 10, 20, TestSite.buildRows(15, 0, 0, 1))))
                .hasMessageContaining("paused");
        cluster.await(cluster.getAdministration().changeStreamStates(IngestCluster.TABLE, names, StreamState.ACTIVE));
        cluster.network.heal(split);
        cluster.world.runFor(5 * SECOND);

        assertThat(cluster.getCommittedFrontier(primary)).isEqualTo(10);
        cluster.await(forwarder.send(names, 10, 20, TestSite.buildRows(16, 0, 0, 1)));
    }
}
