package org.australis.core.batch;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import org.australis.core.schema.Schema;

/**
 * An immutable multiset of rows in columnar form. Row order carries no meaning unless a method says so.
 *
 * @param times the result time of each row. For a table's rows this is the array of the time column.
 */
public record Batch(int rowCount, long[] times, Column[] columns) {
    /** No rows. It has no columns either, so it stands for an empty batch of any schema. */
    public static final Batch EMPTY = new Batch(0, new long[0], new Column[0]);

    public boolean isEmpty() {
        return rowCount == 0;
    }

    public Column getColumn(int index) {
        return columns[index];
    }

    public int[] getInts(int column) {
        return ((Column.Ints) columns[column]).values();
    }

    public long[] getLongs(int column) {
        return ((Column.Longs) columns[column]).values();
    }

    public double[] getDoubles(int column) {
        return ((Column.Doubles) columns[column]).values();
    }

    /** Returns the index of the column whose array is {@link #times}, or -1. */
    @SuppressWarnings("ReferenceEquality") // The identity of the array is what is tested.
    public int findTimeColumn() {
        for (int index = 0; index < columns.length; index++) {
            if (columns[index] instanceof Column.Longs column && column.values() == times) {
                return index;
            }
        }
        return -1;
    }

    /** Returns the columns at {@code indexes}, without copying values. */
    public Batch selectColumns(List<Integer> indexes) {
        Column[] result = new Column[indexes.size()];
        for (int index = 0; index < result.length; index++) {
            result[index] = columns[indexes.get(index)];
        }
        return new Batch(rowCount, times, result);
    }

    /** Returns the rows {@code rows[0..count)}, in that order. */
    public Batch gather(int[] rows, int count) {
        Column[] result = new Column[columns.length];
        for (int index = 0; index < result.length; index++) {
            result[index] = columns[index].gather(rows, count);
        }
        int timeColumn = findTimeColumn();
        Column timeValues = timeColumn >= 0 ? result[timeColumn] : new Column.Longs(times, null).gather(rows, count);
        return new Batch(count, ((Column.Longs) timeValues).values(), result);
    }

    /** Returns the rows whose result time is in {@code [from, to)}, in their present order. */
    public Batch slice(long from, long to) {
        long[] values = times;
        int end = rowCount;
        int count = 0;
        while (count < end && values[count] >= from && values[count] < to) {
            count++;
        }
        int nextRow = count;
        while (nextRow < end && (values[nextRow] < from || values[nextRow] >= to)) {
            nextRow++;
        }
        if (nextRow == end) {
            return count == 0 && end > 0 ? EMPTY : copyRange(0, count);
        }
        int[] rows = new int[count + end - nextRow];
        for (int row = 0; row < count; row++) {
            rows[row] = row;
        }
        for (int row = nextRow; row < end; row++) {
            if (values[row] >= from && values[row] < to) {
                rows[count++] = row;
            }
        }
        return gather(rows, count);
    }

    /** Returns the rows {@code [first, end)}, which is this batch if those are all its rows. */
    public Batch copyRange(int first, int end) {
        if (end - first == rowCount) {
            return this;
        }
        BatchBuilder builder = new BatchBuilder(this, end - first, findTimeColumn());
        builder.appendRange(this, first, end - first);
        return builder.build();
    }

    /** Returns the end of the longest range from row {@code first} that has at most {@code maxBytes}, or else one row. */
    public int findRangeEnd(int first, long maxBytes) {
        int minEnd = first + 1;
        int maxEnd = rowCount;
        for (int end = maxEnd; minEnd < maxEnd; end = (minEnd + maxEnd + 1) >>> 1) {
            if (estimateRangeBytes(first, end) <= maxBytes) {
                minEnd = end;
            } else {
                maxEnd = end - 1;
            }
        }
        return minEnd;
    }

    /** Returns the approximate heap size of the rows. */
    public long estimateBytes() {
        return estimatePrefixBytes(rowCount);
    }

    /** Returns the part of {@link #estimateBytes} that the rows {@code [first, end)} have. */
    public long estimateRangeBytes(int first, int end) {
        return estimatePrefixBytes(end) - estimatePrefixBytes(first);
    }

    private long estimatePrefixBytes(int prefixRowCount) {
        long total = (long) prefixRowCount * Long.BYTES;
        for (Column column : columns) {
            total += column.estimateBytes(prefixRowCount);
        }
        return total;
    }

    /** Concatenates batches of one schema. It iterates twice, and holds one batch at a time. */
    public static Batch concatenate(Iterable<Batch> batches) {
        Batch last = EMPTY;
        int rowCount = 0;
        int timeColumn = -1;
        int[] dataBytes = IntArrays.EMPTY_ARRAY;
        for (Batch batch : batches) {
            if (!batch.isEmpty()) {
                timeColumn = rowCount == 0 || batch.findTimeColumn() == timeColumn ? batch.findTimeColumn() : -1;
            }
            rowCount = Math.addExact(rowCount, batch.rowCount);
            last = batch.isEmpty() ? last : batch;
            for (int index = 0; !batch.isEmpty() && index < batch.columns.length; index++) {
                if (batch.columns[index] instanceof Column.Bytes bytes) {
                    dataBytes = IntArrays.ensureCapacity(dataBytes, batch.columns.length);
                    dataBytes[index] = Math.addExact(dataBytes[index], bytes.offsets()[batch.rowCount]);
                }
            }
        }
        if (rowCount == last.rowCount) {
            return last;
        }
        BatchBuilder builder = new BatchBuilder(last, rowCount, timeColumn);
        for (int index = 0; index < dataBytes.length; index++) {
            builder.getColumn(index).reserveData(dataBytes[index]);
        }
        for (Batch batch : batches) {
            builder.appendRange(batch, 0, batch.rowCount);
        }
        return builder.build();
    }

    /** Converts rows of another version of a table to {@code schema}. It omits the further columns, and has NULL in the absent ones. */
    public Batch conformTo(Schema schema) {
        if (columns.length == schema.size() || isEmpty()) {
            return this;
        }
        Column[] result = Arrays.copyOf(columns, schema.size());
        for (int column = columns.length; column < result.length; column++) {
            boolean[] nulls = new boolean[rowCount];
            Arrays.fill(nulls, true);
            result[column] = switch (schema.getType(column).physicalType()) {
                case INT -> new Column.Ints(new int[rowCount], nulls);
                case LONG -> new Column.Longs(new long[rowCount], nulls);
                case DOUBLE -> new Column.Doubles(new double[rowCount], nulls);
                case BYTES -> new Column.Bytes(new int[rowCount + 1], new byte[0], nulls);
            };
        }
        return new Batch(rowCount, times, result);
    }
}
