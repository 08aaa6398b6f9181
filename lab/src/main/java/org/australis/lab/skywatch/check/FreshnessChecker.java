package org.australis.lab.skywatch.check;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.reference.QueryResult;

/** Measures the latency of each required row of one subscription. */
public final class FreshnessChecker {
    /** Receives the measurements. Times are in nanoseconds. */
    public interface Listener {
        /** A required row was first received, tentative or stable, {@code latency} after its due time. */
        void onAlert(long dueTime, long latency);

        /** A row of the record was received as stable {@code latency} after its due time. */
        void onStableRow(long dueTime, long latency);

        void onViolation(Violation violation);
    }

    private final SubscriptionHistory history;
    private final QueryResult complete;
    private final RowReceipts receipts;

    /** {@code complete} is the query's failure-free result. */
    public FreshnessChecker(SubscriptionHistory history, QueryResult complete) {
        this.history = history;
        this.complete = complete;
        receipts = new RowReceipts(history, complete);
    }

    /** Rows that are due after {@code inputEnd} are skipped: closing the streams emits them before they are due. */
    public void measureLatencies(List<RequiredRows> requiredRows, long inputEnd, Listener listener) {
        requiredRows.forEach(required -> measureAlerts(required, inputEnd, listener));
        long[] dueTimes = complete.getDueTimes(complete.rows());
        long[] identities = receipts.hashIdentities(complete.rows());
        for (int row = 0; row < identities.length; row++) {
            long stableTime = receipts.getStableTime(identities[row]);
            if (dueTimes[row] <= inputEnd && stableTime != Timestamps.END) {
                listener.onStableRow(dueTimes[row], stableTime - dueTimes[row]);
            }
        }
    }

    private void measureAlerts(RequiredRows required, long inputEnd, Listener listener) {
        Batch rows = required.rows();
        long[] dueTimes = complete.getDueTimes(rows);
        long[] identities = receipts.hashIdentities(rows);
        long[] rowHashes = receipts.hashRows(rows);

        for (int row = 0; row < rows.rowCount(); row++) {
            long dueTime = dueTimes[row];
            if (dueTime > inputEnd) {
                continue;
            }
            long latency = Timestamps.subtract(receipts.getFirstTime(identities[row]), dueTime);
            long exactLatency = Timestamps.subtract(receipts.getFirstTimeWithValues(rowHashes[row]), dueTime);
            long maxDelay =
                    Math.max(history.getQuery().maxDelayNanos(), Timestamps.subtract(required.minDeadline(), dueTime));
            if (latency != Timestamps.END) {
                listener.onAlert(dueTime, latency);
            }
            if (latency > maxDelay || (required.exact()[row] && exactLatency > maxDelay)) {
                Violation.Kind kind = latency == Timestamps.END
                        ? Violation.Kind.MISSING
                        : latency > maxDelay ? Violation.Kind.LATE : Violation.Kind.INEXACT;
                listener.onViolation(new Violation(
                        kind,
                        history,
                        dueTime,
                        latency > maxDelay ? latency : exactLatency,
                        rows,
                        row,
                        receipts.findTentativeRow(identities[row])));
            }
        }
    }

    public TentativeAccuracy measureAccuracy() {
        return receipts.measureAccuracy();
    }
}
