package org.australis.engine.join;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Schema;
import org.australis.engine.expression.RowPairs;

/** Builds the output batches of joins. */
final class JoinOutput {
    private static final int MAX_BATCH_ROW_COUNT = 4096;

    private JoinOutput() {}

    /** Returns one row per pair, whose result time is the later one of its two rows. */
    static Batch combinePairs(Batch left, Batch right, RowPairs pairs, int count) {
        int leftColumnCount = left.columns().length;
        Column[] columns = new Column[leftColumnCount + right.columns().length];
        Arrays.setAll(
                columns,
                index -> index < leftColumnCount
                        ? left.getColumn(index).gather(pairs.leftRows(), count)
                        : right.getColumn(index - leftColumnCount).gather(pairs.rightRows(), count));
        long[] times = new long[count];
        for (int index = 0; index < count; index++) {
            times[index] = Math.max(left.times()[pairs.leftRows()[index]], right.times()[pairs.rightRows()[index]]);
        }
        return new Batch(count, times, columns);
    }

    /** Emits left rows without a right row. The columns of {@code schema} beyond the left ones are NULL. */
    static void emitLeftRows(
            Batch left, int[] rows, IntToLongFunction resultTimes, Schema schema, Consumer<Batch> output) {
        for (int from = 0; from < rows.length; from += MAX_BATCH_ROW_COUNT) {
            int[] block = Arrays.copyOfRange(rows, from, Math.min(rows.length, from + MAX_BATCH_ROW_COUNT));
            Column[] columns = new Column[schema.size()];
            Arrays.setAll(
                    columns,
                    index -> index < left.columns().length
                            ? left.getColumn(index).gather(block, block.length)
                            : createNullColumn(schema.getType(index), block.length));
            long[] times = new long[block.length];
            Arrays.setAll(times, index -> resultTimes.applyAsLong(block[index]));
            output.accept(new Batch(block.length, times, columns));
        }
    }

    private static Column createNullColumn(DataType type, int rowCount) {
        ColumnBuilder builder = new ColumnBuilder(type.physicalType(), rowCount);
        for (int row = 0; row < rowCount; row++) {
            builder.appendNull();
        }
        return builder.build();
    }
}
