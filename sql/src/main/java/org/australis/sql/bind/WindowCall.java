package org.australis.sql.bind;

import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Relation.Frame;
import org.australis.sql.logical.Relation.Ordering;
import org.australis.sql.logical.WindowFunction;

/** A bound OVER call. */
sealed interface WindowCall {
    /** An aggregate over a time range or a whole partition. */
    record RangeCall(Frame frame, Aggregation aggregation) implements WindowCall {}

    /** A function that depends on the order of the rows. */
    record SortedCall(SortedWindow window, WindowFunction function) implements WindowCall {}

    /** A partitioning and an order. Its calls share one operator, so they break ties alike. */
    record SortedWindow(List<Expression> keys, List<Ordering> order) {}

    default DataType getType() {
        return switch (this) {
            case RangeCall call -> call.aggregation().type();
            case SortedCall call -> call.function().getType();
        };
    }
}
