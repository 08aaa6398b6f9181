package org.australis.dataflow.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.dataflow.input.InputCluster.createSegment;
import static org.australis.dataflow.input.InputCluster.createSet;
import static org.australis.dataflow.input.InputCluster.listRows;

import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.australis.dataflow.input.InputCluster.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The segments have more rows than a member encodes on its event loop, so its log can change while a worker has them. */
class EncodingRoundTest {
    private static final int ROW_COUNT = 300;

    /** The next round begins and ends within this time. */
    private static final long MAX_ROUND_END_NANOS = 130 * MILLISECOND;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void commitAtAnyMomentOfARoundGivesTheCommittedRows(int valueOffset) {
        List<Row> committedRows = createRows(0, valueOffset);
        for (long delayNanos = 0; delayNanos < MAX_ROUND_END_NANOS; delayNanos += 5 * MILLISECOND) {
            InputCluster cluster = new InputCluster(delayNanos, InputProtocolTest.CAPACITIES, List.of("home"), true);
            ScanReader reader = cluster.openReader();
            cluster.world.runFor(SECOND);
            InputCluster.Member member = cluster.members.getFirst();
            member.offerSegment(createSegment(createSet(0), 0, ROW_COUNT, createRows(0, 0)));
            cluster.world.runFor(delayNanos);

            member.commitLiveSegment(createSegment(createSet(0), 0, ROW_COUNT, committedRows));
            cluster.world.runUntil(() -> reader.getStableFrontier() == ROW_COUNT, 5 * SECOND);

            assertThat(cluster.readRows(reader, 0, ROW_COUNT, true)).containsExactlyInAnyOrderElementsOf(committedRows);
            if (valueOffset == 0) {
                assertThat(cluster.service.getStatistics().fetchedBytes())
                        .as("the progress follows the rows")
                        .isZero();
            }
        }
    }

    @Test
    void streamsOfATableWithoutAStreamColumnShareOneMessageAndStayApart() {
        int streamCount = 20;
        InputCluster cluster =
                new InputCluster(1, InputProtocolTest.CAPACITIES, Collections.nCopies(streamCount, "home"), false);
        ScanReader reader = cluster.openReader();
        cluster.world.runFor(SECOND);

        for (int stream = 0; stream < streamCount; stream++) {
            cluster.members
                    .getFirst()
                    .commitLiveSegment(createSegment(createSet(stream), 0, ROW_COUNT, createRows(stream, 0)));
        }
        cluster.world.runFor(SECOND);

        assertThat(cluster.liveSpans).hasSize(1);
        InputRows rows =
                reader.read(0, ROW_COUNT, createSet(7), true, false, 100_000).resultNow();
        assertThat(listRows(rows)).containsExactlyInAnyOrderElementsOf(createRows(7, 0));
        assertThat(rows.batches().get()).allMatch(batch -> batch.columns().length == InputCluster.SCHEMA.size());
    }

    private static List<Row> createRows(int stream, int valueOffset) {
        return LongStream.range(0, ROW_COUNT)
                .mapToObj(time -> new Row(time, stream, time + valueOffset))
                .toList();
    }
}
