package org.australis.dataflow.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.dataflow.input.InputCluster.createSegment;
import static org.australis.dataflow.input.InputCluster.createSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.australis.core.io.Capacities;
import org.australis.core.selection.Selection;
import org.australis.dataflow.input.InputCluster.Row;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.state.StreamSpan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each stream ends its segments at a phase of its own, and the member publishes them on a grid. The reader's deadline is 2 s. */
class BoundaryGridTest {
    private static final long DEADLINE_NANOS = 2 * SECOND;

    private final Random random = new Random(1);
    private final List<Row> sentRows = new ArrayList<>();
    private InputCluster cluster;
    private ScanReader reader;
    private long[] boundaries;

    @ParameterizedTest
    @CsvSource({"100, 100", "400, 100", "1000, 1000"})
    void liveSpansAndFetchesDoNotGrowWithTheStreams(int streamCount, int periodMillis) {
        startCluster(streamCount);
        long period = periodMillis * MILLISECOND;
        sendRounds(period, period, 2);
        cluster.liveSpans.clear();

        sendRounds(period, period, (int) (2 * SECOND / period));

        assertThat(cluster.liveSpans).hasSizeLessThan(100);
        assertThat(reader.getStableFrontier()).isGreaterThan(boundaries[0] - 250 * MILLISECOND);
        assertSentRows(reader.getStableFrontier());
        assertThat(cluster.service.getStatistics().fetchedBytes()).isZero();
    }

    @Test
    void lastRowsOfStreamsThatStopArriveBeforeTheirDeadlineWithFewDistinctEnds() {
        startCluster(900);
        sendRounds(100 * MILLISECOND, 100 * MILLISECOND, 5);
        cluster.liveSpans.clear();

        cluster.world.runFor(DEADLINE_NANOS - 300 * MILLISECOND);

        assertThat(sentRows)
                .allMatch(row -> reader.findCoverage(row.time(), row.time() + 1)
                        .buffered()
                        .get(row.stream()));
        assertThat(cluster.liveSpans.stream().map(StreamSpan::to).distinct())
                .hasSizeLessThan(90)
                .contains(boundaries[boundaries.length - 1]);
    }

    @Test
    void stableFrontierOfStreamsThatStopBecomesExact() {
        startCluster(100);
        sendRounds(130 * MILLISECOND, 100 * MILLISECOND, 5);

        cluster.world.runFor(DEADLINE_NANOS + 200 * MILLISECOND);

        assertThat(reader.getStableFrontier()).isEqualTo(boundaries[0]);
        assertSentRows(boundaries[0]);
    }

    @Test
    void rowsWhoseTimesStayInOneCellArriveBeforeTheirDeadline() {
        startCluster(40);
        sendRounds(MILLISECOND, 100 * MILLISECOND, 2);
        long firstBoundary = boundaries[0];

        sendRounds(MILLISECOND, 100 * MILLISECOND, 17);
        assertThat(reader.findCoverage(0, firstBoundary))
                .isEqualTo(new InputCoverage(firstBoundary, reader.getStreams(), createSet()));

        sendRounds(MILLISECOND, 100 * MILLISECOND, 5);
        assertThat(reader.getStableFrontier()).isGreaterThan(boundaries[0] - 3 * MILLISECOND);
    }

    @Test
    void tailWhoseOfferHasExpiredIsAbsentInsteadOfEmpty() {
        int streamCount = 40;
        long lowDiskBytes = 100 << 20;
        cluster = new InputCluster(1, Capacities.DEFAULT, Collections.nCopies(streamCount, "home"), true);
        reader = cluster.openReader(Selection.selectAll(InputCluster.SCHEMA), false, 15 * SECOND);
        cluster.world.runFor(SECOND);
        InputCluster.Member member = cluster.members.getFirst();
        for (int stream = 0; stream < streamCount; stream++) {
            member.appendLiveSegment(
                    createSegment(createSet(stream), 0, MILLISECOND + stream, List.of(new Row(0, stream, 0))));
        }
        // A truncation moves the segments to the offers on disk.
        member.store.truncateAfter(1);
        member.store.limitOffers(lowDiskBytes, 0);
        cluster.world.runFor(7 * SECOND);
        assertThat(cluster.liveSpans).as("the tails are held").isEmpty();

        member.store.limitOffers(lowDiskBytes, 7 * SECOND);
        cluster.world.runFor(6 * SECOND);

        assertThat(reader.findCoverage(0, 1)).isEqualTo(new InputCoverage(1, createSet(), createSet()));
    }

    private void startCluster(int streamCount) {
        cluster = new InputCluster(1, Capacities.DEFAULT, Collections.nCopies(streamCount, "home"), true);
        reader = cluster.openReader();
        boundaries = new long[streamCount];
        cluster.world.runFor(SECOND);
    }

    /** In each round, which takes {@code roundNanos}, each stream commits {@code period} of event time with two rows. */
    private void sendRounds(long period, long roundNanos, int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            for (int stream = 0; stream < boundaries.length; stream++) {
                long from = boundaries[stream];
                long to = from + (from == 0 ? period * (stream + 1) / (boundaries.length + 1) : period);
                List<Row> rows = List.of(
                        new Row(random.nextLong(from, to), stream, 0), new Row(random.nextLong(from, to), stream, 1));
                sentRows.addAll(rows);
                EncodedEntry segment = createSegment(createSet(stream), from, to, rows);
                cluster.members.forEach(member -> member.commitLiveSegment(segment));
                boundaries[stream] = to;
                cluster.world.runFor(roundNanos / boundaries.length);
            }
        }
    }

    private void assertSentRows(long to) {
        Comparator<Row> order = Comparator.comparingLong(Row::time)
                .thenComparingInt(Row::stream)
                .thenComparingLong(Row::value);
        assertThat(cluster.readRows(reader, 0, to, true).stream().sorted(order).toList())
                .isEqualTo(sentRows.stream()
                        .filter(row -> row.time() < to)
                        .sorted(order)
                        .toList());
    }
}
