package org.australis.engine.join;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Arrays;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.expression.AdaptiveFilter;
import org.australis.engine.expression.FailureListener;
import org.australis.engine.expression.RowPairs;
import org.jspecify.annotations.Nullable;

/** Finds the pairs between two chunks. A matcher belongs to one operator. */
final class ChunkMatcher {
    static final int MAX_ROUND_CANDIDATE_COUNT = 1 << 20;

    /** Bounds a batch of combined rows, which can repeat one wide row in every pair. */
    static final long MAX_COMBINED_BYTES = 2 << 20;

    private static final int BUFFER_CAPACITY = 1024;
    private static final int FIRST_ROUND_CANDIDATE_COUNT = 2;

    private final @Nullable ValueBand band;
    private final @Nullable Inequality inequality;
    private final AdaptiveFilter filter;
    private RowPairs buffer = RowPairs.allocate(0);
    private volatile boolean isCancelled;

    /** Receives the first {@code count} pairs, in the order of their candidates. They are valid only during the call. */
    @FunctionalInterface
    interface PairConsumer {
        void acceptPairs(RowPairs pairs, int count);
    }

    ChunkMatcher(JoinCondition condition, FailureListener failures) {
        band = condition.band();
        inequality = condition.inequality();
        filter = condition.predicate().createFilter(failures);
    }

    /** The pairs of one step can take hours to test. Any thread may call it. */
    void cancel() {
        isCancelled = true;
    }

    /** Emits every pair as the left columns and then the right columns. */
    void emitPairs(Chunk left, Chunk right, TimeRange range, Consumer<Batch> output) {
        findPairs(
                left,
                right,
                range,
                dividePairs(
                        left,
                        right,
                        (pairs, count) -> output.accept(JoinOutput.combinePairs(left.rows, right.rows, pairs, count))));
    }

    /** Returns a consumer that passes at most {@link #MAX_COMBINED_BYTES} of rows, or one pair, to {@code consumer} at a time. */
    static PairConsumer dividePairs(Chunk left, Chunk right, PairConsumer consumer) {
        return (pairs, count) -> {
            int maxCount = (int) Math.max(1, MAX_COMBINED_BYTES / (left.getMaxRowBytes() + right.getMaxRowBytes()));
            consumer.acceptPairs(pairs, Math.min(count, maxCount));
            for (int first = maxCount; first < count; first += maxCount) {
                int end = Math.min(count, first + maxCount);
                consumer.acceptPairs(
                        new RowPairs(
                                Arrays.copyOfRange(pairs.leftRows(), first, end),
                                Arrays.copyOfRange(pairs.rightRows(), first, end)),
                        end - first);
            }
        };
    }

    /** Passes every pair to {@code consumer}. The smaller chunk probes the larger one. */
    void findPairs(Chunk left, Chunk right, TimeRange range, PairConsumer consumer) {
        if (!canHavePairs(left, right, range)) {
            return;
        }
        Probe probe = createProbe(left, right, range, left.matchableCount <= right.matchableCount, consumer);
        for (int row = 0; row < probe.probing.matchableCount; row++) {
            int from = probe.findStart(row);
            int to = probe.findEnd(row, from);
            if (from < to) {
                probe.addCandidates(row, from, to);
            }
        }
        probe.flushCandidates();
    }

