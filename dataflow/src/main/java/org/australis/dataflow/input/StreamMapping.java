package org.australis.dataflow.input;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.Schema;
import org.australis.core.selection.Selection;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.store.StreamColumns;
import org.jspecify.annotations.Nullable;

/** Relates the stream indexes of a member's log to those of the catalog. Any thread may use it. */
final class StreamMapping {
    private static final int MAX_TRANSLATION_COUNT = 16;

    private final TableStreams table;
    private final List<TableEntry.Stream> memberStreams;
    private final int[] tableIndexes;

    /** The member indexes whose catalog index does not follow that of their predecessor. */
    private final BitSet runStarts = new BitSet();

    /** Most messages name the same streams, and then share one set. */
    private final Map<StreamSet, StreamSet> translations = new HashMap<>();

    private @Nullable StreamColumns columns;

    StreamMapping(TableStreams table, List<TableEntry.Stream> memberStreams) {
        this.table = table;

        tableIndexes = memberStreams.stream().mapToInt(table::findIndex).toArray();
        // A node has hundreds of sessions, which share the catalog's instances.
        this.memberStreams = IntStream.range(0, tableIndexes.length)
                .mapToObj(index -> tableIndexes[index] >= 0
                                && table.getStreams().get(tableIndexes[index]).equals(memberStreams.get(index))
                        ? table.getStreams().get(tableIndexes[index])
                        : memberStreams.get(index))
                .toList();
        for (int index = 1; index < tableIndexes.length; index++) {
            runStarts.set(index, tableIndexes[index - 1] < 0 || tableIndexes[index] != tableIndexes[index - 1] + 1);
        }
        runStarts.set(tableIndexes.length);
    }

    StreamMapping addStreams(List<TableEntry.Stream> addedStreams) {
        return new StreamMapping(
                table,
                Stream.concat(memberStreams.stream(), addedStreams.stream()).toList());
    }

    StreamMapping withTable(TableStreams newTable) {
        return new StreamMapping(newTable, memberStreams);
    }

    Schema getSchema() {
        return table.getDefinition().schema();
    }

    List<TableEntry.Stream> getMemberStreams() {
        return memberStreams;
    }

    /** Omits the streams that this node's catalog does not list yet. */
    synchronized StreamSet toTableIndexes(StreamSet memberIndexes) {
        if (translations.size() > MAX_TRANSLATION_COUNT) {
            translations.clear();
        }
        return translations.computeIfAbsent(memberIndexes, this::translateIndexes);
    }

    private StreamSet translateIndexes(StreamSet memberIndexes) {
        StreamSet result = new StreamSet();
        for (int first = memberIndexes.nextSetBit(0), end; first >= 0; first = memberIndexes.nextSetBit(end)) {
            end = Math.min(memberIndexes.nextClearBit(first), runStarts.nextSetBit(first + 1));
            if (tableIndexes[first] >= 0) {
                result.set(tableIndexes[first], tableIndexes[first] + end - first);
            }
        }
        return result;
    }

    StreamSet toMemberIndexes(StreamSet streams) {
        StreamSet result = new StreamSet();
        for (int index = 0; index < tableIndexes.length; index++) {
            result.set(index, tableIndexes[index] >= 0 && streams.get(tableIndexes[index]));
        }
        return result;
    }

    /**
     * Returns the columns of {@code selection} of some rows of a message. In a table without a stream column, the message may have the
     * member's index of each row's stream as a further column.
     *
     * @param streams the indexes of the catalog whose rows are returned, or null for all rows
     */
    Batch selectRows(Batch rows, Selection selection, @Nullable StreamSet streams) {
        int columnCount = selection.columns().size();
        boolean hasIndexes = rows.columns().length > columnCount;
        Batch selectedColumns = hasIndexes
                ? new Batch(rows.rowCount(), rows.times(), Arrays.copyOf(rows.columns(), columnCount))
                : rows;
        if (streams == null || rows.isEmpty()) {
            return selectedColumns;
        }
        Column streamColumn = rows.getColumn(
                hasIndexes
                        ? columnCount
                        : selection.columns().indexOf(table.getDefinition().streamColumn()));
        StreamColumns streamColumns = getColumns();
        int[] selectedRows = new int[rows.rowCount()];
        int count = 0;
        for (int row = 0; row < selectedRows.length; row++) {
            int memberIndex =
                    hasIndexes ? rows.getInts(columnCount)[row] : streamColumns.findStreamIndex(streamColumn, row);
            if (tableIndexes[memberIndex] >= 0 && streams.get(tableIndexes[memberIndex])) {
                selectedRows[count++] = row;
            }
        }
        return count == 0 ? Batch.EMPTY : selectedColumns.gather(selectedRows, count);
    }

    private synchronized StreamColumns getColumns() {
        if (columns == null) {
            columns = new StreamColumns(table.getDefinition(), memberStreams);
        }
        return columns;
    }
}
