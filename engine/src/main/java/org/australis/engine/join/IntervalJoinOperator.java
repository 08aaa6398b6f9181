package org.australis.engine.join;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.expression.ErrorCounter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;

/**
 * Executes a {@link PlanNode.IntervalJoin} that has no limit, at each boundary. Port 0 is the left input.
 *
 * <p>No row has a mutable "matched" flag. An ANTI or LEFT join probes for a left row once, when its last possible partner
 * has arrived, and retains right rows until then. A SEMI join removes a left row when it emits it.
 */
public final class IntervalJoinOperator implements Operator {
    private final Program program;
    private final PlanNode.IntervalJoin node;
    private final ErrorCounter errors = new ErrorCounter();
    private final ChunkMatcher matcher;
    private final TimeRange range;
    private final JoinSide left;
    private final JoinSide right;
    private final List<JoinSide> sides;
    private long previousBoundary = Timestamps.BEGINNING;

    /**
     * What the operators of one node share.
     *
     * @param leftRetention how long after a left row's time the result time of a partner can be
     * @param isSelfJoin whether both sides hold the same rows under the same index, so that they share one state
     * @param rightRetention how long after a right row's time a left row can still probe for it
     */
    private record Program(
            PlanNode.IntervalJoin node,
            Schema schema,
            JoinCondition condition,
            ChunkBuilder leftBuilder,
            ChunkBuilder rightBuilder,
            long leftRetention,
            boolean isSelfJoin,
            long rightRetention) {}

    private IntervalJoinOperator(Program program) {
        this.program = program;
        node = program.node();
        range = new TimeRange(node.lower(), node.upper());
        matcher = new ChunkMatcher(program.condition(), errors);
        left = new JoinSide(program.leftBuilder());
        right = program.isSelfJoin() ? left : new JoinSide(program.rightBuilder());
        sides = program.isSelfJoin() ? List.of(left) : List.of(left, right);
    }

    /** Compiles the node's condition once for all the operators that the result creates. */
    public static Supplier<Operator> compile(PlanNode.IntervalJoin node) {
        JoinCondition condition = JoinCondition.compile(
                node.left().schema(), node.leftKeys(), node.right().schema(), node.rightKeys(), node.condition());
        long leftRetention = Timestamps.add(node.upper(), node.rightTime().maxOffset());
        long probeDelay = emitsUnmatchedRows(node.type())
                ? node.computeProbeDelay()
                : node.leftTime().maxOffset();
        Inequality inequality = condition.inequality();
        Program program = new Program(
                node,
                node.schema(),
                condition,
                new ChunkBuilder(
                        node.leftKeys(),
                        node.leftTime().index(),
                        inequality == null ? Chunk.NO_COLUMN : inequality.leftColumn()),
                new ChunkBuilder(
                        node.rightKeys(),
                        node.rightTime().index(),
                        inequality == null ? Chunk.NO_COLUMN : inequality.rightColumn()),
                leftRetention,
                node.type() == JoinType.INNER
                        && node.left().equals(node.right())
                        && node.leftKeys().equals(node.rightKeys())
                        && node.leftTime().equals(node.rightTime()),
                Timestamps.subtract(probeDelay, node.lower()));
        return () -> new IntervalJoinOperator(program);
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        if (port < sides.size()) {
            sides.get(port).addPendingRows(batch);
        }
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        int oldLeftCount = left.getChunkCount();
        int oldRightCount = right.getChunkCount();
        sides.forEach(JoinSide::indexPendingRows);
        if (node.type() == JoinType.INNER || node.type() == JoinType.LEFT) {
            for (int leftIndex = 0; leftIndex < left.getChunkCount(); leftIndex++) {
                int firstRightIndex = leftIndex < oldLeftCount ? oldRightCount : 0;
                for (int rightIndex = firstRightIndex; rightIndex < right.getChunkCount(); rightIndex++) {
                    matcher.emitPairs(left.getChunk(leftIndex), right.getChunk(rightIndex), range, output);
                }
            }
        } else if (node.type() == JoinType.SEMI) {
            for (int index = 0; index < left.getChunkCount(); index++) {
                emitMatchedRows(index, index < oldLeftCount ? oldRightCount : 0, oldRightCount, output);
            }
        }
        for (int index = 0; emitsUnmatchedRows(node.type()) && index < left.getChunkCount(); index++) {
            emitUnmatchedRows(left.getChunk(index), boundary, output);
        }
        if (program.isSelfJoin()) {
            left.compact(boundary, Math.max(program.leftRetention(), program.rightRetention()));
        } else {
            left.compact(boundary, program.leftRetention());
            right.compact(boundary, program.rightRetention());
        }
        previousBoundary = boundary;
    }

