package org.australis.ingest.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.store.SegmentRows;
import org.australis.ingest.store.StreamColumns;
import org.australis.protocol.source.SourceMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Segments that omit a stream column whose value has 60 characters. */
class SegmentSizeTest {
    private static final String STREAM = "s".repeat(60);
    private static final Schema SCHEMA =
            Schema.of(new Field("ts", DataType.TIMESTAMP), new Field("beam", DataType.VARCHAR));

    @ParameterizedTest
    @ValueSource(ints = {275_000, 600_000})
    void limitAppliesToTheFilledRows(int rowCount) {
        assertThatThrownBy(() -> validateSegment(rowCount))
                .isInstanceOfSatisfying(
                        AustralisException.class,
                        error -> assertThat(error.code()).isEqualTo(AustralisException.Code.LIMIT_EXCEEDED));
    }

    @Test
    void filledRowsBelowTheLimitAreAccepted() {
        assertThat(Batch.concatenate(validateSegment(230_000).encoded().decodeRows())
                        .rowCount())
                .isEqualTo(230_000);
    }

    @Test
    void admittedSegmentHoldsAtMostAnEighthOfTheDefaultHeap() {
        int rowCount = BatchCodec.MAX_ROW_COUNT;
        Column.Longs times = Column.Longs.repeatValue(0, rowCount);
        Batch rows = new Batch(rowCount, times.values(), new Column[] {times, Column.Longs.repeatValue(1, rowCount)});
        Schema schema = Schema.of(new Field("ts", DataType.TIMESTAMP), new Field("id", DataType.BIGINT));

        SegmentRows segment = validateRows(new TableDefinition("events", schema, false, 0, -1, -1, Map.of()), rows);

        assertThat(segment.rows().estimateBytes()).isLessThanOrEqualTo(32 << 20);
    }

    @Test
    void largeSegmentIsFilledAndCheckedInEveryRange() {
        int rowCount = 500_000;

        StreamColumns columns = new StreamColumns(
                new TableDefinition("events", SCHEMA, false, 0, 1, -1, Map.of()),
                List.of(new TableEntry.Stream("b", "", "region", 0, 0)));
        byte[] encodedRows = BatchCodec.encode(createRows(rowCount));
        LongFunction<SegmentRows> validator = to -> SegmentValidator.validate(
                columns,
                StreamSet.fromIndexes(0),
                new SourceMessage.Segment(1, List.of("b"), 0, to, SourceMessage.NO_ORIGIN, encodedRows, false, false));

        SegmentRows segment = validator.apply(rowCount);

        Batch rows = Batch.concatenate(segment.encoded().decodeRows());
        assertThat(((Column.Bytes) rows.getColumn(1)).getString(rowCount - 1)).isEqualTo("b");
        assertThat(segment.segment())
                .isEqualTo(LogEntry.Segment.describe(segment.segment().streams(), 0, rowCount, rows));
        assertThatThrownBy(() -> validator.apply(rowCount - 1)).hasMessageContaining("row 500000, column 'ts'");
    }

    private static SegmentRows validateSegment(int rowCount) {
        return validateRows(new TableDefinition("events", SCHEMA, false, 0, 1, -1, Map.of()), createRows(rowCount));
    }

    private static Batch createRows(int rowCount) {
        BatchBuilder builder = new BatchBuilder(SCHEMA, rowCount);
        for (int row = 0; row < rowCount; row++) {
            builder.getColumn(0).appendLong(row);
            builder.getColumn(1).appendNull();
            builder.endRow(row);
        }
        return builder.buildWithTimeColumn(0);
    }

    private static SegmentRows validateRows(TableDefinition table, Batch rows) {
        return SegmentValidator.validate(
                new StreamColumns(table, List.of(new TableEntry.Stream(STREAM, "", "region", 0, 0))),
                StreamSet.fromIndexes(0),
                new SourceMessage.Segment(
                        1,
                        List.of(STREAM),
                        0,
                        rows.rowCount(),
                        SourceMessage.NO_ORIGIN,
                        BatchCodec.encode(rows),
                        false,
                        false));
    }
}
