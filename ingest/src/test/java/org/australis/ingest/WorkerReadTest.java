package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Arrays;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

class WorkerReadTest {
    private final IngestCluster cluster = new IngestCluster(1);
    private final TestSite site = cluster.startSite();
    private final SimulatedProcess member = cluster.getMember(1);
    private final PartitionView view = cluster.findView(member.getName());

    @Test
    void selectsStreamsAndTimesWhoseColumnsAreNotNeeded() {
        StreamSpan span = new StreamSpan(StreamSet.fromIndexes(2), TestSite.TICK, 4 * TestSite.TICK - 1);

        assertThat(cluster
                        .await(view.readStreamsAsynchronously(
                                span, true, column -> column == 3, PartitionView.SegmentConsumer.NONE))
                        .get()
                        .stream()
                        .flatMapToLong(part -> Arrays.stream(
                                part.rows().getLongs(3), 0, part.rows().rowCount())))
                .containsExactly(1L, 2L);
    }

    @Test
    void damageThatAWorkerFindsIsRepaired() {
        String path = member.getDisk().listFiles().stream()
                .filter(file -> file.contains("/log/"))
                .findFirst()
                .orElseThrow();
        member.getDisk().corruptFile(path, 2000);

        Supplier<Batch> reader = cluster.await(ViewReads.readCommittedRows(view, 0, SECOND));
        assertThatThrownBy(reader::get).hasMessageContaining("corrupt record");
        cluster.world.runFor(5 * SECOND);
        site.finishAndVerify();
    }
}
