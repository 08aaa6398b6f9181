package org.australis.dataflow.input.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.batch.RowHash;
import org.australis.core.schema.PhysicalType;
import org.australis.core.selection.ColumnRange;
import org.australis.core.selection.RangeFilter;
import org.australis.core.selection.Selection;
import org.australis.core.time.Span;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.junit.jupiter.api.Test;

class SegmentTranscoderTest {
    /** Column 0 has the times, and column 1 the values that the filter tests. */
    private static final List<PhysicalType> TYPES = List.of(
            PhysicalType.LONG,
            PhysicalType.INT,
            PhysicalType.INT,
            PhysicalType.LONG,
            PhysicalType.DOUBLE,
            PhysicalType.BYTES);

    private static final int SEGMENT_DURATION = 1000;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void resultHasTheSelectedRowsOfTheSpan() {
        for (int trial = 0; trial < 500; trial++) {
            RangeFilter filter = RangeFilter.fromRange(ColumnRange.createInterval(1, 0, random.nextInt(110)));
            List<Integer> columns = IntStream.range(0, TYPES.size())
                    .filter(column -> column == 1 || random.nextBoolean())
                    .boxed()
                    .toList();
            Selection selection = new Selection(null, columns, filter);
            Span span = new Span(random.nextInt(SEGMENT_DURATION), SEGMENT_DURATION + random.nextInt(4000));
            SegmentTranscoder transcoder = new SegmentTranscoder(TYPES.size(), selection, span);
            List<Batch> expectedBatches = new ArrayList<>();
            List<Batch> declinedBatches = new ArrayList<>();
            for (long from = 0; from < span.to(); from += SEGMENT_DURATION) {
                Batch rows = createRows(from, 1 + random.nextInt(random.nextBoolean() ? 30 : 600));
                expectedBatches.add(selection.selectRows(rows.slice(span.from(), span.to())));
                byte[] bytes = random.nextInt(8) == 0 ? BatchCodec.encodeCompactly(rows) : BatchCodec.encode(rows);
                if (!transcoder.tryConsumeSegment(describeSegment(from, rows), new WireReader(bytes))) {
                    declinedBatches.add(expectedBatches.getLast());
                }
            }
            EncodedRows result = transcoder.finishStep(Batch.concatenate(declinedBatches));

            Batch rows = result.decodeBatch();
            Batch expected = Batch.concatenate(expectedBatches);
            Batch passingRows = new Selection(
                            null,
                            IntStream.range(0, columns.size()).boxed().toList(),
                            RangeFilter.fromRange(ColumnRange.createInterval(
                                    columns.indexOf(1),
                                    0,
                                    filter.getConjunctions()
                                            .getFirst()
                                            .ranges()
                                            .getFirst()
                                            .maxKey())))
                    .selectRows(rows);
            assertThat(rows.rowCount()).isEqualTo(result.rowCount()).isLessThanOrEqualTo(expected.rowCount() * 16 / 15);
            assertThat(passingRows.rowCount()).isEqualTo(expected.rowCount());
            assertThat(RowHash.computeDigest(passingRows)).isEqualTo(RowHash.computeDigest(expected));
            for (int row = 0; row < rows.rowCount(); row++) {
                assertThat(rows.times()[row])
                        .isBetween(
                                Math.max(span.from(), result.firstRowTime()),
                                Math.min(span.to(), result.rowsEnd()) - 1);
            }
        }
    }

    @Test
    void declinesSegmentsBeyondTheMemoryLimit() {
        SegmentTranscoder transcoder = new SegmentTranscoder(
                TYPES.size(), new Selection(null, List.of(0), RangeFilter.ALL_ROWS), new Span(0, SEGMENT_DURATION));
        Batch rows = createRows(0, 10_000);
        byte[] bytes = BatchCodec.encode(rows);

        long consumedCount = IntStream.range(0, 100)
                .filter(_ -> transcoder.tryConsumeSegment(describeSegment(0, rows), new WireReader(bytes)))
                .count();

        assertThat(consumedCount).isBetween(5L, 20L);
    }

    private static LogEntry.Segment describeSegment(long from, Batch rows) {
        return LogEntry.Segment.describe(StreamSet.fromIndexes(0), from, from + SEGMENT_DURATION, rows);
    }

    /** The integers of a column have a random width, and some columns have NULLs. */
    private Batch createRows(long from, int rowCount) {
        Column[] columns = new Column[TYPES.size()];
        for (int column = 0; column < columns.length; column++) {
            ColumnBuilder builder = new ColumnBuilder(TYPES.get(column), rowCount);
            boolean hasNulls = column > 0 && random.nextInt(4) == 0;
            long bound = 1L << random.nextInt(TYPES.get(column) == PhysicalType.INT ? 31 : 63);
            for (int row = 0; row < rowCount; row++) {
                long value = column == 0
                        ? from + random.nextInt(SEGMENT_DURATION)
                        : column == 1 ? random.nextInt(100) : random.nextLong(bound) - 7;
                if (hasNulls && random.nextInt(5) == 0) {
                    builder.appendNull();
                    continue;
                }
                switch (TYPES.get(column)) {
                    case INT -> builder.appendInt((int) value);
                    case LONG -> builder.appendLong(value);
                    case DOUBLE -> builder.appendDouble(value / 3.0);
                    case BYTES -> builder.appendString(Long.toString(value));
                }
            }
            columns[column] = builder.build();
        }
        return new Batch(rowCount, ((Column.Longs) columns[0]).values(), columns);
    }
}
