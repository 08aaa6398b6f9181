package org.australis.engine.join;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.expression.FailureListener;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PairLimit;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;
import org.jspecify.annotations.Nullable;

/** Joins left rows whose possible partners have all arrived. Result times are kept. A matcher belongs to one operator. */
final class LookupMatcher {
    /** Bounds the pairs that a {@link FirstPairs} keeps, which the memory quota does not count. */
    private static final int MAX_KEPT_PAIR_COUNT = 1 << 14;

    /** What the matchers of one node share. */
    record Program(
            JoinType type,
            Schema schema,
            List<Integer> leftKeys,
            JoinCondition condition,
            FirstPairs.@Nullable Program limit) {
        static Program compile(
                PlanNode node,
                JoinType type,
                List<Integer> leftKeys,
                JoinCondition condition,
                @Nullable PairLimit limit) {
            Schema schema = node.schema();
            int leftCount = node.inputs().getFirst().schema().size();
            return new Program(
                    type,
                    schema,
                    leftKeys,
                    condition,
                    limit == null ? null : FirstPairs.Program.compile(limit, leftCount, schema.size() - leftCount));
        }
    }

    private final Program program;
    private final FailureListener failures;
    private final ChunkMatcher matcher;

    LookupMatcher(Program program, FailureListener failures) {
        this.program = program;
        this.failures = failures;
        matcher = new ChunkMatcher(program.condition(), failures);
    }

    void cancel() {
        matcher.cancel();
    }

    /** Emits the result for {@code rows}. {@code timeColumn} may be -1 if the range of every part is unbounded. */
    void joinRows(Batch rows, int timeColumn, List<LookupSide.Part> parts, Consumer<Batch> output) {
        FirstPairs.Program limit = program.limit();
        long maxRowCount = rows.rowCount();
        long maxBytes = Long.MAX_VALUE;
        if (limit != null) {
            long rightRowBytes = parts.stream()
                    .mapToLong(part -> part.chunk().getMaxRowBytes())
                    .max()
                    .orElse(1);
            maxBytes = ChunkMatcher.MAX_COMBINED_BYTES / limit.count();
            maxRowCount = Math.max(1, Math.min(maxBytes / rightRowBytes, MAX_KEPT_PAIR_COUNT / limit.count()));
        }
        for (int first = 0, end; first < rows.rowCount(); first = end) {
            end = (int) Math.min(rows.findRangeEnd(first, maxBytes), first + maxRowCount);
            joinChunk(new Chunk(rows.copyRange(first, end), program.leftKeys(), timeColumn), parts, output);
        }
    }

    private void joinChunk(Chunk left, List<LookupSide.Part> parts, Consumer<Batch> output) {
        JoinType type = program.type();
        long[] matchTimes = BatchChunks.repeatTime(Timestamps.END, left.getRowCount());
        FirstPairs.Program limit = program.limit();
        FirstPairs firstPairs = limit == null ? null : new FirstPairs(limit, left.rows, failures);
        NearestSearch.Distance distance = limit == null ? null : limit.distance();
        NearestSearch search =
                limit == null || distance == null ? null : new NearestSearch(distance, limit.count(), left);
        // Parts are oldest first, and the usual descending order is that of time.
        for (LookupSide.Part part : (distance != null && distance.descending()) ? parts.reversed() : parts) {
            if (type == JoinType.SEMI || type == JoinType.ANTI) {
                int[] unmatchedRows = left.selectRows(row -> matchTimes[row] == Timestamps.END);
                matcher.findMatches(left, unmatchedRows, part.chunk(), part.range(), matchTimes, false);
            } else if (part.range().canOverlap(left, part.chunk())) {
                findPairs(
                        left,
                        part,
                        search,
                        matchTimes,
                        firstPairs == null ? (pairs, _) -> output.accept(pairs) : firstPairs::addPairs);
            }
        }
        if (firstPairs != null) {
            firstPairs.emitPairs(output);
        }
        if (type != JoinType.INNER) {
            int[] rows = left.selectRows(row -> (matchTimes[row] != Timestamps.END) == (type == JoinType.SEMI));
            JoinOutput.emitLeftRows(left.rows, rows, row -> left.rows.times()[row], program.schema(), output);
        }
    }

    /** Passes combined rows and the indexes of their left rows to {@code sink}, and records them in {@code matchTimes}. */
    private void findPairs(
            Chunk left,
            LookupSide.Part part,
            @Nullable NearestSearch search,
            long[] matchTimes,
            BiConsumer<Batch, int[]> sink) {
        Batch stored = part.chunk().rows;
        Batch right = new Batch(
                stored.rowCount(),
                stored.times(),
                Arrays.copyOf(stored.columns(), program.schema().size() - left.rows.columns().length));
        ChunkMatcher.PairConsumer consumer = ChunkMatcher.dividePairs(left, part.chunk(), (pairs, count) -> {
            Batch combined = JoinOutput.combinePairs(left.rows, right, pairs, count);
            for (int index = 0; index < count; index++) {
                matchTimes[pairs.leftRows()[index]] = combined.times()[index];
            }
            sink.accept(combined, pairs.leftRows());
        });
        if (search != null) {
            search.findPairs(matcher, part, consumer);
        } else {
            matcher.findPairs(left, part.chunk(), part.range(), consumer);
        }
    }
}
