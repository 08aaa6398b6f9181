package org.australis.dataflow.input.member;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.selection.Selection;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;

/**
 * Applies a selection to the rows of a table, and encodes the result. Any thread may use it.
 *
 * @param partRowCount a span with more selected rows is divided, as if they were evenly spaced
 */
record RowEncoder(TableDefinition table, Selection selection, int partRowCount) {
    /**
     * Returns disjoint parts that cover {@code span}. A reader can tell the stream of each row: from the stream column or, in a
     * table without one, because a part with rows has one stream.
     */
    <T> List<T> encodeSpan(
            StreamSpan span, List<PartitionView.StreamRows> rows, BiFunction<StreamSpan, EncodedRows, T> partFactory) {
        Map<StreamSet, List<Batch>> batchesByStreams = new LinkedHashMap<>();
        for (PartitionView.StreamRows part : rows) {
            Batch selectedRows = selection.selectRows(part.rows());
            if (!selectedRows.isEmpty()) {
                batchesByStreams
                        .computeIfAbsent(
                                table.streamColumn() < 0 ? part.streams() : span.streams(), _ -> new ArrayList<>())
                        .add(selectedRows);
            }
        }
        StreamSet emptyStreams = span.streams().createCopy();
        batchesByStreams.keySet().forEach(emptyStreams::andNot);
        if (!emptyStreams.isEmpty()) {
            batchesByStreams.put(emptyStreams, List.of());
        }
        List<T> parts = new ArrayList<>();
        batchesByStreams.forEach((streams, batches) -> {
            long from = span.from();
            for (long to : listPartEnds(batches, span.to())) {
                List<Batch> slices = new ArrayList<>();
                for (Batch batch : batches.reversed()) {
                    slices.add(from == span.from() && to == span.to() ? batch : batch.slice(from, to));
                }
                parts.add(partFactory.apply(
                        new StreamSpan(streams, from, to), EncodedRows.encodeBatch(Batch.concatenate(slices))));
                from = to;
            }
        });
        return parts;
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
