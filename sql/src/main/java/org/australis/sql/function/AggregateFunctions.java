package org.australis.sql.function;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation.Ordering;
import org.australis.sql.logical.Types;

/** The aggregate functions and their result types. */
public final class AggregateFunctions {
    private static final Map<String, AggregateCall.Kind> ALIASES = Map.of(
            "STDDEV",
            AggregateCall.Kind.STDDEV_SAMP,
            "VARIANCE",
            AggregateCall.Kind.VAR_SAMP,
            "MAX_BY",
            AggregateCall.Kind.ARG_MAX,
            "MIN_BY",
            AggregateCall.Kind.ARG_MIN,
            "MEDIAN",
            AggregateCall.Kind.PERCENTILE_CONT,
            "PERCENTILE",
            AggregateCall.Kind.PERCENTILE_CONT,
            "QUANTILE_CONT",
            AggregateCall.Kind.PERCENTILE_CONT,
            "QUANTILE_DISC",
            AggregateCall.Kind.PERCENTILE_DISC);

    /**
     * The parts of an aggregate call.
     *
     * @param arguments empty for COUNT(*)
     * @param filter the condition of a FILTER clause, or TRUE
     */
    public record Call(
            String name, List<Expression> arguments, boolean distinct, List<Ordering> order, Expression filter) {}

    private AggregateFunctions() {}

    public static boolean isAggregate(String name) {
        return ALIASES.containsKey(name)
                || Arrays.stream(AggregateCall.Kind.values())
                        .anyMatch(kind -> kind.name().equals(name));
    }

    public static int getArgumentCount(String name) {
        return switch (getKind(name)) {
            case ARG_MIN, ARG_MAX, COVAR_POP, COVAR_SAMP, CORR, REGR_SLOPE, REGR_INTERCEPT, REGR_R2 -> 2;
            case PERCENTILE_CONT, PERCENTILE_DISC -> name.equals("MEDIAN") ? 1 : 2;
            default -> 1;
        };
    }

    /** Checks the argument types of an aggregate. */
    public static Aggregation bindAggregation(Call call) {
        AggregateCall.Kind kind = getKind(call.name());
        if (call.arguments().isEmpty()) {
            if (kind != AggregateCall.Kind.COUNT || call.distinct()) {
                throw AustralisException.invalid(
                        call.name() + (call.distinct() ? "(DISTINCT *)" : "(*)") + " is not valid; name a column");
            }
            Expression marker = call.filter().equals(Literals.TRUE) ? null : applyFilter(call, Literals.TRUE);
            return new Aggregation(kind, marker, false, DataType.BIGINT, List.of());
        }
        Expression argument = call.arguments().getFirst();
        Expression lastArgument = kind == AggregateCall.Kind.COUNT
                ? argument
                : Types.requireScalar(call.arguments().getLast(), call.name());
        DataType type = deriveType(kind, argument.type());
        return switch (kind) {
            case COUNT, SUM, AVG ->
                new Aggregation(kind, applyFilter(call, argument), call.distinct(), type, List.of());
            case MIN, MAX -> new Aggregation(kind, applyFilter(call, argument), false, type, List.of());
            case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP ->
                new Aggregation(
                        kind,
                        applyFilter(call, Types.castValue(argument, DataType.DOUBLE)),
                        call.distinct(),
                        type,
                        List.of());
            case ARG_MIN, ARG_MAX ->
                new Aggregation(
                        kind,
                        applyFilter(call, argument),
                        false,
                        type,
                        List.of(new Ordering(lastArgument, kind == AggregateCall.Kind.ARG_MAX, false)));
            case ARRAY_AGG -> bindArray(call, argument, type);
            case PERCENTILE_CONT, PERCENTILE_DISC ->
                new Aggregation(
                        kind,
                        applyFilter(call, convertSample(call, argument)),
                        false,
                        type,
                        List.of(),
                        bindFraction(call));
            case COVAR_POP, COVAR_SAMP, CORR, REGR_SLOPE, REGR_INTERCEPT, REGR_R2 ->
                new Aggregation(
                        kind,
                        applyFilter(call, convertSample(call, argument)),
                        false,
                        type,
                        List.of(new Ordering(convertSample(call, lastArgument), false, false)));
        };
    }

