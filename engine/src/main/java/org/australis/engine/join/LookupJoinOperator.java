package org.australis.engine.join;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.expression.ErrorCounter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.PendingRows;
import org.australis.engine.store.KeyedStore;
import org.australis.engine.store.StoreFiles;
import org.jspecify.annotations.Nullable;

/**
 * Executes a {@link PlanNode.TemporalJoin}, or a {@link PlanNode.IntervalJoin} that has a limit. A row of port 0 waits
 * until its last possible partner has arrived at port 1, and then probes once.
 */
public final class LookupJoinOperator implements Operator {
    private final Program program;
    private final ErrorCounter errors = new ErrorCounter();
    private final LookupMatcher matcher;
    private final PendingRows leftRows;
    private final LookupSide right;

    /** What the operators of one node share. A left row probes {@code delay} after the value of {@code timeColumn}. */
    private record Program(LookupMatcher.Program matching, int timeColumn, long delay) {}

    private LookupJoinOperator(Program program, LookupSide right) {
        this.program = program;
        this.right = right;
        matcher = new LookupMatcher(program.matching(), errors);
        leftRows = new PendingRows(program.timeColumn());
    }

    /** Compiles the node's expressions once for all the operators that the result creates. */
    public static Supplier<Operator> compile(PlanNode.IntervalJoin node, @Nullable StoreFiles files) {
        JoinCondition condition = JoinCondition.compile(
                node.left().schema(), node.leftKeys(), node.right().schema(), node.rightKeys(), node.condition());
        Program program = new Program(
                LookupMatcher.Program.compile(node, node.type(), node.leftKeys(), condition, node.limit()),
                node.leftTime().index(),
                node.computeProbeDelay());
        return () -> new LookupJoinOperator(program, new IntervalLookupSide(node, files));
    }

    /** Compiles the node's expressions once for all the operators that the result creates. */
    public static Supplier<Operator> compile(PlanNode.TemporalJoin node, @Nullable StoreFiles files) {
        JoinCondition condition = VersionTable.compileCondition(node);
        JoinCondition keyEquality = VersionRun.compileKeyEquality(node);
        Program program = new Program(
                LookupMatcher.Program.compile(node, node.type(), node.leftKeys(), condition, node.limit()),
                node.leftTime().index(),
                node.computeProbeDelay());
        return () -> new LookupJoinOperator(program, new VersionTable(node, keyEquality, files));
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        if (port == 0) {
            leftRows.addRows(batch);
        } else {
            right.addPendingRows(batch);
        }
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        long timeLimit = Timestamps.subtract(boundary, program.delay());
        Batch dueRows = BatchChunks.extendRows(leftRows.removeBefore(timeLimit), List.of(), program.delay());
        right.advance(timeLimit, dueRows, parts -> matcher.joinRows(dueRows, program.timeColumn(), parts, output));
    }

    @Override
    public void cancel() {
        matcher.cancel();
    }

    @Override
    public Operator fork() {
        LookupJoinOperator copy = new LookupJoinOperator(program, right.fork());
        copy.errors.setCount(errors.getCount());
        copy.leftRows.copyFrom(leftRows);
        return copy;
    }

    @Override
    public void visitImmutableParts(ObjLongConsumer<Object> visitor) {
        leftRows.visitImmutableParts(visitor);
        right.visitImmutableParts(visitor);
    }

    @Override
    public void writeState(WireWriter writer) {
        writer.writeVarLong(errors.getCount());
        leftRows.writeState(writer);
        right.writeState(writer);
    }

    @Override
    public void readState(WireReader reader) {
        errors.setCount(reader.readVarLong());
        leftRows.readState(reader);
        right.readState(reader);
    }

    @Override
    public long estimateStateBytes() {
        return leftRows.estimateBytes() + right.estimateBytes();
    }

    @Override
    public List<KeyedStore> listStores() {
        return right.listStores();
    }

    @Override
    public long estimateExpiredBytes() {
        return right.estimateExpiredBytes();
    }

    @Override
    public void freeExpiredRows() {
        right.freeExpiredRows();
    }

    @Override
    public long getErrorCount() {
        return errors.getCount();
    }
}
