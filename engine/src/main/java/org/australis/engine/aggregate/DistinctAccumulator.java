package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.state.KeyTable;
import org.australis.engine.state.RowSelection;
import org.australis.engine.state.ScratchArrays;

/**
 * The distinct values of each group. INT values from 0 to 63 are bits of one word per group, and all others are in one
 * hash set of (group, value) pairs. A group's exported state is the sequence of its non-null values: zigzag varints for
 * integers, 8 bytes for doubles, and length-prefixed byte strings.
 */
final class DistinctAccumulator implements Accumulator {
    /** Bounds the text that {@link #mergeStates} decodes at once, apart from one value. */
    private static final int MAX_DECODED_BYTES = 64 << 10;

    private final PhysicalType type;
    private final KeyTable hashedPairs;
    private long[] bitmaps = {};

    /** The distinct pairs: row {@code i} of {@code values}, which may be NULL, occurs in group {@code groups[i]}. */
    record Pairs(int[] groups, Column values) {}

    DistinctAccumulator(PhysicalType type) {
        this.type = type;
        this.hashedPairs = new KeyTable(List.of(PhysicalType.INT, type), 0);
    }

    Pairs listPairs() {
        int pair = hashedPairs.size();
        int pairCount = pair;
        for (long bitmap : bitmaps) {
            pairCount += Long.bitCount(bitmap);
        }
        int[] groups = Arrays.copyOf(((Column.Ints) hashedPairs.buildColumn(0)).values(), pairCount);
        ColumnBuilder values = new ColumnBuilder(type, pairCount);
        values.appendRange(hashedPairs.buildColumn(1), 0, pair);
        for (int group = 0; group < bitmaps.length; group++) {
            for (long bits = bitmaps[group]; bits != 0; bits &= bits - 1) {
                groups[pair++] = group;
                values.appendInt(Long.numberOfTrailingZeros(bits));
            }
        }
        return new Pairs(groups, values.build());
    }

    /** Returns the number of distinct non-null values of each group. */
    long[] countValues(int groupCount) {
        long[] counts = new long[groupCount];
        for (int group = 0; group < Math.min(groupCount, bitmaps.length); group++) {
            counts[group] = Long.bitCount(bitmaps[group]);
        }
        int[] groups = ((Column.Ints) hashedPairs.buildColumn(0)).values();
        int[] valueRows = hashedPairs.createColumnView(1).rows();
        for (int pair = 0; pair < hashedPairs.size(); pair++) {
            counts[groups[pair]] += valueRows[pair] < 0 ? 0 : 1;
        }
        return counts;
    }

    @Override
    public void resize(int capacity) {
        if (type == PhysicalType.INT) {
            bitmaps = Arrays.copyOf(bitmaps, capacity);
        }
    }

    @Override
    public void addValues(GroupedRows input, Batch batch, int argument) {
        addPairs(input, batch.getColumn(argument));
    }

    @Override
    public void mergeStates(GroupedRows input, Batch states, int firstColumn) {
        Column.Bytes encoded = (Column.Bytes) states.getColumn(firstColumn);
        int[] rows = input.rows();
        if (type == PhysicalType.INT
                && areBitmapValues(
                        encoded.data(), encoded.offsets()[rows[0]], encoded.offsets()[rows[input.count() - 1] + 1])) {
            mergeBitmaps(input, encoded);
            return;
        }
        IntArrayList pairGroups = new IntArrayList(2 * input.count());
        ColumnBuilder values = new ColumnBuilder(type, 2 * input.count());
        for (int index = 0, count = input.count(); index < count; index++) {
            WireReader reader =
                    new WireReader(encoded.data(), encoded.offsets()[rows[index]], encoded.getLength(rows[index]));
            while (reader.remaining() > 0) {
                pairGroups.add(input.groups()[index]);
                readValue(reader, values);
                if (values.getDataBytes() >= MAX_DECODED_BYTES) {
                    drainPairs(pairGroups, values);
                }
            }
        }
        drainPairs(pairGroups, values);
    }

