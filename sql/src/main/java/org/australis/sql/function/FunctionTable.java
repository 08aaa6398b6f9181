package org.australis.sql.function;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Types;

/** The scalar functions and operators by upper-case name. Each family of functions registers its own. */
public final class FunctionTable {
    static final int UNLIMITED = Integer.MAX_VALUE;

    private static final Set<String> NONDETERMINISTIC_NAMES = Set.of(
            "CURRENT_DATE",
            "CURRENT_ROW_TIMESTAMP",
            "CURRENT_TIME",
            "CURRENT_TIMESTAMP",
            "CURRENT_USER",
            "CURRENT_WATERMARK",
            "LOCALTIME",
            "LOCALTIMESTAMP",
            "NOW",
            "PROCTIME",
            "RAND",
            "RAND_INTEGER",
            "RANDOM",
            "UUID");
    private static final Set<String> WINDOW_FUNCTION_NAMES = Set.of("ROW_NUMBER", "RANK", "DENSE_RANK", "LAG", "LEAD");
    private static final Set<String> FUNCTIONS_OF_ARRAYS =
            Set.of("CASE", "COALESCE", "IF", "IFNULL", "IS NULL", "IS NOT NULL");
    private static final FunctionTable INSTANCE = new FunctionTable();

    private final Map<String, Definition> definitions = new HashMap<>();

    private record Definition(int minimumCount, int maximumCount, Function<Arguments, Expression> translator) {}

    private FunctionTable() {
        LogicFunctions.registerFunctions(this);
        ArithmeticOperators.registerFunctions(this);
        MathFunctions.registerFunctions(this);
        TextFunctions.registerFunctions(this);
        TimeFunctions.registerFunctions(this);
        AstronomyFunctions.registerFunctions(this);
        JsonFunctions.registerFunctions(this);
    }

    /** Refuses a name that is not a function, and otherwise returns it. */
    public static String requireFunction(String name) {
        refuseNondeterministicName(name);
        if (WINDOW_FUNCTION_NAMES.contains(name)) {
            throw AustralisException.invalid(name + " is a window function; add OVER (PARTITION BY ... ORDER BY ...)");
        }
        if (!INSTANCE.definitions.containsKey(name)) {
            throw AustralisException.invalid("function or operator " + name + " is unknown or not supported; "
                    + FunctionRewrites.suggestRewrite(name));
        }
        return name;
    }

    public static boolean isReservedName(String name) {
        return INSTANCE.definitions.containsKey(name)
                || NONDETERMINISTIC_NAMES.contains(name)
                || WINDOW_FUNCTION_NAMES.contains(name);
    }

    public static void refuseNondeterministicName(String name) {
        if (NONDETERMINISTIC_NAMES.contains(name)) {
            throw AustralisException.invalid(
                    name
                            + " is nondeterministic, but a query's output must depend only on its input; use the time column or another column of the row");
        }
    }

    /** Checks the arguments of a call and translates it. */
    public static Expression bindCall(String name, List<Expression> arguments) {
        requireFunction(name);
        Definition definition = Objects.requireNonNull(INSTANCE.definitions.get(name));
        int minimum = definition.minimumCount();
        int maximum = definition.maximumCount();
        if (arguments.size() < minimum || arguments.size() > maximum) {
            String range = maximum == UNLIMITED ? " or more" : maximum > minimum ? " to " + maximum : "";
            throw AustralisException.invalid(
                    "the argument count of " + name + " must be " + minimum + range + ", but is " + arguments.size());
        }
        if (!FUNCTIONS_OF_ARRAYS.contains(name)) {
            arguments.forEach(argument -> Types.requireScalar(argument, name));
        }
        return Expressions.checkLimits(definition.translator().apply(new Arguments(name, arguments)));
    }

    static Expression bindCall(String name, Expression... arguments) {
        return bindCall(name, List.of(arguments));
    }

    /** Creates a call. Its type is nullable because a failed evaluation yields NULL. */
    static Expression createCall(ScalarFunction function, DataType type, List<Expression> arguments) {
        return new Expression.Call(function, arguments, type.withNullable(true));
    }

    void addFunction(String name, int minimumCount, int maximumCount, Function<Arguments, Expression> translator) {
        definitions.put(name, new Definition(minimumCount, maximumCount, translator));
    }

    /** Adds a function whose arguments are converted to fixed types. */
    void addSignature(
            ScalarFunction function, DataType resultType, List<DataType> requiredTypes, DataType... optionalTypes) {
        List<DataType> types = Lists.concatenate(requiredTypes, List.of(optionalTypes));
        addFunction(
                function.name(),
                requiredTypes.size(),
                types.size(),
                arguments -> createCall(
                        function,
                        resultType,
                        arguments.mapAll(index -> arguments.getConverted(index, types.get(index)))));
    }

    void addAlias(String alias, String name) {
        definitions.put(alias, Objects.requireNonNull(definitions.get(name)));
    }
}
