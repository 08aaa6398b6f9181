package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.australis.core.batch.Batch;
import org.australis.core.batch.ColumnBuilder;
import org.australis.engine.plan.OrderedCall;
import org.australis.engine.plan.Ranking;
import org.australis.engine.plan.RowFrame;
import org.australis.engine.rank.RankOrder;

/** Evaluates one {@link OrderedCall} over {@link SortedPartitions}. The rows of a partition are evaluated in order. */
interface OrderedFunction {
    /** As {@link SlidingAggregate#appendRows}. */
    default void appendRows(Batch rows, Batch newRows, int[] partitions, int partitionCapacity) {}

    /** Appends the result for row {@code partitionRows[index]}, and returns the number of overflows, 0 or 1. */
    int appendResult(Batch rows, int partition, IntArrayList partitionRows, int index, ColumnBuilder result);

    default long estimateBytes() {
        return 0;
    }

    static OrderedFunction create(OrderedCall call, RankOrder order) {
        return switch (call) {
            case OrderedCall.Rank rank -> new RankFunction(rank.ranking(), order);
            case OrderedCall.Offset offset -> new OffsetFunction(offset);
            case OrderedCall.Aggregate aggregate -> new FrameFunction(aggregate, order);
        };
    }

    /** LAG or LEAD. */
    record OffsetFunction(OrderedCall.Offset call) implements OrderedFunction {
        @Override
        public int appendResult(
                Batch rows, int partition, IntArrayList partitionRows, int index, ColumnBuilder result) {
            int sourceIndex = index + call.offset();
            if (sourceIndex >= 0 && sourceIndex < partitionRows.size()) {
                result.appendRow(rows.getColumn(call.argument()), partitionRows.getInt(sourceIndex));
            } else {
                result.appendRow(rows.getColumn(call.defaultColumn()), partitionRows.getInt(index));
            }
            return 0;
        }
    }

    /** A ranking. It must evaluate every row of a partition. */
    final class RankFunction implements OrderedFunction {
        private final Ranking ranking;
        private final RankOrder order;
        private long[] lastRanks = {};

        RankFunction(Ranking ranking, RankOrder order) {
            this.ranking = ranking;
            this.order = order;
        }

        @Override
        public void appendRows(Batch rows, Batch newRows, int[] partitions, int partitionCapacity) {
            lastRanks = LongArrays.ensureCapacity(lastRanks, partitionCapacity);
        }

        @Override
        public int appendResult(
                Batch rows, int partition, IntArrayList partitionRows, int index, ColumnBuilder result) {
            boolean isPeer = index > 0
                    && order.compareTerms(rows, partitionRows.getInt(index - 1), rows, partitionRows.getInt(index))
                            == 0;
            lastRanks[partition] = ranking.computeRank(index, lastRanks[partition], isPeer);
            result.appendLong(lastRanks[partition]);
            return 0;
        }
    }

    /** An aggregate that holds the rows {@code [firstIndexes[p], endIndexes[p])} of each partition p. */
    final class FrameFunction implements OrderedFunction {
        private final RowFrame frame;
        private final RankOrder order;
        private final SlidingAggregate aggregate;
        private int[] firstIndexes = {};
        private int[] endIndexes = {};

        FrameFunction(OrderedCall.Aggregate call, RankOrder order) {
            this.order = order;
            frame = call.frame();
            aggregate = SlidingAggregate.create(call.call());
        }

        @Override
        public void appendRows(Batch rows, Batch newRows, int[] partitions, int partitionCapacity) {
            firstIndexes = IntArrays.ensureCapacity(firstIndexes, partitionCapacity);
            endIndexes = IntArrays.ensureCapacity(endIndexes, partitionCapacity);
            aggregate.appendRows(rows, newRows, partitions, partitionCapacity);
        }

        @Override
        public int appendResult(
                Batch rows, int partition, IntArrayList partitionRows, int index, ColumnBuilder result) {
            for (; endIndexes[partition] < partitionRows.size(); endIndexes[partition]++) {
                int row = partitionRows.getInt(endIndexes[partition]);
                boolean isInFrame = endIndexes[partition] - index <= frame.upper()
                        || (frame.includesPeers()
                                && order.compareTerms(rows, row, rows, partitionRows.getInt(index)) == 0);
                if (!isInFrame) {
                    break;
                }
                aggregate.addRow(partition, row);
            }
            while (firstIndexes[partition] < endIndexes[partition] && firstIndexes[partition] - index < frame.lower()) {
                aggregate.removeRow(partition, partitionRows.getInt(firstIndexes[partition]++));
            }
            return aggregate.appendResult(partition, result);
        }

        @Override
        public long estimateBytes() {
            return aggregate.estimateBytes() + 2L * Integer.BYTES * firstIndexes.length;
        }
    }
}
