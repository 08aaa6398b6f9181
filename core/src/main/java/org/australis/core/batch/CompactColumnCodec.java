package org.australis.core.batch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.australis.core.schema.PhysicalType;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * The compact form of a column, in which a value takes as many bits as the range of its neighbors needs and a NULL takes
 * none. An instance serves the columns of one batch.
 *
 * <p>A column begins with whether it has NULLs. If so, the count of its other rows and the gaps between their indexes
 * follow, and only those rows have values. Doubles are integers by their bits. Byte strings are their lengths and then
 * their data. A non-empty sequence of integers is a flag and then either its one value or {@link BitPacker} blocks.
 */
final class CompactColumnCodec {
    private static final int BLOCK_LENGTH = BitPacker.BLOCK_LENGTH;

    private final int rowCount;
    private final BitPacker packer;

    CompactColumnCodec(int rowCount) {
        this.rowCount = rowCount;
        packer = new BitPacker(rowCount);
    }

    void writeColumn(WireWriter writer, Column column) {
        boolean[] nulls = column.nulls();
        writer.writeBoolean(nulls != null);
        if (nulls == null) {
            writeValues(writer, column, rowCount);
            return;
        }
        int[] rows = listNonNullRows(nulls);
        writer.writeVarLong(rows.length);
        if (rows.length > 0) {
            int[] gaps = new int[rows.length];
            for (int index = 0, nextRow = 0; index < rows.length; nextRow = rows[index++] + 1) {
                gaps[index] = rows[index] - nextRow;
            }
            writeInts(writer, gaps, gaps.length);
            writeValues(writer, column.gather(rows, rows.length), rows.length);
        }
    }

    Column readColumn(WireReader reader, PhysicalType type) {
        if (!reader.readBoolean()) {
            return readValues(reader, type, rowCount);
        }
        int valueCount = reader.readCount(rowCount);
        if (valueCount == 0) {
            return scatterValues(new ColumnBuilder(type, 0).build(), new int[0]);
        }
        int[] rows = readInts(reader, valueCount);
        for (int index = 0, nextRow = 0; index < valueCount; nextRow = rows[index++] + 1) {
            if (rows[index] < 0 || rows[index] >= rowCount - nextRow) {
                throw reader.createError("the gap " + rows[index] + " at row " + nextRow + " is outside the batch");
            }
            rows[index] += nextRow;
        }
        return scatterValues(readValues(reader, type, valueCount), rows);
    }

    static void skipColumn(WireReader reader, PhysicalType type, int rowCount) {
        boolean hasNulls = reader.readBoolean();
        int valueCount = hasNulls ? reader.readCount(rowCount) : rowCount;
        if (valueCount == 0) {
            return;
        }
        if (hasNulls) {
            skipIntegers(reader, valueCount);
        }
        skipIntegers(reader, valueCount);
        if (type == PhysicalType.BYTES) {
            reader.readSlice(reader.readVarLong());
        }
    }

    private static void skipIntegers(WireReader reader, int count) {
        if (reader.readBoolean()) {
            reader.readSignedVarLong();
            return;
        }
        for (int first = 0; first < count; first += BLOCK_LENGTH) {
            BitPacker.skipBlock(reader, Math.min(BLOCK_LENGTH, count - first));
        }
    }

    private int[] listNonNullRows(boolean[] nulls) {
        IntArrayList rows = new IntArrayList();
        for (int row = 0, end = rowCount; row < end; row++) {
            if (!nulls[row]) {
                rows.add(row);
            }
        }
        return rows.toIntArray();
    }

    /** Returns the column that has {@code values} in {@code rows}, which ascend, and NULL in all others. */
    private Column scatterValues(Column values, int[] rows) {
        boolean[] nulls = new boolean[rowCount];
        Arrays.fill(nulls, true);
        for (int row : rows) {
            nulls[row] = false;
        }
        return switch (values) {
            case Column.Ints ints -> {
                int[] result = new int[rowCount];
                for (int index = 0; index < rows.length; index++) {
                    result[rows[index]] = ints.values()[index];
                }
                yield new Column.Ints(result, nulls);
            }
            case Column.Longs longs -> {
                long[] result = new long[rowCount];
                for (int index = 0; index < rows.length; index++) {
                    result[rows[index]] = longs.values()[index];
                }
                yield new Column.Longs(result, nulls);
            }
            case Column.Doubles doubles -> {
                double[] result = new double[rowCount];
                for (int index = 0; index < rows.length; index++) {
                    result[rows[index]] = doubles.values()[index];
                }
                yield new Column.Doubles(result, nulls);
            }
            case Column.Bytes bytes -> {
                int[] offsets = new int[rowCount + 1];
                for (int row = 0, valueCount = 0; row < rowCount; row++) {
                    valueCount += nulls[row] ? 0 : 1;
                    offsets[row + 1] = bytes.offsets()[valueCount];
                }
                yield new Column.Bytes(offsets, bytes.data(), nulls);
            }
        };
    }

    private void writeValues(WireWriter writer, Column column, int count) {
        switch (column) {
            case Column.Ints ints -> writeInts(writer, ints.values(), count);
            case Column.Longs longs -> writeLongs(writer, longs.values(), count);
            case Column.Doubles doubles -> writeDoubles(writer, doubles.values(), count);
            case Column.Bytes bytes -> {
                writeLengths(writer, bytes.offsets(), count);
                writer.writeVarLong(bytes.offsets()[count]);
                writer.writeRaw(bytes.data(), 0, bytes.offsets()[count]);
            }
        }
    }

