package org.australis.engine.rank;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.core.batch.RowOrder;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.Ranking;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.BucketState;
import org.australis.engine.state.KeyTable;
import org.australis.engine.state.RowSelection;
import org.australis.engine.state.ScratchArrays;
import org.jspecify.annotations.Nullable;

/**
 * The best rows of each partition with one value of the time column. A row is rejected if it ranks after its partition's
 * threshold, the row that reaches the limit. Other rows are appended as candidates, and a compaction sorts and truncates
 * them whenever their number has doubled.
 */
final class TopNTable implements BucketState {
    /** The objects of one column's builder, or of one key's codec. */
    private static final long COLUMN_OVERHEAD_BYTES = 128;

    private static final int MIN_COMPACTION_INTERVAL = 16;

    private final PlanNode.TopN node;
    private final RankOrder order;
    private final KeyTable partitions;
    private BatchBuilder candidates;
    private IntArrayList candidatePartitions = new IntArrayList();
    /** The result of the last compaction, sorted by partition and rank. These are the first candidates. */
    private Batch retained = Batch.EMPTY;

    private long[] retainedRanks = {};
    /** By partition: the threshold's row in {@link #retained}, or -1 while the partition has fewer rows than the limit. */
    private int[] thresholdRows = {};

    private long[] thresholdPrefixes = {};

    /** The partitions that have a threshold, by the hash of their keys. Null until it is needed after a compaction. */
    private @Nullable Long2IntMap partitionsByHash;

    TopNTable(PlanNode.TopN node, Schema inputSchema, RankOrder order, List<PhysicalType> keyTypes) {
        this.node = node;
        this.order = order;
        partitions = new KeyTable(keyTypes, 0);
        candidates = new BatchBuilder(inputSchema, 0);
    }

    @Override
    public void addRows(Batch batch, RowSelection selection) {
        int count = selection.count();
        try (ScratchArrays scratch = new ScratchArrays(count, false)) {
            int[] ids = scratch.acquireInts();
            long[] prefixes = scratch.acquireLongs();
            partitions.assignIds(batch, node.keys(), selection, ids);
            resizeThresholds();
            order.computePrefixes(batch, selection.rows(), count, prefixes);
            for (int index = 0; (index = findCandidate(ids, prefixes, index, count)) < count; index++) {
                addCandidate(batch, selection.rows()[index], ids[index]);
            }
        }
    }

    private void addCandidate(Batch batch, int row, int partition) {
        int thresholdRow = thresholdRows[partition];
        if (thresholdRow < 0 || isCandidate(batch, row, thresholdRow)) {
            candidates.appendRow(batch, row);
            candidatePartitions.add(partition);
            if (candidates.rowCount() > 2 * retained.rowCount() + MIN_COMPACTION_INTERVAL) {
                compactCandidates();
            }
        }
    }

    @Override
    public Batch exportState() {
        compactCandidates();
        return retained;
    }

    @Override
    public void importState(Batch state) {
        RowSelection.forEachBlock(state.rowCount(), selection -> addRows(state, selection));
    }

    @Override
    public void copyFrom(BucketState source) {
        importState(((TopNTable) source).candidates.build());
    }

    int getPartitionCount() {
        return partitions.size();
    }

    /**
     * Returns a prefix beyond which the partitions of {@code rows} reject every row, or {@code Long.MAX_VALUE}.
     *
     * @param keys the key columns that are not constant in this table; the same in every call
     */
    long findMaxThresholdPrefix(Batch rows, List<Integer> keys, long[] keyHashes) {
        if (partitionsByHash == null) {
            partitionsByHash = new Long2IntOpenHashMap(partitions.size());
            long[] retainedHashes = RowHash.hashKeys(retained, keys);
            for (int partition = 0; partition < partitions.size(); partition++) {
                if (thresholdRows[partition] >= 0) {
                    partitionsByHash.put(retainedHashes[thresholdRows[partition]], partition);
                }
            }
        }
        long maxPrefix = Long.MIN_VALUE;
        for (int row = 0; row < keyHashes.length; row++) {
            int partition = partitionsByHash.getOrDefault(keyHashes[row], -1);
            if (partition < 0 || !hasEqualKeys(rows, row, thresholdRows[partition], keys)) {
                return Long.MAX_VALUE;
            }
            maxPrefix = Math.max(maxPrefix, thresholdPrefixes[partition]);
        }
        return maxPrefix;
    }

