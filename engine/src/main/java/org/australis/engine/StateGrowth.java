package org.australis.engine;

import java.math.BigInteger;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.TimeColumn;

/**
 * Bounds the state that the input of a step adds before the step's boundary releases any.
 *
 * @param tablePeriod the shortest event time between two tables of an operator that has one per pane or time, or {@code Timestamps.END}
 * @param emissionPeriod a divisor of every result time at which an operator emits a table, or 0 if none has tables
 * @param operatorCount the operators with state, each of which may hold the same input
 * @param columnCount the columns of those operators, with one for the result time of each
 */
record StateGrowth(long tablePeriod, long emissionPeriod, int operatorCount, int columnCount) {
    private static final int BYTES_PER_INPUT_BYTE = 8;

    /** Each row may be a new group, although a few tables would hold few. */
    private static final int BYTES_PER_INPUT_BYTE_IN_MANY_TABLES = 32;

    private static final int TABLE_BYTES_PER_COLUMN = 512;

    static StateGrowth analyzePlan(PlanNode root) {
        int[] columnCounts = streamColumnCounts(root).toArray();
        return new StateGrowth(
                findTablePeriod(root),
                findEmissionPeriod(root),
                Math.max(1, columnCounts.length),
                IntStream.of(columnCounts).sum());
    }

    private static IntStream streamColumnCounts(PlanNode node) {
        IntStream inputCounts = node.inputs().stream().flatMapToInt(StateGrowth::streamColumnCounts);
        if (!node.properties().hasState()) {
            return inputCounts;
        }
        int columnCount =
                Math.max(node.schema().size(), node.inputs().getFirst().schema().size());
        return IntStream.concat(inputCounts, IntStream.of(1 + columnCount));
    }

    /** Returns the growth by {@code rows}, whose times are in {@code [from, limit)}. */
    long estimateMaxBytes(Batch rows, long from, long limit) {
        long tableCount = (long) Math.min(rows.rowCount(), ((double) limit - from) / tablePeriod + 1);
        return operatorCount
                        * rows.estimateBytes()
                        * (tableCount > 2 ? BYTES_PER_INPUT_BYTE_IN_MANY_TABLES : BYTES_PER_INPUT_BYTE)
                + tableCount * Math.max(columnCount, rows.columns().length + 1) * TABLE_BYTES_PER_COLUMN;
    }

    /** Returns whether a step from {@code from} to {@code limit} can emit a whole table. */
    boolean canEmitTable(long from, long limit) {
        return emissionPeriod != 0 && Timestamps.add(from, Math.floorMod(-from, emissionPeriod)) < limit;
    }

    private static long findEmissionPeriod(PlanNode node) {
        long period = switch (node) {
            case PlanNode.WindowAggregate window ->
                computeGcd(computeGcd(window.slide(), window.size()), window.delay());
            case PlanNode.GroupAggregate group ->
                computeGcd(findTablePeriod(node), group.time().maxOffset());
            case PlanNode.TopN topN ->
                computeGcd(findTablePeriod(node), topN.time().maxOffset());
            default -> 0;
        };
        return node.inputs().stream()
                .mapToLong(StateGrowth::findEmissionPeriod)
                .reduce(period, StateGrowth::computeGcd);
    }

    private static long computeGcd(long first, long second) {
        return BigInteger.valueOf(first).gcd(BigInteger.valueOf(second)).longValue();
    }

    static long findTablePeriod(PlanNode node) {
        long inputPeriod =
                node.inputs().stream().mapToLong(StateGrowth::findTablePeriod).reduce(Timestamps.END, Math::min);
        return Math.min(
                inputPeriod,
                switch (node) {
                    case PlanNode.WindowAggregate window -> computeGcd(window.slide(), window.size());
                    case PlanNode.WindowAssign window -> window.slide();
                    case PlanNode.GroupAggregate group -> findPeriodOfTimes(group.time(), inputPeriod);
                    case PlanNode.TopN topN -> findPeriodOfTimes(topN.time(), inputPeriod);
                    default -> inputPeriod;
                });
    }

    /** The time of a row itself has no offset, unlike a bound of its window. */
    private static long findPeriodOfTimes(TimeColumn time, long inputPeriod) {
        return time.maxOffset() == 0 || inputPeriod == Timestamps.END ? 1 : inputPeriod;
    }
}
