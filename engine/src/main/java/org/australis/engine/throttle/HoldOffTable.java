package org.australis.engine.throttle;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.KeyTable;

/** The time at which each key's hold-off ends. Expired keys are freed by building a new table from a snapshot. */
final class HoldOffTable {
    private static final int MIN_COMPACTION_INTERVAL = 64;

    private final PlanNode.Throttle node;
    private final KeyTable keys;
    private final LongArrayList endTimes;
    private final int initialKeyCount;

    /** Creates a table from a batch of distinct keys, like a result of {@link #exportState}. */
    HoldOffTable(PlanNode.Throttle node, Batch state) {
        this.node = node;
        initialKeyCount = state.rowCount();
        keys = new KeyTable(KeyTable.listTypes(node.schema(), node.keys()), initialKeyCount);
        keys.assignIds(state.columns(), initialKeyCount);
        endTimes = new LongArrayList(state.times(), 0, initialKeyCount);
    }

    /** Returns the rows that start a hold-off, of a non-empty sorted batch that is later than all previous ones. */
    Batch selectRows(Batch batch) {
        int[] ids = keys.assignIds(batch, node.keys());
        while (endTimes.size() < keys.size()) {
            endTimes.add(Timestamps.BEGINNING);
        }
        IntArrayList rows = new IntArrayList();
        for (int row = 0; row < ids.length; row++) {
            if (batch.times()[row] >= endTimes.getLong(ids[row])) {
                endTimes.set(ids[row], batch.times()[row] + node.holdOff());
                rows.add(row);
            }
        }
        return batch.gather(rows.elements(), rows.size());
    }

    boolean hasDoubledKeyCount() {
        return isCompactionDue(keys.size());
    }

    private boolean isCompactionDue(long keyCount) {
        return keyCount > 2L * initialKeyCount + MIN_COMPACTION_INTERVAL;
    }

    /** Returns the keys whose hold-off ends after {@code time}. The times of the batch are those ends. */
    Batch exportState(long time) {
        Column[] columns = new Column[node.keys().size()];
        Arrays.setAll(columns, keys::buildColumn);
        int[] ids = IntStream.range(0, keys.size())
                .filter(id -> endTimes.getLong(id) > time)
                .toArray();
        return new Batch(keys.size(), endTimes.elements(), columns).gather(ids, ids.length);
    }

    /** Returns about the part of {@link #estimateBytes} that the keys have whose hold-off has ended at {@code time}. */
    long estimateExpiredBytes(long time) {
        return estimateBytes()
                * endTimes.longStream().filter(end -> end <= time).count()
                / Math.max(1, keys.size());
    }

    long estimateBytes() {
        return keys.estimateBytes() + (long) Long.BYTES * endTimes.size();
    }

    long estimateResizeBytes(long rowCount) {
        return isCompactionDue(keys.size() + rowCount)
                ? estimateBytes()
                : keys.estimateResizeBytes(rowCount, Long.BYTES);
    }
}
