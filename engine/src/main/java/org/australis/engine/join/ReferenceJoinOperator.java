package org.australis.engine.join;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.expression.CompiledCondition;
import org.australis.engine.expression.ErrorCounter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.stateless.StatelessOperator;
import org.jspecify.annotations.Nullable;

/** Executes {@link PlanNode.ReferenceJoin}. The table is indexed once, as a chunk in which every row has the same time. */
public final class ReferenceJoinOperator implements StatelessOperator {
    private static final int NO_TIME_COLUMN = -1;

    private final Program program;
    private final ErrorCounter errors = new ErrorCounter();
    private final ChunkMatcher matcher;

    /** What the operators of one node share. {@code table} is null if it has no rows. */
    private record Program(
            PlanNode.ReferenceJoin node,
            Schema schema,
            JoinCondition condition,
            @Nullable Chunk table) {}

    private ReferenceJoinOperator(Program program) {
        this.program = program;
        this.matcher = new ChunkMatcher(program.condition(), errors);
    }

    /** Compiles the node's condition and indexes the table once for all the operators that the result creates. */
    public static Supplier<Operator> compile(PlanNode.ReferenceJoin node, Batch tableRows) {
        CompiledCondition predicate = JoinCondition.compilePredicate(
                node.input().schema(), node.keys(), node.tableSchema(), node.tableKeys(), node.condition());
        // A pair has the later result time of its rows, which must be that of the input row.
        long[] resultTimes = BatchChunks.repeatTime(Timestamps.BEGINNING, tableRows.rowCount());
        Batch timeless = new Batch(tableRows.rowCount(), resultTimes, tableRows.columns());
        Chunk table = timeless.isEmpty() ? null : new Chunk(timeless, node.tableKeys(), NO_TIME_COLUMN);
        Program program = new Program(node, node.schema(), new JoinCondition(predicate, 0, 0), table);
        return () -> new ReferenceJoinOperator(program);
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        JoinType type = program.node().type();
        Chunk table = program.table();
        Chunk input = new Chunk(batch, program.node().keys(), NO_TIME_COLUMN);
        if (table != null && (type == JoinType.INNER || type == JoinType.LEFT)) {
            matcher.emitPairs(input, table, output);
        }
        if (type == JoinType.INNER) {
            return;
        }
        long[] matchTimes = BatchChunks.repeatTime(Timestamps.END, batch.rowCount());
        if (table != null) {
            matcher.findMatches(input, input.selectRows(_ -> true), table, matchTimes, false);
        }
        int[] rows = input.selectRows(row -> (matchTimes[row] != Timestamps.END) == (type == JoinType.SEMI));
        JoinOutput.emitLeftRows(input.rows, rows, row -> input.rows.times()[row], program.schema(), output);
    }

    @Override
    public Operator fork() {
        ReferenceJoinOperator copy = new ReferenceJoinOperator(program);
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
