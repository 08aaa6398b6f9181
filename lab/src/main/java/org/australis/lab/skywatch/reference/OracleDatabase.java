package org.australis.lab.skywatch.reference;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.batch.RowOrder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Span;
import org.australis.lab.skywatch.workload.QueryFamily;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.duckdb.DuckDBConnection;

/**
 * An in-memory DuckDB database with the unchanged views of {@code oracle.sql}. It is thread-safe.
 *
 * <p>The view {@code detections} has the loaded rows. These variables, which belong to a connection, restrict it:
 *
 * <ul>
 *   <li>{@code input_from}, {@code input_to}: only the rows of this closed interval of epoch microseconds.
 *   <li>{@code peak_snr}, {@code window_seconds}: only the rows that are at most {@code window_seconds} from a row of their
 *       stream whose {@code snr} exceeds {@code peak_snr}. They need {@code partition_count} and {@code partition_index},
 *       which select streams by the remainder of {@code stream_id}.
 * </ul>
 */
final class OracleDatabase implements AutoCloseable {
    private static final String DETECTION_LOG_TABLE = "detection_log";

    static final String SEPARATION_MACRO = """
            CREATE MACRO angular_separation(ra1, decl1, ra2, decl2) AS degrees(2 * asin(least(1, sqrt(
              pow(sin(radians(decl2 - decl1) / 2), 2)
              + cos(radians(decl1)) * cos(radians(decl2)) * pow(sin(radians(ra2 - ra1) / 2), 2)))));
            """;
    private static final String DEFINITIONS = """
            CREATE VIEW detection_slice AS SELECT * FROM detection_log
            WHERE getvariable('input_from') IS NULL
               OR ts BETWEEN make_timestamp(getvariable('input_from')) AND make_timestamp(getvariable('input_to'));
            CREATE VIEW detections AS
            SELECT * FROM detection_slice WHERE getvariable('peak_snr') IS NULL
            UNION ALL
            SELECT d.* FROM detection_slice d
            SEMI JOIN (SELECT stream_id, ts FROM detection_slice WHERE snr > getvariable('peak_snr')::DOUBLE
                       AND stream_id % getvariable('partition_count')::INT = getvariable('partition_index')::INT) peak
              ON d.stream_id = peak.stream_id
             AND d.ts BETWEEN peak.ts - to_seconds(getvariable('window_seconds')::DOUBLE)
                          AND peak.ts + to_seconds(getvariable('window_seconds')::DOUBLE);
            """ + SEPARATION_MACRO;

    private final SkyWatchInput input;
    private final DuckDBConnection database;

    /** Loads all tables but {@code detections}. DuckDB writes to {@code spillDirectory} what does not fit in memory. */
    OracleDatabase(SkyWatchInput input, List<SkyWatchQuery> queries, Path spillDirectory) throws SQLException {
        this.input = input;
        Properties settings = new Properties();
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        settings.setProperty("preserve_insertion_order", "false");
        // Each statement runs on its caller's thread. DuckDB's own threads would double the CPU time of short
        // statements.
        settings.setProperty("threads", "1");
        settings.setProperty("memory_limit", "50%");
        settings.setProperty("temp_directory", spillDirectory.toString());
        database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:", settings);
        try {
            executeSql("SET max_temp_directory_size = '16GB'");
            DuckDbLoader.loadSmallTables(database, input);
            loadDetections(new Span(0, 0));
            executeSql(DEFINITIONS + SkyWatchWorkload.readOracleSql(queries));
        } catch (RuntimeException exception) {
            database.close();
            throw exception;
        }
    }

    /** Replaces the loaded detections with those of the ticks that overlap {@code span}. No statement may be running. */
    void loadDetections(Span span) {
        executeSql("DROP TABLE IF EXISTS " + DETECTION_LOG_TABLE);
        DuckDbLoader.loadDetections(database, DETECTION_LOG_TABLE, input, span);
    }

    /** Runs statements on a new connection. */
    void executeSql(String sql) {
        try (Connection connection = database.duplicate();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        } catch (SQLException exception) {
            throw new IllegalStateException(
                    "DuckDB cannot run '" + sql.substring(0, Math.min(sql.length(), 500)) + "': " + exception,
                    exception);
        }
    }

    /** Returns the rows of the query's view with the column types of {@code schema}. Their result times are their due times. */
    QueryResult readResult(SkyWatchQuery query, Schema schema) {
        String columns = schema.fields().stream()
                .map(field -> field.type().kind() == DataType.Kind.TIMESTAMP
                        ? "epoch_us(" + field.name() + ") * 1000"
                        : field.name())
                .collect(Collectors.joining(", "));
        try (Connection connection = database.duplicate();
                Statement statement = connection.createStatement()) {
            checkColumnNames(statement, query, schema);
            BatchBuilder builder = new BatchBuilder(schema, 0);
            try (ResultSet rows = statement.executeQuery("SELECT " + columns + " FROM " + query.name())) {
                appendRows(builder, schema, rows);
            }
            return new QueryResult(schema, RowOrder.sort(builder.build()));
        } catch (SQLException exception) {
            throw new IllegalStateException("DuckDB cannot evaluate " + query.name() + ": " + exception, exception);
        }
    }

    private static void checkColumnNames(Statement statement, SkyWatchQuery query, Schema schema) throws SQLException {
        List<String> oracleNames = new ArrayList<>();
        try (ResultSet columns = statement.executeQuery("DESCRIBE " + query.name())) {
            while (columns.next()) {
                oracleNames.add(columns.getString(1));
            }
        }
        List<String> names = schema.fields().stream().map(Field::name).toList();
        if (!names.equals(oracleNames)) {
            throw new IllegalStateException(query.name() + " has the columns " + names + ", expected " + oracleNames);
        }
    }

    private static void appendRows(BatchBuilder builder, Schema schema, ResultSet rows) throws SQLException {
        int dueColumn = schema.indexOf(QueryFamily.DUE_COLUMN);
        while (rows.next()) {
            for (int column = 0; column < schema.size(); column++) {
                ColumnBuilder values = builder.getColumn(column);
                if (!(rows.getObject(column + 1) instanceof Number value)) {
                    values.appendNull();
                    continue;
                }
                switch (schema.getType(column).physicalType()) {
                    case INT -> values.appendInt(Math.toIntExact(value.longValue()));
                    case LONG -> values.appendLong(value.longValue());
                    default -> values.appendDouble(value.doubleValue());
                }
            }
            builder.endRow(rows.getLong(dueColumn + 1));
        }
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }
}
