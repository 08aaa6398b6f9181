package org.australis.engine.rank;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowOrder;
import org.australis.core.schema.PhysicalType;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.KeyTable;
import org.australis.engine.state.PendingRows;
import org.australis.engine.store.KeyedStore;
import org.australis.engine.store.StoreFiles;
import org.australis.engine.store.StoreLayout;
import org.jspecify.annotations.Nullable;

/** Executes {@link PlanNode.RunningTopN}. The entries of a partition are its first rows, in their order, with the time of its last update. */
public final class RunningTopNOperator implements Operator {
    private static final int OUTPUT_ROW_COUNT = 1024;

    private final PlanNode.RunningTopN node;
    private final long queryStart;
    private final RankOrder order;
    private final List<PhysicalType> keyTypes;
    private final PendingRows pendingRows = new PendingRows(PendingRows.RESULT_TIME);
    private final KeyedStore entries;

    public RunningTopNOperator(PlanNode.RunningTopN node, long queryStart, @Nullable StoreFiles files) {
        this(
                node,
                queryStart,
                new KeyedStore(
                        new StoreLayout(
                                StoreLayout.listTypes(node.input().schema()),
                                node.keys(),
                                -1,
                                node.limit(),
                                node.stateTtl()),
                        StoreFiles.selectForLookback(files, node.stateTtl())));
    }

