package org.australis.connectors.input;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;

/**
 * A name in a {@code set} expression, such as {@code candidate.ra} or {@code history[2].flux}.
 *
 * @param steps a String for each name, and an Integer for each subscript, which counts from 1
 * @param startOffset the position in the text of the expression, as is {@code endOffset}
 */
record FieldPath(List<Object> steps, int startOffset, int endOffset) {
    /** Keywords and function names are listed too. */
    static List<FieldPath> listPaths(SqlText expression) {
        List<FieldPath> paths = new ArrayList<>();
        for (TokenCursor cursor = new TokenCursor(expression); !cursor.isAtEnd(); ) {
            Token first = cursor.readToken();
            if (first.isIdentifier()) {
                paths.add(readPath(first, cursor));
            }
        }
        return paths;
    }

    private static FieldPath readPath(Token first, TokenCursor cursor) {
        List<Object> steps = new ArrayList<>(List.of(first.text()));
        for (Token last = first; ; ) {
            if (cursor.acceptTokens(".")) {
                last = cursor.readToken();
                steps.add(last.text());
            } else if (!first.matches("ARRAY") && cursor.acceptTokens("[")) {
                Token subscript = cursor.readToken();
                last = cursor.readToken();
                if (!subscript.text().matches("[1-9]\\d{0,8}") || !last.matches("]")) {
                    throw subscript
                            .position()
                            .createError("a subscript must be an integer from 1, such as [1] for the first element");
                }
                steps.add(Integer.valueOf(subscript.text()));
            } else {
                return new FieldPath(steps, first.startOffset(), last.endOffset());
            }
        }
    }

    boolean hasSubscript() {
        return steps.stream().anyMatch(Integer.class::isInstance);
    }

    String formatName() {
        return steps.stream()
                .map(step -> step instanceof Integer ? "[" + step + "]" : "." + step)
                .collect(Collectors.joining())
                .substring(1);
    }

    /**
     * Returns the fields that can supply the value, each with the steps that lead from its JSON text to the value: one of the
     * whole name, a column of Parquet, which has one array for each field of its structs, and the first array.
     */
    SequencedMap<String, List<Object>> listSources() {
        SequencedMap<String, List<Object>> stepsByField = new LinkedHashMap<>();
        stepsByField.put(formatName(), List.of());
        stepsByField.putIfAbsent(
                joinNames(steps.stream().filter(String.class::isInstance)),
                steps.stream().filter(Integer.class::isInstance).toList());
        stepsByField.putIfAbsent(
                joinNames(steps.stream().takeWhile(String.class::isInstance)),
                steps.stream().dropWhile(String.class::isInstance).toList());
        return stepsByField;
    }

    private static String joinNames(Stream<Object> names) {
        return names.map(Object::toString).collect(Collectors.joining("."));
    }
}
