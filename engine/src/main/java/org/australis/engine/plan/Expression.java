package org.australis.engine.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.schema.DataType;
import org.jspecify.annotations.Nullable;

/** A scalar expression over the columns of one row. A failed evaluation yields NULL and is counted. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "node")
public sealed interface Expression {
    DataType type();

    /** Returns the index of each column reference in this expression. */
    default IntStream streamColumns() {
        return switch (this) {
            case ColumnReference reference -> IntStream.of(reference.index());
            case Call call -> call.arguments().stream().flatMapToInt(Expression::streamColumns);
            case Literal _ -> IntStream.empty();
        };
    }

    /** An input column. In a join condition, the right input's columns follow the left input's. */
    record ColumnReference(int index, DataType type) implements Expression {}

    /**
     * A constant.
     *
     * @param value null for NULL; the text of a VARCHAR; {@code Double.toString} of a DOUBLE; otherwise the physical
     *     integer in decimal
     */
    record Literal(@Nullable String value, DataType type) implements Expression {}

    /** A function call. The planner inserts casts, so operands that are compared or combined have one kind. */
    record Call(ScalarFunction function, List<Expression> arguments, DataType type) implements Expression {}
}
