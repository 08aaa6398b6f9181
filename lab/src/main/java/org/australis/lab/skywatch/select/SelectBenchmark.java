package org.australis.lab.skywatch.select;

import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.australis.client.AustralisClient;
import org.australis.client.SelectResult;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.lab.cluster.Polling;
import org.australis.lab.skywatch.reference.DuckDbTables;
import org.australis.lab.skywatch.reference.SkyWatchInput;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;

/** Runs one-shot SELECTs on a cluster that has a {@link StoredWorkload}. */
public final class SelectBenchmark {
    private static final int RUN_COUNT = 6;
    private static final Duration RECORD_TIMEOUT = Duration.ofMinutes(30);

    private final AustralisClient client;
    private final PrintWriter output;

    /** {@code checksum} depends on the order of the rows. */
    private record Summary(long rowCount, long checksum) {}

    private record TimedQuery(String name, String select, String duckDbSelect) {}

    public SelectBenchmark(AustralisClient client, PrintWriter output) {
        this.client = client;
        this.output = output;
    }

    /** Returns whether the SELECT of each query has the rows of its record, in the same order. */
    public boolean verifyBackTests(List<SkyWatchQuery> queries) {
        waitForRecordEnds();
        int equalCount = 0;
        long rowCount = 0;
        for (SkyWatchQuery query : queries) {

            Summary record = summarizeResult("SELECT * FROM records." + query.name());
            Summary backTest = summarizeResult(((Statement.CreateQuery)
                            StatementParser.parseScript(query.sql()).getLast())
                    .select()
                    .text());
            if (backTest.equals(record)) {
                equalCount++;
                rowCount += record.rowCount();
            } else {
                output.println(query.name() + ": the back-test has " + backTest + ", but the record " + record);
            }
        }
        output.println(equalCount + " of " + queries.size() + " back-tests equal their records, which have " + rowCount
                + " rows.");
        return equalCount == queries.size();
    }

    /** Times three queries on the cluster and on DuckDB in turn, and returns whether their row counts are equal. */
    public boolean timeQueries(SkyWatchInput input) throws SQLException {
        String alertTime = "TIMESTAMP '" + Timestamps.format(input.traffic().getTickStart(input.tickCount() / 2)) + "'";
        String context =
                "SELECT * FROM detections WHERE ts BETWEEN %1$s - INTERVAL '1' SECOND AND %1$s + INTERVAL '1' SECOND AND ANGULAR_SEPARATION(ra, decl, 83.6, 22.0) < 3"
                        .formatted(alertTime);
        String cone = "SELECT * FROM candidates WHERE ANGULAR_SEPARATION(ra, decl, 83.6, 22.0) < 1";
        String backTest =
                "SELECT window_start, sky_cell, COUNT(DISTINCT site), MAX(snr) FROM %s WHERE snr > 9 AND dm > 50 GROUP BY window_start, sky_cell HAVING COUNT(DISTINCT site) >= 3";
        List<TimedQuery> queries = List.of(
                new TimedQuery("around an alert", context, context),
                new TimedQuery("cone search", cone, cone),
                new TimedQuery(
                        "back-test",
                        backTest.formatted("TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))"),
                        backTest.formatted("(SELECT *, date_trunc('second', ts) AS window_start FROM detections)")));
        waitForRecordEnds();
        boolean areEqual = true;
        try (DuckDbTables duckDb = new DuckDbTables(input)) {
            duckDb.executeStatement("CREATE TABLE candidates AS " + StoredWorkload.CANDIDATES_SELECT);
            for (TimedQuery query : queries) {
                Set<Long> rowCounts = new TreeSet<>();
                List<Long> millis = new ArrayList<>();
                List<Long> duckDbMillis = new ArrayList<>();
                for (int run = 0; run < RUN_COUNT; run++) {
                    millis.add(measureMillis(
                            () -> rowCounts.add(summarizeResult(query.select()).rowCount())));
                    duckDbMillis.add(measureMillis(() -> rowCounts.add(duckDb.executeStatement(query.duckDbSelect()))));
                }
                output.println(query.name() + ": rows " + rowCounts + "; Australis " + millis + " ms; DuckDB "
                        + duckDbMillis + " ms");
                areEqual &= rowCounts.size() == 1;
            }
        }
        return areEqual;
    }

    private void waitForRecordEnds() {
        Polling.waitUntil(
                () -> client.getStatus().queries().stream().allMatch(query -> query.stableFrontier() == Timestamps.END),
                RECORD_TIMEOUT,
                () -> "some records have not ended");
    }

    private Summary summarizeResult(String select) {
        long rowCount = 0;
        long checksum = 0;
        try (SelectResult result = client.select(select)) {
            Schema schema = result.getSchema();
            while (result.hasNext()) {
                Batch rows = result.next();
                rowCount += rows.rowCount();
                for (int row = 0; row < rows.rowCount(); row++) {
                    for (int column = 0; column < schema.size(); column++) {
                        checksum = 1_000_003 * checksum
                                + Objects.hashCode(
                                        Values.readObject(rows.getColumn(column), row, schema.getType(column)));
                    }
                }
            }
        }
        return new Summary(rowCount, checksum);
    }

    private static long measureMillis(Runnable action) {
        long startNanos = System.nanoTime();
        action.run();
        return (System.nanoTime() - startNanos) / Timestamps.MILLISECOND;
    }
}
