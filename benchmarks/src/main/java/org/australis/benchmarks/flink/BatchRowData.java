package org.australis.benchmarks.flink;

import org.apache.flink.table.data.ArrayData;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.MapData;
import org.apache.flink.table.data.RawValueData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.types.RowKind;
import org.apache.flink.types.variant.Variant;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;

/** A reused view of one row of a batch in Flink's internal format, so that Flink converts only the fields that it reads. */
final class BatchRowData implements RowData {
    final int tableIndex;
    private final Batch batch;
    int row;

    BatchRowData(int tableIndex, Batch batch) {
        this.tableIndex = tableIndex;
        this.batch = batch;
    }

    @Override
    public int getArity() {
        return batch.columns().length;
    }

    @Override
    public RowKind getRowKind() {
        return RowKind.INSERT;
    }

    @Override
    public void setRowKind(RowKind kind) {
        if (kind != RowKind.INSERT) {
            throw new UnsupportedOperationException("an input row cannot have the kind " + kind);
        }
    }

    @Override
    public boolean isNullAt(int column) {
        return false;
    }

    @Override
    public int getInt(int column) {
        return batch.getInts(column)[row];
    }

    @Override
    public long getLong(int column) {
        return batch.getLongs(column)[row];
    }

    @Override
    public double getDouble(int column) {
        return batch.getDoubles(column)[row];
    }

    @Override
    public StringData getString(int column) {
        Column.Bytes values = (Column.Bytes) batch.getColumn(column);
        return StringData.fromBytes(values.data(), values.offsets()[row], values.getLength(row));
    }

    @Override
    public DecimalData getDecimal(int column, int precision, int scale) {
        return DecimalData.fromUnscaledLong(getLong(column), precision, scale);
    }

    @Override
    public TimestampData getTimestamp(int column, int precision) {
        return TimestampData.fromEpochMillis(getLong(column) / Timestamps.MILLISECOND);
    }

    @Override
    public boolean getBoolean(int column) {
        throw createTypeError(column);
    }

    @Override
    public byte getByte(int column) {
        throw createTypeError(column);
    }

    @Override
    public short getShort(int column) {
        throw createTypeError(column);
    }

    @Override
    public float getFloat(int column) {
        throw createTypeError(column);
    }

    @Override
    public <T> RawValueData<T> getRawValue(int column) {
        throw createTypeError(column);
    }

    @Override
    public byte[] getBinary(int column) {
        throw createTypeError(column);
    }

    @Override
    public ArrayData getArray(int column) {
        throw createTypeError(column);
    }

    @Override
    public MapData getMap(int column) {
        throw createTypeError(column);
    }

    @Override
    public RowData getRow(int column, int fieldCount) {
        throw createTypeError(column);
    }

    @Override
    public Variant getVariant(int column) {
        throw createTypeError(column);
    }

    private static UnsupportedOperationException createTypeError(int column) {
        return new UnsupportedOperationException("column " + column + " was read as a type that no workload has");
    }
}
