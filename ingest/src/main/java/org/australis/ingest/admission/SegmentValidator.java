package org.australis.ingest.admission;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchRanges;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.batch.RowOrder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.core.wire.WireReader;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.store.SegmentRows;
import org.australis.ingest.store.StreamColumns;
import org.australis.protocol.source.SourceMessage;
import org.jspecify.annotations.Nullable;

/** Checks a source's segment against the table and the streams. Errors are INVALID and name the row and column. */
final class SegmentValidator {
    private static final int CHECKED_SLOT_COUNT = 128;

    private final StreamColumns columns;
    private final TableDefinition table;
    private final StreamSet streams;
    private final SourceMessage.Segment message;
    private int checkedRowCount;

    private SegmentValidator(StreamColumns columns, StreamSet streams, SourceMessage.Segment message) {
        this.columns = columns;
        this.table = columns.getTable();
        this.streams = streams;
        this.message = message;
    }

    /** Returns the segment as a log entry. In a segment of one stream, NULL stream and site values are filled in. */
    static SegmentRows validate(StreamColumns columns, StreamSet streams, SourceMessage.Segment message) {
        return new SegmentValidator(columns, streams, message).validateSegment();
    }

    private SegmentRows validateSegment() {
        checkSpan();
        if (message.rows().length == 0) {
            return SegmentRows.encode(
                    LogEntry.Segment.createEmpty(streams, message.from(), message.to(), true), Batch.EMPTY);
        }
        try {
            return validateRows(decodeRows());
        } catch (AustralisException exception) {
            throw exception.code() == AustralisException.Code.CORRUPT
                    ? createError(String.valueOf(exception.getMessage()))
                    : exception;
        }
    }

    private SegmentRows validateRows(BatchRanges received) {
        int firstStream = streams.nextSetBit(0);
        long textBytes = 0;
        boolean changed = false;
        int columnCount = table.countInitialColumns();
        for (Batch range : received) {
            if (range.isEmpty()) {
                return SegmentRows.encode(
                        LogEntry.Segment.createEmpty(streams, message.from(), message.to(), false), range);
            }
            checkColumnTypes(range);
            columnCount = range.columns().length;
            textBytes += computeTextBytes(range, firstStream);
            changed |= range.findTimeColumn() != table.timeColumn()
                    || needsFilling(range, table.streamColumn())
                    || needsFilling(range, table.siteColumn());
        }
        requireSize(textBytes);
        if (streams.cardinality() > 1 && table.streamColumn() < 0) {
            throw createError(
                    "table '" + table.name() + "' has no stream column, so a segment with rows must have one stream");
        }
        BatchRanges rows = changed ? received.mapRanges((range, _) -> completeRows(range, firstStream)) : received;
        for (Batch range : rows) {
            for (int column = 0; column < range.columns().length; column++) {
                checkValues(range, column);
            }
            checkStreamsAndTimes(range, firstStream);
            checkedRowCount += range.rowCount();
        }
        LogEntry.Segment segment = LogEntry.Segment.describe(
                streams, message.from(), message.to(), rows, columnCount - table.countInitialColumns());
        byte[] encodedRows = changed ? rows.encodeRows() : message.rows();
        requireSize(encodedRows.length);
        return new SegmentRows(segment, rows, EncodedEntry.encode(segment, encodedRows));
    }

    private boolean needsFilling(Batch rows, int column) {
        return column >= 0 && rows.getColumn(column).nulls() != null && streams.cardinality() == 1;
    }

    private Batch completeRows(Batch rows, int stream) {
        Column[] values = rows.columns().clone();
        if (needsFilling(rows, table.streamColumn())) {
            fillNulls(values, table.streamColumn(), columns.getStreamValues(), stream, rows.rowCount());
        }
        if (needsFilling(rows, table.siteColumn())) {
            fillNulls(values, table.siteColumn(), columns.getSiteValues(), stream, rows.rowCount());
        }
        return new Batch(rows.rowCount(), rows.getLongs(table.timeColumn()), values);
    }

    /** Returns the size of the text once NULL stream and site names are filled in, without allocating them. */
    private long computeTextBytes(Batch rows, int firstStream) {
        long byteCount = 0;
        for (Column column : rows.columns()) {
            byteCount += column instanceof Column.Bytes text ? text.offsets()[rows.rowCount()] : 0;
        }
        return streams.cardinality() > 1
                ? byteCount
                : byteCount
                        + computeFilledBytes(rows, table.streamColumn(), columns.getStreamValues(), firstStream)
                        + computeFilledBytes(rows, table.siteColumn(), columns.getSiteValues(), firstStream);
    }

