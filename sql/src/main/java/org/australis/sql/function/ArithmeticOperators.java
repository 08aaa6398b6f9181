package org.australis.sql.function;

import static org.australis.sql.function.FunctionTable.createCall;

import java.math.BigDecimal;
import java.util.List;
import java.util.OptionalLong;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.DataType.Kind;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Types;

/** The arithmetic operators on numbers, timestamps and intervals. Constant intervals are folded, for time analysis. */
final class ArithmeticOperators {
    private static final int MIN_SCALE_OF_ROUNDED_PRODUCT = 18;

    private ArithmeticOperators() {}

    static void registerFunctions(FunctionTable table) {
        table.addFunction(
                "+",
                1,
                2,
                arguments ->
                        arguments.size() == 1 ? getSignedValue(arguments) : bindSum(ScalarFunction.ADD, arguments));
        table.addFunction(
                "-",
                1,
                2,
                arguments ->
                        arguments.size() == 1 ? bindNegation(arguments) : bindSum(ScalarFunction.SUBTRACT, arguments));
        table.addFunction("*", 2, 2, ArithmeticOperators::bindProduct);
        table.addFunction("/", 2, 2, ArithmeticOperators::bindQuotient);
        table.addFunction("%", 2, 2, arguments -> bindNumbers(ScalarFunction.MODULO, arguments));
        table.addAlias("MOD", "%");
        table.addFunction("ABS", 1, 1, arguments -> {
            Expression value = getSignedValue(arguments);
            return createCall(ScalarFunction.ABS, value.type(), List.of(value));
        });
    }

    private static Expression getSignedValue(Arguments arguments) {
        return arguments.hasKind(0, Kind.INTERVAL) ? arguments.get(0) : arguments.getNumber(0);
    }

    private static Expression bindNegation(Arguments arguments) {
        Expression value = getSignedValue(arguments);
        OptionalLong interval = Literals.findInterval(value);
        return interval.isPresent()
                ? foldInterval(BigDecimal.valueOf(interval.getAsLong()).negate())
                : createCall(ScalarFunction.NEGATE, value.type(), List.of(value));
    }

    private static Expression bindSum(ScalarFunction function, Arguments arguments) {
        if (!isTemporal(arguments.get(0)) && !isTemporal(arguments.get(1))) {
            return bindNumbers(function, arguments);
        }
        boolean isAddition = function == ScalarFunction.ADD;
        if (arguments.hasKind(0, Kind.INTERVAL) && arguments.hasKind(1, Kind.INTERVAL)) {
            OptionalLong left = Literals.findInterval(arguments.get(0));
            OptionalLong right = Literals.findInterval(arguments.get(1));
            if (left.isPresent() && right.isPresent()) {
                BigDecimal addend = BigDecimal.valueOf(right.getAsLong());
                return foldInterval(BigDecimal.valueOf(left.getAsLong()).add(isAddition ? addend : addend.negate()));
            }
            return createCall(function, DataType.INTERVAL, arguments.values());
        }
        if (arguments.hasKind(1, Kind.INTERVAL)) {
            return createCall(function, DataType.TIMESTAMP, List.of(arguments.getTimestamp(0), arguments.get(1)));
        }
        if (isAddition && arguments.hasKind(0, Kind.INTERVAL)) {
            return createCall(function, DataType.TIMESTAMP, List.of(arguments.getTimestamp(1), arguments.get(0)));
        }
        if (isAddition || Types.isNumeric(arguments.get(1).type())) {
            throw arguments.createTypeError();
        }
        return createCall(function, DataType.INTERVAL, arguments.mapAll(arguments::getTimestamp));
    }

    private static Expression bindProduct(Arguments arguments) {
        int intervalIndex = arguments.hasKind(0, Kind.INTERVAL) ? 0 : 1;
        if (!arguments.hasKind(intervalIndex, Kind.INTERVAL)) {
            return bindNumbers(ScalarFunction.MULTIPLY, arguments);
        }
        Expression interval = arguments.get(intervalIndex);
        Expression factor = Types.widenByDigits(arguments.getNumber(1 - intervalIndex));
        OptionalLong length = Literals.findInterval(interval);
        BigDecimal constantFactor = Literals.findExactNumber(factor);
        return length.isPresent() && constantFactor != null
                ? foldInterval(constantFactor.multiply(BigDecimal.valueOf(length.getAsLong())))
                : createCall(ScalarFunction.MULTIPLY, DataType.INTERVAL, List.of(interval, factor));
    }

    private static Expression bindQuotient(Arguments arguments) {
        if (!arguments.hasKind(0, Kind.INTERVAL)) {
            return bindNumbers(ScalarFunction.DIVIDE, arguments);
        }
        return arguments.hasKind(1, Kind.INTERVAL)
                ? createCall(ScalarFunction.DIVIDE, DataType.DOUBLE, arguments.values())
                : createCall(
                        ScalarFunction.DIVIDE,
                        DataType.INTERVAL,
                        List.of(arguments.get(0), Types.widenByDigits(arguments.getNumber(1))));
    }

    private static Expression bindNumbers(ScalarFunction function, Arguments arguments) {
        List<Expression> operands = arguments.mapAll(arguments::getNumber);
        DataType left = operands.get(0).type();
        DataType right = operands.get(1).type();
        DataType type = Types.findCappedCommonType(left, right);
        if (type.kind() == Kind.DECIMAL) {
            type = switch (function) {
                case ADD, SUBTRACT -> Types.createDecimal(Types.countIntegerDigits(type) + 1, type.scale(), type);
                case MULTIPLY -> deriveProductType(left, right);
                case DIVIDE -> type.isArbitraryDecimal() ? type : DataType.DOUBLE;
                default -> type;
            };
        }
        return createCall(
                function, type, type.kind() == Kind.DOUBLE ? arguments.mapAll(arguments::getDouble) : operands);
    }

    /** A product that needs more than 38 digits is rounded, but not to fewer than 18 fractional digits. */
    private static DataType deriveProductType(DataType left, DataType right) {
        int integerDigitCount = Types.countIntegerDigits(left) + Types.countIntegerDigits(right);
        int maxScale = Math.max(DataType.MAX_WIDE_PRECISION - integerDigitCount, MIN_SCALE_OF_ROUNDED_PRODUCT);
        return Types.createDecimal(integerDigitCount, Math.min(left.scale() + right.scale(), maxScale), left, right);
    }

    private static boolean isTemporal(Expression value) {
        return value.type().kind() == Kind.TIMESTAMP || value.type().kind() == Kind.INTERVAL;
    }

    private static Expression foldInterval(BigDecimal nanoseconds) {
        try {
            return Literals.createInterval(nanoseconds.longValueExact());
        } catch (ArithmeticException exception) {
            throw AustralisException.invalid("the interval is not a whole number of nanoseconds below 292 years");
        }
    }
}
