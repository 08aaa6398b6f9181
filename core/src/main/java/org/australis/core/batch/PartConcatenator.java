package org.australis.core.batch;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.schema.PhysicalType;
import org.australis.core.wire.WireReader;

/** Decodes several results of {@link BatchCodec} into one batch, column by column and without a batch for each. */
final class PartConcatenator {
    private final List<WireReader> parts;
    private final int[] rowCounts;
    private int rowCount;

    private PartConcatenator(List<WireReader> parts) {
        this.parts = parts;
        rowCounts = new int[parts.size()];
        for (int part = 0; part < rowCounts.length; part++) {
            rowCounts[part] = parts.get(part).readVarInt();
            rowCount = Math.addExact(rowCount, rowCounts[part]);
        }
    }

    /** Each reader must be at the start of a non-empty batch that {@link BatchCodec#skip} accepts. Throws CORRUPT if their types differ. */
    static Batch decodeParts(List<WireReader> parts) {
        return parts.isEmpty() ? Batch.EMPTY : new PartConcatenator(parts).decodeBatch();
    }

    private Batch decodeBatch() {
        Column[] columns = new Column[parts.getFirst().readVarInt()];
        for (int part = 1; part < parts.size(); part++) {
            if (parts.get(part).readVarInt() != columns.length) {
                throw parts.get(part).createError("part " + part + " of a batch has other column types than part 0");
            }
        }
        for (int index = 0; index < columns.length; index++) {
            columns[index] = decodeColumn();
        }
        return new Batch(rowCount, decodeTimes(columns), columns);
    }

    private Column decodeColumn() {
        PhysicalType type = peekType(0);
        ColumnBuilder builder = new ColumnBuilder(type, rowCount);
        List<Column> strings = new ArrayList<>();
        int dataBytes = 0;
        for (int part = 0; part < rowCounts.length; part++) {
            if (peekType(part) != type) {
                throw parts.get(part).createError("part " + part + " of a batch has other column types than part 0");
            }
            if (type != PhysicalType.BYTES) {
                BatchCodec.appendColumn(parts.get(part), rowCounts[part], builder);
            } else if (BatchCodec.readTaggedColumn(parts.get(part), rowCounts[part]) instanceof Column.Bytes values) {
                strings.add(values);
                dataBytes = Math.addExact(dataBytes, values.offsets()[rowCounts[part]]);
            }
        }
        builder.reserveData(dataBytes);
        for (int part = 0; part < strings.size(); part++) {
            builder.appendRange(strings.get(part), 0, rowCounts[part]);
        }
        return builder.build();
    }

    private PhysicalType peekType(int part) {
        return BatchCodec.decodeType(
                parts.get(part), parts.get(part).duplicate().readByte());
    }

    private long[] decodeTimes(Column[] columns) {
        int[] timeColumns = new int[rowCounts.length];
        boolean sharesColumn = true;
        for (int part = 0; part < rowCounts.length; part++) {
            timeColumns[part] = parts.get(part).readVarInt() - 1;
            sharesColumn &= timeColumns[part] >= 0 && timeColumns[part] == timeColumns[0];
        }
        if (sharesColumn) {
            return ((Column.Longs) columns[timeColumns[0]]).values();
        }
        long[] times = new long[rowCount];
        for (int part = 0, first = 0; part < rowCounts.length; first += rowCounts[part++]) {
            if (timeColumns[part] < 0) {
                PackedIntegers.readLongs(parts.get(part), times, first, rowCounts[part]);
            } else {
                System.arraycopy(
                        ((Column.Longs) columns[timeColumns[part]]).values(), first, times, first, rowCounts[part]);
            }
        }
        return times;
    }
}
