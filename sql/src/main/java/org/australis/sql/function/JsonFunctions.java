package org.australis.sql.function;

import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Literals;

/** Functions of JSON text. */
final class JsonFunctions {
    private static final Pattern PATH_STEP =
            Pattern.compile("\\G(?:\\.([\\p{L}_][\\p{L}\\p{N}_]*+)|\\.\"([^\"\\\\]*+)\"|\\[(0|[1-9]\\d{0,8})])");

    private JsonFunctions() {}

    static void registerFunctions(FunctionTable table) {
        table.addFunction(
                "JSON_VALUE",
                2,
                2,
                arguments -> FunctionTable.createCall(
                        ScalarFunction.JSON_VALUE,
                        DataType.VARCHAR,
                        List.of(arguments.getText(0), Literals.createText(convertPath(arguments.get(1))))));
    }

    /** Converts a path such as {@code $.a."b c"[0]} to a JSON Pointer. */
    private static String convertPath(Expression literal) {
        String path = Objects.requireNonNullElse(Literals.findText(literal), "");
        StringBuilder pointer = new StringBuilder();
        int end = 1;
        if (path.startsWith("$")) {
            for (Matcher step = PATH_STEP.matcher(path.substring(1)); step.find(); end = 1 + step.end()) {
                String name = Stream.of(step.group(1), step.group(2), step.group(3))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElseThrow();
                pointer.append('/').append(name.replace("~", "~0").replace("/", "~1"));
            }
        }
        if (!path.startsWith("$") || end != path.length()) {
            throw AustralisException.invalid(
                    "the path of JSON_VALUE must be a text literal of names and indexes, such as '$.candidate.\"mag psf\"[0]'");
        }
        return pointer.toString();
    }
}
