package org.australis.sql.logical;

import java.util.List;
import java.util.function.UnaryOperator;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Ranking;
import org.australis.engine.plan.RowFrame;

/** One function of {@link Relation.OrderedOver}. */
public sealed interface WindowFunction {
    /** ROW_NUMBER, RANK or DENSE_RANK. */
    record Rank(Ranking ranking) implements WindowFunction {}

    /** LEAD, or LAG if {@code offset} is negative. The two expressions have one type. */
    record Offset(Expression value, Expression defaultValue, int offset) implements WindowFunction {}

    /** An aggregate over a frame of rows. */
    record Aggregate(Aggregation aggregation, RowFrame frame) implements WindowFunction {}

    default DataType getType() {
        return switch (this) {
            case Rank _ -> DataType.BIGINT;
            case Offset offset -> offset.value().type().withNullable(true);
            case Aggregate aggregate -> aggregate.aggregation().type();
        };
    }

    /** Returns whether the result depends only on the current row and a bounded number of preceding rows. */
    default boolean readsBoundedHistory() {
        return switch (this) {
            case Rank _ -> false;
            case Offset offset -> offset.offset() <= 0;
            case Aggregate(Aggregation _, RowFrame frame) -> frame.lower() != -RowFrame.UNBOUNDED && frame.upper() <= 0;
        };
    }

    default List<Expression> listOperands() {
        return switch (this) {
            case Rank _ -> List.of();
            case Offset offset -> List.of(offset.value(), offset.defaultValue());
            case Aggregate aggregate -> Aggregation.listArguments(List.of(aggregate.aggregation()));
        };
    }

    default WindowFunction mapOperands(UnaryOperator<Expression> mapper) {
        return switch (this) {
            case Rank rank -> rank;
            case Offset offset ->
                new Offset(mapper.apply(offset.value()), mapper.apply(offset.defaultValue()), offset.offset());
            case Aggregate aggregate -> new Aggregate(aggregate.aggregation().mapArgument(mapper), aggregate.frame());
        };
    }
}
