package org.australis.connectors.ingest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;

/**
 * Rejects the rows of unbounded input that are too far behind an earlier row. The outcome depends on the input alone, not
 * on timing, so a repeated ingest sends the same rows.
 */
final class DisorderFilter {
    private final String timeColumn;
    private final long maxDisorderNanos;
    private long latestTime = Timestamps.BEGINNING;

    DisorderFilter(TableDefinition table, long maxDisorderNanos) {
        timeColumn = table.schema().getField(table.timeColumn()).name();
        this.maxDisorderNanos = maxDisorderNanos;
    }

    /** Returns the time before which no more rows are accepted. */
    long getBoundary() {
        return Timestamps.subtract(latestTime, maxDisorderNanos);
    }

    /** Returns the accepted rows of a chunk, and passes on its bad and late rows in line order. */
    Batch filterRows(RowChunk chunk, Consumer<Rejection> rejectionConsumer) {
        Batch rows = chunk.getRows();
        List<Rejection> rejections = new ArrayList<>(chunk.getRejections());
        int[] acceptedRows = new int[rows.rowCount()];
        int acceptedCount = 0;
        for (int row = 0; row < rows.rowCount(); row++) {
            long time = rows.times()[row];
            if (time >= getBoundary()) {
                acceptedRows[acceptedCount++] = row;
                latestTime = Math.max(latestTime, time);
            } else {
                rejections.add(chunk.createRejection(
                        row,
                        timeColumn,
                        "the row is late: " + Timestamps.format(time) + " follows a row at "
                                + Timestamps.format(latestTime) + ", but --max-disorder is "
                                + Durations.formatDuration(maxDisorderNanos)));
            }
        }
        rejections.stream().sorted(Comparator.comparingLong(Rejection::line)).forEach(rejectionConsumer);
        return acceptedCount == rows.rowCount() ? rows : rows.gather(acceptedRows, acceptedCount);
    }
}
