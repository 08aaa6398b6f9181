package org.australis.dataflow.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.io.Capacities;
import org.australis.core.selection.Selection;
import org.australis.core.time.Span;
import org.australis.dataflow.input.committed.CommittedReader;
import org.junit.jupiter.api.Test;

class CommittedReaderTest {
    private static final long HEAP_BYTES = 128 << 10;
    private static final int SEGMENT_COUNT = 100;
    private static final long END = 50L * SEGMENT_COUNT;

    private final InputCluster cluster = new InputCluster(
            1, new Capacities(64, 4 << 20, 256, 32 << 20, 96 << 20, HEAP_BYTES), List.of("home", "home"), true);

    @Test
    void nextMemberContinuesWhereAKilledOneHasStopped() {
        cluster.members.forEach(member -> member.commitHistory(SEGMENT_COUNT));
        CommittedReader reader = openReader(cluster);
        List<Long> times = readTimes(reader, END / 3);
        cluster.world.getProcess("a").kill();
        times.addAll(readTimes(reader, END));

        assertThat(times).isEqualTo(LongStream.range(0, END).boxed().toList());
    }

    @Test
    void membersSendNoMoreThanTheWindowToAnIdleReader() {
        cluster.members.forEach(member -> member.commitHistory(SEGMENT_COUNT));
        CommittedReader reader = openReader(cluster);
        cluster.world.runFor(30 * SECOND);

        assertThat(reader.countBufferedBytes()).isBetween(HEAP_BYTES / 12, HEAP_BYTES / 10);
        assertThat(readTimes(reader, END)).hasSize((int) END);
    }

    @Test
    void waitingRowsAreOutsideTheHeapUntilTheReaderCloses() {
        InputCluster largeCluster = new InputCluster(
                1, new Capacities(1024, 4 << 20, 256, 32 << 20, 96 << 20, 64 << 20), List.of("home", "home"), true);
        largeCluster.members.forEach(member -> member.commitHistory(SEGMENT_COUNT));
        CommittedReader reader = openReader(largeCluster);
        largeCluster.world.runFor(SECOND);
        assertThat(largeCluster.service.getStatistics().spilledBytes()).isGreaterThan(reader.countBufferedBytes() / 2);

        CommittedReader.Step step = largeCluster.world.await(reader.readStep(), SECOND);
        reader.close();
        assertThat(largeCluster.service.getStatistics().spilledBytes()).isZero();
        openReader(largeCluster);
        largeCluster.world.runFor(SECOND);

        Batch rows = step.rowsBySource().getFirst().decoder().get();
        assertThat(Arrays.copyOf(rows.times(), rows.rowCount()))
                .containsExactlyInAnyOrder(LongStream.range(0, step.to()).toArray());
    }

    @Test
    void readOfUncommittedRowsFails() {
        cluster.members.forEach(member -> {
            member.commitHistory(SEGMENT_COUNT - 1);
            member.appendLiveSegment(InputCluster.createSegment(
                    InputCluster.createSet(0, 1), END - 50, END, List.of(new InputCluster.Row(END - 1, 0, 0))));
        });
        CommittedReader reader = openReader(cluster);

        assertThatThrownBy(() -> readTimes(reader, END))
                .hasMessageContaining("no reachable node has committed the rows of table events in region home");
    }

    private static CommittedReader openReader(InputCluster cluster) {
        return cluster.service
                .getCommittedInput()
                .openReader(
                        "events", cluster.table.streams(), Selection.selectAll(InputCluster.SCHEMA), new Span(0, END));
    }

    private List<Long> readTimes(CommittedReader reader, long minEnd) {
        List<Long> times = new ArrayList<>();
        CommittedReader.Step step;
        do {
            step = cluster.world.await(reader.readStep(), 10 * SECOND);
            Batch rows = step.rowsBySource().getFirst().decoder().get();
            Arrays.stream(rows.times(), 0, rows.rowCount()).sorted().forEach(times::add);
        } while (step.to() < minEnd);
        return times;
    }
}
