package org.australis.engine.join;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.australis.engine.expression.CompiledProjection;
import org.australis.engine.expression.FailureListener;
import org.australis.engine.plan.PairLimit;
import org.australis.engine.plan.SortKey;
import org.australis.engine.rank.RankOrder;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.PendingRows;
import org.jspecify.annotations.Nullable;

/** Keeps the first pairs of each row of one left batch, under a {@link PairLimit}. */
final class FirstPairs {
    private static final int MIN_COMPACTION_INTERVAL = 8192;

    /** A compiled limit. It is thread-safe. {@code order} is over the right columns and then {@code terms}. */
    record Program(
            List<CompiledProjection> terms,
            RankOrder order,
            int count,
            int rightColumnCount,
            NearestSearch.@Nullable Distance distance) {
        static Program compile(PairLimit limit, int leftColumnCount, int rightColumnCount) {
            List<CompiledProjection> terms = new ArrayList<>();
            List<SortKey> sortKeys = new ArrayList<>();
            for (PairLimit.Term term : limit.order()) {
                sortKeys.add(new SortKey(rightColumnCount + terms.size(), term.descending(), term.nullsFirst()));
                terms.add(new CompiledProjection(term.value()));
            }
            return new Program(
                    terms,
                    new RankOrder(sortKeys),
                    limit.count(),
                    rightColumnCount,
                    terms.isEmpty()
                            ? null
                            : NearestSearch.Distance.matchTerm(limit.order().getFirst(), leftColumnCount));
        }
    }

    private final Program program;
    private final Batch left;
    private final FailureListener failures;

    /** Each row has the right columns, the terms and the index of the left row, by which the rows are sorted. */
    private final PendingRows candidates;

    private final int leftRowColumn;
    private int remainingCapacity = MIN_COMPACTION_INTERVAL;
    private long remainingBytes = ChunkMatcher.MAX_COMBINED_BYTES;

    FirstPairs(Program program, Batch left, FailureListener failures) {
        this.program = program;
        this.left = left;
        this.failures = failures;
        leftRowColumn = program.rightColumnCount() + program.terms().size();
        candidates = new PendingRows(leftRowColumn);
    }

    /** Adds rows of left and right columns. {@code leftRows} has the index of each in the left batch. */
    void addPairs(Batch pairs, int[] leftRows) {
        int count = pairs.rowCount();
        int leftColumnCount = left.columns().length;
        Column[] columns = Arrays.copyOfRange(pairs.columns(), leftColumnCount, leftColumnCount + leftRowColumn + 1);
        for (int index = 0; index < program.terms().size(); index++) {
            columns[program.rightColumnCount() + index] =
                    program.terms().get(index).evaluate(pairs.columns(), count, failures);
        }
        columns[leftRowColumn] = new Column.Longs(
                Arrays.stream(leftRows, 0, count).asLongStream().toArray(), null);
        Batch added = new Batch(count, pairs.times(), columns);
        candidates.addRows(added);
        remainingBytes -= added.estimateBytes();
        remainingCapacity -= count;
        if (remainingCapacity < 0 || remainingBytes < 0) {
            Batch kept = removeFirstRows();
            candidates.addRows(kept);
            remainingCapacity = 2 * kept.rowCount() + MIN_COMPACTION_INTERVAL;
            remainingBytes = kept.estimateBytes() + ChunkMatcher.MAX_COMBINED_BYTES;
        }
    }

    /** Emits the kept pairs, each at the result time of its left row. */
    void emitPairs(Consumer<Batch> output) {
        Batch kept = removeFirstRows();
        if (!kept.isEmpty()) {
            int[] leftRows = new int[kept.rowCount()];
            Arrays.setAll(leftRows, row -> (int) kept.times()[row]);
            List<Column> rightColumns = List.of(kept.columns()).subList(0, program.rightColumnCount());
            BatchChunks.emitChunks(
                    BatchChunks.extendRows(left.gather(leftRows, leftRows.length), rightColumns, 0), output);
        }
    }

    private Batch removeFirstRows() {
        Batch sorted = program.order().sortEqualTimes(candidates.removeBefore(Timestamps.END));
        int[] rows = IntStream.range(0, sorted.rowCount())
                .filter(row -> row < program.count() || sorted.times()[row - program.count()] != sorted.times()[row])
                .toArray();
        return sorted.gather(rows, rows.length);
    }
}
