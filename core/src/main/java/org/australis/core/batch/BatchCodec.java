package org.australis.core.batch;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.australis.core.AustralisException;
import org.australis.core.schema.PhysicalType;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * The self-describing binary form of a batch. In a plain column, integers are offsets from the column's minimum in 0, 1, 2,
 * 4 or 8 bytes, and doubles are their bits. A {@linkplain CompactColumnCodec compact} column is smaller and takes longer to
 * write and read. Each column's first byte says which it is. The limits suit a table's segment; a query's rows and state
 * use {@link DividedBatchCodec}.
 */
public final class BatchCodec {
    public static final int MAX_ROW_COUNT = 1 << 22;
    public static final int MAX_COLUMN_COUNT = 1024;

    /** Constant columns take no bytes per row, so the encoded length alone does not bound the decoded size. */
    private static final long MAX_VALUE_COUNT = 1L << 23;

    /** A batch with more values is checked for completeness before any column is allocated. */
    private static final long MAX_UNCHECKED_VALUE_COUNT = 1 << 16;

    static final PhysicalType[] TYPES = PhysicalType.values();

    /** Is added to the ordinal of a compact column's type. */
    static final int COMPACT_FLAG = 0x40;

    /** Fewer rows save no more bytes than the headers of their blocks take. */
    private static final int MIN_COMPACT_ROW_COUNT = 16;

    private BatchCodec() {}

    public static byte[] encode(Batch batch) {
        return encodeBatch(batch, false);
    }

    /** Encodes a batch with compact columns, unless it is small. The first release cannot read those. */
    public static byte[] encodeCompactly(Batch batch) {
        return encodeBatch(batch, batch.rowCount() >= MIN_COMPACT_ROW_COUNT);
    }

    private static byte[] encodeBatch(Batch batch, boolean isCompact) {
        WireWriter writer = new WireWriter(
                Math.toIntExact(batch.estimateBytes() / (isCompact ? 2 : 1) + 16L * (batch.columns().length + 2)));
        writeBatch(writer, requireColumnLimit(batch), isCompact);
        return writer.toByteArray();
    }

    public static Batch decode(byte[] bytes) {
        return read(new WireReader(bytes));
    }

    /**
     * Decodes the rows {@code rows[0..count)} of a non-empty result of {@link #encode}. It reads no other row of a column that has neither
     * NULLs nor non-empty byte strings.
     */
    public static Batch decodeRows(WireReader reader, int[] rows, int count) {
        int rowCount = reader.readCount(MAX_ROW_COUNT);
        Column[] columns = new Column[readColumnCount(reader, rowCount, MAX_COLUMN_COUNT)];
        for (int index = 0; index < columns.length; index++) {
            columns[index] = gatherColumn(reader, decodeType(reader, reader.readByte()), rowCount, rows, count);
        }
        int timeColumn = reader.readCount(columns.length) - 1;
        return new Batch(
                count,
                timeColumn < 0
                        ? PackedIntegers.gatherLongs(reader, rowCount, rows, count)
                        : ((Column.Longs) columns[timeColumn]).values(),
                columns);
    }

    private static Column gatherColumn(WireReader reader, PhysicalType type, int rowCount, int[] rows, int count) {
        WireReader header = reader.duplicate();
        if (header.readBoolean() || (type == PhysicalType.BYTES && PackedIntegers.sumInts(header, rowCount) > 0)) {
            return readColumn(reader, type, rowCount).gather(rows, count);
        }
        reader.readBoolean();
        return switch (type) {
            case INT -> new Column.Ints(PackedIntegers.gatherInts(reader, rowCount, rows, count), null);
            case LONG -> new Column.Longs(PackedIntegers.gatherLongs(reader, rowCount, rows, count), null);
            case DOUBLE -> {
                ByteBuffer view = reader.readView((long) rowCount * Double.BYTES);
                double[] values = new double[count];
                for (int index = 0; index < count; index++) {
                    values[index] = view.getDouble(rows[index] * Double.BYTES);
                }
                yield new Column.Doubles(values, null);
            }
            case BYTES -> {
                PackedIntegers.skipValues(reader, rowCount, Integer.BYTES);
                yield new Column.Bytes(new int[count + 1], new byte[0], null);
            }
        };
    }

    /** Writes a batch, or throws LIMIT_EXCEEDED if it is too large to be read again. */
    public static void write(WireWriter writer, Batch batch) {
        writeBatch(writer, requireColumnLimit(batch), false);
    }

    /** Writes a batch of any number of columns, for {@link #readWideBatch}. */
    static void writeWideBatch(WireWriter writer, Batch batch, boolean prefersCompact) {
        writeBatch(writer, batch, prefersCompact && batch.rowCount() >= MIN_COMPACT_ROW_COUNT);
    }