    private static long computeFilledBytes(Batch rows, int column, Column streamValues, int stream) {
        return column >= 0 && rows.getColumn(column).nulls() != null && streamValues instanceof Column.Bytes names
                ? names.getLength(stream)
                        * IntStream.range(0, rows.rowCount())
                                .filter(rows.getColumn(column)::isNull)
                                .count()
                : 0;
    }

    private void requireSize(long byteCount) {
        if (byteCount > SourceMessage.MAX_SEGMENT_BYTES) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    describeError("with their stream and site values, its rows take at least " + byteCount
                            + " bytes; the limit is " + SourceMessage.MAX_SEGMENT_BYTES));
        }
    }

    private void checkSpan() {
        if (streams.isEmpty()) {
            throw createError("it names no stream");
        }
        if (message.from() >= message.to()) {
            throw createError("'from' must be before 'to'");
        }
        for (long boundary : new long[] {message.from(), message.to()}) {
            if (boundary != Timestamps.BEGINNING
                    && boundary != Timestamps.END
                    && (boundary < Timestamps.MIN_ROW_TIME || boundary > Timestamps.MAX_ROW_TIME + 1)) {
                throw createError("boundary " + Timestamps.format(boundary) + " is outside the years 1800 to 2199");
            }
        }
    }

    private BatchRanges decodeRows() {
        if (message.rows().length > SourceMessage.MAX_SEGMENT_BYTES) {
            throw createError("its rows take " + message.rows().length + " bytes; the limit is "
                    + SourceMessage.MAX_SEGMENT_BYTES);
        }
        WireReader reader = new WireReader(message.rows());
        if (BatchRanges.isLargeAndCompact(reader)) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    describeError("it has over " + BatchRanges.MAX_DECODED_VALUE_COUNT
                            + " values, so its columns must be plain, not compact"));
        }
        return BatchRanges.read(reader);
    }

    private void checkColumnTypes(Batch rows) {
        int columnCount = rows.columns().length;
        if (columnCount < table.countInitialColumns()
                || columnCount > table.schema().size()) {
            String cause = describeError("its rows have " + columnCount + " columns; expected "
                    + table.schema().size());
            throw columnCount > table.schema().size()
                    ? new UnknownColumnException(cause, columnCount)
                    : AustralisException.invalid(cause);
        }
        for (int column = 0; column < rows.columns().length; column++) {
            DataType type = table.schema().getType(column);
            if (rows.getColumn(column).physicalType() != type.physicalType()) {
                throw createError(
                        0, column, "holds " + rows.getColumn(column).physicalType() + " values; expected " + type);
            }
        }
    }

    private static void fillNulls(Column[] values, int column, Column streamValues, int stream, int rowCount) {

        ColumnBuilder builder = new ColumnBuilder(values[column].physicalType(), rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (values[column].isNull(row)) {
                builder.appendRow(streamValues, stream);
            } else {
                builder.appendRow(values[column], row);
            }
        }
        values[column] = builder.build();
    }

    private void checkValues(Batch rows, int column) {
        DataType type = table.schema().getType(column);
        Column values = rows.getColumn(column);
        if (values.nulls() != null) {
            boolean required = !type.nullable() || column == table.timeColumn() || column == table.streamColumn();
            for (int row = 0; row < rows.rowCount(); row++) {
                if (values.isNull(row) && required) {
                    throw createError(row, column, "is NULL, but the column is NOT NULL");
                }
                if (values.isNull(row) && !isZero(values, row)) {
                    throw createError(row, column, "is NULL, but holds a value other than zero");
                }
            }
        }
        switch (type.kind()) {
            case BOOLEAN -> checkRange(rows, column, row -> rows.getInts(column)[row], 0, 1);
            case TIMESTAMP ->
                checkRange(
                        rows,
                        column,
                        row -> rows.getLongs(column)[row],
                        Timestamps.MIN_ROW_TIME,
                        Timestamps.MAX_ROW_TIME);
            case DECIMAL -> {
                long maximum = Math.powExact(10L, type.precision()) - 1;
                checkRange(rows, column, row -> rows.getLongs(column)[row], -maximum, maximum);
            }
            default -> {}
        }
    }

    private void checkRange(Batch rows, int column, IntToLongFunction getValue, long minimum, long maximum) {
        for (int row = 0; row < rows.rowCount(); row++) {
            long value = getValue.applyAsLong(row);
            if (value < minimum || value > maximum) {
                throw createError(
                        row,
                        column,
                        "holds " + value + ", which is outside the range of "
                                + table.schema().getType(column));
            }
        }
    }

    private static boolean isZero(Column column, int row) {
        return switch (column) {
            case Column.Ints ints -> ints.values()[row] == 0;
            case Column.Longs longs -> longs.values()[row] == 0;
            case Column.Doubles doubles -> Double.doubleToRawLongBits(doubles.values()[row]) == 0;
            case Column.Bytes bytes -> bytes.getLength(row) == 0;
        };
    }

    /** A row in the span needs no check if an earlier one has its integer stream and site values, and that stream has started. */
    private void checkStreamsAndTimes(Batch rows, int firstStream) {
        int[] streamValues = findIntValues(rows, table.streamColumn());
        int[] siteValues = findIntValues(rows, table.siteColumn());
        long[] times = rows.times();
        long from = message.from();
        long to = message.to();
        int[] checkedRows = new int[CHECKED_SLOT_COUNT];
        Arrays.fill(checkedRows, -1);
        for (int row = 0; row < rows.rowCount(); row++) {
            if (streamValues == null || siteValues == null) {
                checkRow(rows, row, firstStream);
                continue;
            }
            int slot = streamValues[row] & (CHECKED_SLOT_COUNT - 1);
            int checkedRow = checkedRows[slot];
            boolean isImplied = checkedRow >= 0
                    && streamValues[checkedRow] == streamValues[row]
                    && siteValues[checkedRow] == siteValues[row]
                    && times[row] >= from
                    && times[row] < to;
            if (!isImplied && checkRow(rows, row, firstStream).start() <= from) {
                checkedRows[slot] = row;
            }
        }
    }

    /** Returns zeros for an absent column, and null for one of another type or with NULLs. */
    private static int @Nullable [] findIntValues(Batch rows, int column) {
        if (column < 0) {
            return new int[rows.rowCount()];
        }
        return rows.getColumn(column) instanceof Column.Ints ints && ints.nulls() == null ? ints.values() : null;
    }

    /** Returns the stream of the row. */
    private TableEntry.Stream checkRow(Batch rows, int row, int firstStream) {
        int stream = table.streamColumn() < 0
                ? firstStream
                : columns.findStreamIndex(rows.getColumn(table.streamColumn()), row);
        if (stream < 0 || !streams.get(stream)) {
            throw createError(
                    row,
                    table.streamColumn(),
                    "holds " + formatValue(rows, table.streamColumn(), row) + ", which is not a stream of the segment");
        }
        TableEntry.Stream definition = columns.getStreams().get(stream);
        long time = rows.times()[row];
        if (time < message.from() || time >= message.to()) {
            throw createError(
                    row, table.timeColumn(), "holds " + Timestamps.format(time) + ", which is outside the span");
        }
        if (time < definition.start()) {
            throw createError(
                    row,
                    table.timeColumn(),
                    "holds " + Timestamps.format(time) + ", but stream '" + definition.name() + "' starts at "
                            + Timestamps.format(definition.start()));
        }
        if (table.siteColumn() >= 0
                && RowOrder.compareValues(rows.getColumn(table.siteColumn()), row, columns.getSiteValues(), stream)
                        != 0) {
            throw createError(
                    row,
                    table.siteColumn(),
                    "holds " + formatValue(rows, table.siteColumn(), row) + ", but stream '" + definition.name()
                            + (definition.site().isEmpty()
                                    ? "' has no site"
                                    : "' is of site '" + definition.site() + "'"));
        }
        return definition;
    }

    private String formatValue(Batch rows, int column, int row) {
        String text =
                Values.formatText(rows.getColumn(column), row, table.schema().getType(column));
        return text == null ? "NULL" : Values.quoteText(text);
    }

    private AustralisException createError(int row, int column, String cause) {
        return createError("row " + (checkedRowCount + row + 1) + ", column '"
                + table.schema().getField(column).name() + "' " + cause);
    }

    private AustralisException createError(String cause) {
        return AustralisException.invalid(describeError(cause));
    }

    private String describeError(String cause) {
        String subject = streams.isEmpty()
                ? ""
                : " of stream '"
                        + columns.getStreams().get(streams.nextSetBit(0)).name() + "'";
        return "segment " + new Span(message.from(), message.to()) + subject + ": " + cause;
    }
}
