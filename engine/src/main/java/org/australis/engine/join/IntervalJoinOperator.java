package org.australis.engine.join;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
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
import org.australis.engine.store.KeyedStore;
import org.australis.engine.store.StoreFiles;
import org.jspecify.annotations.Nullable;

/**
 * Executes a {@link PlanNode.IntervalJoin} that has no limit, at each boundary. Port 0 is the left input.
 *
 * <p>No row has a mutable "matched" flag. An ANTI or LEFT join probes for a left row once, when its last possible partner
 * has arrived, and retains right rows until then. A SEMI join removes a left row when it emits it.
 *
 * <p>Rows that only wait to be probed can move to {@link StoredRows}: all right rows, and the left rows of an INNER join. A side that has stored rows
 * moves each step's rows there, until all have expired.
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
    private final StoredRows storedLeft;
    private final StoredRows storedRight;
    private final List<KeyedStore> stores;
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
            long rightRetention) {
        long getRetention(int side) {
            return isSelfJoin ? Math.max(leftRetention, rightRetention) : side == 0 ? leftRetention : rightRetention;
        }
    }

    private IntervalJoinOperator(Program program, StoredRows storedLeft, StoredRows storedRight) {
        this.program = program;
        this.storedLeft = storedLeft;
        this.storedRight = program.isSelfJoin() ? storedLeft : storedRight;
        stores = program.isSelfJoin()
                ? List.of(storedLeft.getStore())
                : List.of(storedLeft.getStore(), storedRight.getStore());
        node = program.node();
        range = new TimeRange(node.lower(), node.upper());
        matcher = new ChunkMatcher(program.condition(), errors);
        left = new JoinSide(program.leftBuilder());
        right = program.isSelfJoin() ? left : new JoinSide(program.rightBuilder());
        sides = program.isSelfJoin() ? List.of(left) : List.of(left, right);
    }

    /** Compiles the node's condition once for all the operators that the result creates. */
    public static Supplier<Operator> compile(PlanNode.IntervalJoin node, @Nullable StoreFiles files) {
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
        return () -> new IntervalJoinOperator(
                program,
                new StoredRows(
                        program.leftBuilder(),
                        node.left().schema(),
                        program.getRetention(0),
                        node.type() == JoinType.INNER ? files : null),
                new StoredRows(program.rightBuilder(), node.right().schema(), program.getRetention(1), files));
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        if (port < sides.size()) {
            sides.get(port).addPendingRows(batch);
        }
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        for (int side = 0; side < sides.size(); side++) {
            if (sides.get(side).shouldMoveTo(stores.get(side), estimateStateBytes())) {
                sides.get(side).moveChunksTo(getStoredRows(side));
            }
        }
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
            emitStoredPairs(oldLeftCount, oldRightCount, output);
        } else if (node.type() == JoinType.SEMI) {
            for (int index = oldLeftCount; index < left.getChunkCount(); index++) {
                emitRowsWithStoredPartners(index, output);
            }
            for (int index = 0; index < left.getChunkCount(); index++) {
                emitMatchedRows(index, index < oldLeftCount ? oldRightCount : 0, oldRightCount, output);
            }
        }
        for (int index = 0; emitsUnmatchedRows(node.type()) && index < left.getChunkCount(); index++) {
            emitUnmatchedRows(left.getChunk(index), boundary, output);
        }
        for (int side = 0; side < sides.size(); side++) {
            if (!stores.get(side).isEmpty()) {
                sides.get(side).moveChunksTo(getStoredRows(side));
                stores.get(side).expireBefore(Timestamps.subtract(boundary, program.getRetention(side)));
            }
            sides.get(side).compact(boundary, program.getRetention(side));
        }
        previousBoundary = boundary;
    }

    private StoredRows getStoredRows(int side) {
        return side == 0 ? storedLeft : storedRight;
    }

    /** Stored rows are from earlier steps, so only the chunks from the given indexes on have new pairs with them. */
    private void emitStoredPairs(int firstLeftChunk, int firstRightChunk, Consumer<Batch> output) {
        for (int index = firstLeftChunk; !storedRight.getStore().isEmpty() && index < left.getChunkCount(); index++) {
            Chunk chunk = left.getChunk(index);
            storedRight.readPartners(
                    chunk,
                    chunk.selectRows(_ -> true),
                    node.leftKeys(),
                    range,
                    _ -> false,
                    partners -> matcher.emitPairs(chunk, partners, range, output));
        }
        for (int index = firstRightChunk; !storedLeft.getStore().isEmpty() && index < right.getChunkCount(); index++) {
            Chunk chunk = right.getChunk(index);
            storedLeft.readPartners(
                    chunk,
                    chunk.selectRows(_ -> true),
                    node.rightKeys(),
                    range.reverseSides(),
                    _ -> false,
                    partners -> matcher.emitPairs(partners, chunk, range, output));
        }
    }

    /** A stored partner has an earlier result time than a row of a new chunk, so any one of them gives the earliest pair. */
    private void emitRowsWithStoredPartners(int leftIndex, Consumer<Batch> output) {
        if (!storedRight.getStore().isEmpty()) {
            Chunk chunk = left.getChunk(leftIndex);
            long[] matchTimes = BatchChunks.repeatTime(Timestamps.END, chunk.getRowCount());
            findStoredMatches(chunk, chunk.selectRows(_ -> true), matchTimes);
            emitAndRemoveRows(
                    leftIndex,
                    chunk.selectRows(row -> matchTimes[row] != Timestamps.END),
                    row -> matchTimes[row],
                    output);
        }
    }

    private void findStoredMatches(Chunk chunk, int[] rows, long[] matchTimes) {
        IntPredicate isMatched = row -> matchTimes[row] != Timestamps.END;
        storedRight.readPartners(
                chunk,
                IntStream.of(rows).filter(isMatched.negate()).toArray(),
                node.leftKeys(),
                range,
                isMatched,
                partners -> matcher.findMatches(chunk, rows, partners, range, matchTimes, false));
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
            if (!storedRight.getStore().isEmpty()) {
                findStoredMatches(chunk, dueRows, matchTimes);
            }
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
        IntervalJoinOperator copy =
                new IntervalJoinOperator(program, new StoredRows(storedLeft), new StoredRows(storedRight));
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
        long leftBytes = left.estimateBytes() + storedLeft.getStore().estimateHeapBytes();
        return leftBytes
                + (program.isSelfJoin()
                        ? 0
                        : right.estimateBytes() + storedRight.getStore().estimateHeapBytes());
    }

    @Override
    public List<KeyedStore> listStores() {
        return stores;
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
