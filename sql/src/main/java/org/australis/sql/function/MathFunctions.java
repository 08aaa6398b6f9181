package org.australis.sql.function;

import static org.australis.sql.function.FunctionTable.bindCall;
import static org.australis.sql.function.FunctionTable.createCall;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Types;

/** Mathematical functions. */
final class MathFunctions {
    private static final List<ScalarFunction> UNARY_FUNCTIONS = List.of(
            ScalarFunction.SQRT,
            ScalarFunction.EXP,
            ScalarFunction.LN,
            ScalarFunction.LOG10,
            ScalarFunction.LOG2,
            ScalarFunction.CBRT,
            ScalarFunction.SINH,
            ScalarFunction.COSH,
            ScalarFunction.TANH,
            ScalarFunction.SIN,
            ScalarFunction.COS,
            ScalarFunction.TAN,
            ScalarFunction.ASIN,
            ScalarFunction.ACOS,
            ScalarFunction.ATAN,
            ScalarFunction.DEGREES,
            ScalarFunction.RADIANS);

    private MathFunctions() {}

    static void registerFunctions(FunctionTable table) {
        UNARY_FUNCTIONS.forEach(function -> addDoubleFunction(table, function, 1));
        addDoubleFunction(table, ScalarFunction.POWER, 2);
        addDoubleFunction(table, ScalarFunction.ATAN2, 2);
        table.addFunction("LOG", 1, 2, arguments -> {
            Expression logarithm = bindCall("LN", arguments.getDouble(arguments.size() - 1));
            return arguments.size() == 1 ? logarithm : bindCall("/", logarithm, bindCall("LN", arguments.getDouble(0)));
        });
        table.addFunction(
                "COT",
                1,
                1,
                arguments -> bindCall("/", Literals.createDouble(1), bindCall("TAN", arguments.getDouble(0))));
        table.addFunction(
                "ISNAN", 1, 1, arguments -> bindCall("=", arguments.getDouble(0), Literals.createDouble(Double.NaN)));
        table.addFunction("E", 0, 0, _ -> Literals.createDouble(Math.E));
        table.addAlias("POW", "POWER");
        table.addFunction("PI", 0, 0, _ -> Literals.createDouble(Math.PI));
        table.addFunction("SIGN", 1, 1, arguments -> {
            Expression value = arguments.getNumber(0);
            return createCall(ScalarFunction.SIGN, widenForCarry(value.type(), 0), List.of(value));
        });
        for (ScalarFunction function : List.of(ScalarFunction.FLOOR, ScalarFunction.CEIL)) {
            table.addFunction(function.name(), 1, 2, arguments -> bindFloorOrCeiling(function, arguments));
        }
        for (ScalarFunction function : List.of(ScalarFunction.ROUND, ScalarFunction.TRUNCATE)) {
            table.addFunction(function.name(), 1, 2, arguments -> {
                DataType type = arguments.getNumber(0).type();
                return createCall(
                        function,
                        widenForCarry(type, arguments.size() == 1 ? 0 : type.scale()),
                        arguments.size() == 1
                                ? List.of(arguments.getNumber(0))
                                : List.of(Types.widenByDigits(arguments.getNumber(0)), arguments.getInteger(1)));
            });
        }
        table.addAlias("TRUNC", "TRUNCATE");
        for (ScalarFunction function : List.of(
                ScalarFunction.BITAND,
                ScalarFunction.BITOR,
                ScalarFunction.BITXOR,
                ScalarFunction.SHIFTLEFT,
                ScalarFunction.SHIFTRIGHT)) {
            table.addSignature(function, DataType.BIGINT, List.of(DataType.BIGINT, DataType.BIGINT));
        }
        table.addAlias("&", "BITAND");
        table.addFunction(
                "BITNOT",
                1,
                1,
                arguments ->
                        bindCall("BITXOR", arguments.getInteger(0), Literals.createNumber(BigDecimal.valueOf(-1))));
    }

    private static void addDoubleFunction(FunctionTable table, ScalarFunction function, int argumentCount) {
        table.addSignature(function, DataType.DOUBLE, Collections.nCopies(argumentCount, DataType.DOUBLE));
    }

    private static Expression bindFloorOrCeiling(ScalarFunction function, Arguments arguments) {
        if (arguments.size() == 2) {
            return TimeFunctions.roundTimestamp(function, arguments);
        }
        Expression value = arguments.getNumber(0);
        return createCall(function, widenForCarry(value.type(), 0), List.of(value));
    }

    /** Rounding a DECIMAL can add a digit before the decimal point. */
    private static DataType widenForCarry(DataType type, int scale) {
        if (type.kind() != DataType.Kind.DECIMAL) {
            return type;
        }
        return Types.createDecimal(Types.countIntegerDigits(type) + 1, scale, type);
    }
}