    private Column readValues(WireReader reader, PhysicalType type, int count) {
        return switch (type) {
            case INT -> new Column.Ints(readInts(reader, count), null);
            case LONG -> new Column.Longs(readLongs(reader, count), null);
            case DOUBLE -> new Column.Doubles(readDoubles(reader, count), null);
            case BYTES -> readByteStrings(reader, count);
        };
    }

    /** Writes the flag of a sequence, and its one value if {@code isConstant}. Returns whether blocks must follow. */
    private static boolean writeHeader(WireWriter writer, boolean isConstant, long firstValue) {
        writer.writeBoolean(isConstant);
        if (isConstant) {
            writer.writeSignedVarLong(firstValue);
        }
        return !isConstant;
    }

    private void writeLongs(WireWriter writer, long[] values, int count) {
        if (writeHeader(writer, Arrays.equals(values, 0, count - 1, values, 1, count), values[0])) {
            long minimum = 0;
            for (int first = 0; first < count; first += BLOCK_LENGTH) {
                minimum = packer.writeBlock(writer, values, first, Math.min(BLOCK_LENGTH, count - first), minimum);
            }
        }
    }

    private void writeInts(WireWriter writer, int[] values, int count) {
        if (writeHeader(writer, Arrays.equals(values, 0, count - 1, values, 1, count), values[0])) {
            writeBlocks(writer, count, (block, first, length) -> {
                for (int index = 0; index < length; index++) {
                    block[index] = values[first + index];
                }
            });
        }
    }

    private void writeDoubles(WireWriter writer, double[] values, int count) {
        if (writeHeader(writer, count == 1, Double.doubleToRawLongBits(values[0]))) {
            writeBlocks(writer, count, (block, first, length) -> {
                for (int index = 0; index < length; index++) {
                    block[index] = Double.doubleToRawLongBits(values[first + index]);
                }
            });
        }
    }

    private void writeLengths(WireWriter writer, int[] offsets, int count) {
        if (writeHeader(writer, offsets[count] == 0, 0)) {
            writeBlocks(writer, count, (block, first, length) -> {
                for (int index = 0; index < length; index++) {
                    block[index] = (long) offsets[first + index + 1] - offsets[first + index];
                }
            });
        }
    }

    private long[] readLongs(WireReader reader, int count) {
        if (reader.readBoolean()) {
            return Column.Longs.repeatValue(reader.readSignedVarLong(), count).values();
        }
        long[] values = new long[count];
        long minimum = 0;
        for (int first = 0; first < count; first += BLOCK_LENGTH) {
            minimum = packer.readBlock(reader, values, first, Math.min(BLOCK_LENGTH, count - first), minimum);
        }
        return values;
    }

    private int[] readInts(WireReader reader, int count) {
        int[] values = new int[count];
        readIntegers(reader, count, (block, first, length) -> {
            for (int index = 0; index < length; index++) {
                values[first + index] = (int) block[index];
            }
        });
        return values;
    }

    private double[] readDoubles(WireReader reader, int count) {
        double[] values = new double[count];
        readIntegers(reader, count, (block, first, length) -> {
            for (int index = 0; index < length; index++) {
                values[first + index] = Double.longBitsToDouble(block[index]);
            }
        });
        return values;
    }

    private Column readByteStrings(WireReader reader, int count) {
        int[] offsets = new int[count + 1];
        int maxDataLength = reader.remaining();
        readIntegers(reader, count, (block, first, length) -> {
            int end = offsets[first];
            for (int index = 0; index < length; index++) {
                if (block[index] < 0 || block[index] > maxDataLength - end) {
                    throw reader.createError("value " + (first + index) + " has the invalid length " + block[index]);
                }
                end += (int) block[index];
                offsets[first + index + 1] = end;
            }
        });
        byte[] data = reader.readBytes();
        if (data.length != offsets[count]) {
            throw reader.createError("values of " + offsets[count] + " bytes have " + data.length + " bytes of data");
        }
        return new Column.Bytes(offsets, data, null);
    }

    /** Converts between {@code block[0..length)} and the values from {@code first} on. */
    private interface BlockConverter {
        void convertBlock(long[] block, int first, int length);
    }

    private void writeBlocks(WireWriter writer, int count, BlockConverter source) {
        long minimum = 0;
        for (int first = 0; first < count; first += BLOCK_LENGTH) {
            int length = Math.min(BLOCK_LENGTH, count - first);
            source.convertBlock(packer.values, first, length);
            minimum = packer.writeBlock(writer, packer.values, 0, length, minimum);
        }
    }

    /** Passes a sequence to {@code target}, unless all its values are 0. */
    private void readIntegers(WireReader reader, int count, BlockConverter target) {
        boolean isConstant = reader.readBoolean();
        long minimum = isConstant ? reader.readSignedVarLong() : 0;
        if (isConstant) {
            if (minimum == 0) {
                return;
            }
            Arrays.fill(packer.values, minimum);
        }
        for (int first = 0; first < count; first += BLOCK_LENGTH) {
            int length = Math.min(BLOCK_LENGTH, count - first);
            if (!isConstant) {
                minimum = packer.readBlock(reader, packer.values, 0, length, minimum);
            }
            target.convertBlock(packer.values, first, length);
        }
    }
}
