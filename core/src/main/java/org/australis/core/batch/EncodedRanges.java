package org.australis.core.batch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.australis.core.schema.PhysicalType;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A large batch in the plain form of {@link BatchCodec}, whose fixed widths let any range be decoded alone. */
final class EncodedRanges implements BatchRanges {

    private static final int RANGE_VALUE_COUNT = 1 << 16;

    /**
     * The parts of an encoded column.
     *
     * @param header the base and width of its integers; empty for doubles
     * @param dataOffsets for byte strings, the position of each range in {@code data}, and its end
     */
    private record EncodedColumn(
            int tag, @Nullable BitSet nulls, byte[] header, ByteBuffer values, ByteBuffer data, int[] dataOffsets) {}

    private final WireReader encoding;
    private final int rowCount;
    private final int rangeRowCount;
    private final int rangeCount;
    private final List<EncodedColumn> columns = new ArrayList<>();
    private int timeColumn;
    private @Nullable EncodedColumn times;

    /** The least and the greatest time of each range, once it has been read. */
    private final long[] minTimes;

    private final long[] maxTimes;

    private EncodedRanges(WireReader encoding, int rowCount, int columnCount) {
        this.encoding = encoding;
        this.rowCount = rowCount;
        rangeRowCount = RANGE_VALUE_COUNT / (columnCount + 1);
        rangeCount = Math.ceilDiv(rowCount, rangeRowCount);
        minTimes = Column.Longs.repeatValue(Long.MIN_VALUE, rangeCount).values();
        maxTimes = Column.Longs.repeatValue(Long.MAX_VALUE, rangeCount).values();
    }

    static boolean isLarge(WireReader reader) {
        int rowCount = reader.readCount(BatchCodec.MAX_ROW_COUNT);
        return rowCount > 0
                && rowCount * (reader.readCount(BatchCodec.MAX_COLUMN_COUNT) + 1L) > MAX_DECODED_VALUE_COUNT;
    }

    /** Returns null if the batch is small or has a compact column. */
    static @Nullable EncodedRanges tryRead(WireReader reader) {
        if (!isLarge(reader.duplicate())) {
            return null;
        }
        WireReader encoding = reader.duplicate();
        BatchCodec.skip(reader.duplicate());
        int rowCount = reader.readVarInt();
        int columnCount = reader.readVarInt();
        EncodedRanges ranges = new EncodedRanges(encoding, rowCount, columnCount);
        for (int index = 0; index < columnCount; index++) {
            int tag = reader.readByte();
            if (tag >= BatchCodec.COMPACT_FLAG) {
                return null;
            }
            BitSet nulls = reader.readBoolean() ? BitSet.valueOf(reader.readView(reader.readVarLong())) : null;
            ranges.columns.add(ranges.locateValues(reader, PhysicalType.values()[tag], nulls));
        }
        ranges.timeColumn = reader.readVarInt() - 1;
        ranges.times = ranges.timeColumn < 0
                ? ranges.locateValues(reader, PhysicalType.LONG, null)
                : ranges.columns.get(ranges.timeColumn);
        return ranges;
    }

    @Override
    public @Nullable Batch findDecodedBatch() {
        return null;
    }

    @Override
    public void visitSlices(long from, long to, Consumer<Batch> visitor) {
        for (int range = 0; range < rangeCount; range++) {
            if (minTimes[range] == Long.MIN_VALUE) {
                readTimeBounds(range);
            }
            if (minTimes[range] < to && maxTimes[range] >= from) {
                visitor.accept(decodeRange(range).slice(from, to));
            }
        }
    }

    @Override
    public BatchRanges mapRanges(BiFunction<Batch, Integer, Batch> mapper) {
        return BatchRanges.read(new WireReader(RangeEncoder.encodeRanges(
                rangeCount, range -> mapper.apply(decodeRange(range), range * rangeRowCount))));
    }

    @Override
    public byte[] encodeRows() {
        return encoding.duplicate().readRaw(encoding.remaining());
    }

    @Override
    public long estimateBytes() {
        return encoding.remaining();
    }

    @Override
    public Iterator<Batch> iterator() {
        return IntStream.range(0, rangeCount).mapToObj(this::decodeRange).iterator();
    }

    private EncodedColumn locateValues(WireReader reader, PhysicalType type, @Nullable BitSet nulls) {
        byte[] header = reader.readRaw(type == PhysicalType.DOUBLE ? 0 : Long.BYTES + 1);
        ByteBuffer values = reader.readView((long) rowCount * (header.length == 0 ? Double.BYTES : header[Long.BYTES]));
        int[] dataOffsets = new int[rangeCount + 1];
        for (int range = 0; type == PhysicalType.BYTES && range < rangeCount; range++) {
            long length = PackedIntegers.sumInts(copyValues(header, values, range), getRowCount(range));
            if (length < 0 || length > reader.remaining() - dataOffsets[range]) {
                throw reader.createError(
                        "the rows from " + range * rangeRowCount + " have the invalid length " + length);
            }
            dataOffsets[range + 1] = dataOffsets[range] + (int) length;
        }
        return new EncodedColumn(
                type.ordinal(), nulls, header, values, reader.readView(dataOffsets[rangeCount]), dataOffsets);
    }

    private void readTimeBounds(int range) {
        EncodedColumn column = Objects.requireNonNull(times);
        PackedIntegers.Bounds bounds = PackedIntegers.findBounds(
                new WireReader(column.header()), column.values(), range * rangeRowCount, getRowCount(range));
        minTimes[range] = bounds.minimum();
        maxTimes[range] = bounds.maximum();
    }

    /** Copies the bytes of a range into an encoded batch of its own, and decodes that. */
    private Batch decodeRange(int range) {
        WireWriter writer = new WireWriter();
        writer.writeVarLong(getRowCount(range));
        writer.writeVarLong(columns.size());
        for (EncodedColumn column : columns) {
            writer.writeByte(column.tag());
            writer.writeBoolean(column.nulls() != null);
            if (column.nulls() != null) {
                writer.writeBytes(column.nulls()
                        .get(range * rangeRowCount, (range + 1) * rangeRowCount)
                        .toByteArray());
            }
            writeValues(writer, column.header(), column.values(), range);
            int dataOffset = column.dataOffsets()[range];
            writer.writeRaw(
                    column.data().array(),
                    column.data().arrayOffset() + dataOffset,
                    column.dataOffsets()[range + 1] - dataOffset);
        }
        writer.writeVarLong(timeColumn + 1L);
        if (timeColumn < 0) {
            EncodedColumn column = Objects.requireNonNull(times);
            writeValues(writer, column.header(), column.values(), range);
        }
        return BatchCodec.read(new WireReader(writer.array(), 0, writer.size()));
    }

    private WireReader copyValues(byte[] header, ByteBuffer values, int range) {
        WireWriter writer = new WireWriter();
        writeValues(writer, header, values, range);
        return new WireReader(writer.array(), 0, writer.size());
    }

    private void writeValues(WireWriter writer, byte[] header, ByteBuffer values, int range) {
        int width = values.capacity() / rowCount;
        writer.writeRaw(header, 0, header.length);
        writer.writeRaw(
                values.array(), values.arrayOffset() + range * rangeRowCount * width, getRowCount(range) * width);
    }

    private int getRowCount(int range) {
        return Math.min(rangeRowCount, rowCount - range * rangeRowCount);
    }
}
