package org.australis.sql;

import java.math.BigDecimal;
import java.math.MathContext;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;

/** Evaluates streaming SQL in DuckDB, after replacing each window table function by an equivalent subquery. */
final class DuckDbOracle implements AutoCloseable {
    private static final Pattern WINDOW_FUNCTION =
            Pattern.compile("TABLE\\((TUMBLE|HOP|CUMULATE|SESSION|THROTTLE)\\(TABLE (\\w+)"
                    + "(?: PARTITION BY \\(?([\\w, ]+?)\\)?)?, DESCRIPTOR\\((\\w+)\\), ([^,)]+)(?:, ([^,)]+))?\\)\\)");

    private static final Pattern SNAPSHOT = Pattern.compile("\\bc FOR SYSTEM_TIME AS OF (.+?) AS (\\w+)\\s+(ON|WHERE)");
    private static final String VERSION_TABLE = """
            CREATE TABLE c_versions AS
            SELECT *, lead(ts, 1, TIMESTAMP 'infinity')
                      OVER (PARTITION BY k, band ORDER BY ts, x NULLS LAST, tag NULLS LAST) AS valid_to FROM c""";
    private static final MathContext COMPARED_DIGITS = new MathContext(11);

    private final Connection connection;

    DuckDbOracle(Map<String, Batch> rowsByTable) throws SQLException {
        Properties settings = new Properties();
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        settings.setProperty("threads", "1");
        settings.setProperty("default_null_order", "nulls_first_on_asc_last_on_desc");
        connection = DriverManager.getConnection("jdbc:duckdb:", settings);
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET integer_division = true");
            statement.execute(TestTables.DEFINITIONS
                    .replace("REFERENCE ", "")
                    .replace(", PRIMARY KEY (k, band)", "")
                    .replaceAll("WITH \\(.*\\)", ""));
        }
        for (TableDefinition table : TestTables.CATALOG.listTables()) {
            insertRows(table, rowsByTable.get(table.name()));
        }
        try (Statement statement = connection.createStatement()) {
            statement.execute(VERSION_TABLE);
        }
    }

    /** Returns the sorted rows in the form of {@link #formatRows}. */
    List<String> evaluateQuery(String select) throws SQLException {
        return evaluateInOrder(select).stream().sorted().toList();
    }

    List<String> evaluateInOrder(String select) throws SQLException {
        String withVersions =
                SNAPSHOT.matcher(select).replaceAll("c_versions AS $2 $3 $2.ts <= $1 AND $1 < $2.valid_to AND");
        List<String> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(
                        WINDOW_FUNCTION.matcher(withVersions).replaceAll(DuckDbOracle::expandWindow))) {
            while (result.next()) {
                List<String> values = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    boolean isTimestamp =
                            result.getMetaData().getColumnTypeName(column).equals("TIMESTAMP");
                    Object value =
                            isTimestamp ? result.getObject(column, LocalDateTime.class) : result.getObject(column);
                    values.add(formatValue(
                            value instanceof java.sql.Array array
                                    ? Arrays.asList((Object[]) array.getArray())
                                    : value));
                }
                rows.add(values.toString());
            }
        }

        return rows;
    }

    /** Like {@link #evaluateQuery}. It is slower, but DuckDB's optimizer changes the result of some joins on inequalities. */
    List<String> evaluateWithoutOptimizer(String select) throws SQLException {
        return evaluateInOrderWithoutOptimizer(select).stream().sorted().toList();
    }

    List<String> evaluateInOrderWithoutOptimizer(String select) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("PRAGMA disable_optimizer");
            try {
                return evaluateInOrder(select);
            } finally {
                statement.execute("PRAGMA enable_optimizer");
            }
        }
    }

    /** Returns sorted lines in which equal numbers of different types look the same. */
    static List<String> formatRows(Schema schema, Batch batch) {
        return formatInOrder(schema, batch).stream().sorted().toList();
    }

    static List<String> formatInOrder(Schema schema, Batch batch) {
        return IntStream.range(0, batch.rowCount())
                .mapToObj(row -> IntStream.range(0, schema.size())
                        .mapToObj(column ->
                                formatValue(Values.readObject(batch.getColumn(column), row, schema.getType(column))))
                        .toList()
                        .toString())
                .toList();
    }

    private static String formatValue(Object value) {
        return switch (value) {
            case null -> "NULL";
            case List<?> elements ->
                elements.stream().map(DuckDbOracle::formatValue).toList().toString();
            case Number number -> String.valueOf(roundNumber(number.doubleValue()));
            case LocalDateTime time -> time.toInstant(ZoneOffset.UTC).toString();
            default -> value.toString();
        };
    }

    private static double roundNumber(double value) {
        return Double.isFinite(value)
                ? BigDecimal.valueOf(value).round(COMPARED_DIGITS).doubleValue()
                : value;
    }

    private static String expandWindow(MatchResult call) {
        String table = call.group(2);
        String time = call.group(4);
        if (call.group(1).equals("SESSION")) {
            String keys = Objects.requireNonNullElse(call.group(3), "NULL");
            return """
                    (SELECT * EXCLUDE (is_first, session_index), min(%2$s) OVER s AS window_start,
                            max(%2$s) OVER s + %4$s AS window_end
                     FROM (SELECT *, count_if(is_first) OVER (PARTITION BY %3$s ORDER BY %2$s) AS session_index
                           FROM (SELECT *, coalesce(%2$s > lag(%2$s) OVER (PARTITION BY %3$s ORDER BY %2$s) + %4$s, true)
                                           AS is_first FROM %1$s))
                     WINDOW s AS (PARTITION BY %3$s, session_index))""".formatted(table, time, keys, call.group(5));
        }
        if (call.group(1).equals("THROTTLE")) {
            return expandThrottle(table, Objects.requireNonNullElse(call.group(3), "0"), time, call.group(5));
        }
        String slide = "epoch_us(" + call.group(5) + ")";
        String size = "epoch_us(" + Objects.requireNonNullElse(call.group(6), call.group(5)) + ")";
        if (call.group(1).equals("CUMULATE")) {
            return """
                    (SELECT * EXCLUDE (first_us, size_us), make_timestamp(first_us) AS window_start,
                            make_timestamp(first_us + size_us) AS window_end,
                            make_timestamp(first_us + size_us - 1) AS window_time
                     FROM (SELECT *, epoch_us(%2$s) - (epoch_us(%2$s) %% %4$s + %4$s) %% %4$s AS first_us FROM %1$s),
                          generate_series(%3$s, %4$s, %3$s) sizes(size_us)
                     WHERE epoch_us(%2$s) < first_us + size_us)""".formatted(table, time, slide, size);
        }
        String start =
                "epoch_us(%1$s) - (epoch_us(%1$s) %% %2$s + %2$s) %% %2$s - window_index * %2$s".formatted(time, slide);
        return """
                (SELECT %1$s.*, make_timestamp(%3$s) AS window_start, make_timestamp(%3$s + %4$s) AS window_end,
                        make_timestamp(%3$s + %4$s - 1) AS window_time
                 FROM %1$s, range(%4$s // %5$s + 1) windows(window_index)
                 WHERE epoch_us(%2$s) < %3$s + %4$s)""".formatted(table, time, start, size, slide);
    }

    /** Of equal times, the row with the smallest values of all columns is kept. */
    private static String expandThrottle(String table, String keys, String time, String holdOff) {
        return """
                (WITH RECURSIVE keyed AS (SELECT *, %1$s AS whole_row, dense_rank() OVER (ORDER BY %2$s) AS key_id FROM %1$s),
                   fired(fired_key, fired_time) AS (
                     SELECT key_id, min(%3$s) FROM keyed GROUP BY key_id
                     UNION ALL
                     SELECT key_id, min(%3$s) FROM fired JOIN keyed ON key_id = fired_key AND %3$s >= fired_time + %4$s
                     GROUP BY key_id)
                 SELECT keyed.* EXCLUDE (whole_row, key_id) FROM keyed JOIN fired ON key_id = fired_key AND %3$s = fired_time
                 QUALIFY row_number() OVER (PARTITION BY key_id, %3$s ORDER BY whole_row NULLS LAST) = 1)""".formatted(table, keys, time, holdOff);
    }

    private void insertRows(TableDefinition table, Batch rows) throws SQLException {
        Schema schema = table.schema();
        String parameters = String.join(", ", Collections.nCopies(schema.size(), "?"));
        try (PreparedStatement insert =
                connection.prepareStatement("INSERT INTO " + table.name() + " VALUES (" + parameters + ")")) {
            for (int row = 0; row < rows.rowCount(); row++) {
                for (int column = 0; column < schema.size(); column++) {
                    insert.setString(
                            column + 1, Values.formatText(rows.getColumn(column), row, schema.getType(column)));
                }
                insert.execute();
            }
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
