package org.australis.sql.statement;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.australis.core.schema.Field;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;

/** Writes statements that {@link StatementParser} reads back. */
public final class StatementFormatter {
    private static final Pattern UNQUOTED_NAME =
            Pattern.compile("(?i)(?!(?:if|primary|constraint|watermark|column)$)[a-z_][a-z0-9_]*");

    private StatementFormatter() {}

    public static String formatTable(TableDefinition table) {
        List<String> elements = new ArrayList<>(table.schema().fields().stream()
                .map(StatementFormatter::formatColumn)
                .toList());
        if (!table.primaryKey().isEmpty()) {
            elements.add(table.primaryKey().stream()
                    .map(column -> formatName(table.schema().getField(column).name()))
                    .collect(Collectors.joining(", ", "PRIMARY KEY (", ")")));
        }
        Map<String, String> options = new TreeMap<>(table.options());
        Map.of(
                        "time_column",
                        table.timeColumn(),
                        "stream_column",
                        table.streamColumn(),
                        "site_column",
                        table.siteColumn())
                .forEach((option, column) -> {
                    if (column >= 0) {
                        options.put(option, table.schema().getField(column).name());
                    }
                });
        return (table.reference() ? "CREATE REFERENCE TABLE " : "CREATE TABLE ") + formatName(table.name()) + " ("
                + String.join(", ", elements) + ")" + formatOptions(options);
    }

    public static String formatView(String name, String select) {
        return "CREATE VIEW " + formatName(name) + " AS " + select;
    }

    public static String formatQuery(String name, boolean isMaterialized, Map<String, String> options, String select) {
        return (isMaterialized ? "CREATE MATERIALIZED VIEW " : "CREATE QUERY ") + formatName(name)
                + formatOptions(options) + " AS " + select;
    }

    /** Returns the value of the option {@code key}. */
    public static String formatKey(Schema schema, List<Integer> keyColumns, List<KeyTolerance> tolerances) {
        return keyColumns.stream()
                .map(column -> tolerances.stream()
                        .filter(tolerance -> tolerance.columns().contains(column))
                        .findFirst()
                        .map(tolerance -> new KeyTerm(tolerance.columns(), tolerance))
                        .orElseGet(() -> new KeyTerm(List.of(column), null)))
                .distinct()
                .map(term -> term.formatTerm(schema))
                .collect(Collectors.joining(", "));
    }

    private static String formatColumn(Field column) {
        return formatName(column.name()) + " " + column.type() + (column.type().nullable() ? "" : " NOT NULL");
    }

    /** Returns the WITH clause, or nothing if there is no option. */
    private static String formatOptions(Map<String, String> options) {
        return options.isEmpty()
                ? ""
                : options.entrySet().stream()
                        .map(option ->
                                option.getKey() + " = '" + option.getValue().replace("'", "''") + "'")
                        .collect(Collectors.joining(", ", " WITH (", ")"));
    }

    private static String formatName(String name) {
        return UNQUOTED_NAME.matcher(name).matches() ? name : "\"" + name.replace("\"", "\"\"") + "\"";
    }
}
