package org.australis.engine.aggregate;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.PhysicalType;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.rank.RankOrder;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.PendingRows;
import org.australis.engine.store.KeyedStore;
import org.australis.engine.store.StoreFiles;
import org.jspecify.annotations.Nullable;

/** Executes {@link PlanNode.RunningAggregate} and {@link PlanNode.RunningOver}, which differ only in the rows that they emit. */
public final class RunningAggregateOperator implements Operator {
    private final Program program;
    private final PendingRows pendingRows;
    private final RunningGroups groups;

    private long errorCount;

    /** {@code over} is null for a {@link PlanNode.RunningAggregate}. */
    private record Program(
            RunningGroups.Program groups,
            List<PhysicalType> resultTypes,
            PlanNode.@Nullable RunningOver over,
            long queryStart) {}

    private RunningAggregateOperator(Program program, RunningGroups groups) {
        this.program = program;
        pendingRows = new PendingRows(
                program.over() == null
                        ? PendingRows.RESULT_TIME
                        : program.over().time().index());
        this.groups = groups;
    }

    public static Supplier<Operator> compile(
            PlanNode.RunningAggregate node, long queryStart, @Nullable StoreFiles files) {
        Program program = new Program(
                RunningGroups.Program.create(node.input().schema(), node.keys(), node.calls(), node.stateTtl()),
                listResultTypes(node.calls()),
                null,
                queryStart);
        return () -> new RunningAggregateOperator(program, new RunningGroups(program.groups(), files));
    }

    public static Supplier<Operator> compile(PlanNode.RunningOver node, long queryStart, @Nullable StoreFiles files) {
        Program program = new Program(
                RunningGroups.Program.create(node.input().schema(), node.keys(), node.calls(), node.stateTtl()),
                listResultTypes(node.calls()),
                node,
                queryStart);
        return () -> new RunningAggregateOperator(program, new RunningGroups(program.groups(), files));
    }

    private static List<PhysicalType> listResultTypes(List<AggregateCall> calls) {
        return calls.stream().map(call -> call.result().type().physicalType()).toList();
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        pendingRows.addRows(batch);
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        PlanNode.RunningOver over = program.over();
        long timeLimit = over == null
                ? boundary
                : Timestamps.subtract(boundary, over.time().maxOffset());
        Batch rows = pendingRows.removeBefore(timeLimit).slice(program.queryStart(), Timestamps.END);
        if (!rows.isEmpty()) {
            if (over == null) {
                emitUpdates(rows, output);
            } else {
                emitExtendedRows(over, rows, output);
            }
        }
        groups.expireEntries(timeLimit);
    }

    /** Emits one row for each key and time, at the last input row that has them. */
    private void emitUpdates(Batch rows, Consumer<Batch> output) {
        RunningGroups.Step step = groups.beginStep(rows);
        Batch keys = step.buildKeys();
        long[] nextTimes = BatchChunks.repeatTime(Timestamps.END, keys.rowCount());
        int[] lastRows = new int[rows.rowCount()];
        int first = lastRows.length;
        for (int row = rows.rowCount() - 1; row >= 0; row--) {
            if (nextTimes[step.getKeyId(row)] != rows.times()[row]) {
                nextTimes[step.getKeyId(row)] = rows.times()[row];
                lastRows[--first] = row;
            }
        }
        int[] updateRows = Arrays.copyOfRange(lastRows, first, lastRows.length);
        Batch updates = new Batch(
                updateRows.length,
                IntStream.of(updateRows).mapToLong(row -> rows.times()[row]).toArray(),
                keys.gather(IntStream.of(updateRows).map(step::getKeyId).toArray(), updateRows.length)
                        .columns());
        BatchChunks.emitWithResults(
                updates,
                program.resultTypes(),
                0,
                (results, index) -> {
                    for (int row = index == 0 ? 0 : updateRows[index - 1] + 1; row <= updateRows[index]; row++) {
                        step.addRow(row);
                    }
                    errorCount += step.appendResults(updateRows[index], results);
                },
                batch -> output.accept(BatchChunks.appendTimeColumn(batch)));
        step.commit();
    }

    private void emitExtendedRows(PlanNode.RunningOver over, Batch input, Consumer<Batch> output) {
        RankOrder order = new RankOrder(over.order());
        Batch rows = order.sortEqualTimes(input);
        RunningGroups.Step step = groups.beginStep(rows);
        BatchChunks.emitWithResults(
                rows,
                program.resultTypes(),
                over.time().maxOffset(),
                (results, row) -> {
                    if (over.frame().includesPeers()) {
                        boolean isFirstPeer = row == 0 || order.compareTerms(rows, row - 1, rows, row) != 0;
                        for (int peer = row;
                                isFirstPeer && peer < rows.rowCount() && order.compareTerms(rows, row, rows, peer) == 0;
                                peer++) {
                            step.addRow(peer);
                        }
                    } else if (over.frame().upper() == 0) {
                        step.addRow(row);
                    }
                    errorCount += step.appendResults(row, results);
                    if (over.frame().upper() < 0) {
                        step.addRow(row);
                    }
                },
                output);
        step.commit();
    }

    @Override
    public Operator fork() {
        RunningAggregateOperator copy = new RunningAggregateOperator(program, groups.fork());
        copy.pendingRows.copyFrom(pendingRows);

        copy.errorCount = errorCount;
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        writer.writeVarLong(errorCount);
        pendingRows.writeState(writer);
    }

    @Override
    public void readState(WireReader reader) {
        errorCount = reader.readVarLong();
        pendingRows.readState(reader);
    }

    @Override
    public long estimateStateBytes() {
        return pendingRows.estimateBytes() + groups.estimateBytes();
    }

    @Override
    public List<KeyedStore> listStores() {
        return groups.listStores();
    }

    @Override
    public long getErrorCount() {
        return errorCount;
    }
}