    private boolean hasEqualKeys(Batch rows, int row, int retainedRow, List<Integer> keys) {
        for (int key : keys) {
            if (RowOrder.compareValues(rows.getColumn(key), row, retained.getColumn(key), retainedRow) != 0) {
                return false;
            }
        }
        return true;
    }

    Batch buildResults(long resultTime) {
        compactCandidates();
        int rowCount = retained.rowCount();
        List<Column> columns = new ArrayList<>(Arrays.asList(retained.columns()));
        if (node.emitRank()) {
            columns.add(new Column.Longs(retainedRanks, null));
        }
        return new Batch(rowCount, BatchChunks.repeatTime(resultTime, rowCount), columns.toArray(Column[]::new));
    }

    @Override
    public long estimateBytes() {
        Batch candidateRows = candidates.build();
        return COLUMN_OVERHEAD_BYTES
                        * (candidateRows.columns().length + 1 + node.keys().size())
                + partitions.estimateBytes()
                + (long) (Integer.BYTES + Long.BYTES) * thresholdRows.length
                + retained.estimateBytes()
                + candidateRows.estimateBytes();
    }

    /** Returns the first index in {@code [from, to)} that its prefix does not reject, or {@code to}. */
    private int findCandidate(int[] ids, long[] prefixes, int from, int to) {
        int index = from;
        while (index < to && prefixes[index] > thresholdPrefixes[ids[index]]) {
            index++;
        }
        return index;
    }

    private boolean isCandidate(Batch batch, int row, int thresholdRow) {
        return node.ranking() == Ranking.ROW_NUMBER
                ? order.compareRows(batch, row, retained, thresholdRow) < 0
                : order.compareTerms(batch, row, retained, thresholdRow) <= 0;
    }

    private void resizeThresholds() {
        int previousCapacity = thresholdRows.length;
        int capacity = partitions.capacity();
        if (capacity > previousCapacity) {
            thresholdRows = Arrays.copyOf(thresholdRows, capacity);
            Arrays.fill(thresholdRows, previousCapacity, capacity, -1);
            thresholdPrefixes = Arrays.copyOf(thresholdPrefixes, capacity);
            Arrays.fill(thresholdPrefixes, previousCapacity, capacity, Long.MAX_VALUE);
        }
    }

    private void compactCandidates() {
        if (candidates.rowCount() == retained.rowCount()) {
            return;
        }
        Batch batch = candidates.build();
        int[] ids = candidatePartitions.elements();
        long[] prefixes = order.computePrefixes(batch);
        int[] rows = IntStream.range(0, batch.rowCount()).toArray();
        IntComparator comparator = order.createComparator(batch, prefixes);
        IntArrays.mergeSort(
                rows,
                (left, right) -> ids[left] != ids[right]
                        ? Integer.compare(ids[left], ids[right])
                        : comparator.compare(left, right));
        int[] retainedRows = new int[rows.length];
        candidatePartitions = new IntArrayList(rows.length);
        retainedRanks = new long[rows.length];
        Ranking ranking = node.ranking();
        long rank = 0;
        int rowNumber = 0;
        for (int index = 0; index < rows.length; index++) {
            int row = rows[index];
            boolean isFirst = index == 0 || ids[row] != ids[rows[index - 1]];
            boolean isPeer = !isFirst
                    && ranking != Ranking.ROW_NUMBER
                    && order.compareTerms(batch, row, batch, rows[index - 1]) == 0;
            rowNumber = isFirst ? 1 : rowNumber + 1;
            rank = ranking.computeRank(rowNumber - 1, isFirst ? 0 : rank, isPeer);
            if ((ranking == Ranking.DENSE_RANK ? rank : rowNumber) == node.limit()) {
                thresholdRows[ids[row]] = candidatePartitions.size();
                thresholdPrefixes[ids[row]] = prefixes[row];
            }
            if (rank <= node.limit()) {
                retainedRows[candidatePartitions.size()] = row;
                retainedRanks[candidatePartitions.size()] = rank;
                candidatePartitions.add(ids[row]);
            }
        }
        partitionsByHash = null;
        retained = batch.gather(retainedRows, candidatePartitions.size());
        candidates = new BatchBuilder(batch, rows.length);
        candidates.appendRange(retained, 0, retained.rowCount());
    }
}
