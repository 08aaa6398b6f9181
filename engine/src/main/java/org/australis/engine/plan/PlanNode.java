package org.australis.engine.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** An operator and its inputs. Equal subtrees of one fragment are executed once. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "node")
public sealed interface PlanNode {
    List<Field> WINDOW_FIELDS =
            List.of(new Field("window_start", DataType.TIMESTAMP), new Field("window_end", DataType.TIMESTAMP));

    Field CLUSTER_ID_FIELD = new Field("cluster_id", DataType.BIGINT);

    Field RESULT_TIME_FIELD = new Field("result_time", DataType.TIMESTAMP);

    Schema schema();

    List<PlanNode> inputs();

    default NodeProperties properties() {
        return NodeProperties.describeNode(this);
    }

    /** The rows that arrive at one port of the fragment. */
    record Input(int port, Schema schema) implements PlanNode {
        @Override
        public List<PlanNode> inputs() {
            return List.of();
        }
    }

    /** Keeps the rows for which {@code predicate} is true and computes {@code projections}. Result times are kept. */
    record Calc(PlanNode input, @Nullable Expression predicate, List<Expression> projections, Schema schema)
            implements PlanNode {
        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /** UNION ALL. Result times are kept. */
    record Union(List<PlanNode> inputs) implements PlanNode {
        @Override
        public Schema schema() {
            return inputs.getFirst().schema();
        }
    }

    /**
     * Emits each row once per window that contains it, with the window's bounds appended. Result
     * times are kept.
     *
     * @param omitsEarlyWindows whether windows that begin before the query's start are omitted
     * @param cumulative whether windows start at the multiples of {@code size} and grow by {@code slide} up to that size
     */
    record WindowAssign(
            PlanNode input, int timeColumn, long slide, long size, boolean omitsEarlyWindows, boolean cumulative)
            implements PlanNode {
        public WindowAssign(PlanNode input, int timeColumn, long slide, long size) {
            this(input, timeColumn, slide, size, true, false);
        }

        @Override
        public Schema schema() {
            return input.schema().append(WINDOW_FIELDS);
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /**
     * Appends the bounds of each row's session. {@code window_end} is the last row's time plus {@code gap}, and the
     * result time is {@code window_end + time.maxOffset}.
     */
    record SessionAssign(PlanNode input, TimeColumn time, List<Integer> keys, long gap) implements PlanNode {
        @Override
        public Schema schema() {
            return input.schema().append(WINDOW_FIELDS);
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /**
     * Appends the id and the bounds of each row's cluster. In time order, a row joins every cluster that began less than
     * {@code maxDuration} before it and has a row with equal keys within {@code gap} and {@code tolerance}.
     * {@code window_end} is {@code min(last time + gap, first time + maxDuration)}, and the result time is
     * {@code window_end + time.maxOffset}. Rows more than {@code gap} before the query's start are ignored.
     *
     * @param tolerance has the physical type (LONG or DOUBLE) and the scale of {@code valueColumn}
     */
    record ClusterAssign(
            PlanNode input,
            TimeColumn time,
            List<Integer> keys,
            long gap,
            int valueColumn,
            Expression.Literal tolerance,
            long maxDuration)
            implements PlanNode {
        @Override
        public Schema schema() {
            return input.schema().append(List.of(CLUSTER_ID_FIELD)).append(WINDOW_FIELDS);
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /**
     * Keeps a row unless a row with equal keys was kept less than {@code holdOff} before it. Equal times are ordered by
     * {@code order}, then by column values. The result time is {@code time + time.maxOffset}. Rows before the query's
     * start are ignored.
     */
    record Throttle(PlanNode input, TimeColumn time, List<Integer> keys, List<SortKey> order, long holdOff)
            implements PlanNode {
        @Override
        public Schema schema() {
            return input.schema();
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /**
     * Aggregates tumbling ({@code slide == size}) or hopping windows over panes of {@code gcd(slide, size)}. The output
     * is window_start, window_end, the keys and the aggregates, at result time {@code window_end + delay}; {@code delay}
     * is -1 on a table's time column.
     *
     * <p>PARTIAL emits the pane start, the keys and the state columns at result time {@code pane end + delay}. FINAL
     * reads that layout, so its {@code timeColumn} is 0 and its keys are 1 to n.
     *
     * @param omitsEarlyWindows whether windows that begin before the query's start are omitted
     * @param cumulative as in {@link WindowAssign}
     */
    record WindowAggregate(
            PlanNode input,
            Phase phase,
            int timeColumn,
            long slide,
            long size,
            long delay,
            List<Integer> keys,
            List<AggregateCall> calls,
            boolean omitsEarlyWindows,
            boolean cumulative)
            implements PlanNode {
        public WindowAggregate(
                PlanNode input,
                Phase phase,
                int timeColumn,
                long slide,
                long size,
                long delay,
                List<Integer> keys,
                List<AggregateCall> calls) {
            this(input, phase, timeColumn, slide, size, delay, keys, calls, true, false);
        }

        /** The part of the aggregation that this node does. */
        public enum Phase {
            SINGLE,
            PARTIAL,
            FINAL
        }

        @Override
        public Schema schema() {
            List<Field> keyFields = input.schema().select(keys).fields();
            if (phase == Phase.PARTIAL) {
                return Schema.of(new Field("pane_start", DataType.TIMESTAMP))
                        .append(keyFields)
                        .append(PartialAggregateLayout.listStateFields(calls));
            }
            return new Schema(WINDOW_FIELDS)
                    .append(keyFields)
                    .append(calls.stream().map(AggregateCall::result).toList());
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /**
     * Groups by keys that include the column {@code time}. The output is the keys and the aggregates, at result time
     * {@code time + time.maxOffset}.
     */
    record GroupAggregate(PlanNode input, TimeColumn time, List<Integer> keys, List<AggregateCall> calls)
            implements PlanNode {
        @Override
        public Schema schema() {
            return input.schema()
                    .select(keys)
                    .append(calls.stream().map(AggregateCall::result).toList());
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /**
     * Keeps the rows up to rank {@code limit} of each partition, whose keys include the column {@code time}. The result
     * time is {@code time + time.maxOffset}.
     *
     * @param emitRank whether to append the rank; false for the partial top-N of a scan
     */
    record TopN(
            PlanNode input,
            TimeColumn time,
            List<Integer> keys,
            List<SortKey> order,
            int limit,
            boolean emitRank,
            Ranking ranking)
            implements PlanNode {
        public TopN(
                PlanNode input, TimeColumn time, List<Integer> keys, List<SortKey> order, int limit, boolean emitRank) {
            this(input, time, keys, order, limit, emitRank, Ranking.ROW_NUMBER);
        }

        @Override
        public Schema schema() {
            return emitRank ? input.schema().append(List.of(ranking.createField())) : input.schema();
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /**
     * Appends aggregates over {@code RANGE BETWEEN preceding PRECEDING AND CURRENT ROW}, ordered by {@code time}. The
     * result time is {@code time + time.maxOffset}.
     */
    record Over(PlanNode input, TimeColumn time, List<Integer> keys, long preceding, List<AggregateCall> calls)
            implements PlanNode {
        @Override
        public Schema schema() {
            return input.schema()
                    .append(calls.stream().map(AggregateCall::result).toList());
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /**
     * Appends functions of each row's index in its partition, which is sorted by {@code time}, {@code order} and then
     * column values. The result time is {@code time + time.maxOffset}.
     */
    record OrderedOver(
            PlanNode input, TimeColumn time, List<Integer> keys, List<SortKey> order, List<OrderedCall> calls)
            implements PlanNode {
        /**
         * Returns whether all rows of a partition are emitted together. Otherwise a partition never ends, the calls read
         * only a bounded number of preceding rows, and rows before the query's start are ignored.
         */
        public boolean hasTimeKey() {
            return keys.contains(time.index());
        }

        @Override
        public Schema schema() {
            return input.schema().append(calls.stream().map(OrderedCall::result).toList());
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /**
     * Appends aggregates over all preceding rows of each partition, which is sorted as for {@link OrderedOver}. A partition restarts after
     * a gap in {@code time} of more than {@code stateTtl}. The result time is {@code time + time.maxOffset}. Rows before the query's start are ignored.
     *
     * @param order begins with {@code time}, ascending
     * @param frame begins UNBOUNDED PRECEDING, and ends at the current row, at its last peer or one row before it
     */
    record RunningOver(
            PlanNode input,
            TimeColumn time,
            List<Integer> keys,
            List<SortKey> order,
            RowFrame frame,
            List<AggregateCall> calls,
            long stateTtl)
            implements PlanNode {
        @Override
        public Schema schema() {
            return input.schema()
                    .append(calls.stream().map(AggregateCall::result).toList());
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /**
     * Emits one row for each key and result time that has input: the keys, the aggregates of all input through that time, and that time.
     * A key restarts after a gap of more than {@code stateTtl}. Rows with a result time before the query's start are ignored.
     */
    record RunningAggregate(PlanNode input, List<Integer> keys, List<AggregateCall> calls, long stateTtl)
            implements PlanNode {
        @Override
        public Schema schema() {
            return input.schema()
                    .select(keys)
                    .append(calls.stream().map(AggregateCall::result).toList())
                    .append(List.of(RESULT_TIME_FIELD));
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /**
     * At each result time, emits the ranks up to {@code limit} whose row the input of that time has changed: the row, its ROW_NUMBER and that
     * time. Rows with a result time before the query's start are ignored.
     *
     * @param stateTtl if it is finite, a partition restarts after a longer gap, and each time with input emits all of its ranks
     */
    record RunningTopN(PlanNode input, List<Integer> keys, List<SortKey> order, int limit, long stateTtl)
            implements PlanNode {
        @Override
        public Schema schema() {
            return input.schema().append(List.of(Ranking.ROW_NUMBER.createField(), RESULT_TIME_FIELD));
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /** Passes on the upsert log of a materialized view, and remembers the last result time of each key for {@code stateTtl}. It ends the last stage. */
    record UpdateIndex(PlanNode input, List<Integer> keys, long stateTtl) implements PlanNode {
        @Override
        public Schema schema() {
            return input.schema();
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /** Keeps the rows whose result time is not before the query's start, and appends that time. Result times are kept. */
    record StartFilter(PlanNode input) implements PlanNode {
        @Override
        public Schema schema() {
            return input.schema().append(List.of(RESULT_TIME_FIELD));
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }

    /**
     * Joins rows with equal non-null keys, {@code lower <= rightTime - leftTime <= upper} and a true {@code condition}.
     * The key lists may be empty. A pair's result time is the later of its rows' result times; a SEMI row has that of its
     * earliest pair. An unmatched row's is {@code max(its own, leftTime + upper + rightTime.maxOffset)}.
     *
     * @param upper {@code Timestamps.END}, with {@code lower} as its negation, for an unbounded INNER join of two {@link StartFilter}s on their times
     * @param limit for INNER and LEFT only. With it, every result time is {@code leftTime + computeProbeDelay()}.
     */
    record IntervalJoin(
            PlanNode left,
            PlanNode right,
            JoinType type,
            List<Integer> leftKeys,
            List<Integer> rightKeys,
            TimeColumn leftTime,
            TimeColumn rightTime,
            long lower,
            long upper,
            @Nullable Expression condition,
            @Nullable PairLimit limit)
            implements PlanNode {
        public IntervalJoin(
                PlanNode left,
                PlanNode right,
                JoinType type,
                List<Integer> leftKeys,
                List<Integer> rightKeys,
                TimeColumn leftTime,
                TimeColumn rightTime,
                long lower,
                long upper,
                @Nullable Expression condition) {
            this(left, right, type, leftKeys, rightKeys, leftTime, rightTime, lower, upper, condition, null);
        }

        /** Returns how long after its time a left row and all of its partners have arrived. */
        public long computeProbeDelay() {
            return Math.max(leftTime.maxOffset(), Timestamps.add(upper, rightTime.maxOffset()));
        }

        @Override
        public Schema schema() {
            return type.deriveSchema(left.schema(), right.schema());
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(left, right);
        }
    }

    /**
     * Joins each left row to the version of each primary key that is current at {@code leftTime}: the last right row, by
     * time and then by column values, whose time is not later. The result time is {@code leftTime + computeProbeDelay()}.
     *
     * @param right all rows of a table, also those before the query's start
     * @param rightKeys the columns that must equal {@code leftKeys}; they need not belong to {@code primaryKey}
     */
    record TemporalJoin(
            PlanNode left,
            PlanNode right,
            JoinType type,
            List<Integer> leftKeys,
            List<Integer> rightKeys,
            TimeColumn leftTime,
            int rightTimeColumn,
            List<Integer> primaryKey,
            @Nullable Expression condition,
            @Nullable PairLimit limit)
            implements PlanNode {
        /** Returns how long after its time a left row and all of its versions have arrived. */
        public long computeProbeDelay() {
            return Math.max(leftTime.maxOffset(), 0);
        }

        @Override
        public Schema schema() {
            return type.deriveSchema(left.schema(), right.schema());
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(left, right);
        }
    }

    /**
     * Joins each row to the rows of a reference table, which is the right side. Result times are kept.
     *
     * @param tableSchema the table's columns, optionally followed by {@link #MATCH_FIELD}
     */
    record ReferenceJoin(
            PlanNode input,
            String table,
            Schema tableSchema,
            JoinType type,
            List<Integer> keys,
            List<Integer> tableKeys,
            @Nullable Expression condition,
            @Nullable PairLimit limit)
            implements PlanNode {
        /** A column that is TRUE in every row of the table, and so is NULL only for an unmatched input row. */
        public static final Field MATCH_FIELD = new Field("matched", DataType.BOOLEAN);

        public ReferenceJoin(
                PlanNode input,
                String table,
                Schema tableSchema,
                JoinType type,
                List<Integer> keys,
                List<Integer> tableKeys,
                @Nullable Expression condition) {
            this(input, table, tableSchema, type, keys, tableKeys, condition, null);
        }

        @Override
        public Schema schema() {
            return type.deriveSchema(input.schema(), tableSchema);
        }

        @Override
        public List<PlanNode> inputs() {
            return List.of(input);
        }
    }
}