    private RunningTopNOperator(PlanNode.RunningTopN node, long queryStart, KeyedStore entries) {
        this.node = node;
        this.queryStart = queryStart;
        this.entries = entries;
        order = new RankOrder(node.order());
        keyTypes = KeyTable.listTypes(node.input().schema(), node.keys());
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        pendingRows.addRows(batch);
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {

        Batch input = pendingRows.removeBefore(boundary).slice(queryStart, Timestamps.END);
        if (!input.isEmpty()) {
            entries.append(new Step(input, output).rankRows());
        }
        entries.expireBefore(Timestamps.subtract(boundary, node.stateTtl()));
    }

    /** The first rows of one partition, as indexes of {@link Step#rows}. */
    private static final class Partition {
        private final IntArrayList rows = new IntArrayList(1);
        private long updateTime = Timestamps.BEGINNING;
        private boolean isChanged;

        /** The rows as of the previous time, if the current time has updated them, and else null. */
        private int @Nullable [] previousRows;
    }

    /** Ranks one batch of ascending times together with the entries of its partitions. */
    private final class Step {
        private final Batch rows;
        private final int firstInputRow;
        private final int[] partitionIds;
        private final Partition[] partitions;
        private final Consumer<Batch> output;
        private final List<Partition> updatedPartitions = new ArrayList<>();
        private final IntArrayList outputRows = new IntArrayList();
        private final LongArrayList outputRanks = new LongArrayList();
        private final LongArrayList outputTimes = new LongArrayList();

        Step(Batch input, Consumer<Batch> output) {
            this.output = output;
            KeyTable keys = new KeyTable(keyTypes, 0);
            int[] inputIds = keys.assignIds(input, node.keys());
            Batch history = entries.readHistory(
                    keys.buildBatch(),
                    IntStream.range(0, keyTypes.size()).boxed().toList(),
                    Timestamps.BEGINNING);
            rows = Batch.concatenate(List.of(history, input));
            firstInputRow = history.rowCount();
            partitionIds = inputIds;
            partitions = new Partition[keys.size()];
            Arrays.setAll(partitions, _ -> new Partition());
            int[] historyIds = history.isEmpty() ? new int[0] : keys.assignIds(history, node.keys());
            for (int row = 0; row < historyIds.length; row++) {
                Partition partition = partitions[historyIds[row]];
                if (history.times()[row] > partition.updateTime) {
                    // A partition with fewer rows than the limit also has visible entries of earlier updates.
                    partition.rows.clear();
                    partition.updateTime = history.times()[row];
                }
                partition.rows.add(row);
            }
        }

        /** Emits the updates, and returns the new entries. */
        Batch rankRows() {
            for (int row = firstInputRow; row < rows.rowCount(); row++) {
                insertRow(partitions[partitionIds[row - firstInputRow]], row);
                if (row + 1 == rows.rowCount() || rows.times()[row + 1] != rows.times()[row]) {
                    updatedPartitions.forEach(this::emitChangedRanks);
                    updatedPartitions.clear();
                }
            }
            flushOutput();
            IntArrayList entryRows = new IntArrayList();
            LongArrayList entryTimes = new LongArrayList();
            for (Partition partition : partitions) {
                for (int rank = 0; partition.isChanged && rank < partition.rows.size(); rank++) {
                    entryRows.add(partition.rows.getInt(rank));
                    entryTimes.add(partition.updateTime);
                }
            }
            return new Batch(
                    entryRows.size(),
                    entryTimes.elements(),
                    rows.gather(entryRows.elements(), entryRows.size()).columns());
        }

        private void insertRow(Partition partition, int row) {
            if (rows.times()[row] > Timestamps.add(partition.updateTime, node.stateTtl())) {
                partition.rows.clear();
            }
            int index = findInsertionIndex(partition.rows, row);
            boolean canExpire = node.stateTtl() != Timestamps.END;
            if (partition.previousRows == null && (index < node.limit() || canExpire)) {
                // A reader takes the time of the last emitted row as that of the last input row.
                partition.previousRows = canExpire ? new int[0] : partition.rows.toIntArray();
                partition.updateTime = rows.times()[row];
                partition.isChanged = true;
                updatedPartitions.add(partition);
            }
            if (index < node.limit()) {
                partition.rows.size(Math.min(partition.rows.size(), node.limit() - 1));
                partition.rows.add(index, row);
            }
        }

        /** Returns the index after the last of {@code sortedRows} that does not follow {@code row}. */
        private int findInsertionIndex(IntArrayList sortedRows, int row) {
            int low = 0;
            int high = sortedRows.size();
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (order.compareRows(rows, sortedRows.getInt(middle), rows, row) <= 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }

        private void emitChangedRanks(Partition partition) {
            int[] previousRows = Objects.requireNonNull(partition.previousRows);
            partition.previousRows = null;
            for (int index = 0; index < partition.rows.size(); index++) {
                int row = partition.rows.getInt(index);
                if (index >= previousRows.length
                        || (previousRows[index] != row
                                && RowOrder.compareColumns(rows, previousRows[index], rows, row) != 0)) {
                    outputRows.add(row);
                    outputRanks.add(index + 1L);
                    outputTimes.add(partition.updateTime);
                    if (outputRows.size() == OUTPUT_ROW_COUNT) {
                        flushOutput();
                    }
                }
            }
        }

        private void flushOutput() {
            Column[] columns = Arrays.copyOf(
                    rows.gather(outputRows.elements(), outputRows.size()).columns(), rows.columns().length + 1);
            columns[columns.length - 1] = new Column.Longs(outputRanks.toLongArray(), null);
            BatchChunks.emitChunks(
                    BatchChunks.appendTimeColumn(new Batch(outputRows.size(), outputTimes.toLongArray(), columns)),
                    output);
            outputRows.clear();
            outputRanks.clear();
            outputTimes.clear();
        }
    }

    @Override
    public Operator fork() {
        return new RunningTopNOperator(node, queryStart, entries.fork());
    }

    @Override
    public List<KeyedStore> listStores() {
        return List.of(entries);
    }

    /** No row is pending at a boundary, so the store is the whole state. */
    @Override
    public void writeState(WireWriter writer) {}

    @Override
    public void readState(WireReader reader) {}

    @Override
    public long estimateStateBytes() {
        return pendingRows.estimateBytes() + entries.estimateHeapBytes();
    }
}
