package org.australis.sql.logical;

import java.util.List;
import java.util.function.UnaryOperator;
import org.australis.core.schema.TableDefinition;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PairLimit;
import org.australis.engine.plan.PlanNode;
import org.australis.sql.syntax.Position;
import org.jspecify.annotations.Nullable;

/** A relational operator and its inputs. Expressions refer to input columns by index. Durations are nanoseconds. */
public sealed interface Relation {
    int getColumnCount();

    /** An operator whose output has the columns of its input, and then its own. */
    sealed interface Extension extends Relation {
        Relation input();
    }

    /** A stream table or a reference table. */
    record Table(TableDefinition definition) implements Relation {
        @Override
        public int getColumnCount() {
            return definition.schema().size();
        }
    }

    /** A filter and a projection. */
    record Calc(Relation input, Selection selection) implements Relation {
        @Override
        public int getColumnCount() {
            return selection.projections().size();
        }
    }

    /**
     * Computes all columns of its input, also the unused ones. Ties break by the computed columns, so every copy of the
     * input in a plan then has the same rows.
     */
    record Unpruned(Relation input, List<Expression> columns) implements Relation {
        /** Wraps a relation that is planned more than once, unless it treats each row of a table independently. */
        public static Relation wrapInput(Relation input, List<Expression> columns) {
            return isRowWise(input) ? input : new Unpruned(input, columns);
        }

        @Override
        public int getColumnCount() {
            return columns.size();
        }

        private static boolean isRowWise(Relation relation) {
            return switch (relation) {
                case Calc calc -> isRowWise(calc.input());
                case Window window -> isRowWise(window.input());
                default -> relation instanceof Table;
            };
        }
    }

    /** One row without columns: the input of a SELECT without FROM. Only a one-shot SELECT has it. */
    record SingleRow() implements Relation {
        @Override
        public int getColumnCount() {
            return 0;
        }
    }

    /** ORDER BY, OFFSET and LIMIT. {@code limit} is {@code Long.MAX_VALUE} if there is none. Only a one-shot SELECT has it. */
    record Sort(Relation input, List<Ordering> order, long offset, long limit) implements Extension {
        @Override
        public int getColumnCount() {
            return input.getColumnCount();
        }
    }

    /** UNION ALL of inputs with equal column types. */
    record Union(List<Relation> inputs) implements Relation {
        @Override
        public int getColumnCount() {
            return inputs.getFirst().getColumnCount();
        }
    }

    /** TUMBLE, HOP or CUMULATE, whose step is {@code slide}. It appends window_start and window_end. */
    record Window(Relation input, Expression time, long slide, long size, boolean cumulative, Position position)
            implements Extension {
        @Override
        public int getColumnCount() {
            return input.getColumnCount() + PlanNode.WINDOW_FIELDS.size();
        }
    }

    /** SESSION. It appends window_start and window_end. */
    record Session(Relation input, Expression time, List<Expression> keys, long gap, Position position)
            implements Extension {
        @Override
        public int getColumnCount() {
            return input.getColumnCount() + PlanNode.WINDOW_FIELDS.size();
        }
    }

    /** CLUSTER. It appends cluster_id, window_start and window_end. */
    record Cluster(
            Relation input,
            Expression time,
            List<Expression> keys,
            long gap,
            Expression value,
            Expression.Literal tolerance,
            long maxDuration,
            Position position)
            implements Extension {
        @Override
        public int getColumnCount() {
            return input.getColumnCount() + 1 + PlanNode.WINDOW_FIELDS.size();
        }
    }

    /** THROTTLE. {@code order} ranks the rows that have equal times. */
    record Throttle(
            Relation input,
            Expression time,
            List<Expression> keys,
            List<Ordering> order,
            long holdOff,
            Position position)
            implements Extension {
        @Override
        public int getColumnCount() {
            return input.getColumnCount();
        }
    }

    /**
     * GROUP BY or DISTINCT. The output is the keys, then the aggregates.
     *
     * @param emitsOpenGroups whether a group that input beyond the frontier could still change has a row. Only a one-shot SELECT has such groups.
     */
    record Aggregate(
            Relation input,
            List<Expression> keys,
            List<Aggregation> aggregations,
            boolean emitsOpenGroups,
            Position position)
            implements Relation {
        @Override
        public int getColumnCount() {
            return keys.size() + aggregations.size();
        }
    }

    /** Appends aggregates over one frame. */
    record Over(Relation input, Frame frame, List<Aggregation> aggregations, Position position) implements Extension {
        @Override
        public int getColumnCount() {
            return input.getColumnCount() + aggregations.size();
        }
    }

    /** Appends the window functions that depend on one order of each partition. */
    record OrderedOver(
            Relation input,
            List<Expression> keys,
            List<Ordering> order,
            List<WindowFunction> functions,
            Position position)
            implements Extension {
        @Override
        public int getColumnCount() {
            return input.getColumnCount() + functions.size();
        }
    }

    /**
     * The versions of a table that are current at {@code time}. It is only ever the right input of a join.
     *
     * @param time an expression over the left input of that join
     */
    record Snapshot(TableDefinition definition, Expression time, Position position) implements Relation {
        @Override
        public int getColumnCount() {
            return definition.schema().size();
        }
    }

    /** A join. In {@code conjuncts} and {@code limit}, the right input's columns follow the left input's. */
    record Join(
            Relation left,
            Relation right,
            JoinType type,
            List<Expression> conjuncts,
            @Nullable PairLimit limit,
            Position position)
            implements Relation {
        public Join(Relation left, Relation right, JoinType type, List<Expression> conjuncts, Position position) {
            this(left, right, type, conjuncts, null, position);
        }

        public List<Expression> listOrderValues() {
            return limit == null ? List.of() : Lists.map(limit.order(), PairLimit.Term::value);
        }

        /** Returns the limit with {@code mapper} applied to its terms. */
        public @Nullable PairLimit mapLimit(UnaryOperator<Expression> mapper) {
            return limit == null
                    ? null
                    : new PairLimit(
                            Lists.map(
                                    limit.order(),
                                    term -> new PairLimit.Term(
                                            mapper.apply(term.value()), term.descending(), term.nullsFirst())),
                            limit.count());
        }

        /** Restates an expression over the columns of both inputs for the result of {@link #swapInputs}. */
        public Expression swapColumns(Expression expression) {
            int leftCount = left.getColumnCount();
            int rightCount = right.getColumnCount();
            return Expressions.mapColumnIndexes(
                    expression, index -> index < leftCount ? index + rightCount : index - leftCount);
        }

        /** Returns a join of the exchanged inputs with the same condition and no limit. */
        public Join swapInputs(JoinType newType) {
            return new Join(
                    /* left= */ right, /* right= */ left, newType, Lists.map(conjuncts, this::swapColumns), position);
        }

        @Override
        public int getColumnCount() {
            boolean returnsRight = type == JoinType.INNER || type == JoinType.LEFT;
            return left.getColumnCount() + (returnsRight ? right.getColumnCount() : 0);
        }
    }

    /**
     * The rows with equal {@code keys} and a {@code time} from {@code preceding} before the current row's up to it.
     *
     * @param time null if the frame is the whole partition
     */
    record Frame(List<Expression> keys, @Nullable Expression time, long preceding) {}

    /** One ORDER BY term. */
    record Ordering(Expression value, boolean descending, boolean nullsFirst) {
        public Ordering mapValue(UnaryOperator<Expression> mapper) {
            return new Ordering(mapper.apply(value), descending, nullsFirst);
        }
    }
}