    /** Adds the pairs, and clears {@code pairGroups} and {@code values}. */
    private void drainPairs(IntArrayList pairGroups, ColumnBuilder values) {
        RowSelection.forEachBlock(values.size(), block -> {
            int[] groups = Arrays.copyOfRange(pairGroups.elements(), block.rows()[0], block.rows()[0] + block.count());
            addPairs(new GroupedRows(block.rows(), groups, block.count()), values.build());
        });
        pairGroups.clear();
        values.clear();
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        if (type == PhysicalType.INT && hashedPairs.size() == 0) {
            return List.of(exportBitmaps(groupCount));
        }
        if (type == PhysicalType.BYTES) {
            return List.of(exportText(groupCount));
        }
        Pairs pairs = listPairs();
        int[] rows = new int[pairs.groups().length];
        Arrays.setAll(rows, pair -> pairs.values().isNull(pair) ? -1 : pair);
        return List.of(encodePairs(
                groupCount,
                pairs.groups(),
                new KeyTable.ColumnView(pairs.values(), rows),
                new WireWriter(2 * rows.length)));
    }

    private static Column encodePairs(int groupCount, int[] groups, KeyTable.ColumnView view, WireWriter writer) {
        // One linked list of pairs per group. A link is a pair's index plus one, or 0.
        int[] firstLinks = new int[groupCount];
        int[] nextLinks = new int[groups.length];
        for (int pair = 0; pair < groups.length; pair++) {
            if (view.rows()[pair] >= 0) {
                nextLinks[pair] = firstLinks[groups[pair]];
                firstLinks[groups[pair]] = pair + 1;
            }
        }
        int[] offsets = new int[groupCount + 1];
        for (int group = 0; group < groupCount; group++) {
            for (int link = firstLinks[group]; link != 0; link = nextLinks[link - 1]) {
                writeValue(writer, view.values(), view.rows()[link - 1]);
            }
            offsets[group + 1] = writer.size();
        }
        return new Column.Bytes(
                offsets, writer.size() == writer.array().length ? writer.array() : writer.toByteArray(), null);
    }

    @Override
    public void copyFrom(Accumulator source) {
        DistinctAccumulator other = (DistinctAccumulator) source;
        hashedPairs.copyFrom(other.hashedPairs);
        bitmaps = other.bitmaps.clone();
    }

    @Override
    public int getMinBytesPerGroup() {
        return type == PhysicalType.INT ? Long.BYTES : 0;
    }

    @Override
    public KeyTable findValueTable() {
        return hashedPairs;
    }

    @Override
    public long estimateBytes() {
        return hashedPairs.estimateBytes() + (long) Long.BYTES * bitmaps.length;
    }

    /** Tests whether all bytes are even and below 128: the one-byte zigzag varints of the values from 0 to 63. */
    private static boolean areBitmapValues(byte[] data, int from, int to) {
        int bits = 0;
        for (int index = from; index < to; index++) {
            bits |= data[index];
        }
        return (bits & 0x81) == 0;
    }

    private void mergeBitmaps(GroupedRows input, Column.Bytes encoded) {
        int[] rows = input.rows();
        int[] groups = input.groups();
        int[] offsets = encoded.offsets();
        byte[] data = encoded.data();
        for (int index = 0, count = input.count(); index < count; index++) {
            long bitmap = 0;
            for (int position = offsets[rows[index]]; position < offsets[rows[index] + 1]; position++) {
                bitmap |= 1L << (data[position] >> 1);
            }
            bitmaps[groups[index]] |= bitmap;
        }
    }

    private Column exportBitmaps(int groupCount) {
        int[] offsets = new int[groupCount + 1];
        for (int group = 0; group < groupCount; group++) {
            offsets[group + 1] = offsets[group] + Long.bitCount(bitmaps[group]);
        }
        byte[] data = new byte[offsets[groupCount]];
        int position = 0;
        for (int group = 0; group < groupCount; group++) {
            for (long bits = bitmaps[group]; bits != 0; bits &= bits - 1) {
                data[position++] = (byte) (Long.numberOfTrailingZeros(bits) << 1);
            }
        }
        return new Column.Bytes(offsets, data, null);
    }

