package org.australis.lab.longstate;

import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Subscribes to one query. It sums the stable rows of the sampled keys, and measures how old the end of the delivered output gets. */
final class QueryObserver implements QueryListener {
    private final LongPredicate isSampled;
    private HistoryOracle.Digest digest = HistoryOracle.Digest.EMPTY;
    private long stableFrontier = Timestamps.BEGINNING;
    private long liveFrontier = Timestamps.MIN_ROW_TIME;
    private long maxLagNanos;
    private @Nullable AustralisException failure;

    QueryObserver(LongPredicate isSampled) {
        this.isSampled = isSampled;
    }

    @Override
    public synchronized void onEvent(QueryEvent event) {
        recordLag();
        if (event instanceof QueryEvent.Tentative tentative) {
            liveFrontier = Math.max(liveFrontier, tentative.to());
        } else if (event instanceof QueryEvent.Stable(long _, long to, Batch rows)) {
            stableFrontier = to;
            liveFrontier = Math.max(liveFrontier, to);
            IntStream.range(0, rows.rowCount())
                    .filter(row -> isSampled.test(rows.getLongs(0)[row]))
                    .forEach(row -> addRow(rows, row));
        }
    }

    private void addRow(Batch rows, int row) {
        digest = digest.addRow(
                rows.columns().length,
                column -> rows.getColumn(column) instanceof Column.Doubles doubles
                        ? Double.doubleToLongBits(doubles.values()[row])
                        : rows.getLongs(column)[row]);
    }

    @Override
    public synchronized void onFailure(AustralisException error) {
        failure = error;
    }

    /** Throws the failure of the subscription, if any. */
    synchronized long getStableFrontier() {
        if (failure != null) {
            throw failure;
        }
        return stableFrontier;
    }

    synchronized HistoryOracle.Digest getDigest() {
        return digest;
    }

    /** Returns the longest time since the last call for which a sent row has waited for its result. A source holds a row for one segment. */
    synchronized long takeMaxLagNanos() {
        recordLag();
        long lagNanos = maxLagNanos;
        maxLagNanos = 0;
        return lagNanos;
    }

    private void recordLag() {
        maxLagNanos =
                Math.max(maxLagNanos, HistorySource.readClock() - liveFrontier - HistorySource.LIVE_SEGMENT_NANOS);
    }
}
