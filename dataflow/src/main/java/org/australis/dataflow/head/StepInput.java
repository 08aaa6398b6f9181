package org.australis.dataflow.head;

import java.util.List;
import java.util.Map;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.InputRows;
import org.australis.dataflow.input.Provenance;
import org.jspecify.annotations.Nullable;

/**
 * The table rows of one step, which covers {@code [from, to)}.
 *
 * @param rowsByPort has no entry for a scan that begins after the step. The rows of a port may reach beyond {@code to}.
 * @param slice if it is not null, it replaces the table rows
 */
record StepInput(
        long from,
        long to,
        Map<Integer, InputRows> rowsByPort,
        @Nullable SliceInput slice) {
    StepInput(long from, long to, Map<Integer, InputRows> rowsByPort) {
        this(from, to, rowsByPort, null);
    }

    /** Returns an estimate. */
    long countRows() {
        long rowCount = slice == null ? 0 : slice.countRows();
        for (InputRows rows : rowsByPort.values()) {
            rowCount += rows.to() <= to
                    ? rows.rowCount()
                    : Math.round(rows.rowCount() * ((double) to - from) / ((double) rows.to() - from));
        }
        return rowCount;
    }

    List<Provenance> listProvenances() {
        return rowsByPort.values().stream().map(InputRows::provenance).toList();
    }

    /** Decodes the rows. Any thread may call it. */
    void passRows(LaneOperators operators) {
        rowsByPort.forEach((port, rows) -> {
            List<Batch> batches = rows.batches().get();
            operators.acceptRows(
                    port,
                    rows.to() <= to
                            ? batches
                            : batches.stream()
                                    .map(batch -> batch.slice(Timestamps.BEGINNING, to))
                                    .toList());
        });
    }
}