    /** Writes the text from the dictionary to an array of the exact size, which is its only copy. */
    private Column exportText(int groupCount) {
        KeyTable.ColumnView view = hashedPairs.createColumnView(1);
        long byteCount = 0;
        for (int row : view.rows()) {
            if (row >= 0) {
                int length = ((Column.Bytes) view.values()).getLength(row);
                int prefixBytes = Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(length | 1), 7);
                byteCount += prefixBytes + length;
            }
        }
        int[] groups = ((Column.Ints) hashedPairs.buildColumn(0)).values();
        return encodePairs(groupCount, groups, view, new WireWriter(Math.toIntExact(byteCount)));
    }

    private void addPairs(GroupedRows input, Column values) {
        try (ScratchArrays scratch = new ScratchArrays(input.count(), false)) {
            GroupedRows others = values instanceof Column.Ints ints ? addToBitmaps(input, ints, scratch) : input;
            if (others.count() > 0) {
                addHashedPairs(others, values);
            }
        }
    }

    private void addHashedPairs(GroupedRows input, Column values) {
        try (ScratchArrays scratch = new ScratchArrays(input.count(), false)) {
            boolean isPrefix = input.rows()[input.count() - 1] == input.count() - 1;
            Column[] columns = {
                new Column.Ints(input.groups(), null), isPrefix ? values : scratch.gatherColumn(values, input.rows())
            };
            hashedPairs.assignIds(
                    new Batch(input.count(), Batch.EMPTY.times(), columns),
                    List.of(0, 1),
                    RowSelection.selectFirst(input.count()),
                    scratch.acquireInts());
        }
    }

    /** Adds the values that fit a bitmap, and returns the other rows. */
    private GroupedRows addToBitmaps(GroupedRows input, Column.Ints column, ScratchArrays scratch) {
        int[] rows = input.rows();
        int[] groups = input.groups();
        int[] values = column.values();
        boolean[] nulls = column.nulls();
        long[] words = bitmaps;
        int[] otherRows = scratch.acquireInts();
        int[] otherGroups = scratch.acquireInts();
        int otherCount = 0;
        for (int index = 0, count = input.count(); index < count; index++) {
            int row = rows[index];
            if (!fitsBitmap(values[row])) {
                otherRows[otherCount] = row;
                otherGroups[otherCount++] = groups[index];
            } else if (nulls == null || !nulls[row]) {
                words[groups[index]] |= 1L << values[row];
            }
        }
        return new GroupedRows(otherRows, otherGroups, otherCount);
    }

    private static boolean fitsBitmap(int value) {
        return (value & -Long.SIZE) == 0;
    }

    private static void writeValue(WireWriter writer, Column values, int row) {
        if (values instanceof Column.Ints ints) {
            writer.writeSignedVarLong(ints.values()[row]);
        } else if (values instanceof Column.Longs longs) {
            writer.writeSignedVarLong(longs.values()[row]);
        } else if (values instanceof Column.Doubles doubles) {
            writer.writeDouble(doubles.values()[row]);
        } else if (values instanceof Column.Bytes bytes) {
            writer.writeVarLong(bytes.getLength(row));
            writer.writeRaw(bytes.data(), bytes.offsets()[row], bytes.getLength(row));
        }
    }

    private void readValue(WireReader reader, ColumnBuilder values) {
        switch (type) {
            case INT -> values.appendInt((int) reader.readSignedVarLong());
            case LONG -> values.appendLong(reader.readSignedVarLong());
            case DOUBLE -> values.appendDouble(reader.readDouble());
            case BYTES -> {
                ByteBuffer bytes = reader.readView(reader.readVarLong());
                values.appendBytes(bytes.array(), bytes.arrayOffset(), bytes.remaining());
            }
        }
    }
}
