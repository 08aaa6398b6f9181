package org.australis.engine.aggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.BucketState;
import org.australis.engine.state.KeyTable;
import org.australis.engine.state.RowSelection;
import org.australis.engine.state.ScratchArrays;

/**
 * The groups of one pane or window, and their accumulators. Its state batch (pane start, keys, state columns) is the
 * one format for PARTIAL output, sealed panes and checkpoints.
 */
final class AggregationTable implements BucketState {

    /** The objects and array headers of one accumulator. */
    private static final int ACCUMULATOR_OVERHEAD_BYTES = 80;

    private final Aggregation aggregation;
    private final KeyTable groups;
    private final Accumulator[] accumulators;

    private final long maxMergedBytes;

    /** The limit of the running {@link #addRows(Batch, RowSelection, long)}. */
    private long maxBytes = Long.MAX_VALUE;

    private int capacity;
    private long errorCount;

    AggregationTable(Aggregation aggregation, int expectedGroupCount) {
        this(aggregation, expectedGroupCount, Long.MAX_VALUE);
    }

    /** Creates a table that is part of no state. {@link #importState} throws LIMIT_EXCEEDED once it exceeds {@code maxMergedBytes}. */
    AggregationTable(Aggregation aggregation, int expectedGroupCount, long maxMergedBytes) {
        this.maxMergedBytes = maxMergedBytes;
        this.aggregation = aggregation;
        groups = new KeyTable(aggregation.keyTypes(), expectedGroupCount);

        accumulators = new Accumulator[aggregation.states().size()];
        Arrays.setAll(
                accumulators, index -> Accumulator.create(aggregation.states().get(index)));
        int bytesPerGroup = 0;
        for (Accumulator accumulator : accumulators) {
            bytesPerGroup += accumulator.getMinBytesPerGroup();
            KeyTable values = accumulator.findValueTable();
            if (values != null) {
                values.setResizeListener(this::checkGrowth);
            }
        }
        int accumulatorBytesPerGroup = bytesPerGroup;
        groups.setResizeListener(
                keyBytes -> checkGrowth(keyBytes + accumulatorBytesPerGroup * (2L * groups.capacity() - capacity)));
    }

    int getGroupCount() {
        return groups.size();
    }

    int countRequiredGroups() {
        int count = 0;
        for (int group = 0; group < groups.size(); group++) {
            count += isRequired(group) ? 1 : 0;
        }
        return count;
    }

    /**
     * Returns this table, or a copy with only the required groups if a result has a size limit. Which other groups a table has depends on the
     * edges of steps, so they must not fail a query.
     */
    AggregationTable excludeOmissibleText() {
        boolean hasText = aggregation.calls().stream()
                .anyMatch(call -> call.result().type().physicalType() == PhysicalType.BYTES);
        if (!hasText || countRequiredGroups() == groups.size()) {
            return this;
        }
        AggregationTable required = new AggregationTable(aggregation, 0);
        required.importState(BatchChunks.filterRows(exportState(), this::isRequired));
        return required;
    }

    /** Returns false if an {@link AggregateCall#cutoff} allows omitting {@code group}. */
    private boolean isRequired(int group) {
        int state = aggregation.findCutoffState();
        return state < 0 || ((NumericExtremumAccumulator) accumulators[state]).hasValue(group);
    }

    /** Returns the number of results of required groups that overflowed their type in {@link #buildResults}. */
    long getErrorCount() {
        return errorCount;
    }

    @Override
    public void addRows(Batch batch, RowSelection selection) {
        updateGroups(batch, selection, aggregation.inputIsPartial());
    }

    /** Throws LIMIT_EXCEEDED instead of doubling the table beyond {@code maxTableBytes}. The table is then unusable. */
    void addRows(Batch batch, RowSelection selection, long maxTableBytes) {
        maxBytes = maxTableBytes;
        addRows(batch, selection);
        maxBytes = Long.MAX_VALUE;
    }