    /**
     * Lowers {@code matchTimes[row]}, which is {@code Timestamps.END} while a left row has no pair, to the result time of a
     * pair in {@code right}. Candidates are tested in rounds of growing size, and a row leaves once it is resolved.
     *
     * @param needsEarliest whether a row is resolved only by its earliest pair, and not by any pair
     */
    void findMatches(
            Chunk left, int[] leftRows, Chunk right, TimeRange range, long[] matchTimes, boolean needsEarliest) {
        if (!canHavePairs(left, right, range)) {
            return;
        }
        Probe probe = createProbe(left, right, range, true, (pairs, count) -> {
            for (int index = 0; index < count; index++) {
                int row = pairs.leftRows()[index];
                matchTimes[row] = Math.min(matchTimes[row], computePairTime(left, right, pairs, index));
            }
        });
        int[] rows = new int[leftRows.length];
        int[] cursors = new int[leftRows.length];
        int[] ends = new int[leftRows.length];
        int activeCount = 0;
        for (int row : leftRows) {
            rows[activeCount] = row;
            cursors[activeCount] = probe.findStart(row);
            ends[activeCount] = probe.findEnd(row, cursors[activeCount]);
            activeCount += cursors[activeCount] < ends[activeCount] && row < left.matchableCount ? 1 : 0;
        }
        for (int limit = FIRST_ROUND_CANDIDATE_COUNT;
                activeCount > 0;
                limit = Math.min(4 * limit, MAX_ROUND_CANDIDATE_COUNT)) {
            int remainingCount = 0;
            for (int index = 0; index < activeCount; index++) {
                int row = rows[index];
                int from = cursors[index];
                boolean isUnresolved = from < ends[index]
                        && (matchTimes[row] == Timestamps.END
                                || (needsEarliest
                                        && computeEarliestPairTime(left, row, right, from) < matchTimes[row]));
                if (isUnresolved && !probe.tryAddBand(row, from, ends[index], 4 * limit)) {
                    int to = Math.min(ends[index], from + limit);
                    probe.addRange(row, from, to);
                    rows[remainingCount] = row;
                    cursors[remainingCount] = to;
                    ends[remainingCount++] = ends[index];
                }
            }
            probe.flushCandidates();
            activeCount = remainingCount;
        }
    }

    /**
     * Lets a small right chunk probe a large left one, and records the result time of each left row's earliest pair.
     * Returns false, with an incomplete result, if that takes more candidates than the left chunk has rows.
     */
    boolean tryFindFewMatches(Chunk left, Chunk right, TimeRange range, Int2LongMap matchTimes) {
        if (!canHavePairs(left, right, range)) {
            return true;
        }
        if (right.matchableCount >= left.matchableCount) {
            return false;
        }
        Probe probe = createProbe(left, right, range, false, (pairs, count) -> {
            for (int index = 0; index < count; index++) {
                matchTimes.mergeLong(pairs.leftRows()[index], computePairTime(left, right, pairs, index), Math::min);
            }
        });
        for (int row = 0; row < right.matchableCount; row++) {
            int from = probe.findStart(row);
            probe.addCandidates(row, from, probe.findEnd(row, from));
            if (probe.getTestedCount() > left.matchableCount) {
                return false;
            }
        }
        probe.flushCandidates();
        return true;
    }

    /** Starts a pass, which ends the previous one. */
    Probe createProbe(Chunk left, Chunk right, TimeRange range, boolean isLeftProbing, PairConsumer consumer) {
        buffer = buffer.leftRows().length == 0 ? RowPairs.allocate(BUFFER_CAPACITY) : buffer;
        IntConsumer bufferConsumer = candidateCount -> {
            if (isCancelled) {
                throw new CancellationException("the step of a join was cancelled");
            }
            int count = filter.selectPairs(left.rows, right.rows, buffer, candidateCount);
            if (count > 0) {
                consumer.acceptPairs(buffer, count);
            }
        };
        return isLeftProbing
                ? new Probe(left, right, range, band, buffer, bufferConsumer)
                : new Probe(
                        right,
                        left,
                        range.reverseSides(),
                        band == null ? null : band.reverseSides(),
                        new RowPairs(/* leftRows= */ buffer.rightRows(), /* rightRows= */ buffer.leftRows()),
                        bufferConsumer);
    }

    private boolean canHavePairs(Chunk left, Chunk right, TimeRange range) {
        return range.canOverlap(left, right) && (inequality == null || !inequality.excludesAllPairs(left, right));
    }

    private static long computePairTime(Chunk left, Chunk right, RowPairs pairs, int index) {
        return Math.max(left.rows.times()[pairs.leftRows()[index]], right.rows.times()[pairs.rightRows()[index]]);
    }

    /** Returns a lower bound for the pairs of {@code leftRow} with {@code rightRow} and the later rows of its bucket. */
    private static long computeEarliestPairTime(Chunk left, int leftRow, Chunk right, int rightRow) {
        return Math.max(left.rows.times()[leftRow], Timestamps.add(right.times[rightRow], right.minResultOffset));
    }
}
