package org.australis.dataflow.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.dataflow.input.InputCluster.createSegment;
import static org.australis.dataflow.input.InputCluster.createSet;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.australis.dataflow.input.InputCluster.Row;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.StreamSet;
import org.junit.jupiter.api.Test;

/** Eviction and spilling, with 85 KiB for encoded rows. */
class BufferMemoryTest {
    private static final StreamSet BOTH_STREAMS = createSet(0, 1);

    private final InputCluster cluster =
            new InputCluster(1, InputProtocolTest.CAPACITIES, List.of("home", "home"), true);

    @Test
    void replayStaysWithinATwelfthOfTheHeapWhileAnotherReaderStandsStill() {
        cluster.members.getFirst().commitHistory(1500);
        cluster.openReader();
        ScanReader reader = cluster.openReader();

        for (long from = 0; from < 75_000; from += 5000) {
            assertThat(cluster.readRows(reader, from, from + 5000, true)).hasSize(5000);
            assertThat(cluster.service.getStatistics().bufferedBytes()).isLessThanOrEqualTo((1 << 20) / 12);
        }
    }

    @Test
    void recentRowsBeyondTheMemoryLimitStayReadableWithoutAMemberFor30Seconds() {
        ScanReader reader = cluster.openReader();
        List<Row> rows = pushRowsBeyondTheMemoryLimit();

        cluster.world.getNetwork().isolate("reader");

        assertThat(cluster.readRows(reader, 0, rows.size(), false))
                .hasSameSizeAs(rows)
                .allMatch(row -> row.equals(rows.get((int) row.time())));
        assertThat(cluster.service.getStatistics().bufferedBytes()).isLessThanOrEqualTo((1 << 20) / 12);
        cluster.world.runFor(31 * SECOND);
        assertThat(cluster.service.getStatistics().spilledBytes()).isZero();
    }

    /** A head that waits for a silent table reads nothing, while the rows of its other table keep arriving. */
    @Test
    void unreadRowsSpillUpToHalfTheSizeOfTheHeap() {
        ScanReader reader = cluster.openReader();
        List<Row> rows = pushRows(100_000);

        InputStatistics statistics = cluster.service.getStatistics();
        assertThat(statistics.pushedBytes()).isGreaterThan(3L << 18);
        assertThat(statistics.spilledBytes()).isBetween(1L << 18, 1L << 19);
        assertThat(statistics.bufferedBytes()).isLessThanOrEqualTo((1 << 20) / 12);
        assertThat(cluster.readRows(reader, 0, 5000, true)).isEqualTo(rows.subList(0, 5000));
    }

    @Test
    void recentRowsStayReadableWhileTheDiskIsCongested() {
        ScanReader reader = cluster.openReader();
        cluster.world.getProcess("reader").getDisk().setCongested(true);
        List<Row> rows = pushRowsBeyondTheMemoryLimit();
        cluster.world.getNetwork().isolate("reader");

        assertThat(cluster.readRows(reader, 0, rows.size(), false)).hasSameSizeAs(rows);
    }

    @Test
    void readerBehindTheOldestBufferedRowsCatchesUp() {
        ScanReader reader = cluster.openReader();
        for (int tick = 0; tick < 4000; tick++) {
            EncodedEntry segment = createSegment(BOTH_STREAMS, tick, tick + 1, List.of(new Row(tick, 0, 1)));
            cluster.world.schedule(
                    tick * SECOND / 100, () -> cluster.members.getFirst().commitLiveSegment(segment));
        }
        cluster.world.getNetwork().setDefaultRoundTrips(SECOND / 1000, SECOND / 4);
        cluster.world.runFor(31 * SECOND);

        assertThat(cluster.readRows(reader, 0, 3000, true)).hasSize(3000);

        assertThat(cluster.world.getTime()).isLessThan(34 * SECOND);
    }

    @Test
    void readKeepsSpilledRowsThatAreEvictedBeforeItDecodesThem() {
        ScanReader reader = cluster.openReader();
        List<Row> rows = pushRowsBeyondTheMemoryLimit();
        InputRows step =
                reader.read(0, rows.size(), BOTH_STREAMS, true, false, 100_000).resultNow();

        System.gc();
        cluster.world.runFor(31 * SECOND);

        assertThat(cluster.service.getStatistics().spilledBytes()).isZero();
        assertThat(InputCluster.listRows(step)).isEqualTo(rows);
    }

    private List<Row> pushRowsBeyondTheMemoryLimit() {
        return pushRows(10_000);
    }

    /** Returns the rows, whose times are their indexes. */
    private List<Row> pushRows(int rowCount) {
        SplittableRandom random = cluster.world.createRandom();
        List<Row> rows = LongStream.range(0, rowCount)
                .mapToObj(time -> new Row(time, 0, random.nextLong()))
                .toList();
        for (int from = 0; from < rows.size(); from += 1000) {
            cluster.members
                    .getFirst()
                    .commitLiveSegment(createSegment(BOTH_STREAMS, from, from + 1000, rows.subList(from, from + 1000)));
            cluster.world.runFor(SECOND / 4);
        }
        assertThat(cluster.service.getStatistics().pushedBytes()).isGreaterThan((1 << 20) / 12);
        return rows;
    }
}
