package org.australis.lab.longstate;

import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.function.IntToLongFunction;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** Computes the expected rows of a sample of the keys with DuckDB. Any thread may add rows. */
final class HistoryOracle implements AutoCloseable {
    /** The number and the sum of the hashes of some rows. */
    record Digest(long rowCount, long hashSum) {
        static final Digest EMPTY = new Digest(0, 0);

        /** A timestamp counts as its nanoseconds, and a double as its bits. */
        Digest addRow(int columnCount, IntToLongFunction values) {
            long hash = 0;
            for (int column = 0; column < columnCount; column++) {
                hash = RowHash.mix(hash + values.applyAsLong(column) + 1);
            }
            return new Digest(rowCount + 1, hashSum + hash);
        }
    }

    private final long keyStride;
    private final DuckDBConnection database;

    /** The sample has the multiples of {@code keyStride}. */
    HistoryOracle(long keyStride) throws SQLException {
        this.keyStride = keyStride;
        database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:");
        try (Statement statement = database.createStatement()) {
            statement.execute("""
                    CREATE TABLE input (micros BIGINT, source_id BIGINT, snr DOUBLE);
                    CREATE VIEW detections AS SELECT make_timestamp(micros) AS ts, source_id, snr FROM input""");
        }
    }

    boolean isSampled(long key) {
        return key % keyStride == 0;
    }

    synchronized void addRows(Batch rows) {
        long[] keys = rows.getLongs(HistorySource.KEY_COLUMN);
        try (DuckDBAppender appender = database.createAppender("input")) {
            for (int row = 0; row < rows.rowCount(); row++) {
                if (isSampled(keys[row])) {
                    appender.beginRow()
                            .append(rows.times()[row] / Timestamps.MICROSECOND)
                            .append(keys[row])
                            .append(rows.getDoubles(HistorySource.SNR_COLUMN)[row])
                            .endRow();
                }
            }
        } catch (SQLException exception) {
            throw new IllegalStateException("DuckDB refuses a row: " + exception, exception);
        }
    }

    synchronized Digest computeDigest(HistoryQuery query) throws SQLException {

        Digest digest = Digest.EMPTY;
        try (Statement statement = database.createStatement();
                ResultSet rows = statement.executeQuery(query.getSql())) {
            long[] values = new long[rows.getMetaData().getColumnCount()];
            while (rows.next()) {
                for (int column = 0; column < values.length; column++) {
                    values[column] = switch (rows.getObject(column + 1)) {
                        case Double number -> Double.doubleToLongBits(number);
                        case Long number -> number;
                        default ->
                            Timestamps.fromInstant(rows.getObject(column + 1, LocalDateTime.class)
                                    .toInstant(ZoneOffset.UTC));
                    };
                }
                digest = digest.addRow(values.length, column -> values[column]);
            }
        }
        return digest;
    }

    @Override
    public void close() throws SQLException {

        database.close();
    }
}
