package org.australis.dataflow.input.member;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.TableDefinition;
import org.australis.core.selection.Selection;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.ingest.PartitionView;
import org.australis.ingest.state.StreamSpan;

/**
 * Applies a selection to the rows of a table, and encodes the result. Any thread may use it.
 *
 * @param partRowCount a span with more selected rows is divided, as if they were evenly spaced
 */
record RowEncoder(TableDefinition table, Selection selection, int partRowCount) {
    /** Returns the selected rows of {@code span} as one part, whatever their number. */
    EncodedRows encodeRows(StreamSpan span, List<PartitionView.StreamRows> rows) {
        return EncodedRows.encodeBatch(Batch.concatenate(listSelectedBatches(span, rows)));
    }

    /** Returns disjoint parts that cover {@code span}. */
    <T> List<T> encodeSpan(
            StreamSpan span, List<PartitionView.StreamRows> rows, BiFunction<StreamSpan, EncodedRows, T> partFactory) {
        List<Batch> batches = listSelectedBatches(span, rows);
        List<T> parts = new ArrayList<>();
        long from = span.from();
        for (long to : listPartEnds(batches, span.to())) {
            List<Batch> slices = new ArrayList<>();
            for (Batch batch : batches) {
                slices.add(from == span.from() && to == span.to() ? batch : batch.slice(from, to));
            }
            parts.add(partFactory.apply(
                    new StreamSpan(span.streams(), from, to), EncodedRows.encodeBatch(Batch.concatenate(slices))));
            from = to;
        }
        return parts;
    }

    /** A reader can tell the stream of each row. So in a table without a stream column, the rows of several streams get their indexes as a last column. */
    private List<Batch> listSelectedBatches(StreamSpan span, List<PartitionView.StreamRows> rows) {
        boolean needsIndexes = table.streamColumn() < 0 && span.streams().cardinality() > 1;
        List<Batch> batches = new ArrayList<>();
        for (PartitionView.StreamRows part : rows.reversed()) {
            Batch selectedRows = selection.selectRows(part.rows());
            if (!selectedRows.isEmpty()) {
                batches.add(
                        needsIndexes
                                ? appendIndexColumn(selectedRows, part.streams().nextSetBit(0))
                                : selectedRows);
            }
        }
        return batches;
    }

    private static Batch appendIndexColumn(Batch rows, int streamIndex) {
        int[] indexes = new int[rows.rowCount()];
        Arrays.fill(indexes, streamIndex);
        Column[] columns = Arrays.copyOf(rows.columns(), rows.columns().length + 1);
        columns[columns.length - 1] = new Column.Ints(indexes, null);
        return new Batch(rows.rowCount(), rows.times(), columns);
    }

    /** Returns the selected rows as one batch, whatever their number and their streams. */
    Batch selectRows(List<PartitionView.StreamRows> rows) {
        return Batch.concatenate(
                rows.stream().map(part -> selection.selectRows(part.rows())).toList());
    }

    private long[] listPartEnds(List<Batch> batches, long end) {
        long partCount =
                Math.ceilDiv(batches.stream().mapToLong(Batch::rowCount).sum(), partRowCount);
        if (partCount <= 1) {
            return new long[] {end};
        }
        long minTime = Timestamps.END;
        long maxTime = Timestamps.BEGINNING;
        for (Batch batch : batches) {
            long[] times = batch.times();
            for (int row = 0; row < batch.rowCount(); row++) {
                minTime = Math.min(minTime, times[row]);
                maxTime = Math.max(maxTime, times[row]);
            }
        }
        long start = minTime;
        long width = maxTime / partCount - minTime / partCount;
        return LongStream.concat(
                        LongStream.range(1, partCount)
                                .map(index -> start + index * width)
                                .filter(time -> time > start && time < end),
                        LongStream.of(end))
                .toArray();
    }
}
