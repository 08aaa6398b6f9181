package org.australis.sql.logical;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate function of an expression.
 *
 * @param argument null for COUNT(*)
 * @param order as in {@link AggregateCall}, like {@code fraction}
 */
public record Aggregation(
        AggregateCall.Kind kind,
        @Nullable Expression argument,
        boolean distinct,
        DataType type,
        List<Relation.Ordering> order,
        @Nullable Double fraction) {
    public Aggregation(
            AggregateCall.Kind kind,
            @Nullable Expression argument,
            boolean distinct,
            DataType type,
            List<Relation.Ordering> order) {
        this(kind, argument, distinct, type, order, null);
    }

    public Aggregation mapArgument(UnaryOperator<Expression> mapper) {
        return argument == null
                ? this
                : new Aggregation(
                        kind,
                        mapper.apply(argument),
                        distinct,
                        type,
                        Lists.map(order, term -> term.mapValue(mapper)),
                        fraction);
    }

    public static List<Expression> listArguments(List<Aggregation> aggregations) {
        List<Expression> arguments = new ArrayList<>();
        for (Aggregation aggregation : aggregations) {
            if (aggregation.argument != null) {
                arguments.add(aggregation.argument);
            }
            aggregation.order.forEach(term -> arguments.add(term.value()));
        }
        return arguments;
    }
}
