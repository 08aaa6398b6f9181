package org.australis.engine.stateless;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.expression.AdaptiveFilter;
import org.australis.engine.expression.CompiledCondition;
import org.australis.engine.expression.CompiledProjection;
import org.australis.engine.expression.ErrorCounter;
import org.australis.engine.operator.Operator;
import org.australis.engine.operator.SelectionReader;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.RowSelection;
import org.australis.engine.state.ScratchArrays;
import org.jspecify.annotations.Nullable;

/** Executes {@link PlanNode.Calc}. It copies only the selected rows of the columns that a projection reads,
 * and none if it computes no column and its consumer is a {@link SelectionReader}.
 */
public final class CalcOperator implements StatelessOperator {

    private static final long MAX_COMPUTED_BYTES = 4 << 20;

    private final Program program;
    private final ErrorCounter errors = new ErrorCounter();
    private final @Nullable AdaptiveFilter filter;

    private record Program(
            @Nullable CompiledCondition predicate,
            List<CompiledProjection> projections,
            int[] inputColumns,
            boolean isPassThrough,
            boolean isOutputRetained) {}

    private CalcOperator(Program program) {
        this.program = program;
        this.filter = program.predicate() == null ? null : program.predicate().createFilter(errors);
    }

    /**
     * Compiles the node's expressions once for all the operators that the result creates. Unless
     * {@code isOutputRetained}, an output batch is valid only until its consumer returns.
     */
    public static Supplier<Operator> compile(PlanNode.Calc node, boolean isOutputRetained) {
        Expression predicate = node.predicate();
        List<CompiledProjection> projections =
                node.projections().stream().map(CompiledProjection::new).toList();
        Program program = new Program(
                predicate == null ? null : CompiledCondition.compilePredicate(predicate),
                projections,
                projections.stream()
                        .flatMapToInt(CompiledProjection::streamInputColumns)
                        .distinct()
                        .toArray(),
                projections.stream().allMatch(CompiledProjection::isPassThrough),
                isOutputRetained);
        return () -> new CalcOperator(program);
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        if (filter == null) {
            emitAllRows(batch, output);
        } else {
            filter.selectBlocks(
                    batch, selection -> emitSelectedRows(batch, selection.rows(), selection.count(), output));
        }
    }

    private void emitAllRows(Batch batch, Consumer<Batch> output) {
        try (ScratchArrays scratch = new ScratchArrays(batch.rowCount(), program.isOutputRetained())) {
            Batch result = tryProjectRows(batch.rowCount(), batch.times(), batch.columns(), scratch);
            if (result != null) {
                output.accept(result);
            } else {
                emitHalves(batch, IntStream.range(0, batch.rowCount()).toArray(), batch.rowCount(), output);
            }
        }
    }

    private void emitHalves(Batch batch, int[] rows, int count, Consumer<Batch> output) {
        emitSelectedRows(batch, rows, count / 2, output);
        emitSelectedRows(batch, Arrays.copyOfRange(rows, count / 2, count), count - count / 2, output);
    }

    private void emitSelectedRows(Batch batch, int[] selectedRows, int count, Consumer<Batch> output) {
        if (count == batch.rowCount()) {
            emitAllRows(batch, output);
        } else if (program.isPassThrough() && output instanceof SelectionReader reader) {
            emitAllRows(batch, columns -> reader.acceptSelection(columns, new RowSelection(selectedRows, count)));
        } else {
            try (ScratchArrays scratch = new ScratchArrays(count, program.isOutputRetained())) {
                Batch result = tryProjectSelectedRows(batch, selectedRows, count, scratch);
                if (result != null) {
                    output.accept(result);
                } else {
                    emitHalves(batch, selectedRows, count, output);
                }
            }
        }
    }

    private @Nullable Batch tryProjectSelectedRows(Batch batch, int[] selectedRows, int count, ScratchArrays scratch) {
        Column.Longs times = (Column.Longs) scratch.gatherColumn(new Column.Longs(batch.times(), null), selectedRows);
        int timeColumn = batch.findTimeColumn();
        Column[] columns = batch.columns().clone();
        for (int index : program.inputColumns()) {
            boolean isTimes = index == timeColumn && columns[index].nulls() == null;
            columns[index] = isTimes ? times : scratch.gatherColumn(columns[index], selectedRows);
        }
        return tryProjectRows(count, times.values(), columns, scratch);
    }

    /** Returns null, and counts no error, if the computed columns of several rows exceed {@link #MAX_COMPUTED_BYTES}. */
    private @Nullable Batch tryProjectRows(int rowCount, long[] times, Column[] input, ScratchArrays scratch) {
        long previousErrorCount = errors.getCount();
        long remainingBytes = rowCount > 1 ? MAX_COMPUTED_BYTES : CompiledProjection.MAX_TEXT_BYTES;
        Column[] columns = new Column[program.projections().size()];
        for (int index = 0; index < columns.length; index++) {
            CompiledProjection projection = program.projections().get(index);
            Column column = projection.tryEvaluate(input, rowCount, scratch, errors, remainingBytes);
            if (column == null) {
                if (rowCount == 1) {
                    throw CompiledProjection.createTextLimitError(rowCount);
                }
                errors.setCount(previousErrorCount);
                return null;
            }
            remainingBytes -= projection.isPassThrough() ? 0 : column.estimateBytes(rowCount);
            columns[index] = column;
        }
        return new Batch(rowCount, times, columns);
    }

    @Override
    public Operator fork() {
        CalcOperator copy = new CalcOperator(program);
        copy.errors.setCount(errors.getCount());
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        writer.writeVarLong(errors.getCount());
    }

    @Override
    public void readState(WireReader reader) {
        errors.setCount(reader.readVarLong());
    }

    @Override
    public long getErrorCount() {
        return errors.getCount();
    }
}
