package org.australis.engine.session;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.engine.plan.PlanNode;

/**
 * Links rows into clusters with a union-find forest. A row is active while later rows can link to it. All active rows
 * within the tolerance on one side of a value are already in one cluster, so a new row is compared only with its
 * nearest active neighbor on each side, however dense the input is.
 */
final class ClusterTable extends LinkedRowTable {
    private static final int INDEX_ENTRY_BYTES = 32;
    private static final int INDEX_OVERHEAD_BYTES = 128;

    private final PlanNode.ClusterAssign node;
    private final ValueTolerance tolerance;

    /** The latest row of each value code: at {@code 2 * key}, or for NULL at {@code 2 * key + 1}. It may be inactive. */
    private final Int2ObjectMap<ValueIndex> valueIndexes = new Int2ObjectOpenHashMap<>();

    /** By row: its parent. A root is the row of its cluster with the smallest time and then value. */
    private int[] parents = {};

    /** By row: the next row in the circular list of its cluster. */
    private int[] nextRows = {};

    /** By root: the last row of the cluster. */
    private int[] lastRows = {};

    private int indexEntryCount;
    private int gapCursor;
    private int durationCursor;

    ClusterTable(PlanNode.ClusterAssign node) {
        super(node.input().schema(), node.time(), node.keys());
        this.node = node;
        tolerance = new ValueTolerance(node.tolerance());
    }

    @Override
    void linkRows(int firstRow, int[] keyIds, int keyCount) {
        int rowCount = getRows().rowCount();
        parents = IntArrays.grow(parents, rowCount);
        nextRows = IntArrays.grow(nextRows, rowCount);
        lastRows = IntArrays.grow(lastRows, rowCount);
        Column values = getRows().getColumn(node.valueColumn());
        for (int row = firstRow; row < rowCount; row++) {
            parents[row] = row;
            nextRows[row] = row;
            lastRows[row] = row;
            ValueIndex index = valueIndexes.computeIfAbsent(
                    2 * keyIds[row - firstRow] + (values.isNull(row) ? 1 : 0), _ -> new ValueIndex());
            long code = ValueTolerance.encodeValue(values, row);
            linkNeighbor(index, row, code, true);
            linkNeighbor(index, row, code, false);
            indexEntryCount += index.putRow(code, row) ? 1 : 0;
        }
    }

    @Override
    Batch closeWindows(long endLimit, long minStart) {
        ClosedRows closed = new ClosedRows();
        int rowCount = getRows().rowCount();
        for (; gapCursor < rowCount && getTime(gapCursor) + node.gap() < endLimit; gapCursor++) {
            closeCluster(findRoot(gapCursor), endLimit, minStart, closed);
        }
        for (; durationCursor < rowCount && getTime(durationCursor) + node.maxDuration() < endLimit; durationCursor++) {
            closeCluster(findRoot(durationCursor), endLimit, minStart, closed);
        }
        return closed.rows().isEmpty() ? Batch.EMPTY : buildOutput(closed, List.of(computeClusterIds(closed.rows())));
    }

    @Override
    long estimateLinkBytes() {
        return 3L * Integer.BYTES * parents.length
                + (long) INDEX_ENTRY_BYTES * indexEntryCount
                + (long) INDEX_OVERHEAD_BYTES * valueIndexes.size();
    }

    /** Links {@code row} to the nearest active row on one side of its value, and removes the inactive rows between. */
    private void linkNeighbor(ValueIndex index, int row, long code, boolean isBelow) {
        while (true) {
            ValueIndex.Entry entry = isBelow ? index.findBelow(code, true) : index.findAbove(code);
            if (entry == null) {
                return;
            }
            int neighbor = entry.row();
            if (getTime(row) <= getTime(neighbor) + node.gap()
                    && getTime(row) < getTime(findRoot(neighbor)) + node.maxDuration()) {
                if (tolerance.matchesCodes(code, entry.code())) {
                    mergeClusters(findRoot(row), findRoot(neighbor));
                    removeCoveredRows(index, entry, code, isBelow);
                }
                return;
            }
            index.removeCode(entry.code());
            indexEntryCount--;
        }
    }

    /**
     * Removes the rows, from {@code neighbor} outward, that lie between the new value {@code code} and a later row within its
     * tolerance. Any row that could link to one of them links to one of those two, so dense input keeps the index small.
     */
    private void removeCoveredRows(ValueIndex index, ValueIndex.Entry neighbor, long code, boolean isBelow) {
        ValueIndex.Entry inner = neighbor;
        while (true) {
            ValueIndex.Entry outer = isBelow ? index.findBelow(inner.code(), false) : index.findAbove(inner.code());
            if (outer == null || outer.row() < inner.row() || !tolerance.matchesCodes(code, outer.code())) {
                return;
            }
            index.removeCode(inner.code());
            indexEntryCount--;
            inner = outer;
        }
    }

    private void mergeClusters(int left, int right) {
        if (left == right) {
            return;
        }
        Column values = getRows().getColumn(node.valueColumn());
        boolean isLeftFirst = getTime(left) != getTime(right)
                ? getTime(left) < getTime(right)
                : ValueTolerance.encodeValue(values, left) < ValueTolerance.encodeValue(values, right);
        int root = isLeftFirst ? left : right;
        parents[left] = root;
        parents[right] = root;
        lastRows[root] = Math.max(lastRows[left], lastRows[right]);
        IntArrays.swap(nextRows, left, right);
    }

    private int findRoot(int row) {
        int current = row;
        while (parents[current] != current) {
            parents[current] = parents[parents[current]];
            current = parents[current];
        }
        return current;
    }

    /** Closes a cluster if it is open and ends before {@code endLimit}. */
    private void closeCluster(int root, long endLimit, long minStart, ClosedRows closed) {
        long start = getTime(root);
        long end = Math.min(getTime(lastRows[root]) + node.gap(), start + node.maxDuration());
        for (int row = root; end < endLimit && !isClosed(row); row = nextRows[row]) {
            closeRow(row);
            if (start >= minStart) {
                closed.addRow(row, start, end);
            }
        }
    }

    /** Hashes the keys, the time and the value of each row's root. No two clusters have all three in common. */
    private Column computeClusterIds(IntArrayList rows) {
        int[] roots = rows.intStream().map(this::findRoot).toArray();
        List<Integer> columns = new ArrayList<>(node.keys());
        columns.addAll(List.of(node.time().index(), node.valueColumn()));
        return new Column.Longs(RowHash.hashKeys(getRows().gather(roots, roots.length), columns), null);
    }
}
