package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.expression.AdaptiveFilter;
import org.australis.engine.expression.CompiledCondition;
import org.australis.engine.expression.ErrorCounter;
import org.australis.engine.plan.PartialAggregateLayout;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.sharing.BatchMemo;
import org.australis.engine.sharing.TableView;
import org.australis.engine.sharing.WeakValue;
import org.australis.engine.state.RowSelection;
import org.australis.engine.state.TimeBuckets;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates once for scans that differ only in their filters, windows of equal panes, and cutoffs. The rows of a batch that pass all
 * their filters become states that each scan merges, and each scan reads the other rows itself. A scan learns that common filter
 * from the scans that it meets on a batch. One instance serves all pipelines of a scan, on any thread.
 */
public final class SharedAggregation {
    /** Merging a state costs more than adding a row. */
    private static final int MIN_ROWS_PER_STATE = 3;

    /** The batches that a scan reads alone after an attempt that saved nothing. */
    private static final int BACKOFF_BATCH_COUNT = 64;

    /** The batches after which the common filter is learned again, so that it forgets dropped queries. */
    private static final int FILTER_LIFETIME_BATCH_COUNT = 4096;

    private final TableView view;
    private final Aggregation aggregation;
    private final int timeColumn;
    private final long paneWidth;
    private final String memoKey;
    private final AtomicLong batchCount = new AtomicLong();
    private volatile long backoffEndCount;
    private volatile int expectedGroupCount;

    /** Null until the scan has met another. */
    private volatile @Nullable CompiledCondition commonFilter;

    /** {@code otherRows} are the table rows that are not part of {@code statesByPane}. */
    record Reduction(List<Batch> statesByPane, Batch otherRows) {}

    /** What the scans share on one batch. It is guarded by itself. */
    private static final class Slot {
        private @Nullable SharedAggregation firstScan;

        /** The filter of {@link #reduction}, or null if there is none yet. */
        private @Nullable CompiledCondition filter;

        private WeakValue<Reduction> reduction = new WeakValue<>();

        /** Whether an attempt has found too few rows per group, which no other filter would improve much. */
        private boolean hasManyGroups;
    }

    private SharedAggregation(PlanNode.WindowAggregate node, TableView view, Aggregation aggregation) {
        this.view = view;
        this.aggregation = aggregation;
        timeColumn = node.timeColumn();
        paneWidth = Timestamps.computeGcd(node.slide(), node.size());
        memoKey = List.of("states", view.columns(), timeColumn, paneWidth, node.keys(), aggregation.states())
                .toString()
                .intern();
    }

    /** Returns null unless {@code node} aggregates fixed-width columns of a {@link TableView}. */
    public static @Nullable SharedAggregation tryCreate(PlanNode.WindowAggregate node) {
        TableView view = TableView.matchPlan(node.input());
        Aggregation aggregation = Aggregation.create(
                node.input().schema(),
                node.keys(),
                node.calls().stream().map(call -> call.withCutoff(null)).toList(),
                false);
        return view != null
                        && aggregation.hasFixedWidthInput()
                        && aggregation.states().size()
                                == PartialAggregateLayout.listStates(node.calls())
                                        .size()
                ? new SharedAggregation(node, view, aggregation)
                : null;
    }

    /** Returns the equivalent of {@code tableRows} for this scan, or null if sharing saves nothing. */
    @Nullable
    Reduction findReduction(Batch tableRows) {
        if (tableRows.rowCount() < BatchMemo.MIN_ROW_COUNT || batchCount.incrementAndGet() < backoffEndCount) {
            return null;
        }
        BatchMemo memo = BatchMemo.getMemo(tableRows);
        Slot slot = memo.getOrCreate(memoKey, Slot.class, Slot::new);
        synchronized (slot) {
            CompiledCondition filter = slot.filter;
            if (filter != null && filter.implies(view.filter())) {
                commonFilter = filter;
                return slot.reduction.getOrCompute(() -> reduceRows(tableRows, filter));
            }
            CompiledCondition learnedFilter = batchCount.get() % FILTER_LIFETIME_BATCH_COUNT == 0 ? null : commonFilter;
            if (slot.firstScan == null || (filter == null && equals(slot.firstScan))) {
                slot.firstScan = this;
                if (learnedFilter == null) {
                    commonFilter = null;
                    return null;
                }
            } else if (filter != null || learnedFilter == null) {
                learnedFilter = filter != null ? filter : slot.firstScan.view.filter();
            }
            boolean hasFewPanes = memo.findTimeBounds(tableRows, view.columns().get(timeColumn))
                            .listIntervalStarts(paneWidth)
                            .length
                    > 0;
            Reduction reduction =
                    hasFewPanes ? tryShareRows(tableRows, learnedFilter.intersect(view.filter()), slot) : null;
            if (reduction == null && hasFewPanes && filter == null && !equals(slot.firstScan)) {
                // The filter of the first scan may be too selective.
                slot.firstScan = this;
                reduction = tryShareRows(tableRows, view.filter(), slot);
            }
            if (reduction == null) {
                commonFilter = null;
                backoffEndCount = batchCount.get() + BACKOFF_BATCH_COUNT;
            }
            return reduction;
        }
    }

    private @Nullable Reduction tryShareRows(Batch tableRows, CompiledCondition filter, Slot slot) {
        if (slot.hasManyGroups) {
            return null;
        }
        WeakValue<Reduction> value = new WeakValue<>();
        Reduction reduction = value.getOrCompute(() -> reduceRows(tableRows, filter));
        int reducedRowCount = tableRows.rowCount() - reduction.otherRows().rowCount();
        if (reducedRowCount < reduction.otherRows().rowCount()) {
            return null;
        }
        long stateCount =
                reduction.statesByPane().stream().mapToLong(Batch::rowCount).sum();
        if (reducedRowCount < MIN_ROWS_PER_STATE * stateCount) {
            slot.hasManyGroups = true;
            return null;
        }
        slot.filter = filter;
        slot.reduction = value;
        commonFilter = filter;
        Objects.requireNonNull(slot.firstScan).commonFilter = filter;
        return reduction;
    }

    private Reduction reduceRows(Batch tableRows, CompiledCondition condition) {
        TimeBuckets<AggregationTable> panes =
                new TimeBuckets<>(timeColumn, paneWidth, () -> new AggregationTable(aggregation, expectedGroupCount));
        AdaptiveFilter filter = condition.createFilter(new ErrorCounter());
        Batch input = view.projectRows(tableRows);
        IntArrayList otherRows = new IntArrayList();
        RowSelection.forEachBlock(
                tableRows.rowCount(),
                (from, to, rows) -> {
                    int count = filter.selectRows(tableRows, from, to, rows);
                    addOtherRows(from, to, rows, count, otherRows);
                    return count;
                },
                selection -> panes.addRows(input, selection));
        List<Batch> statesByPane = new ArrayList<>();
        panes.removeBefore(Timestamps.END, (start, pane) -> statesByPane.add(pane.buildStates(start, 0)));
        expectedGroupCount =
                statesByPane.isEmpty() ? 0 : statesByPane.getFirst().rowCount();
        return new Reduction(statesByPane, tableRows.gather(otherRows.elements(), otherRows.size()));
    }

    /** Adds the rows of {@code [from, to)} that are not among {@code selectedRows[0..count)}. */
    private static void addOtherRows(int from, int to, int[] selectedRows, int count, IntArrayList otherRows) {
        for (int row = from, index = 0; row < to; row++) {
            if (index < count && selectedRows[index] == row) {
                index++;
            } else {
                otherRows.add(row);
            }
        }
    }
}
