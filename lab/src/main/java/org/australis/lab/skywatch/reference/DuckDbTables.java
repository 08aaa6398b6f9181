package org.australis.lab.skywatch.reference;

import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import org.australis.core.time.Span;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.duckdb.DuckDBConnection;

/** The detections of an input in an in-memory DuckDB database with its default threads, to time ordinary queries. */
public final class DuckDbTables implements AutoCloseable {
    private final DuckDBConnection database;

    public DuckDbTables(SkyWatchInput input) throws SQLException {
        Properties settings = new Properties();
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:", settings);
        DuckDbLoader.loadDetections(
                database, SkyWatchWorkload.DETECTIONS_TABLE, input, new Span(input.getStartTime(), input.getEndTime()));
        executeStatement(OracleDatabase.SEPARATION_MACRO);
    }

    /** Runs a statement, and returns the number of its rows. */
    public long executeStatement(String sql) {
        try (Statement statement = database.createStatement()) {
            long rowCount = 0;
            if (statement.execute(sql)) {
                try (ResultSet rows = statement.getResultSet()) {
                    while (rows.next()) {
                        rowCount++;
                    }
                }
            }
            return rowCount;
        } catch (SQLException exception) {
            throw new IllegalStateException("DuckDB cannot run '" + sql + "': " + exception, exception);
        }
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }
}