    private void checkGrowth(long addedBytes) {
        long requiredBytes = estimateBytes() + addedBytes;
        if (requiredBytes > maxBytes) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the query needs " + requiredBytes + " bytes for the first " + groups.size()
                            + " groups of one window, which exceeds its memory quota, of which " + Math.max(0, maxBytes)
                            + " bytes remain for them");
        }
    }

    private void updateGroups(Batch batch, RowSelection selection, boolean isState) {
        try (ScratchArrays scratch = new ScratchArrays(selection.count(), false)) {
            GroupedRows input = new GroupedRows(selection.rows(), scratch.acquireInts(), selection.count());
            groups.assignIds(batch, isState ? aggregation.stateKeys() : aggregation.keys(), selection, input.groups());
            resizeAccumulators();
            for (int index = 0; index < accumulators.length; index++) {
                if (isState) {
                    accumulators[index].mergeStates(input, batch, aggregation.firstStateColumns()[index]);
                } else {
                    accumulators[index].addValues(
                            input, batch, aggregation.states().get(index).argument());
                }
            }
        }
    }

    @Override
    public void copyFrom(BucketState source) {
        AggregationTable table = (AggregationTable) source;
        groups.copyFrom(table.groups);
        capacity = table.capacity;
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index].copyFrom(table.accumulators[index]);
        }
    }

    @Override
    public void importState(Batch state) {
        RowSelection.forEachBlock(state.rowCount(), selection -> {
            updateGroups(state, selection, true);
            if (estimateBytes() > maxMergedBytes) {
                throw new AustralisException(
                        AustralisException.Code.LIMIT_EXCEEDED,
                        "the query holds " + estimateBytes() + " bytes for the first " + groups.size()
                                + " groups of one window, which exceeds its memory quota of " + maxMergedBytes
                                + " bytes");
            }
        });
    }

    @Override
    public Batch exportState() {
        return buildStates(0, 0);
    }

    Batch buildStates(long paneStart, long resultTime) {

        List<Column> columns = buildKeyColumns(paneStart);
        for (Accumulator accumulator : accumulators) {
            columns.addAll(accumulator.exportStates(groups.size()));
        }
        return buildBatch(resultTime, columns);
    }

    /** Returns one row per group: a constant column for each of {@code windowBounds}, the keys and the results. */
    Batch buildResults(long resultTime, long... windowBounds) {
        List<Column> columns = buildKeyColumns(windowBounds);
        long textBytes = 0;
        for (int index = 0; index < aggregation.calls().size(); index++) {
            columns.add(buildResultColumn(
                    aggregation.calls().get(index), aggregation.statesByCall().get(index)));
            if (columns.getLast() instanceof Column.Bytes text) {
                textBytes += text.offsets()[groups.size()];
                ResultTextLimit.checkSize(textBytes);
            }
        }
        return buildBatch(resultTime, columns);
    }

    @Override
    public long estimateBytes() {
        long total = groups.estimateBytes();
        for (Accumulator accumulator : accumulators) {
            total += accumulator.estimateBytes() + ACCUMULATOR_OVERHEAD_BYTES;
        }
        return total;
    }

    private void resizeAccumulators() {
        if (groups.capacity() > capacity) {
            capacity = groups.capacity();
            for (Accumulator accumulator : accumulators) {
                accumulator.resize(capacity);
            }
        }
    }

    private List<Column> buildKeyColumns(long... leadingTimes) {
        List<Column> columns = new ArrayList<>();
        for (long time : leadingTimes) {
            columns.add(new Column.Longs(BatchChunks.repeatTime(time, groups.size()), null));
        }
        for (int index = 0; index < aggregation.keys().size(); index++) {
            columns.add(groups.buildColumn(index));
        }
        return columns;
    }

    private Batch buildBatch(long resultTime, List<Column> columns) {
        return new Batch(
                groups.size(), BatchChunks.repeatTime(resultTime, groups.size()), columns.toArray(Column[]::new));
    }

    private Column buildResultColumn(AggregateCall call, int[] states) {
        return switch (accumulators[states[0]]) {
            case CountAccumulator rowCounts -> buildTotalColumn(call, states, rowCounts);
            case DistinctAccumulator distinctValues -> buildDistinctColumn(call, distinctValues);
            case FirstValueAccumulator firstValues -> firstValues.buildResults(call, groups.size());
            case ArrayAccumulator arrays -> arrays.buildResults(call, groups.size());
            case InvertibleAccumulator statistics -> {
                ColumnBuilder results = new ColumnBuilder(PhysicalType.DOUBLE, groups.size());
                IntStream.range(0, groups.size()).forEach(group -> statistics.appendResult(call, group, results));
                yield results.build();
            }
            case Accumulator extrema -> extrema.exportStates(groups.size()).getFirst();
        };
    }

    private Column buildTotalColumn(AggregateCall call, int[] states, CountAccumulator rowCounts) {
        long[] valueCounts = rowCounts.copyCounts(groups.size());
        if (call.argument() >= 0) {
            ((CountAccumulator) accumulators[states[1]]).subtractFrom(valueCounts);
        }
        return call.kind() == AggregateCall.Kind.COUNT
                ? new Column.Longs(valueCounts, null)
                : buildSumColumn(call, (SumAccumulator) accumulators[states[2]], valueCounts);
    }

    private Column buildDistinctColumn(AggregateCall call, DistinctAccumulator distinctValues) {
        long[] valueCounts = distinctValues.countValues(groups.size());
        if (call.kind() == AggregateCall.Kind.COUNT) {
            return new Column.Longs(valueCounts, null);
        }
        DistinctAccumulator.Pairs pairs = distinctValues.listPairs();
        SumAccumulator sums = SumAccumulator.create(call);
        sums.resize(groups.size());
        for (int pair = 0; pair < pairs.groups().length; pair++) {
            sums.updateSum(pairs.groups()[pair], pairs.values(), pair, 1);
        }
        return buildSumColumn(call, sums, valueCounts);
    }

    private Column buildSumColumn(AggregateCall call, SumAccumulator sums, long[] valueCounts) {
        ColumnBuilder result = new ColumnBuilder(call.result().type().physicalType(), valueCounts.length);
        for (int group = 0; group < valueCounts.length; group++) {
            if (sums.appendResult(call, group, valueCounts[group], result) > 0 && isRequired(group)) {
                errorCount++;
            }
        }
        return result.build();
    }
}
