package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.IngestCluster.HOME;
import static org.australis.ingest.IngestCluster.TABLE;

import java.util.ArrayList;
import java.util.List;
import org.australis.catalog.metadata.TableEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.protocol.admin.ClusterStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs of earlier releases can hold a stream whose statement timed out or was refused. */
class UnlistedStreamTest {
    private static final TableEntry.Stream UNLISTED = new TableEntry.Stream("3", "1", HOME, BEGINNING, 0);

    private final IngestCluster cluster = new IngestCluster(31);

    /** After 30 s, the primary has closed the unlisted stream. */
    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void nameOfATimedOutStatementCanBeCreatedAgain(int delaySeconds) {
        cluster.createSite(0, HOME);
        logStream(delaySeconds == 1 ? new TableEntry.Stream("3", "7", HOME, SECOND, 0) : UNLISTED);
        cluster.world.runFor(delaySeconds * SECOND);
        assertThat(cluster.getTable().streams()).hasSize(3);

        TestSite site = cluster.createSite(1, HOME);
        cluster.await(
                site.sender.send(IngestCluster.listStreamNames(1), BEGINNING, 100, TestSite.buildRows(77, 3, 1, 1)));
        cluster.world.runFor(SECOND);

        assertThat(cluster.findView("r01-n01").getStreams())
                .extracting(PartitionView.StreamView::getCommittedFrontier)
                .endsWith(END, 100L, 100L, 100L);
    }

    @Test
    void refusedStreamIsClosedAndHasNoStatus() {
        cluster.createSite(0, HOME);
        cluster.createSite(1, "r02");

        logStream(UNLISTED);
        cluster.world.runFor(SECOND);

        assertThat(cluster.findView("r01-n01").getStreams().getLast().getCommittedFrontier())
                .isEqualTo(END);
        assertThat(cluster.await(cluster.getAdministration().fetchTableStatus(TABLE))
                        .streams())
                .extracting(ClusterStatus.StreamStatus::state)
                .hasSize(6)
                .containsOnly("active");
    }

    @Test
    void siteInTwoRegionsBlocksNoOtherSite() {
        cluster.createSite(0, HOME);
        cluster.createSite(1, "r02");
        TableEntry table = cluster.getTable();
        List<TableEntry.Stream> streams = new ArrayList<>(table.streams());
        streams.add(new TableEntry.Stream("01", "0", "r02", BEGINNING, 0));
        cluster.catalog.put(TableEntry.KIND, TABLE, new TableEntry(table.definition(), 0, streams));
        cluster.world.runFor(SECOND);

        cluster.createSite(2, HOME);

        assertThat(cluster.getTable().streams()).hasSize(10);
    }

    private void logStream(TableEntry.Stream stream) {
        cluster.findMember(cluster.getEntry().members().getFirst())
                .getPrimary()
                .append(new LogEntry.StreamCreation(List.of(stream)));
    }
}