    private static Batch requireColumnLimit(Batch batch) {
        if (batch.columns().length > MAX_COLUMN_COUNT) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a batch of " + batch.columns().length + " columns exceeds the limit of " + MAX_COLUMN_COUNT);
        }
        return batch;
    }

    private static void writeBatch(WireWriter writer, Batch batch, boolean isCompact) {
        int rowCount = batch.rowCount();
        if (rowCount > MAX_ROW_COUNT || (long) rowCount * batch.columns().length > MAX_VALUE_COUNT) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a batch of " + rowCount + " rows and " + batch.columns().length + " columns exceeds the limit of "
                            + MAX_ROW_COUNT + " rows or " + MAX_VALUE_COUNT + " values");
        }
        writer.writeVarLong(rowCount);
        if (rowCount == 0) {
            return;
        }
        writer.writeVarLong(batch.columns().length);
        CompactColumnCodec compactCodec = isCompact ? new CompactColumnCodec(rowCount) : null;
        for (Column column : batch.columns()) {
            writer.writeByte(column.physicalType().ordinal() + (isCompact ? COMPACT_FLAG : 0));
            if (compactCodec == null) {
                writeColumn(writer, column, rowCount);
            } else {
                compactCodec.writeColumn(writer, column);
            }
        }
        int timeColumn = batch.findTimeColumn();
        writer.writeVarLong(timeColumn + 1L);
        if (timeColumn < 0) {
            PackedIntegers.writeLongs(writer, batch.times(), rowCount);
        }
    }

    /** Moves past a batch of any number of columns and checks its structure, without allocating its columns. */
    public static void skip(WireReader reader) {
        int rowCount = reader.readCount(MAX_ROW_COUNT);
        if (rowCount > 0) {
            skipColumns(reader, rowCount, readColumnCount(reader, rowCount, reader.remaining()));
        }
    }

    public static Batch read(WireReader reader) {
        return readColumns(reader, _ -> true);
    }

    /** Like {@link #read}, but a column whose index fails {@code isNeeded} holds 32-bit zeros. The time column must pass. */
    public static Batch readColumns(WireReader reader, IntPredicate isNeeded) {
        return readBatch(reader, MAX_COLUMN_COUNT, isNeeded);
    }

    static Batch readWideBatch(WireReader reader) {
        return readBatch(reader, reader.remaining(), _ -> true);
    }

    private static Batch readBatch(WireReader reader, int maxColumnCount, IntPredicate isNeeded) {
        int rowCount = reader.readCount(MAX_ROW_COUNT);
        if (rowCount == 0) {
            return Batch.EMPTY;
        }
        Column[] columns = new Column[readColumnCount(reader, rowCount, maxColumnCount)];
        if (rowCount * (columns.length + 1L) > MAX_UNCHECKED_VALUE_COUNT) {
            skipColumns(reader.duplicate(), rowCount, columns.length);
        }
        CompactColumnCodec compactCodec = null;
        Column placeholder = null;
        for (int index = 0; index < columns.length; index++) {
            int tag = reader.readByte();
            if (!isNeeded.test(index)) {
                skipColumn(reader, tag, rowCount);
                placeholder = placeholder == null ? new Column.Ints(new int[rowCount], null) : placeholder;
                columns[index] = placeholder;
            } else if (tag < COMPACT_FLAG) {
                columns[index] = readColumn(reader, decodeType(reader, tag), rowCount);
            } else {
                compactCodec = compactCodec == null ? new CompactColumnCodec(rowCount) : compactCodec;
                columns[index] = compactCodec.readColumn(reader, decodeType(reader, tag));
            }
        }
        int timeColumn = reader.readCount(columns.length) - 1;
        if (timeColumn < 0) {
            return new Batch(rowCount, PackedIntegers.readLongs(reader, rowCount), columns);
        }
        if (columns[timeColumn] instanceof Column.Longs times) {
            return new Batch(rowCount, times.values(), columns);
        }
        throw createTimeColumnError(reader, timeColumn);
    }

    static int readColumnCount(WireReader reader, int rowCount, int maxColumnCount) {
        return reader.readCount((int) Math.min(maxColumnCount, MAX_VALUE_COUNT / rowCount));
    }

    private static void skipColumns(WireReader reader, int rowCount, int columnCount) {
        PhysicalType[] types = new PhysicalType[columnCount];
        for (int index = 0; index < columnCount; index++) {
            int tag = reader.readByte();
            types[index] = decodeType(reader, tag);
            skipColumn(reader, tag, rowCount);
        }
        int timeColumn = reader.readCount(columnCount) - 1;
        if (timeColumn < 0) {
            PackedIntegers.skipValues(reader, rowCount, Long.BYTES);
        } else if (types[timeColumn] != PhysicalType.LONG) {
            throw createTimeColumnError(reader, timeColumn);
        }
    }

    static void skipColumn(WireReader reader, int tag, int rowCount) {
        PhysicalType type = decodeType(reader, tag);
        if (tag >= COMPACT_FLAG) {
            CompactColumnCodec.skipColumn(reader, type, rowCount);
            return;
        }
        if (reader.readBoolean()) {
            reader.readView(reader.readVarLong());
        }
        switch (type) {
            case INT -> PackedIntegers.skipValues(reader, rowCount, Integer.BYTES);
            case LONG -> PackedIntegers.skipValues(reader, rowCount, Long.BYTES);
            case DOUBLE -> reader.readSlice((long) rowCount * Double.BYTES);
            case BYTES -> reader.readView(PackedIntegers.sumInts(reader, rowCount));
        }
    }

    static PhysicalType decodeType(WireReader reader, int tag) {
        int ordinal = tag & ~COMPACT_FLAG;
        if (ordinal >= TYPES.length) {
            throw reader.createError("unknown PhysicalType code " + tag);
        }
        return TYPES[ordinal];
    }

    private static AustralisException createTimeColumnError(WireReader reader, int timeColumn) {
        return reader.createError("time column " + timeColumn + " does not hold 64-bit integers");
    }

    static void writeColumn(WireWriter writer, Column column, int rowCount) {

        boolean[] nulls = column.nulls();
        writer.writeBoolean(nulls != null);
        if (nulls != null) {
            BitSet bits = new BitSet(rowCount);
            for (int row = 0; row < rowCount; row++) {
                bits.set(row, nulls[row]);
            }
            writer.writeBytes(bits.toByteArray());
        }
        switch (column) {
            case Column.Ints ints -> PackedIntegers.writeInts(writer, ints.values(), rowCount);
            case Column.Longs longs -> PackedIntegers.writeLongs(writer, longs.values(), rowCount);
            case Column.Doubles doubles ->
                writer.reserve(rowCount * Double.BYTES).asDoubleBuffer().put(doubles.values(), 0, rowCount);
            case Column.Bytes bytes -> {
                int[] lengths = new int[rowCount];
                for (int row = 0; row < rowCount; row++) {
                    lengths[row] = bytes.getLength(row);
                }
                PackedIntegers.writeInts(writer, lengths, rowCount);
                writer.writeRaw(bytes.data(), 0, bytes.offsets()[rowCount]);
            }
        }
    }

    /** Reads a column in either form, beginning with its first byte. */
    static Column readTaggedColumn(WireReader reader, int rowCount) {
        int tag = reader.readByte();
        return tag < COMPACT_FLAG
                ? readColumn(reader, decodeType(reader, tag), rowCount)
                : new CompactColumnCodec(rowCount).readColumn(reader, decodeType(reader, tag));
    }

    /** Like {@link #readTaggedColumn}, for a column of the type of {@code target}. Plain numbers without NULLs are decoded in its array. */
    static void appendColumn(WireReader reader, int rowCount, ColumnBuilder target) {
        WireReader header = reader.duplicate();
        if (header.readByte() >= COMPACT_FLAG
                || header.readBoolean()
                || target.getPhysicalType() == PhysicalType.BYTES) {
            target.appendRange(readTaggedColumn(reader, rowCount), 0, rowCount);
            return;
        }
        reader.readByte();
        reader.readBoolean();
        int first = target.appendUndefinedValues(rowCount);
        Column column = target.build();
        if (column instanceof Column.Doubles doubles) {
            reader.readView((long) rowCount * Double.BYTES).asDoubleBuffer().get(doubles.values(), first, rowCount);
        } else if (column instanceof Column.Ints ints) {
            PackedIntegers.readInts(reader, ints.values(), first, rowCount);
        } else if (column instanceof Column.Longs longs) {
            PackedIntegers.readLongs(reader, longs.values(), first, rowCount);
        }
    }

    private static Column readColumn(WireReader reader, PhysicalType type, int rowCount) {
        boolean[] nulls = null;
        if (reader.readBoolean()) {
            BitSet bits = BitSet.valueOf(reader.readBytes());
            nulls = new boolean[rowCount];
            for (int row = 0; row < rowCount; row++) {
                nulls[row] = bits.get(row);
            }
        }
        return switch (type) {
            case INT -> new Column.Ints(PackedIntegers.readInts(reader, rowCount), nulls);
            case LONG -> new Column.Longs(PackedIntegers.readLongs(reader, rowCount), nulls);
            case DOUBLE -> {
                ByteBuffer view = reader.readView((long) rowCount * Double.BYTES);
                double[] values = new double[rowCount];
                view.asDoubleBuffer().get(values);
                yield new Column.Doubles(values, nulls);
            }
            case BYTES -> {
                int[] lengths = PackedIntegers.readInts(reader, rowCount);
                int[] offsets = new int[rowCount + 1];
                int maxDataLength = reader.remaining();
                for (int row = 0; row < rowCount; row++) {
                    if (lengths[row] < 0 || lengths[row] > maxDataLength - offsets[row]) {
                        throw reader.createError("row " + row + " has the invalid length " + lengths[row]);
                    }
                    offsets[row + 1] = offsets[row] + lengths[row];
                }
                yield new Column.Bytes(offsets, reader.readRaw(offsets[rowCount]), nulls);
            }
        };
    }
}
