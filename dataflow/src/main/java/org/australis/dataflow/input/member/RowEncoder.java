package org.australis.dataflow.input.member;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.selection.Selection;
import org.australis.dataflow.input.wire.BitSets;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.ingest.PartitionView;
import org.australis.ingest.state.StreamSpan;

/** Applies a selection to the rows of a table, and encodes the result. Any thread may use it. */
record RowEncoder(TableDefinition table, Selection selection) {
    /**
     * Returns disjoint parts that cover {@code span}. A reader can tell the stream of each row: from the stream column or, in a
     * table without one, because a part with rows has one stream.
     */
    <T> List<T> encodeSpan(
            StreamSpan span, List<PartitionView.StreamRows> rows, BiFunction<StreamSpan, EncodedRows, T> partFactory) {
        Map<BitSet, List<Batch>> batchesByStreams = new LinkedHashMap<>();
        for (PartitionView.StreamRows part : rows) {
            Batch selectedRows = selection.selectRows(part.rows());
            if (!selectedRows.isEmpty()) {
                batchesByStreams
                        .computeIfAbsent(
                                table.streamColumn() < 0 ? part.streams() : span.streams(), _ -> new ArrayList<>())
                        .add(selectedRows);
            }
        }
        BitSet emptyStreams = BitSets.copySet(span.streams());
        batchesByStreams.keySet().forEach(emptyStreams::andNot);
        if (!emptyStreams.isEmpty()) {
            batchesByStreams.put(emptyStreams, List.of());
        }
        List<T> parts = new ArrayList<>();
        batchesByStreams.forEach((streams, batches) -> parts.add(partFactory.apply(
                new StreamSpan(streams, span.from(), span.to()),
                EncodedRows.encodeBatch(Batch.concatenate(batches.reversed())))));
        return parts;
    }
}
