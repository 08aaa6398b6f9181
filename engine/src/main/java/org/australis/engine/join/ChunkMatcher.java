package org.australis.engine.join;

import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.expression.AdaptiveFilter;
import org.australis.engine.expression.FailureListener;
import org.australis.engine.expression.RowPairs;

/**
 * Finds the pairs between two chunks. The index yields candidates, which are buffered and then filtered in bulk by the
 * generated code. A matcher belongs to one operator.
 */
final class ChunkMatcher {
    private static final int BUFFER_CAPACITY = 1024;
    private static final int FIRST_ROUND_CANDIDATE_COUNT = 2;
    private static final int MAX_ROUND_CANDIDATE_COUNT = 1 << 20;

    private final JoinCondition condition;
    private final AdaptiveFilter filter;
    private RowPairs buffer = RowPairs.allocate(0);
    private int bufferedCount;

    /** Receives the first {@code count} pairs, which are valid only during the call. */
    @FunctionalInterface
    interface PairConsumer {
        void acceptPairs(RowPairs pairs, int count);
    }

    /** One pass over two chunks, in which the rows of one probe the index of the other. */
    private record Probe(Chunk left, Chunk right, boolean isLeftProbing, PairConsumer consumer) {}

    ChunkMatcher(JoinCondition condition, FailureListener failures) {
        this.condition = condition;
        this.filter = condition.predicate().createFilter(failures);
    }

    /** Emits every pair as the left columns and then the right columns. The smaller chunk probes the larger one. */
    void emitPairs(Chunk left, Chunk right, Consumer<Batch> output) {
        if (!condition.canOverlap(left, right)) {
            return;
        }
        boolean isLeftProbing = left.matchableCount <= right.matchableCount;
        Probe probe = new Probe(
                left,
                right,
                isLeftProbing,
                (pairs, count) -> output.accept(JoinOutput.combinePairs(left.rows, right.rows, pairs, count)));
        Chunk probing = isLeftProbing ? left : right;
        Chunk indexed = isLeftProbing ? right : left;
        long lower = isLeftProbing ? condition.lower() : -condition.upper();
        long upper = isLeftProbing ? condition.upper() : -condition.lower();
        for (int row = 0; row < probing.matchableCount; row++) {
            int from = indexed.getBucketStart(probing.hashes[row]);
            int to = indexed.getBucketEnd(probing.hashes[row]);
            if (from < to) {
                from = indexed.findFirstRowAfter(Timestamps.add(probing.times[row], lower - 1), from, to);
                to = indexed.findFirstRowAfter(Timestamps.add(probing.times[row], upper), from, to);
                addCandidates(probe, row, from, to);
            }
        }
        flushCandidates(probe);
    }

    /**
     * Lowers {@code matchTimes[row]}, which is {@code Timestamps.END} while a left row has no pair, to the result time of a
     * pair in {@code right}. Candidates are tested in rounds of growing size, and a row leaves once it is resolved.
     *
     * @param needsEarliest whether a row is resolved only by its earliest pair, and not by any pair
     */
    void findMatches(Chunk left, int[] leftRows, Chunk right, long[] matchTimes, boolean needsEarliest) {
        if (!condition.canOverlap(left, right)) {
            return;
        }
        Probe probe = new Probe(left, right, true, (pairs, count) -> {
            for (int index = 0; index < count; index++) {
                int row = pairs.leftRows()[index];
                long pairTime = Math.max(left.rows.times()[row], right.rows.times()[pairs.rightRows()[index]]);
                matchTimes[row] = Math.min(matchTimes[row], pairTime);
            }
        });
        int[] rows = new int[leftRows.length];
        int[] cursors = new int[leftRows.length];
        int[] ends = new int[leftRows.length];
        int activeCount = 0;
        for (int row : leftRows) {
            int from = right.getBucketStart(left.hashes[row]);
            int to = right.getBucketEnd(left.hashes[row]);
            if (from < to && row < left.matchableCount) {
                rows[activeCount] = row;
                cursors[activeCount] =
                        right.findFirstRowAfter(Timestamps.add(left.times[row], condition.lower() - 1), from, to);
                ends[activeCount++] =
                        right.findFirstRowAfter(Timestamps.add(left.times[row], condition.upper()), from, to);
            }
        }
        for (int limit = FIRST_ROUND_CANDIDATE_COUNT;
                activeCount > 0;
                limit = Math.min(4 * limit, MAX_ROUND_CANDIDATE_COUNT)) {
            int remainingCount = 0;
            for (int index = 0; index < activeCount; index++) {
                int row = rows[index];
                int from = cursors[index];
                if (from < ends[index]
                        && (matchTimes[row] == Timestamps.END
                                || (needsEarliest
                                        && computeEarliestPairTime(left, row, right, from) < matchTimes[row]))) {
                    int to = Math.min(ends[index], from + limit);
                    addCandidates(probe, row, from, to);
                    rows[remainingCount] = row;
                    cursors[remainingCount] = to;
                    ends[remainingCount++] = ends[index];
                }
            }
            flushCandidates(probe);
            activeCount = remainingCount;
        }
    }

    /** Returns a lower bound for the pairs of {@code leftRow} with {@code rightRow} and the later rows of its bucket. */
    private static long computeEarliestPairTime(Chunk left, int leftRow, Chunk right, int rightRow) {
        return Math.max(left.rows.times()[leftRow], Timestamps.add(right.times[rightRow], right.minResultOffset));
    }

    private void addCandidates(Probe probe, int probingRow, int from, int to) {
        int next = from;
        while (next < to) {
            if (bufferedCount == buffer.leftRows().length) {
                flushCandidates(probe);
                buffer = buffer.leftRows().length == 0 ? RowPairs.allocate(BUFFER_CAPACITY) : buffer;
            }
            int[] probingRows = probe.isLeftProbing() ? buffer.leftRows() : buffer.rightRows();
            int[] indexedRows = probe.isLeftProbing() ? buffer.rightRows() : buffer.leftRows();
            int end = Math.min(BUFFER_CAPACITY, bufferedCount + to - next);
            for (int index = bufferedCount; index < end; index++) {
                probingRows[index] = probingRow;
                indexedRows[index] = next++;
            }
            bufferedCount = end;
        }
    }

    private void flushCandidates(Probe probe) {
        int count = filter.selectPairs(probe.left().rows, probe.right().rows, buffer, bufferedCount);
        bufferedCount = 0;
        if (count > 0) {
            probe.consumer().acceptPairs(buffer, count);
        }
    }
}
