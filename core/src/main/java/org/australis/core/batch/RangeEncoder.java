package org.australis.core.batch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.australis.core.schema.PhysicalType;
import org.australis.core.wire.WireWriter;

/** Encodes one column of several batches as a plain column of {@link BatchCodec}, in two passes that hold one batch at a time. */
final class RangeEncoder {
    private final PhysicalType type;
    private final BitSet nulls = new BitSet();
    private final WireWriter values = new WireWriter();
    private final WireWriter data = new WireWriter();
    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;
    private int width = Long.BYTES;

    private RangeEncoder(PhysicalType type) {
        this.type = type;
    }

    /** Returns the encoding of the concatenation of {@code rangeCount} batches of one schema. */
    static byte[] encodeRanges(int rangeCount, IntFunction<Batch> rangeReader) {
        List<RangeEncoder> encoders = new ArrayList<>();
        int rowCount = 0;
        int timeColumn = -1;
        for (int range = 0; range < rangeCount; range++) {
            Batch rows = rangeReader.apply(range);
            List<Column> columns = listStoredColumns(rows);
            if (encoders.isEmpty()) {
                columns.forEach(column -> encoders.add(new RangeEncoder(column.physicalType())));
                timeColumn = rows.findTimeColumn();
            }
            for (int index = 0; index < columns.size(); index++) {
                encoders.get(index).measureValues(columns.get(index), rowCount, rows.rowCount());
            }
            rowCount += rows.rowCount();
        }
        if (rowCount == 0) {
            return BatchCodec.encode(Batch.EMPTY);
        }
        encoders.forEach(RangeEncoder::writeHeader);
        for (int range = 0; range < rangeCount; range++) {
            Batch rows = rangeReader.apply(range);
            List<Column> columns = listStoredColumns(rows);
            for (int index = 0; index < columns.size(); index++) {
                encoders.get(index).appendValues(columns.get(index), rows.rowCount());
            }
        }
        return joinColumns(encoders, rowCount, timeColumn);
    }

    /** Returns the columns, followed by the times unless one of them holds those. */
    private static List<Column> listStoredColumns(Batch rows) {
        if (rows.isEmpty()) {
            return List.of();
        }
        return rows.findTimeColumn() >= 0
                ? List.of(rows.columns())
                : Stream.concat(Stream.of(rows.columns()), Stream.of(new Column.Longs(rows.times(), null)))
                        .toList();
    }

    private static byte[] joinColumns(List<RangeEncoder> encoders, int rowCount, int timeColumn) {
        WireWriter writer = WireWriter.createChunked(0);
        int columnCount = encoders.size() - (timeColumn < 0 ? 1 : 0);
        writer.writeVarLong(rowCount);
        writer.writeVarLong(columnCount);
        for (int index = 0; index < columnCount; index++) {
            RangeEncoder encoder = encoders.removeFirst();
            writer.writeEnum(encoder.type);
            writer.writeBoolean(!encoder.nulls.isEmpty());
            if (!encoder.nulls.isEmpty()) {
                writer.writeBytes(encoder.nulls.toByteArray());
            }
            encoder.copyValues(writer);
        }
        writer.writeVarLong(timeColumn + 1L);
        encoders.forEach(times -> times.copyValues(writer));
        return writer.toByteArray();
    }

    private void measureValues(Column column, int firstRow, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            long value = getValue(column, row);
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
            if (column.isNull(row)) {
                nulls.set(firstRow + row);
            }
        }
    }

    private void writeHeader() {
        if (type != PhysicalType.DOUBLE) {
            width = PackedIntegers.writeHeader(values, minimum, maximum);
        }
    }

    private void appendValues(Column column, int rowCount) {
        long base = width == Long.BYTES ? 0 : minimum;
        for (int row = 0; row < rowCount; row++) {
            long offset = getValue(column, row) - base;
            for (int index = 0; index < width; index++) {
                values.writeByte((int) (offset >>> (index * Byte.SIZE)));
            }
        }
        if (column instanceof Column.Bytes bytes) {
            data.writeRaw(bytes.data(), 0, bytes.offsets()[rowCount]);
        }
    }

    private void copyValues(WireWriter writer) {
        writer.writeRaw(values.array(), 0, values.size());
        writer.writeRaw(data.array(), 0, data.size());
    }

    private static long getValue(Column column, int row) {
        return switch (column) {
            case Column.Ints ints -> ints.values()[row];
            case Column.Longs longs -> longs.values()[row];
            case Column.Doubles doubles -> Double.doubleToRawLongBits(doubles.values()[row]);
            case Column.Bytes bytes -> bytes.getLength(row);
        };
    }
}
