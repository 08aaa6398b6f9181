package org.australis.dataflow.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Span;
import org.australis.dataflow.feed.Segment;
import org.junit.jupiter.api.Test;

class RecomputedBucketsTest {
    private static final Schema SCHEMA = Schema.of(new Field("output_index", DataType.BIGINT));
    private static final int BUCKET_WIDTH = 10;
    private static final int MAX_BUCKET_COUNT = 3;

    private final RecomputedBuckets<String> buckets = new RecomputedBuckets<>(MAX_BUCKET_COUNT
            * createBucket(0).stream().mapToLong(Segment::estimateBytes).sum());

    @Test
    void returnsOnlyTheRowsOfTheRequestedScanAndOutputFromTheRequestedTime() {
        buckets.addBucket("a", createBucket(10));
        buckets.addBucket("a", createBucket(30));

        Segment segment = Objects.requireNonNull(buckets.findSegment("a", 1, 17));

        assertThat(new Span(segment.from(), segment.to())).isEqualTo(new Span(17, 20));
        assertThat(segment.decodeRows().rowCount()).isEqualTo(3);
        assertThat(segment.decodeRows().getLongs(0)[0]).isEqualTo(1);
        assertThat(listStoredTimes("a", 9, 10, 19, 20, 29, 30, 40)).containsExactly(10L, 19L, 30L);
        assertThat(listStoredTimes("b", 10, 30)).isEmpty();
    }

    @Test
    void evictsTheOldestBucketsOfAnyScanBeyondItsByteLimit() {
        buckets.addBucket("a", createBucket(0));
        for (long from = 0; from < 50; from += BUCKET_WIDTH) {
            buckets.addBucket("b", createBucket(from));
        }
        assertThat(listStoredTimes("a", 0)).isEmpty();
        assertThat(listStoredTimes("b", 0, 10, 20, 30, 40)).containsExactly(20L, 30L, 40L);
    }

    @Test
    void evictionOfAReplacedBucketKeepsItsReplacement() {
        for (long from : new long[] {0, 10, 20, 0}) {
            buckets.addBucket("a", createBucket(from));
        }
        assertThat(listStoredTimes("a", 0, 10, 20)).containsExactly(0L, 10L, 20L);
    }

    @Test
    void removesTheBucketsOfClosedScans() {
        buckets.addBucket("a", createBucket(0));
        buckets.addBucket("b", createBucket(0));
        buckets.removeClosedScans("a"::equals);
        assertThat(listStoredTimes("a", 0)).isEmpty();
        assertThat(listStoredTimes("b", 0)).containsExactly(0L);
    }

    private List<Long> listStoredTimes(String scan, long... times) {
        return LongStream.of(times)
                .filter(time -> buckets.findSegment(scan, 0, time) != null)
                .boxed()
                .toList();
    }

    /** Returns the segments of two outputs. Each has one row per nanosecond, whose value is the output's index. */
    private static List<Segment> createBucket(long from) {
        List<Segment> segments = new ArrayList<>();
        for (int output = 0; output < 2; output++) {
            BatchBuilder rows = new BatchBuilder(SCHEMA, BUCKET_WIDTH);
            for (long time = from; time < from + BUCKET_WIDTH; time++) {
                rows.getColumn(0).appendLong(output);
                rows.endRow(time);
            }
            segments.add(Segment.create(from, from + BUCKET_WIDTH, rows.build(), List.of()));
        }
        return segments;
    }
}
