package org.australis.engine;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.schema.Schema;
import org.australis.core.selection.RangeFilter;
import org.australis.core.selection.Selection;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.sharing.TableView;
import org.jspecify.annotations.Nullable;

/**
 * Selects the table rows from which a scan computes its output for one partition of its consumer. Over those rows, the scan emits
 * exactly that partition's share of its output over the whole table, and like it counts no error.
 */
public final class ScanPartitioner {
    private final Schema tableSchema;
    private final Selection selection;
    private final List<Integer> keyColumns;
    private final int partitionCount;
    private final int partition;

    private ScanPartitioner(QueryPlan.Scan scan, List<Integer> keyColumns, int partitionCount, int partition) {
        tableSchema = scan.findTableSchema();
        selection = new Selection(null, ScanSelections.listColumns(scan.root()), RangeFilter.ALL_ROWS);
        this.keyColumns = keyColumns;
        this.partitionCount = partitionCount;
        this.partition = partition;
    }

    /** Returns null unless {@code scan} is a partial aggregate of a {@link TableView}, and its output is partitioned by group keys. */
    public static @Nullable ScanPartitioner tryCreate(QueryPlan.Scan scan, int partitionCount, int partition) {
        if (partitionCount == 1
                || !(scan.root() instanceof PlanNode.WindowAggregate aggregate)
                || aggregate.phase() != PlanNode.WindowAggregate.Phase.PARTIAL
                // The output has the start of the pane, and then the group keys.
                || !scan.outputKeys().stream()
                        .allMatch(column ->
                                column >= 1 && column <= aggregate.keys().size())) {
            return null;
        }
        TableView view = TableView.matchPlan(aggregate.input());
        return view == null
                ? null
                : new ScanPartitioner(
                        scan,
                        scan.outputKeys().stream()
                                .map(column ->
                                        view.columns().get(aggregate.keys().get(column - 1)))
                                .toList(),
                        partitionCount,
                        partition);
    }

    /** Returns the partition's rows. The columns that the scan does not read have arbitrary values. */
    public Batch selectRows(Batch tableRows) {
        long[] hashes = RowHash.hashKeys(tableRows, keyColumns);
        int[] rows = new int[hashes.length];
        int rowCount = 0;
        for (int row = 0; row < hashes.length; row++) {
            rows[rowCount] = row;
            rowCount += RowHash.findPartition(hashes[row], partitionCount) == partition ? 1 : 0;
        }
        return rowCount == 0
                ? Batch.EMPTY
                : selection.restoreColumns(
                        tableRows.selectColumns(selection.columns()).gather(rows, rowCount), tableSchema);
    }
}
