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
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.batch.RowOrder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.workload.QueryFamily;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.duckdb.DuckDBConnection;

/**
 * Evaluates the unchanged views of {@code oracle.sql} in DuckDB. It is thread-safe.
 *
 * <p>Only the {@code detections} view is restricted, in two ways that cannot change a result. Short joins and tumbling
 * windows are evaluated in slices of {@code due_ts}, each over the input of that slice and a margin, since their time or
 * memory would otherwise grow with the length of the run. And {@code beam_health}, which copies each row into up to 60
 * windows, reads only the rows that can share a window with one that passes its HAVING clause.
 */
public final class DuckDbOracle implements AutoCloseable {
    private static final String DETECTION_LOG_TABLE = "detection_log";
    private static final long JOIN_SLICE_DURATION = 5 * Timestamps.SECOND;
    /** A multiple of the size of every tumbling window. */
    private static final long WINDOW_SLICE_DURATION = 10 * Timestamps.SECOND;
    /** The inputs of a row of a sliced join are at most 500 ms from its {@code due_ts}. */
    private static final long SLICE_MARGIN = 600 * Timestamps.MILLISECOND;
    /** DuckDB spreads a query over all cores if its input is long, so more of them at once would only cost memory. */
    private static final int MAX_CONCURRENT_UNSLICED_QUERIES = 3;

    /** Captures the window size in seconds and the threshold of a {@code beam_health} query. */
    private static final Pattern PEAK_CONDITION =
            Pattern.compile("(?s)INTERVAL '(\\d+)' SECOND\\)\\).*HAVING MAX\\(snr\\) > (\\d+);");

    private static final String DEFINITIONS = """
            CREATE VIEW detection_slice AS SELECT * FROM detection_log
            WHERE ts >= make_timestamp(getvariable('input_from')) AND ts < make_timestamp(getvariable('input_to'));
            CREATE VIEW detections AS
            SELECT * FROM detection_slice WHERE getvariable('peak_snr') IS NULL
            UNION ALL
            SELECT d.* FROM detection_slice d
            SEMI JOIN (SELECT stream_id, ts FROM detection_slice WHERE snr > getvariable('peak_snr')::DOUBLE) peak
              ON d.stream_id = peak.stream_id
             AND d.ts BETWEEN peak.ts - to_seconds(getvariable('window_seconds')::DOUBLE)
                          AND peak.ts + to_seconds(getvariable('window_seconds')::DOUBLE);
            CREATE MACRO angular_separation(ra1, decl1, ra2, decl2) AS degrees(2 * asin(least(1, sqrt(
              pow(sin(radians(decl2 - decl1) / 2), 2)
              + cos(radians(decl1)) * cos(radians(decl2)) * pow(sin(radians(ra2 - ra1) / 2), 2)))));
            """;

    private final Semaphore unslicedQueryPermits = new Semaphore(MAX_CONCURRENT_UNSLICED_QUERIES);
    private final SkyWatchInput input;
    private final DuckDBConnection database;

    /** Loads the input. DuckDB writes to {@code spillDirectory} if the input does not fit in memory. */
    public DuckDbOracle(SkyWatchInput input, Path spillDirectory) throws SQLException {
        this.input = input;
        Properties settings = new Properties();
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        settings.setProperty("preserve_insertion_order", "false");
        settings.setProperty("memory_limit", "50%");
        settings.setProperty("max_temp_directory_size", "8GB");
        settings.setProperty("temp_directory", spillDirectory.toString());
        database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:", settings);
        try (Statement statement = database.createStatement()) {
            DuckDbLoader.loadInput(database, DETECTION_LOG_TABLE, input);
            restrictInput(statement, input.getStartTime(), input.getEndTime());
            statement.execute(DEFINITIONS);
            statement.execute(SkyWatchWorkload.readOracleSql());
        } catch (SQLException | RuntimeException exception) {
            database.close();
            throw exception;
        }
    }

