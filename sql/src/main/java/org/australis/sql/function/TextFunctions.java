package org.australis.sql.function;

import static org.australis.sql.function.FunctionTable.createCall;

import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Types;

/** String functions. */
final class TextFunctions {
    private TextFunctions() {}

    static void registerFunctions(FunctionTable table) {
        addTextFunction(table, ScalarFunction.UPPER, 1, 1, DataType.VARCHAR);
        addTextFunction(table, ScalarFunction.LOWER, 1, 1, DataType.VARCHAR);
        addTextFunction(table, ScalarFunction.TRIM, 1, 2, DataType.VARCHAR);
        addTextFunction(table, ScalarFunction.LTRIM, 1, 2, DataType.VARCHAR);
        addTextFunction(table, ScalarFunction.RTRIM, 1, 2, DataType.VARCHAR);
        addTextFunction(table, ScalarFunction.REPLACE, 3, 3, DataType.VARCHAR);
        addTextFunction(table, ScalarFunction.CHAR_LENGTH, 1, 1, DataType.INT);
        addTextFunction(table, ScalarFunction.POSITION, 2, 2, DataType.INT);
        addTextFunction(table, ScalarFunction.LIKE, 2, 3, DataType.BOOLEAN);
        LogicFunctions.addNegation(table, "NOT LIKE", "LIKE");
        table.addAlias("CHARACTER_LENGTH", "CHAR_LENGTH");
        table.addAlias("LENGTH", "CHAR_LENGTH");
        table.addFunction(
                "CONCAT",
                2,
                FunctionTable.UNLIMITED,
                arguments -> createCall(
                        ScalarFunction.CONCAT,
                        DataType.VARCHAR,
                        Lists.map(arguments.values(), value -> Types.castValue(value, DataType.VARCHAR))));
        table.addAlias("||", "CONCAT");
        table.addFunction("SUBSTRING", 2, 3, arguments -> bindTextThenIntegers(ScalarFunction.SUBSTRING, arguments, 1));
        table.addAlias("SUBSTR", "SUBSTRING");
        table.addFunction(
                "SPLIT_INDEX", 3, 3, arguments -> bindTextThenIntegers(ScalarFunction.SPLIT_INDEX, arguments, 2));
    }

    private static void addTextFunction(
            FunctionTable table, ScalarFunction function, int minimumCount, int maximumCount, DataType type) {
        table.addFunction(
                function.name(),
                minimumCount,
                maximumCount,
                arguments -> createCall(function, type, arguments.mapAll(arguments::getText)));
    }

    private static Expression bindTextThenIntegers(ScalarFunction function, Arguments arguments, int textCount) {
        return createCall(
                function,
                DataType.VARCHAR,
                arguments.mapAll(index -> index < textCount ? arguments.getText(index) : arguments.getInteger(index)));
    }
}
