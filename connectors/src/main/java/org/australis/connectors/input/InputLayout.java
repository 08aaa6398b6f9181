package org.australis.connectors.input;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.australis.core.schema.TableDefinition;
import org.australis.sql.statement.StatementParser;
import org.australis.sql.syntax.SqlText;
import org.jspecify.annotations.Nullable;

/**
 * The options that describe a file.
 *
 * @param delimiter null to take it from the header
 * @param fieldNames empty if the file names its fields
 * @param assignments the {@code set} expressions by lower-case column name
 */
public record InputLayout(
        @Nullable Delimiter delimiter,
        List<String> fieldNames,
        @Nullable String nullMarker,
        @Nullable String commentPrefix,
        SequencedMap<String, SqlText> assignments) {

    /**
     * Combines the options of a table with those of a command, which take precedence. The assignments of both apply.
     *
     * @param overrides values of delimiter, columns, null, comment and set
     */
    public static InputLayout fromOptions(TableDefinition table, Map<String, String> overrides) {
        Map<String, String> options = new HashMap<>(table.options());
        options.putAll(overrides);
        SequencedMap<String, SqlText> assignments = new LinkedHashMap<>();
        Stream.of(table.options().get("set"), overrides.get("set"))
                .filter(Objects::nonNull)
                .forEach(text -> assignments.putAll(StatementParser.parseAssignments(text)));
        assignments.forEach((column, expression) -> {
            if (table.schema().indexOf(column) < 0) {
                throw expression.start().createError("table '" + table.name() + "' has no column '" + column + "'");
            }
        });
        String delimiter = options.get("delimiter");
        String columns = options.get("columns");
        String commentPrefix = options.getOrDefault("comment", "");
        return new InputLayout(
                delimiter == null ? null : Delimiter.parseOption(delimiter),
                columns == null
                        ? List.of()
                        : Arrays.stream(columns.split(",", -1))
                                .map(String::strip)
                                .toList(),
                options.get("null"),
                commentPrefix.isEmpty() ? null : commentPrefix,
                assignments);
    }

    boolean isComment(String line) {
        return commentPrefix != null && line.stripLeading().startsWith(commentPrefix);
    }

    boolean isAssigned(String column) {
        return assignments.containsKey(column.toLowerCase(Locale.ROOT));
    }
}
