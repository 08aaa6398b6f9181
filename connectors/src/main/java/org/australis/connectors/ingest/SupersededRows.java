package org.australis.connectors.ingest;

import java.util.Arrays;
import org.australis.connectors.input.RowSorter;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;

/**
 * The held rows of a failed run whose input was corrected. They are not sent. Once the boundary passes one that the
 * corrected input has not supplied again, it moves to the file of rejected rows.
 */
final class SupersededRows {
    private static final long RELEASE_BYTES = 16 << 20;

    private final IngestProgress progress;
    private final RowSorter sorter = new RowSorter(RowSorter.MAX_BYTES);
    private final RepeatedRowFilter suppliedRows = new RepeatedRowFilter();
    private long rowsStart = Timestamps.END;
    private long rowsEnd = Timestamps.BEGINNING;

    SupersededRows(IngestProgress progress) {
        this.progress = progress;
    }

    void addRows(Batch rows) {
        sorter.addRows(rows);
        Arrays.stream(rows.times(), 0, rows.rowCount()).forEach(time -> {
            rowsStart = Math.min(rowsStart, time);
            rowsEnd = Math.max(rowsEnd, time + 1);
        });
    }

    /** Returns the time of the earliest remaining row, or END. */
    long getNextTime() {
        return sorter.getNextTime();
    }

    /** Each of {@code rows} replaces one equal row. */
    void addSuppliedRows(Batch rows) {
        if (sorter.getNextTime() != Timestamps.END) {
            suppliedRows.addRecoveredRows(rows.slice(rowsStart, rowsEnd));
        }
    }

    /** Call it before a segment up to {@code boundary} is cut, since later runs ignore the held rows of sent spans. */
    void rejectRowsBefore(long boundary) {
        while (sorter.getNextTime() < boundary) {
            progress.storeRejectedRows(
                    suppliedRows.removeRepeatedRows(
                            sorter.releaseRows(boundary, RELEASE_BYTES).rows()),
                    "the input corrects that of a failed run, and lacks rows that were not sent then");
        }
    }
}