    /** Emits and removes the rows of a left chunk that have a partner from {@code firstRightChunk} on. */
    private void emitMatchedRows(int leftIndex, int firstRightChunk, int firstNewRightChunk, Consumer<Batch> output) {
        if (firstRightChunk == right.getChunkCount()) {
            return;
        }
        Chunk chunk = left.getChunk(leftIndex);
        BitSet emittedRows = left.getRemovedRows(leftIndex);
        Int2LongMap matchTimes = new Int2LongOpenHashMap();
        if (firstRightChunk < firstNewRightChunk
                || !IntStream.range(firstRightChunk, right.getChunkCount())
                        .allMatch(
                                index -> matcher.tryFindFewMatches(chunk, right.getChunk(index), range, matchTimes))) {
            long[] allTimes = findMatchTimes(chunk, chunk.selectRows(row -> !emittedRows.get(row)), firstRightChunk);
            emitAndRemoveRows(
                    leftIndex, chunk.selectRows(row -> allTimes[row] != Timestamps.END), row -> allTimes[row], output);
        } else {
            emitAndRemoveRows(
                    leftIndex,
                    matchTimes
                            .keySet()
                            .intStream()
                            .filter(row -> !emittedRows.get(row))
                            .toArray(),
                    matchTimes,
                    output);
        }
    }

    private void emitAndRemoveRows(int leftIndex, int[] rows, IntToLongFunction resultTimes, Consumer<Batch> output) {
        if (rows.length > 0) {
            JoinOutput.emitLeftRows(left.getChunk(leftIndex).rows, rows, resultTimes, program.schema(), output);
            left.removeRows(leftIndex, rows);
        }
    }

    private void emitUnmatchedRows(Chunk chunk, long boundary, Consumer<Batch> output) {
        if (computeDeadline(chunk.minTime) >= boundary) {
            return;
        }
        int[] dueRows =
                chunk.getDeadlineIndex(row -> computeUnmatchedTime(chunk, row)).selectRows(previousBoundary, boundary);
        if (dueRows.length > 0) {
            long[] matchTimes = findMatchTimes(chunk, dueRows, 0);
            int[] unmatched = IntStream.of(dueRows)
                    .filter(row -> matchTimes[row] == Timestamps.END)
                    .toArray();
            JoinOutput.emitLeftRows(
                    chunk.rows, unmatched, row -> computeUnmatchedTime(chunk, row), program.schema(), output);
        }
    }

    private long[] findMatchTimes(Chunk chunk, int[] rows, int firstRightChunk) {
        long[] matchTimes = BatchChunks.repeatTime(Timestamps.END, chunk.getRowCount());
        for (int index = firstRightChunk; index < right.getChunkCount(); index++) {
            matcher.findMatches(chunk, rows, right.getChunk(index), range, matchTimes, node.type() == JoinType.SEMI);
        }
        return matchTimes;
    }

    private long computeUnmatchedTime(Chunk chunk, int row) {
        return Math.max(chunk.rows.times()[row], computeDeadline(chunk.times[row]));
    }

    /** Returns the latest result time of a partner. It is below END, so that closing the input emits every row. */
    private long computeDeadline(long leftTime) {
        return Math.min(Timestamps.add(leftTime, program.leftRetention()), Timestamps.END - 1);
    }

    private static boolean emitsUnmatchedRows(JoinType type) {
        return type == JoinType.LEFT || type == JoinType.ANTI;
    }

    @Override
    public void cancel() {
        matcher.cancel();
    }

    @Override
    public Operator fork() {
        IntervalJoinOperator copy = new IntervalJoinOperator(program);
        copy.previousBoundary = previousBoundary;
        copy.errors.setCount(errors.getCount());
        copy.left.copyFrom(left);
        copy.right.copyFrom(right);
        return copy;
    }

    @Override
    public void visitImmutableParts(ObjLongConsumer<Object> visitor) {
        sides.forEach(side -> side.visitImmutableParts(visitor));
    }

    @Override
    public void writeState(WireWriter writer) {
        writer.writeLong(previousBoundary);
        writer.writeVarLong(errors.getCount());
        sides.forEach(side -> side.writeState(writer));
    }

    @Override
    public void readState(WireReader reader) {
        previousBoundary = reader.readLong();
        errors.setCount(reader.readVarLong());
        sides.forEach(side -> side.readState(reader));
    }

    @Override
    public long estimateStateBytes() {
        return left.estimateBytes() + (program.isSelfJoin() ? 0 : right.estimateBytes());
    }

    @Override
    public long estimateExpiredBytes() {
        return sides.stream().mapToLong(JoinSide::estimateExpiredBytes).sum();
    }

    @Override
    public void freeExpiredRows() {
        sides.forEach(JoinSide::freeExpiredRows);
    }

    @Override
    public long getErrorCount() {
        return errors.getCount();
    }
}
