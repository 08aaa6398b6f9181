package org.australis.dataflow.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.dataflow.input.InputCluster.createSegment;
import static org.australis.dataflow.input.InputCluster.createSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.io.Capacities;
import org.australis.core.selection.ColumnRange;
import org.australis.core.selection.RangeFilter;
import org.australis.core.selection.Selection;
import org.australis.dataflow.input.InputCluster.Row;
import org.junit.jupiter.api.Test;

/** The work and the memory of live input must not grow with the number of a node's scans. */
class SharedInputTest {
    private static final int STREAM_COUNT = 6;
    private static final long SEGMENT_DURATION = 50 * MILLISECOND;
    private static final int SEGMENT_ROW_COUNT = 500;
    private static final long INPUT_END = 2 * SECOND;
    private static final long ROW_COUNT = INPUT_END / SEGMENT_DURATION * SEGMENT_ROW_COUNT * STREAM_COUNT;

    private final InputCluster cluster =
            new InputCluster(1, Capacities.DEFAULT, Collections.nCopies(STREAM_COUNT, "home"), true);

    @Test
    void scansWithDifferentLimitsDecodeEachRowOnce() {
        List<ScanReader> readers = Stream.generate(cluster::openReader).limit(8).toList();
        sendRows();

        Set<Batch> batches = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int index = 0; index < readers.size(); index++) {
            ScanReader reader = readers.get(index);
            for (long from = 0; from < INPUT_END; ) {
                long limit = Math.min(INPUT_END, from + (index + 1) * SECOND / 4);
                InputRows rows = reader.read(
                                from, limit, reader.getStreams(), index % 2 == 0, false, (index + 1) * 8192)
                        .resultNow();
                batches.addAll(rows.batches().get());
                from = rows.to();
            }
            cluster.world.runFor(SECOND / 4);
        }

        assertThat(batches.stream().mapToLong(Batch::rowCount).sum()).isEqualTo(ROW_COUNT);
    }

    @Test
    void scanGetsOneLiveSpanPerTick() {
        cluster.openReader();

        sendRows();

        assertThat(cluster.liveSpans).hasSizeBetween(20, 21);
    }

    @Test
    void committedPartOfAMessageIsReadWithoutWaitingForTheRest() {
        ScanReader reader = cluster.openReader();
        cluster.world.runFor(SECOND);
        Row committedRow = new Row(1, 0, 7);
        cluster.members.getFirst().commitLiveSegment(createSegment(reader.getStreams(), 0, 10, List.of(committedRow)));
        cluster.members
                .getFirst()
                .appendLiveSegment(createSegment(reader.getStreams(), 10, 20, List.of(new Row(11, 0, 8))));
        cluster.world.runFor(SECOND);

        InputRows rows =
                reader.read(0, 10, reader.getStreams(), true, false, 100).resultNow();

        assertThat(cluster.liveSpans).hasSize(1);
        assertThat(InputCluster.listRows(rows)).containsExactly(committedRow);
    }

    @Test
    void selectiveScanDoesNotReadTheRowsOfAnUnselectiveOne() {
        cluster.openReader();
        ScanReader reader = cluster.openReader(
                new Selection(
                        null,
                        List.of(0, 1, 2),
                        RangeFilter.fromRange(ColumnRange.createInterval(InputCluster.VALUE_COLUMN, 0, 0))),
                false);
        sendRows();

        assertThat(cluster.readRows(reader, 0, INPUT_END, true)).hasSize((int) ROW_COUNT / SEGMENT_ROW_COUNT);
    }

    @Test
    void rowsAreReleasedOnceEveryScanHasPassedThem() {
        ScanReader first = cluster.openReader();
        ScanReader second = cluster.openReader();
        sendRows();

        first.releaseRowsBefore(INPUT_END);
        cluster.world.runFor(SECOND);
        assertThat(cluster.service.getStatistics().bufferedBytes()).isPositive();
        second.releaseRowsBefore(INPUT_END);
        cluster.world.runFor(SECOND);

        assertThat(cluster.service.getStatistics().bufferedBytes()).isZero();
    }

    private void sendRows() {
        cluster.world.runFor(SECOND);
        for (long from = 0; from < INPUT_END; from += SEGMENT_DURATION) {
            for (int stream = 0; stream < STREAM_COUNT; stream++) {
                List<Row> rows = new ArrayList<>();
                for (int row = 0; row < SEGMENT_ROW_COUNT; row++) {
                    rows.add(new Row(from + row * SEGMENT_DURATION / SEGMENT_ROW_COUNT, stream, row));
                }
                cluster.members
                        .getFirst()
                        .commitLiveSegment(createSegment(createSet(stream), from, from + SEGMENT_DURATION, rows));
            }
            cluster.world.runFor(SEGMENT_DURATION);
        }
        cluster.world.runFor(SECOND);
    }
}
