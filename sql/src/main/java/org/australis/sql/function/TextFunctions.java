package org.australis.sql.function;

import static org.australis.core.schema.DataType.BIGINT;
import static org.australis.core.schema.DataType.BOOLEAN;
import static org.australis.core.schema.DataType.INT;
import static org.australis.core.schema.DataType.VARCHAR;
import static org.australis.sql.function.FunctionTable.bindCall;
import static org.australis.sql.function.FunctionTable.createCall;

import java.util.List;
import org.australis.engine.expression.function.RegularExpression;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Types;

/** String functions. */
final class TextFunctions {
    private static final Expression EMPTY_TEXT = Literals.createText("");

    private TextFunctions() {}

    static void registerFunctions(FunctionTable table) {
        for (ScalarFunction function : List.of(ScalarFunction.UPPER, ScalarFunction.LOWER, ScalarFunction.REVERSE)) {
            table.addSignature(function, VARCHAR, List.of(VARCHAR));
        }
        for (ScalarFunction function : List.of(ScalarFunction.TRIM, ScalarFunction.LTRIM, ScalarFunction.RTRIM)) {
            table.addSignature(function, VARCHAR, List.of(VARCHAR), VARCHAR);
        }
        for (ScalarFunction function : List.of(ScalarFunction.LEFT, ScalarFunction.RIGHT, ScalarFunction.REPEAT)) {
            table.addSignature(function, VARCHAR, List.of(VARCHAR, BIGINT));
        }
        table.addSignature(ScalarFunction.LPAD, VARCHAR, List.of(VARCHAR, BIGINT, VARCHAR));
        table.addSignature(ScalarFunction.RPAD, VARCHAR, List.of(VARCHAR, BIGINT, VARCHAR));
        table.addSignature(ScalarFunction.REPLACE, VARCHAR, List.of(VARCHAR, VARCHAR, VARCHAR));
        table.addSignature(ScalarFunction.SPLIT_INDEX, VARCHAR, List.of(VARCHAR, VARCHAR, BIGINT));
        table.addSignature(ScalarFunction.SUBSTRING, VARCHAR, List.of(VARCHAR, BIGINT), BIGINT);
        table.addAlias("SUBSTR", "SUBSTRING");
        table.addSignature(ScalarFunction.CHAR_LENGTH, INT, List.of(VARCHAR));
        table.addAlias("CHARACTER_LENGTH", "CHAR_LENGTH");
        table.addAlias("LENGTH", "CHAR_LENGTH");
        table.addFunction(
                "CONCAT",
                2,
                FunctionTable.UNLIMITED,
                arguments -> createCall(
                        ScalarFunction.CONCAT,
                        VARCHAR,
                        Lists.map(arguments.values(), value -> Types.castValue(value, VARCHAR))));
        table.addAlias("||", "CONCAT");
        table.addFunction("CONCAT_WS", 2, FunctionTable.UNLIMITED, TextFunctions::bindSeparatedConcatenation);
        registerSearches(table);
        registerRegularExpressions(table);
    }

    private static void registerSearches(FunctionTable table) {
        table.addSignature(ScalarFunction.POSITION, INT, List.of(VARCHAR, VARCHAR));
        table.addAlias("LOCATE", "POSITION");
        table.addFunction("INSTR", 2, 2, arguments -> bindCall("POSITION", arguments.getText(1), arguments.getText(0)));
        table.addSignature(ScalarFunction.LIKE, BOOLEAN, List.of(VARCHAR, VARCHAR), VARCHAR);
        LogicFunctions.addNegation(table, "NOT LIKE", "LIKE");
        table.addFunction("STARTSWITH", 2, 2, arguments -> bindAffixTest("LEFT", arguments));
        table.addFunction("ENDSWITH", 2, 2, arguments -> bindAffixTest("RIGHT", arguments));
        table.addAlias("STARTS_WITH", "STARTSWITH");
        table.addAlias("ENDS_WITH", "ENDSWITH");
    }

    private static void registerRegularExpressions(FunctionTable table) {
        table.addFunction("REGEXP_LIKE", 2, 2, TextFunctions::bindMatch);
        table.addAlias("REGEXP", "REGEXP_LIKE");
        table.addFunction("REGEXP_EXTRACT", 2, 3, arguments -> {
            Expression groupIndex = arguments.size() == 3 ? arguments.getInteger(2) : new Expression.Literal("0", INT);
            Expression group = createCall(
                    ScalarFunction.REGEXP_EXTRACT,
                    VARCHAR,
                    List.of(arguments.getText(0), getPattern(arguments), groupIndex));
            return bindCall("CASE", bindMatch(arguments), group, Literals.NULL);
        });
        table.addFunction(
                "REGEXP_REPLACE",
                3,
                3,
                arguments -> createCall(
                        ScalarFunction.REGEXP_REPLACE,
                        VARCHAR,
                        List.of(arguments.getText(0), getPattern(arguments), arguments.getText(2))));
    }

    private static Expression bindMatch(Arguments arguments) {
        return createCall(ScalarFunction.REGEXP_LIKE, BOOLEAN, List.of(arguments.getText(0), getPattern(arguments)));
    }

    private static Expression getPattern(Arguments arguments) {
        return arguments.getPattern(1, RegularExpression::compilePattern);
    }

    private static Expression bindAffixTest(String extractorName, Arguments arguments) {
        Expression affix = arguments.getText(1);
        return bindCall("=", bindCall(extractorName, arguments.getText(0), bindCall("CHAR_LENGTH", affix)), affix);
    }

    /** Puts the separator before each value that is not NULL, and removes the first separator. */
    private static Expression bindSeparatedConcatenation(Arguments arguments) {
        Expression separator = arguments.getText(0);
        List<Expression> parts = arguments.mapAll(index -> index == 0
                ? EMPTY_TEXT
                : bindCall("COALESCE", bindCall("CONCAT", separator, arguments.get(index)), EMPTY_TEXT));
        Expression start = bindCall("+", bindCall("CHAR_LENGTH", separator), new Expression.Literal("1", INT));
        return bindCall("SUBSTRING", bindCall("CONCAT", parts), start);
    }
}
