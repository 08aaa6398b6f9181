package org.australis.engine.rank;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.sharing.BatchMemo;
import org.australis.engine.sharing.TableView;
import org.australis.engine.sharing.WeakValue;
import org.australis.engine.state.KeyTable;
import org.australis.engine.state.TimeBuckets;
import org.jspecify.annotations.Nullable;

/**
 * Discards the rows of a table that rank after the thresholds of all their partitions, before a scan filters and copies them. Scans with
 * equal keys and an equal first sort key summarize a batch once. Any thread may use it.
 */
public final class TopNPruner {
    /** Among more partitions, one without a threshold is likely. */
    private static final int MAX_PARTITION_COUNT = 1024;

    private static final int BLOCK_ROW_COUNT = 32;

    /** The input of the top-N, with the time of the row in the columns of window bounds. */
    private final TableView view;

    private final List<PhysicalType> keyTypes;
    private final long windowSize;
    private final int tableTimeColumn;
    private final RankOrder order;

    /** The keys that are no window bounds. */
    private final List<Integer> keys;

    /** The time column of the top-N minus the start of the window. */
    private final long timeOffset;

    private final String memoKey;

    /**
     * What the scans share of one batch.
     *
     * @param partitions one row for each distinct key
     * @param minPrefixes the least {@linkplain RankOrder#computePrefixes prefix} of each {@link #BLOCK_ROW_COUNT} rows
     */
    private record Summary(Batch partitions, long[] keyHashes, long[] prefixes, long[] minPrefixes) {}

    private record Slot(WeakValue<Summary> summary) {}

    /** {@code windowColumns} has the column of {@code window} for each input column of {@code node}. */
    private TopNPruner(PlanNode.TopN node, List<Integer> windowColumns, PlanNode.WindowAssign window, TableView table) {
        int startColumn = table.columns().size();
        windowSize = window.size();
        tableTimeColumn = table.columns().get(window.timeColumn());
        view = new TableView(
                table.filter(),
                windowColumns.stream()
                        .map(column -> column < startColumn ? table.columns().get(column) : tableTimeColumn)
                        .toList(),
                table.filterColumns());
        order = new RankOrder(node.order());
        keys = node.keys().stream()
                .filter(key -> windowColumns.get(key) < startColumn)
                .toList();
        keyTypes = KeyTable.listTypes(node.input().schema(), keys);
        timeOffset = windowColumns.get(node.time().index()) == startColumn ? 0 : windowSize;
        memoKey = List.of("prefixes", view.columns(), keys, node.order().getFirst())
                .toString()
                .intern();
    }

    /** Returns null unless {@code node} ranks tumbling windows of a {@link TableView} by one of its columns. */
    public static @Nullable TopNPruner tryCreate(PlanNode.TopN node) {
        PlanNode input = node.input();
        List<Integer> windowColumns =
                IntStream.range(0, input.schema().size()).boxed().toList();
        if (input instanceof PlanNode.Calc calc && calc.predicate() == null) {
            windowColumns = TableView.findPickedColumns(calc);
            input = calc.input();
        }
        if (windowColumns == null
                || !(input instanceof PlanNode.WindowAssign window)
                || window.slide() != window.size()
                || node.order().isEmpty()) {
            return null;
        }
        TableView table = TableView.matchPlan(window.input());
        int startColumn = window.input().schema().size();
        return table != null
                        && windowColumns.get(node.time().index()) >= startColumn
                        && windowColumns.get(node.order().getFirst().column()) < startColumn
                ? new TopNPruner(node, windowColumns, window, table)
                : null;
    }

    /** Returns at least those of {@code tableRows} that can enter {@code tables}. */
    Batch selectCandidates(Batch tableRows, TimeBuckets<TopNTable> tables) {
        if (tableRows.rowCount() < BatchMemo.MIN_ROW_COUNT) {
            return tableRows;
        }
        BatchMemo memo = BatchMemo.getMemo(tableRows);
        long[] starts = memo.findTimeBounds(tableRows, tableTimeColumn).listIntervalStarts(windowSize);
        if (starts.length == 0) {
            return tableRows;
        }
        List<TopNTable> windowTables = new ArrayList<>();
        for (long start : starts) {
            TopNTable table = tables.findBucket(start + timeOffset);
            if (table == null || table.getPartitionCount() > MAX_PARTITION_COUNT) {
                return tableRows;
            }
            windowTables.add(table);
        }
        Summary summary = memo.getOrCreate(memoKey, Slot.class, () -> new Slot(new WeakValue<>()))
                .summary()
                .getOrCompute(() -> summarizeRows(view.projectRows(tableRows)));
        long maxPrefix = Long.MIN_VALUE;
        for (TopNTable table : windowTables) {
            maxPrefix =
                    Math.max(maxPrefix, table.findMaxThresholdPrefix(summary.partitions(), keys, summary.keyHashes()));
        }
        return maxPrefix == Long.MAX_VALUE ? tableRows : selectRows(tableRows, summary, maxPrefix);
    }

    private Summary summarizeRows(Batch rows) {
        KeyTable distinctKeys = new KeyTable(keyTypes, 0);
        IntArrayList firstRows = keys.isEmpty() ? IntArrayList.of(0) : new IntArrayList();
        int[] ids = keys.isEmpty() ? new int[0] : distinctKeys.assignIds(rows, keys);
        for (int row = 0, keyCount = 0; keyCount < distinctKeys.size(); row++) {
            if (ids[row] == keyCount) {
                firstRows.add(row);
                keyCount++;
            }
        }
        long[] prefixes = order.computePrefixes(rows);
        long[] minPrefixes = new long[Math.ceilDiv(prefixes.length, BLOCK_ROW_COUNT)];
        for (int block = 0; block < minPrefixes.length; block++) {
            long minPrefix = Long.MAX_VALUE;
            for (int row = block * BLOCK_ROW_COUNT, end = Math.min(prefixes.length, row + BLOCK_ROW_COUNT);
                    row < end;
                    row++) {
                minPrefix = Math.min(minPrefix, prefixes[row]);
            }
            minPrefixes[block] = minPrefix;
        }
        Batch partitions = rows.gather(firstRows.elements(), firstRows.size());
        return new Summary(partitions, RowHash.hashKeys(partitions, keys), prefixes, minPrefixes);
    }

    private static Batch selectRows(Batch tableRows, Summary summary, long maxPrefix) {
        long[] prefixes = summary.prefixes();
        long[] minPrefixes = summary.minPrefixes();
        IntArrayList rows = new IntArrayList();
        for (int block = 0; block < minPrefixes.length; block++) {
            int end = minPrefixes[block] > maxPrefix ? 0 : Math.min(prefixes.length, (block + 1) * BLOCK_ROW_COUNT);
            for (int row = block * BLOCK_ROW_COUNT; row < end; row++) {
                if (prefixes[row] <= maxPrefix) {
                    rows.add(row);
                }
            }
        }
        return rows.isEmpty() ? Batch.EMPTY : tableRows.gather(rows.elements(), rows.size());
    }
}
