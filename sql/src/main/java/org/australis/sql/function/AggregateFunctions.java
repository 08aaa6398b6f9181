package org.australis.sql.function;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Types;
import org.australis.sql.syntax.TypeParser;
import org.jspecify.annotations.Nullable;

/** The aggregate functions and their result types. */
public final class AggregateFunctions {
    private AggregateFunctions() {}

    public static boolean isAggregate(String name) {
        return Arrays.stream(AggregateCall.Kind.values())
                .anyMatch(kind -> kind.name().equals(name));
    }

    /**
     * Checks the argument of an aggregate.
     *
     * @param argument null for COUNT(*)
     * @param filter the condition of a FILTER clause, or null
     */
    public static Aggregation bindAggregation(
            String name, @Nullable Expression argument, boolean distinct, @Nullable Expression filter) {
        AggregateCall.Kind kind = AggregateCall.Kind.valueOf(name);
        if (argument == null && (kind != AggregateCall.Kind.COUNT || distinct)) {
            throw AustralisException.invalid(
                    name + (distinct ? "(DISTINCT *)" : "(*)") + " is not valid; name a column");
        }
        DataType type = argument == null ? DataType.BIGINT : deriveType(kind, argument.type());
        Expression value = filter == null
                ? argument
                : FunctionTable.bindCall(
                        "CASE", List.of(filter, Objects.requireNonNullElse(argument, Literals.TRUE), Literals.NULL));
        boolean ignoresDuplicates = kind == AggregateCall.Kind.MIN || kind == AggregateCall.Kind.MAX;
        return new Aggregation(kind, value, distinct && !ignoresDuplicates, type);
    }

    private static DataType deriveType(AggregateCall.Kind kind, DataType argument) {
        if (kind == AggregateCall.Kind.COUNT) {
            return DataType.BIGINT;
        }
        DataType type;
        if (kind == AggregateCall.Kind.MIN
                || kind == AggregateCall.Kind.MAX
                || argument.kind() == DataType.Kind.INTERVAL) {
            type = argument;
        } else if (!Types.isNumeric(argument)) {
            throw AustralisException.invalid(
                    "the argument of " + kind + " must be a number or an interval, but is " + argument);
        } else if (kind == AggregateCall.Kind.AVG || !Types.isExact(argument)) {
            type = DataType.DOUBLE;
        } else if (Types.isInteger(argument)) {
            type = DataType.BIGINT;
        } else {
            type = new DataType(DataType.Kind.DECIMAL, TypeParser.MAX_DECIMAL_PRECISION, argument.scale(), true);
        }
        return type.withNullable(true);
    }
}
