package org.australis.engine.expression;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.engine.state.RowSelection;

/**
 * Evaluates a condition one conjunct at a time, each on the rows that the earlier ones kept. From the observed pass
 * rates it chooses the order of the conjuncts, and for each a loop with or without a branch. Neither choice changes the
 * selected rows. A filter belongs to one operator.
 */
public final class AdaptiveFilter {
    private static final int ADAPTATION_INTERVAL_ROWS = 1 << 14;

    /** A branch is cheaper if one outcome is rarer than this; see journal/expression-code-generation.md. */
    private static final double PREDICTABLE_RATE = 0.04;

    /** With more candidates, a scan is as fast as an {@link IntervalIndex}. */
    private static final double MAX_INDEXED_RATE = 0.2;

    private static final int[] NO_ROWS = {};
    private static final Comparator<Step> STEP_ORDER = Comparator.comparingDouble(Step::computeRank);

    private final Step[] steps;
    private final FailureListener failures;
    private long rowsUntilAdaptation = ADAPTATION_INTERVAL_ROWS / 16;

    private static final class Step {
        private final CompiledCondition.Conjunct conjunct;
        private long inputCount;
        private long passCount;
        private boolean isBranchFree;
        private boolean isSelectiveThreshold;

        Step(CompiledCondition.Conjunct conjunct) {
            this.conjunct = conjunct;
        }

        double estimatePassRate() {
            return (passCount + 1.0) / (inputCount + 2.0);
        }

        /** Returns the cost per rejected row. The other tiers tie, so a stable sort keeps their order. */
        double computeRank() {
            return conjunct.tier() == CompiledCondition.Tier.REORDERABLE
                    ? conjunct.cost() / (1 - estimatePassRate())
                    : Double.POSITIVE_INFINITY;
        }
    }

    AdaptiveFilter(List<CompiledCondition.Conjunct> conjuncts, FailureListener failures) {
        this.steps = conjuncts.stream().map(Step::new).toArray(Step[]::new);
        this.failures = failures;
    }

    /** Writes the rows in {@code [from, to)} that satisfy the predicate to {@code rows}, and returns their count. */
    public int selectRows(Batch batch, int from, int to, int[] rows) {
        if (steps.length == 0) {
            for (int row = from; row < to; row++) {
                rows[row - from] = row;
            }
            return to - from;
        }
        RowPairs selection = new RowPairs(rows, NO_ROWS);
        Threshold threshold = steps[0].conjunct.threshold();
        int candidateCount = threshold == null ? -1 : ThresholdCache.findCandidates(threshold, batch, from, to, rows);
        boolean isThresholdCached = candidateCount >= 0;
        if (!isThresholdCached) {
            candidateCount = findIndexedCandidates(steps[0], batch, from, to, rows);
        }
        int count = candidateCount < 0
                ? applyStep(steps[0], Kernel.Loop.RANGE, batch, batch, from, to, selection)
                : applyStep(steps[0], Kernel.Loop.SELECTION, batch, batch, 0, candidateCount, selection);
        if (threshold != null && !isThresholdCached && count <= (to - from) / ThresholdCache.MIN_SELECTIVITY) {
            ThresholdCache.storeRows(threshold, batch, from, to, rows, count);
        }
        steps[0].inputCount += to - from;
        count = applySteps(1, Kernel.Loop.SELECTION, batch, batch, count, selection);
        countInputRows(to - from);
        return count;
    }

    /** Passes the rows that satisfy the predicate to {@code consumer}, in blocks that stay in the CPU cache between conjuncts. */
    public void selectBlocks(Batch batch, Consumer<RowSelection> consumer) {
        RowSelection.forEachBlock(batch.rowCount(), (from, to, rows) -> selectRows(batch, from, to, rows), consumer);
    }

    /** Keeps those of {@code rows[0..count)} that satisfy the predicate, in order, and returns their count. */
    public int filterRows(Batch batch, int[] rows, int count) {
        return applySteps(0, Kernel.Loop.SELECTION, batch, batch, count, new RowPairs(rows, NO_ROWS));
    }

    /** Keeps those of the first {@code count} pairs that satisfy the condition, in order, and returns their count. */
    public int selectPairs(Batch left, Batch right, RowPairs pairs, int count) {
        int passCount = applySteps(0, Kernel.Loop.PAIRS, left, right, count, pairs);
        countInputRows(count);
        return passCount;
    }

    /** Writes a superset of the rows in {@code [from, to)} that pass {@code step} to {@code rows}, and returns their count or -1. */
    private static int findIndexedCandidates(Step step, Batch batch, int from, int to, int[] rows) {
        DoubleInterval interval = step.conjunct.interval();
        if (interval == null || step.estimatePassRate() > MAX_INDEXED_RATE || !interval.canFilter(batch)) {
            return -1;
        }
        IntervalIndex index = IntervalIndex.findIndex((Column.Doubles) batch.getColumn(interval.column()), from, to);
        return index == null ? -1 : index.findCandidates(interval, rows);
    }

    private int applySteps(int firstStep, Kernel.Loop loop, Batch left, Batch right, int inputCount, RowPairs rows) {
        int count = inputCount;
        for (int index = firstStep; index < steps.length && count > 0; index++) {
            steps[index].inputCount += count;
            count = applyStep(steps[index], loop, left, right, 0, count, rows);
        }
        return count;
    }

    private int applyStep(Step step, Kernel.Loop loop, Batch left, Batch right, int from, int to, RowPairs rows) {
        // A threshold that few rows pass is still unpredictable among the candidates of a similar one.
        boolean isBranchFree = step.isBranchFree
                || (loop == Kernel.Loop.SELECTION && step.conjunct.threshold() != null && step.equals(steps[0]));
        DoubleInterval interval = step.conjunct.interval();
        // A kernel is faster only for one threshold that rejects nearly all rows.
        int count = interval != null && (isBranchFree || !step.isSelectiveThreshold) && interval.canFilter(left)
                ? interval.filterRows(loop, left, from, to, rows.leftRows())
                : step.conjunct
                        .term()
                        .filter(loop, isBranchFree, left.columns(), right.columns(), from, to, rows, failures);
        step.passCount += count;
        return count;
    }

    private void countInputRows(int count) {
        rowsUntilAdaptation -= count;
        if (rowsUntilAdaptation <= 0) {
            adaptToPassRates();
        }
    }

    private void adaptToPassRates() {
        rowsUntilAdaptation = ADAPTATION_INTERVAL_ROWS;
        Arrays.sort(steps, STEP_ORDER);
        for (Step step : steps) {
            double passRate = step.estimatePassRate();
            step.isBranchFree =
                    step.conjunct.hasBranchFreeForm() && Math.min(passRate, 1 - passRate) > PREDICTABLE_RATE;
            step.isSelectiveThreshold = step.conjunct.threshold() != null && passRate <= PREDICTABLE_RATE;
            step.inputCount -= step.inputCount / 4;
            step.passCount -= step.passCount / 4;
        }
    }
}
