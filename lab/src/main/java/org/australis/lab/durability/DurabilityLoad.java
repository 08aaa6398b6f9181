package org.australis.lab.durability;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.client.SourceOptions;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.io.Futures;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;

/** Sends random rows to one stream. They cannot be generated again, so a restart of the load conceals no loss. */
public final class DurabilityLoad {
    /** Segment n covers this much event time, from n times as much after the Unix epoch. */
    static final long SEGMENT_NANOS = 20 * Timestamps.MILLISECOND;

    static final String STREAM = "load";

    private final AustralisClient client;
    private final String table;
    private final Ledger ledger;
    private final Consumer<String> messages;
    private final SplittableRandom random = new SplittableRandom();

    public DurabilityLoad(AustralisClient client, String table, Path ledgerPath, Consumer<String> messages) {
        this.client = client;
        this.table = table;
        this.messages = messages;
        ledger = new Ledger(ledgerPath);
    }

    /** Throws INVALID unless {@code table} is a plain identifier. */
    static String getQueryName(String table) {
        if (!table.matches("[a-z][a-z0-9_]*")) {
            throw AustralisException.invalid("table name '" + table + "' does not match [a-z][a-z0-9_]*");
        }
        return table + "_record";
    }

    /** Creates the table, its stream in {@code region} and a query that copies it, unless they exist. */
    public void createObjects(String region, int replicaCount) {
        String query = getQueryName(table);
        if (hasQuery(query)) {
            return;
        }
        client.executeSql("CREATE TABLE " + table
                + " (ts TIMESTAMP(9) NOT NULL, a BIGINT, b BIGINT, c BIGINT, d BIGINT);"
                + " CREATE STREAM '" + STREAM + "' INTO " + table + " WITH (region = '" + region.replace("'", "''")
                + "');"
                + " CREATE QUERY " + query + " WITH (replicas = " + replicaCount + ") AS SELECT * FROM " + table);
    }

    /** Continues after the last segment in {@code spoolDirectory}, and returns when all segments are acknowledged. */
    public void sendRows(Path spoolDirectory, int rowsPerSecond, Duration duration)
            throws IOException, InterruptedException {
        int rowCount = (int) Math.ceilDiv(rowsPerSecond * SEGMENT_NANOS, Timestamps.SECOND);
        try (Source source = client.openSource(
                table, SourceOptions.createDurable(spoolDirectory).withAllRows())) {
            long firstIndex = source.getRecovery().boundaries().getOrDefault(STREAM, 0L) / SEGMENT_NANOS;
            messages.accept("starting at segment " + firstIndex + "; recovered "
                    + source.getRecovery().segmentCount() + " unacknowledged segments");
            long startNanos = System.nanoTime();
            for (long offset = 0; offset < duration.toNanos() / SEGMENT_NANOS; offset++) {
                TimeUnit.NANOSECONDS.sleep(startNanos + offset * SEGMENT_NANOS - System.nanoTime());
                sendSegment(source, firstIndex + offset, rowCount);
                ledger.writeEntries();
            }
            source.flush();
            ledger.writeEntries();
            messages.accept("every segment is acknowledged");
        }
    }

    private void sendSegment(Source source, long index, int rowCount) {
        long from = index * SEGMENT_NANOS;
        Batch rows = generateRows(source.getDefinition().schema(), from, rowCount);
        SegmentSummary summary = summarizeRows(rows);
        Futures.addCallbacks(
                source.send(List.of(STREAM), index == 0 ? Timestamps.BEGINNING : from, from + SEGMENT_NANOS, rows),
                _ -> ledger.addEntry(Ledger.State.ACKNOWLEDGED, index, summary),
                error -> messages.accept("segment " + index + " failed: " + error.getMessage()));
        source.sync();
        ledger.addEntry(Ledger.State.SPOOLED, index, summary);
    }

    private Batch generateRows(Schema schema, long from, int rowCount) {
        BatchBuilder builder = new BatchBuilder(schema, rowCount);
        for (int row = 0; row < rowCount; row++) {
            builder.getColumn(0).appendLong(from + row);
            for (int column = 1; column < schema.size(); column++) {
                builder.getColumn(column).appendLong(random.nextLong());
            }
            builder.endRow(from + row);
        }
        return builder.buildWithTimeColumn(0);
    }

    private static SegmentSummary summarizeRows(Batch rows) {
        SegmentSummary summary = SegmentSummary.EMPTY;
        for (int row = 0; row < rows.rowCount(); row++) {
            summary = summary.addRow(rows, row);
        }
        return summary;
    }

    private boolean hasQuery(String query) {
        while (true) {
            try {
                client.describeQuery(query);
                return true;
            } catch (AustralisException exception) {
                if (exception.code() == AustralisException.Code.NOT_FOUND) {
                    return false;
                }
                if (exception.code() != AustralisException.Code.UNAVAILABLE
                        || Thread.currentThread().isInterrupted()) {
                    throw exception;
                }
                messages.accept(exception.getMessage() + "; retrying");
            }
        }
    }
}
