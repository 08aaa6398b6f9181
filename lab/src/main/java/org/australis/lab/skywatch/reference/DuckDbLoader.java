package org.australis.lab.skywatch.reference;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.traffic.TrafficSchemas;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** Copies the input of a run into DuckDB tables. */
final class DuckDbLoader {
    /** Each thread appends a contiguous span, so that row groups can be skipped by time. */
    private static final int TICKS_PER_TASK = 2 * SkyWatchTraffic.TICKS_PER_SECOND;

    private DuckDbLoader() {}

    /** Creates and fills {@code notices} and {@code known_sources}. */
    static void loadSmallTables(DuckDBConnection database, SkyWatchInput input) {
        createTable(database, SkyWatchWorkload.NOTICES_TABLE, TrafficSchemas.NOTICES);
        createTable(database, SkyWatchWorkload.KNOWN_SOURCES_TABLE, TrafficSchemas.KNOWN_SOURCES);
        SkyWatchTraffic traffic = input.traffic();
        appendBatches(
                database,
                SkyWatchWorkload.KNOWN_SOURCES_TABLE,
                TrafficSchemas.KNOWN_SOURCES,
                0,
                1,
                _ -> traffic.getKnownSources());
        appendBatches(
                database,
                SkyWatchWorkload.NOTICES_TABLE,
                TrafficSchemas.NOTICES,
                0,
                input.tickCount(),
                traffic::generateNotices);
    }

    /** Creates {@code table}, and fills it with the detections of the ticks that overlap {@code span}. */
    static void loadDetections(DuckDBConnection database, String table, SkyWatchInput input, Span span) {
        createTable(database, table, TrafficSchemas.DETECTIONS);
        long firstTick = Math.max(0, (span.from() - input.getStartTime()) / SkyWatchTraffic.TICK_DURATION);
        long endTick = Math.min(
                input.tickCount(), Math.ceilDiv(span.to() - input.getStartTime(), SkyWatchTraffic.TICK_DURATION));
        List<Long> taskStartTicks = LongStream.iterate(firstTick, tick -> tick < endTick, tick -> tick + TICKS_PER_TASK)
                .boxed()
                .toList();
        ParallelTasks.runInParallel(
                taskStartTicks,
                startTick -> appendBatches(
                        database,
                        table,
                        TrafficSchemas.DETECTIONS,
                        startTick,
                        Math.min(endTick, startTick + TICKS_PER_TASK),
                        tick -> input.traffic().generateAllDetections(tick, tick + 1)));
    }

    private static void createTable(DuckDBConnection database, String table, Schema schema) {
        String columns = schema.fields().stream()
                .map(field -> field.name() + " " + field.type() + " NOT NULL")
                .collect(Collectors.joining(", "));
        try (Statement statement = database.createStatement()) {
            statement.execute("CREATE TABLE " + table + " (" + columns + ")");
        } catch (SQLException exception) {
            throw new IllegalStateException("cannot create " + table + " in DuckDB", exception);
        }
    }

    private static void appendBatches(
            DuckDBConnection database,
            String table,
            Schema schema,
            long firstTick,
            long endTick,
            LongFunction<Batch> generator) {
        try (DuckDBConnection connection = database.duplicate();
                Statement statement = connection.createStatement()) {
            // Outside a transaction, the appender commits every 2,048 rows, and commits are serialized.
            statement.execute("BEGIN");
            try (DuckDBAppender appender = connection.createAppender(table)) {
                for (long tick = firstTick; tick < endTick; tick++) {
                    appendRows(appender, schema, generator.apply(tick));
                }
                appender.flush();
            }
            statement.execute("COMMIT");
        } catch (SQLException exception) {
            throw new IllegalStateException("cannot load " + table + " into DuckDB", exception);
        }
    }

    private static void appendRows(DuckDBAppender appender, Schema schema, Batch batch) throws SQLException {
        for (int row = 0; row < batch.rowCount(); row++) {
            appender.beginRow();
            for (int column = 0; column < schema.size(); column++) {
                switch (schema.getType(column).kind()) {
                    case INT -> appender.append(batch.getInts(column)[row]);
                    case BIGINT -> appender.append(batch.getLongs(column)[row]);
                    case TIMESTAMP -> appender.appendEpochMicros(batch.getLongs(column)[row] / Timestamps.MICROSECOND);
                    default -> appender.append(batch.getDoubles(column)[row]);
                }
            }
            appender.endRow();
        }
    }
}
