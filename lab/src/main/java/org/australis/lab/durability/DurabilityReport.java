package org.australis.lab.durability;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.australis.client.AustralisClient;
import org.australis.client.Subscriber;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;

/** Compares the record of a {@link DurabilityLoad} with its ledger. */
public final class DurabilityReport {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);
    private static final int MAX_LISTED_MISMATCHES = 20;

    private final List<Ledger.Entry> entries;
    private final Map<Long, SegmentSummary> recordedSegments = new HashMap<>();
    private long recordedRowCount;
    private long repeatedRowCount;
    private long latestTime = Timestamps.BEGINNING;

    private DurabilityReport(List<Ledger.Entry> entries) {
        this.entries = entries;
    }

    /** Closes the stream, so that a lost span cannot block the query, and reads the whole record. */
    public static DurabilityReport verifyRecord(AustralisClient client, String table, Path ledgerPath)
            throws IOException {
        String query = DurabilityLoad.getQueryName(table);
        DurabilityReport report = new DurabilityReport(new Ledger(ledgerPath).readEntries());
        if (report.entries.isEmpty()) {
            throw AustralisException.invalid("the ledger " + ledgerPath + " has no entry");
        }
        client.executeSql("ALTER STREAM '" + DurabilityLoad.STREAM + "' INTO " + table + " CLOSE");
        try (Subscriber subscriber = client.subscribe(query, Timestamps.BEGINNING)) {
            long progressNanos = System.nanoTime();
            while (subscriber.hasNext()) {
                if (subscriber.next() instanceof QueryEvent.Stable stable) {
                    report.addRecordedRows(stable.rows());
                    progressNanos = System.nanoTime();
                } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
                    throw new AustralisException(
                            AustralisException.Code.UNAVAILABLE,
                            "query '" + query + "' had no stable output for " + PROGRESS_TIMEOUT.toSeconds()
                                    + " s, after " + report.recordedRowCount + " rows");
                }
            }
        }
        return report;
    }

    public boolean hasPassed() {
        return repeatedRowCount == 0 && listMismatches().isEmpty();
    }

    public String formatText() {
        Map<Ledger.State, Long> rowCounts = new EnumMap<>(Ledger.State.class);
        entries.forEach(entry -> rowCounts.merge(entry.state(), entry.summary().rowCount(), Long::sum));
        List<Ledger.Entry> mismatches = listMismatches();
        return mismatches.stream()
                        .limit(MAX_LISTED_MISMATCHES)
                        .map(entry -> entry.state() + " segment " + entry.segmentIndex() + ": expected "
                                + entry.summary() + ", recorded " + getRecordedSummary(entry) + "\n")
                        .collect(Collectors.joining())
                + (hasPassed() ? "PASS" : "FAIL") + ": rows spooled " + rowCounts.getOrDefault(Ledger.State.SPOOLED, 0L)
                + ", acknowledged " + rowCounts.getOrDefault(Ledger.State.ACKNOWLEDGED, 0L) + ", in the record "
                + recordedRowCount + ", repeated or out of order " + repeatedRowCount + "; segments lost or changed "
                + mismatches.stream().map(Ledger.Entry::segmentIndex).distinct().count() + "\n";
    }

    private List<Ledger.Entry> listMismatches() {
        return entries.stream()
                .filter(entry -> !entry.summary().equals(getRecordedSummary(entry)))
                .toList();
    }

    private SegmentSummary getRecordedSummary(Ledger.Entry entry) {
        return recordedSegments.getOrDefault(entry.segmentIndex(), SegmentSummary.EMPTY);
    }

    /** Each row of the load has its own timestamp. */
    private void addRecordedRows(Batch rows) {
        for (int row = 0; row < rows.rowCount(); row++) {
            long time = rows.getLongs(0)[row];
            repeatedRowCount += time <= latestTime ? 1 : 0;
            latestTime = Math.max(latestTime, time);
            long index = time / DurabilityLoad.SEGMENT_NANOS;
            recordedSegments.put(
                    index,
                    recordedSegments.getOrDefault(index, SegmentSummary.EMPTY).addRow(rows, row));
        }
        recordedRowCount += rows.rowCount();
    }
}
