package org.australis.core.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.wire.WireReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchRangesTest {
    private static final int ROW_COUNT = 200_001;

    @ParameterizedTest
    @CsvSource({"0, true", "7, false", "15, true", "31, false", "64, true"})
    void rangesHaveTheRowsOfTheWholeBatch(int bitCount, boolean hasTimeColumn) {
        Batch expected = createRows(bitCount, hasTimeColumn);
        BatchRanges ranges = BatchRanges.read(new WireReader(BatchCodec.encode(expected)));
        List<Batch> slices = new ArrayList<>();
        ranges.visitSlices(50_000, 90_000, slices::add);

        assertThat(ranges.findDecodedBatch()).isNull();
        assertEqualRows(ranges, expected);
        assertEqualRows(slices, expected.slice(50_000, 90_000));
        for (long from : new long[] {0, 12_000, 150_000, Long.MAX_VALUE}) {
            BatchRanges mapped = ranges.mapRanges((range, firstRow) -> {
                assertThat(range.times()[0]).isEqualTo(expected.times()[firstRow]);
                return range.slice(from, Long.MAX_VALUE);
            });
            assertEqualRows(List.of(BatchCodec.decode(mapped.encodeRows())), expected.slice(from, Long.MAX_VALUE));
        }
    }

    /** Each slice has one timestamp, which is the least or the greatest of its range if the times are sorted. */
    @ParameterizedTest
    @CsvSource({"0, false", "8, false", "8, true", "16, true", "32, false", "32, true", "62, false", "62, true"})
    void sliceHasItsRowsForEachWidthOfTheTimes(int bitCount, boolean isSorted) {
        long[] times = new SplittableRandom(bitCount)
                .longs(600_001, -5, (1L << bitCount) - 5)
                .toArray();
        if (isSorted) {
            Arrays.sort(times);
        }
        Batch expected = createTimeRows(times);
        BatchRanges ranges = BatchRanges.read(new WireReader(BatchCodec.encode(expected)));

        assertThat(ranges.findDecodedBatch()).isNull();
        for (Batch range : ranges) {
            LongSummaryStatistics bounds =
                    Arrays.stream(range.times(), 0, range.rowCount()).summaryStatistics();
            for (long time : new long[] {bounds.getMin(), bounds.getMax()}) {
                List<Batch> slices = new ArrayList<>();
                ranges.visitSlices(time, time + 1, slices::add);
                assertThat(slices.stream().mapToLong(Batch::rowCount).sum())
                        .isEqualTo(Arrays.stream(times)
                                .filter(other -> other == time)
                                .count());
            }
        }
    }

    @Test
    void sliceDoesNotAllocateTheTimesOfOtherRanges() {
        int rowCount = BatchCodec.MAX_ROW_COUNT;
        BatchRanges ranges = BatchRanges.read(new WireReader(
                BatchCodec.encode(createTimeRows(LongStream.range(0, rowCount).toArray()))));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        List<Batch> slices = new ArrayList<>();

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        ranges.visitSlices(0, 1, slices::add);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan((long) rowCount * Long.BYTES / 4);
        assertThat(slices).extracting(Batch::rowCount).containsExactly(1);
    }

    @Test
    void compactBatchIsDecodedWhole() {
        Batch expected = createRows(7, true);
        WireReader reader = new WireReader(BatchCodec.encodeCompactly(expected));

        assertThat(BatchRanges.isLargeAndCompact(reader)).isTrue();
        assertEqualRows(BatchRanges.read(reader), expected);
    }

    private static void assertEqualRows(Iterable<Batch> actual, Batch expected) {
        assertThat(Arrays.mismatch(RowHash.hashRows(Batch.concatenate(actual)), RowHash.hashRows(expected)))
                .isEqualTo(-1);
    }

    private static Batch createTimeRows(long[] times) {
        return new Batch(times.length, times, new Column[] {new Column.Longs(times, null)});
    }

    private static Batch createRows(int bitCount, boolean hasTimeColumn) {
        SplittableRandom random = new SplittableRandom(bitCount);
        BatchBuilder builder = new BatchBuilder(
                Schema.of(
                        new Field("ts", DataType.TIMESTAMP),
                        new Field("i", DataType.INT),
                        new Field("l", DataType.BIGINT),
                        new Field("s", DataType.VARCHAR),
                        new Field("d", DataType.DOUBLE)),
                ROW_COUNT);
        for (long row = 0; row < ROW_COUNT; row++) {
            long time = row + random.nextInt(1000);
            long value = bitCount == 0 ? -5 : random.nextLong() >> (Long.SIZE - bitCount);
            builder.getColumn(0).appendLong(time);
            builder.getColumn(1).appendInt((int) value);
            builder.getColumn(2).appendLong(value);
            if (random.nextInt(10) == 0) {
                builder.getColumn(3).appendNull();
            } else {
                builder.getColumn(3).appendString(Long.toString(value));
            }
            builder.getColumn(4).appendDouble(random.nextGaussian());
            builder.endRow(time);
        }
        return hasTimeColumn ? builder.buildWithTimeColumn(0) : builder.build();
    }
}
