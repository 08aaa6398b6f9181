package org.australis.lab.skywatch.check;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.reference.QueryResult;

/** When one subscriber first received each row, by the hash of its identity columns and of all its columns. */
final class RowReceipts {
    private final Long2LongOpenHashMap firstTimesByIdentity = createTimeMap();
    private final Long2LongOpenHashMap stableTimesByIdentity = createTimeMap();
    private final Long2LongOpenHashMap firstTimesByRow = createTimeMap();
    private final Long2ObjectOpenHashMap<Batch> tentativeBatchesByIdentity = new Long2ObjectOpenHashMap<>();
    private final SpanSet tentativeSpans = new SpanSet();
    private final QueryResult complete;
    private final List<String> identityColumns;

    RowReceipts(SubscriptionHistory history, QueryResult complete) {
        this.complete = complete;
        identityColumns = history.getQuery().family().getIdentityColumns();
        for (SubscriptionHistory.Receipt receipt : history.listReceipts()) {
            if (receipt.event() instanceof QueryEvent.Stable stable) {
                addRows(stable.rows(), receipt.time(), true);
            } else if (receipt.event() instanceof QueryEvent.Tentative tentative) {
                addRows(tentative.rows(), receipt.time(), false);
                tentativeSpans.add(tentative.from(), tentative.to());
            }
        }
    }

    /** A row that was never received has the time {@code END}. */
    private static Long2LongOpenHashMap createTimeMap() {
        Long2LongOpenHashMap times = new Long2LongOpenHashMap();
        times.defaultReturnValue(Timestamps.END);
        return times;
    }

    private void addRows(Batch rows, long time, boolean stable) {
        if (rows.isEmpty()) {
            return;
        }
        for (long identity : hashIdentities(rows)) {
            firstTimesByIdentity.putIfAbsent(identity, time);
            if (stable) {
                stableTimesByIdentity.putIfAbsent(identity, time);
            } else {
                tentativeBatchesByIdentity.putIfAbsent(identity, rows);
            }
        }
        for (long rowHash : hashRows(rows)) {
            firstTimesByRow.putIfAbsent(rowHash, time);
        }
    }

    long[] hashIdentities(Batch rows) {
        return complete.hashColumns(rows, identityColumns);
    }

    long[] hashRows(Batch rows) {
        return complete.hashColumns(rows, complete.listColumnNames());
    }

    long getFirstTime(long identity) {
        return firstTimesByIdentity.get(identity);
    }

    long getStableTime(long identity) {
        return stableTimesByIdentity.get(identity);
    }

    long getFirstTimeWithValues(long rowHash) {
        return firstTimesByRow.get(rowHash);
    }

    /** Returns the first tentative row with this identity, or no rows. */
    Batch findTentativeRow(long identity) {
        Batch rows = tentativeBatchesByIdentity.getOrDefault(identity, Batch.EMPTY);
        int row = LongArrayList.wrap(hashIdentities(rows)).indexOf(identity);
        return row < 0 ? Batch.EMPTY : rows.gather(new int[] {row}, 1);
    }

    /** Compares the tentative rows with the stable record, by identity. */
    TentativeAccuracy measureAccuracy() {
        long[] identities = hashIdentities(complete.rows());
        long confirmedCount = 0;
        long stableCount = 0;
        for (int row = 0; row < identities.length; row++) {
            long resultTime = complete.rows().times()[row];
            boolean wasTentative = tentativeBatchesByIdentity.containsKey(identities[row]);
            confirmedCount += wasTentative ? 1 : 0;
            stableCount += wasTentative || tentativeSpans.contains(resultTime, resultTime + 1) ? 1 : 0;
        }
        return new TentativeAccuracy(tentativeBatchesByIdentity.size(), stableCount, confirmedCount);
    }
}