    /** Returns the query's rows with the column types of {@code schema}. Their result times are their due times. */
    public QueryResult evaluateQuery(SkyWatchQuery query, Schema schema) {
        List<Span> slices = listSlices(query.family());
        int permitCount = slices.size() == 1 ? 1 : 0;
        unslicedQueryPermits.acquireUninterruptibly(permitCount);
        try {
            return evaluateSlices(query, schema, slices);
        } finally {
            unslicedQueryPermits.release(permitCount);
        }
    }

    private QueryResult evaluateSlices(SkyWatchQuery query, Schema schema, List<Span> slices) {
        try (Connection connection = database.duplicate();
                Statement statement = connection.createStatement()) {
            checkColumnNames(statement, query, schema);
            Matcher peakCondition = PEAK_CONDITION.matcher(query.sql());
            if (query.family() == QueryFamily.BEAM_HEALTH && peakCondition.find()) {
                statement.execute("SET VARIABLE window_seconds = " + peakCondition.group(1));
                statement.execute("SET VARIABLE peak_snr = " + peakCondition.group(2));
            }
            BatchBuilder builder = new BatchBuilder(schema, 0);
            for (Span slice : slices) {
                restrictInput(statement, slice.from() - SLICE_MARGIN, slice.to() + SLICE_MARGIN);
                try (ResultSet rows = statement.executeQuery(formatSelect(query, schema, slice))) {
                    appendRows(builder, schema, rows);
                }
            }
            return new QueryResult(schema, RowOrder.sort(builder.build()));
        } catch (SQLException exception) {
            throw new IllegalStateException("DuckDB cannot evaluate " + query.name() + ": " + exception, exception);
        }
    }

    private void checkColumnNames(Statement statement, SkyWatchQuery query, Schema schema) throws SQLException {
        restrictInput(statement, 0, 0);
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

    /** Returns spans of {@code due_ts} that together cover all valid times. */
    private List<Span> listSlices(QueryFamily family) {
        long duration = switch (family) {
            case PAIR_COINCIDENCE, CONE_COINCIDENCE, RFI_VETO -> JOIN_SLICE_DURATION;
            case SITE_CLUSTER, SKY_HOTSPOT, BRIGHTEST -> WINDOW_SLICE_DURATION;
            case BEAM_HEALTH, COUNTERPART, BURST_SESSION, TRANSIENT_ALERT -> Timestamps.END;
        };
        List<Span> slices = new ArrayList<>();
        long from = Timestamps.MIN_ROW_TIME;
        long edge = Timestamps.add(input.getStartTime() - input.getStartTime() % duration, duration);
        for (; edge < input.getEndTime(); edge += duration) {
            // A window is due at its end, so the one that ends at the edge belongs to the slice that has its input.
            slices.add(new Span(from, edge + Timestamps.MICROSECOND));
            from = edge + Timestamps.MICROSECOND;
        }
        slices.add(new Span(from, Timestamps.MAX_ROW_TIME));
        return slices;
    }

    /** Variables belong to a connection, so each evaluation has its own view of {@code detections}. */
    private static void restrictInput(Statement statement, long from, long to) throws SQLException {
        statement.execute("SET VARIABLE input_from = " + from / Timestamps.MICROSECOND + "::BIGINT");
        statement.execute("SET VARIABLE input_to = " + to / Timestamps.MICROSECOND + "::BIGINT");
    }

    private static String formatSelect(SkyWatchQuery query, Schema schema, Span slice) {
        String columns = schema.fields().stream()
                .map(field -> field.type().kind() == DataType.Kind.TIMESTAMP
                        ? "epoch_us(" + field.name() + ") * 1000"
                        : field.name())
                .collect(Collectors.joining(", "));
        return "SELECT " + columns + " FROM " + query.name() + " WHERE epoch_us(due_ts) >= "
                + slice.from() / Timestamps.MICROSECOND + " AND epoch_us(due_ts) < "
                + slice.to() / Timestamps.MICROSECOND;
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
