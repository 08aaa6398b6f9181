package org.australis.engine.aggregate;

import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.state.KeyTable;

/**
 * The distinct values of each group, as one hash set of (group, value) pairs. A group's exported state is its non-null
 * values in a row: zigzag varints for integers, 8 bytes for doubles, and length-prefixed byte strings.
 */
final class DistinctAccumulator implements Accumulator {
    private final PhysicalType type;
    private final KeyTable pairs;

    DistinctAccumulator(PhysicalType type) {
        this.type = type;
        this.pairs = new KeyTable(List.of(PhysicalType.INT, type), 0);
    }

    /** Returns the group of each distinct pair. */
    int[] listGroups() {
        return Arrays.copyOf(((Column.Ints) pairs.buildColumn(0)).values(), pairs.size());
    }

    /** Returns the value of each distinct pair, NULL included. */
    Column listValues() {
        return pairs.buildColumn(1);
    }

    @Override
    public void resize(int capacity) {}

    @Override
    public void addValues(int[] groups, Batch batch, int argument) {
        addPairs(new Column.Ints(groups, null), batch.getColumn(argument), groups.length);
    }

    @Override
    public void mergeStates(int[] groups, Batch states, int firstColumn) {
        Column.Bytes encoded = (Column.Bytes) states.getColumn(firstColumn);
        WireReader reader = new WireReader(encoded.data());
        ColumnBuilder pairGroups = new ColumnBuilder(PhysicalType.INT, 2 * groups.length);
        ColumnBuilder values = new ColumnBuilder(type, 2 * groups.length);
        for (int row = 0; row < groups.length; row++) {
            while (reader.position() < encoded.offsets()[row + 1]) {
                pairGroups.appendInt(groups[row]);
                readValue(reader, values);
            }
        }
        addPairs(pairGroups.build(), values.build(), values.size());
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        int[] groups = listGroups();
        Column values = listValues();
        // One linked list of pairs per group. A link is a pair's index plus one, or 0.
        int[] firstLinks = new int[groupCount];
        int[] nextLinks = new int[groups.length];
        for (int pair = 0; pair < groups.length; pair++) {
            if (!values.isNull(pair)) {
                nextLinks[pair] = firstLinks[groups[pair]];
                firstLinks[groups[pair]] = pair + 1;
            }
        }
        WireWriter writer = new WireWriter(2 * groups.length);
        int[] offsets = new int[groupCount + 1];
        for (int group = 0; group < groupCount; group++) {
            for (int link = firstLinks[group]; link != 0; link = nextLinks[link - 1]) {
                writeValue(writer, values, link - 1);
            }
            offsets[group + 1] = writer.size();
        }
        return List.of(new Column.Bytes(offsets, writer.toByteArray(), null));
    }

    @Override
    public long estimateBytes() {
        return pairs.estimateBytes();
    }

    private void addPairs(Column groups, Column values, int count) {
        pairs.assignIds(new Column[] {groups, values}, count);
    }

    private static void writeValue(WireWriter writer, Column values, int row) {
        if (values instanceof Column.Ints ints) {
            writer.writeVarLong(encodeZigzag(ints.values()[row]));
        } else if (values instanceof Column.Longs longs) {
            writer.writeVarLong(encodeZigzag(longs.values()[row]));
        } else if (values instanceof Column.Doubles doubles) {
            writer.writeDouble(doubles.values()[row]);
        } else if (values instanceof Column.Bytes bytes) {
            writer.writeVarLong(bytes.getLength(row));
            writer.writeRaw(bytes.data(), bytes.offsets()[row], bytes.getLength(row));
        }
    }

    private void readValue(WireReader reader, ColumnBuilder values) {
        switch (type) {
            case INT -> values.appendInt((int) decodeZigzag(reader.readVarLong()));
            case LONG -> values.appendLong(decodeZigzag(reader.readVarLong()));
            case DOUBLE -> values.appendDouble(reader.readDouble());
            case BYTES -> {
                byte[] bytes = reader.readBytes();
                values.appendBytes(bytes, 0, bytes.length);
            }
        }
    }

    private static long encodeZigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    private static long decodeZigzag(long bits) {
        return (bits >>> 1) ^ -(bits & 1);
    }
}