    private static Expression convertSample(Call call, Expression value) {
        if (call.distinct()) {
            throw AustralisException.invalid(
                    call.name() + " does not take DISTINCT; use SELECT DISTINCT in a subquery");
        }
        if (!Types.isNumeric(value.type())) {
            throw AustralisException.invalid("the arguments of " + call.name() + " must be numbers, but one is "
                    + value.type() + "; add a CAST, or TO_MJD for a timestamp");
        }
        return Types.castValue(value, DataType.DOUBLE);
    }

    private static double bindFraction(Call call) {
        if (call.arguments().size() == 1) {
            return 0.5;
        }
        Expression argument = call.arguments().getLast();
        String text = Types.isNumeric(argument.type()) && Expressions.referencesOnly(argument, _ -> false)
                ? Literals.evaluateConstant(Types.castValue(argument, DataType.DOUBLE))
                        .value()
                : null;
        double fraction = text == null ? Double.NaN : Double.parseDouble(text);
        if (!(fraction >= 0 && fraction <= 1)) {
            throw AustralisException.invalid(
                    "the fraction of " + call.name() + " must be a constant number from 0 to 1");
        }
        return fraction;
    }

    /** An array keeps NULL elements, so the filter is the first term of the order, whose NULLs the engine ignores. */
    private static Aggregation bindArray(Call call, Expression argument, DataType type) {
        if (call.distinct()
                && call.order().stream().anyMatch(term -> !term.value().equals(argument))) {
            throw AustralisException.invalid(
                    "ARRAY_AGG(DISTINCT x) can be ordered only by x; remove DISTINCT or the other terms");
        }
        // Adding zero turns -0.0 into 0.0.
        Expression element = call.distinct() && argument.type().physicalType() == PhysicalType.DOUBLE
                ? FunctionTable.bindCall("+", argument, Literals.createNumber(BigDecimal.ZERO))
                : argument;
        Ordering filter = new Ordering(applyFilter(call, Literals.TRUE), false, false);
        return new Aggregation(
                AggregateCall.Kind.ARRAY_AGG,
                element,
                call.distinct(),
                type,
                Lists.concatenate(List.of(filter), call.order()));
    }

    private static Expression applyFilter(Call call, Expression value) {
        return call.filter().equals(Literals.TRUE)
                ? value
                : FunctionTable.bindCall("CASE", call.filter(), value, Literals.NULL);
    }

    private static DataType deriveType(AggregateCall.Kind kind, DataType argument) {
        return switch (kind) {
            case COUNT -> DataType.BIGINT;
            case MIN, MAX, ARG_MIN, ARG_MAX -> argument.withNullable(true);
            case ARRAY_AGG -> DataType.createArray(argument).withNullable(true);
            case SUM, AVG -> deriveSumType(kind, argument);
            case PERCENTILE_CONT, PERCENTILE_DISC, COVAR_POP, COVAR_SAMP, CORR, REGR_SLOPE, REGR_INTERCEPT, REGR_R2 ->
                DataType.DOUBLE.withNullable(true);
            case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> {
                if (!Types.isNumeric(argument)) {
                    throw AustralisException.invalid(
                            "the argument of " + kind + " must be a number, but is " + argument + "; add a CAST");
                }
                yield DataType.DOUBLE.withNullable(true);
            }
        };
    }

    private static DataType deriveSumType(AggregateCall.Kind kind, DataType argument) {
        DataType type;
        if (argument.kind() == DataType.Kind.INTERVAL) {
            type = argument;
        } else if (!Types.isNumeric(argument)) {
            throw AustralisException.invalid(
                    "the argument of " + kind + " must be a number or an interval, but is " + argument);
        } else if (kind == AggregateCall.Kind.AVG || !Types.isExact(argument)) {
            type = DataType.DOUBLE;
        } else if (Types.isInteger(argument)) {
            type = DataType.BIGINT;
        } else {
            type = Types.createDecimal(DataType.MAX_WIDE_PRECISION, argument.scale(), argument);
        }
        return type.withNullable(true);
    }

    private static AggregateCall.Kind getKind(String name) {
        return Objects.requireNonNullElseGet(ALIASES.get(name), () -> AggregateCall.Kind.valueOf(name));
    }
}
