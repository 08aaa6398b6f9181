package org.australis.sql.function;

import static org.australis.sql.function.FunctionTable.createCall;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.engine.expression.function.TimestampFormat;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Types;
import org.australis.sql.parse.IntervalParser;

/** Functions of timestamps. All of them are exact to the nanosecond and use UTC. */
final class TimeFunctions {
    private static final List<String> FIELDS_WITH_FUNCTIONS =
            List.of("YEAR", "QUARTER", "MONTH", "WEEK", "DAY", "HOUR", "MINUTE", "SECOND");
    private static final List<String> FIELDS = Lists.concatenate(
            FIELDS_WITH_FUNCTIONS,
            List.of("DOY", "DOW", "ISODOW", "EPOCH", "MILLISECOND", "MICROSECOND", "NANOSECOND"));

    private TimeFunctions() {}

    static void registerFunctions(FunctionTable table) {
        table.addFunction("EXTRACT", 2, 2, arguments -> extractField(arguments.getUnit(0), arguments.getTimestamp(1)));
        for (String field : FIELDS_WITH_FUNCTIONS) {
            table.addFunction(field, 1, 1, arguments -> extractField(field, arguments.getTimestamp(0)));
        }
        table.addFunction("TIMESTAMPADD", 3, 3, arguments -> {
            Expression interval =
                    FunctionTable.bindCall("*", List.of(getUnitInterval(arguments, 0), arguments.getNumber(1)));
            return FunctionTable.bindCall("+", List.of(arguments.getTimestamp(2), interval));
        });
        table.addFunction("TIMESTAMPDIFF", 3, 3, arguments -> {
            Expression difference =
                    FunctionTable.bindCall("-", List.of(arguments.getTimestamp(2), arguments.getTimestamp(1)));
            return createCall(
                    ScalarFunction.DIVIDE, DataType.BIGINT, List.of(difference, getUnitInterval(arguments, 0)));
        });
        table.addFunction("DATE_TRUNC", 2, 2, TimeFunctions::truncateTimestamp);
        table.addAlias("DAYOFMONTH", "DAY");
        table.addFunction("DAYOFYEAR", 1, 1, arguments -> extractField("DOY", arguments.getTimestamp(0)));
        table.addFunction("DAYOFWEEK", 1, 1, arguments -> extractField("DOW", arguments.getTimestamp(0)));
        table.addFunction(
                "DATE_FORMAT",
                2,
                2,
                arguments -> createCall(
                        ScalarFunction.DATE_FORMAT,
                        DataType.VARCHAR,
                        List.of(arguments.getTimestamp(0), arguments.getPattern(1, TimestampFormat::compilePattern))));
        table.addFunction(
                "TO_TIMESTAMP",
                1,
                1,
                arguments -> arguments.hasKind(0, DataType.Kind.VARCHAR)
                        ? Types.castValue(arguments.get(0), DataType.TIMESTAMP)
                        : FunctionTable.bindCall(
                                "TIMESTAMPADD",
                                Literals.createText("SECOND"),
                                arguments.getNumber(0),
                                Literals.createText("1970-01-01")));
    }

    /** Binds {@code FLOOR(timestamp TO unit)} or the same form of CEIL. */
    static Expression roundTimestamp(ScalarFunction function, Arguments arguments) {
        Expression timestamp = arguments.getTimestamp(0);
        if (arguments.getUnit(1).equals("WEEK")) {
            throw AustralisException.invalid(function + " supports the units from NANOSECOND to DAY, but not WEEK");
        }
        return createCall(function, timestamp.type(), List.of(timestamp, getUnitInterval(arguments, 1)));
    }

    /** A week begins on Monday. Up to that unit, a time column stays one. */
    private static Expression truncateTimestamp(Arguments arguments) {
        String unit = arguments.getUnit(0).toUpperCase(Locale.ROOT);
        Expression timestamp = arguments.getTimestamp(1);
        Integer monthCount = Map.of("MONTH", 1, "QUARTER", 3, "YEAR", 12).get(unit);
        if (monthCount != null) {
            return createCall(
                    ScalarFunction.FLOOR_TO_MONTHS,
                    timestamp.type(),
                    List.of(timestamp, Literals.createNumber(BigDecimal.valueOf(monthCount))));
        }
        Expression length = Literals.createInterval(IntervalParser.getUnitLength(unit));
        if (!unit.equals("WEEK")) {
            return createCall(ScalarFunction.FLOOR, timestamp.type(), List.of(timestamp, length));
        }
        Expression mondayToEpoch = Literals.createInterval(3 * IntervalParser.getUnitLength("DAY"));
        Expression shifted = FunctionTable.bindCall("+", timestamp, mondayToEpoch);
        return FunctionTable.bindCall(
                "-", createCall(ScalarFunction.FLOOR, shifted.type(), List.of(shifted, length)), mondayToEpoch);
    }

    private static Expression getUnitInterval(Arguments arguments, int index) {
        return Literals.createInterval(IntervalParser.getUnitLength(arguments.getUnit(index)));
    }

    private static Expression extractField(String field, Expression timestamp) {
        if (!FIELDS.contains(field)) {
            throw AustralisException.invalid(
                    "EXTRACT does not support " + field + "; use one of " + String.join(", ", FIELDS));
        }
        return createCall(ScalarFunction.EXTRACT, DataType.BIGINT, List.of(Literals.createText(field), timestamp));
    }
}
