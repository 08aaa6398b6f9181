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
import org.australis.core.AustralisException;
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
 * @param marker the prefix of the lines that end a block, or null if there are none
 * @param markerTime computes a marker's boundary from its text, or null if that text is a timestamp
 */
public record InputLayout(
        @Nullable Delimiter delimiter,
        List<String> fieldNames,
        NullMarker nullMarker,
        @Nullable String commentPrefix,
        SequencedMap<String, SqlText> assignments,
        @Nullable String marker,
        @Nullable SqlText markerTime) {
    static final String TITLE_ADVICE =
            " (with the columns option, a title line must begin with the comment option's prefix)";

    /**
     * Combines the options of a table with those of a command, which take precedence. The assignments of both apply.
     *
     * @param overrides values of delimiter, columns, null, comment, set, marker and marker_time
     */
    public static InputLayout fromOptions(TableDefinition table, Map<String, String> overrides) {
        Map<String, String> options = new HashMap<>(table.options());
        options.putAll(overrides);
        SequencedMap<String, SqlText> assignments = new LinkedHashMap<>();
        Stream.of(table.options().get("set"), overrides.get("set"))
                .filter(Objects::nonNull)
                .forEach(text -> assignments.putAll(StatementParser.parseAssignments(text)));
        assignments.replaceAll((_, expression) -> FieldNames.replaceSubscripts(expression));
        assignments.forEach((column, expression) -> {
            if (table.schema().indexOf(column) < 0) {
                throw expression.start().createError("table '" + table.name() + "' has no column '" + column + "'");
            }
        });
        String delimiter = options.get("delimiter");
        String columns = options.get("columns");
        String commentPrefix = options.getOrDefault("comment", "");
        String marker = options.getOrDefault("marker", "");
        String markerTime = options.get("marker_time");
        if (markerTime != null && !options.containsKey("marker")) {
            throw AustralisException.invalid("the marker_time option needs the marker option");
        }
        return new InputLayout(
                delimiter == null ? null : Delimiter.parseOption(delimiter),
                columns == null
                        ? List.of()
                        : Arrays.stream(columns.split(",", -1))
                                .map(String::strip)
                                .toList(),
                new NullMarker(options.get("null")),
                commentPrefix.isEmpty() ? null : commentPrefix,
                assignments,
                marker.isEmpty() ? null : marker,
                markerTime == null ? null : SqlText.of(markerTime));
    }

    boolean isComment(String line) {
        return commentPrefix != null && line.stripLeading().startsWith(commentPrefix);
    }

    /** Returns the text after the comment prefix or, since a header may begin with it, after #. Otherwise returns null. */
    @Nullable
    String findCommentText(String line) {
        String prefix = commentPrefix != null && isComment(line) ? commentPrefix : "#";
        String text = line.stripLeading();
        return text.startsWith(prefix) ? text.substring(prefix.length()) : null;
    }

    List<Delimiter> listDelimiters() {
        return delimiter == null ? Delimiter.CANDIDATES : List.of(delimiter);
    }

    boolean isRecord(String line) {
        return !line.isBlank() && !isComment(line);
    }

    /** Returns the name of the field whose value a column gets unchanged, or null if an expression computes it. */
    @Nullable
    String findSourceField(String column) {
        SqlText expression = assignments.get(column.toLowerCase(Locale.ROOT));
        if (expression == null) {
            return column;
        }
        String text = expression.text().strip();
        return text.matches("[\\p{L}_][\\w.]*|\"[^\"]+\"") && !text.equalsIgnoreCase("null")
                ? text.replace("\"", "")
                : null;
    }

    boolean isAssigned(String column) {
        return assignments.containsKey(column.toLowerCase(Locale.ROOT));
    }
}
