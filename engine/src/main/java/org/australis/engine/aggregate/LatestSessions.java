package org.australis.engine.aggregate;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.state.KeyTable;

/** The first and the latest time of each key's latest session. */
final class LatestSessions {
    private final SessionAggregation plan;
    private final KeyTable keys;
    private long[] starts = {};
    private long[] latestTimes = {};

    LatestSessions(SessionAggregation plan, int expectedKeyCount) {
        this.plan = plan;
        keys = new KeyTable(
                KeyTable.listTypes(
                        plan.session().input().schema(), plan.session().keys()),
                expectedKeyCount);
    }

    /** Adds rows in time order that are later than all before, and returns the start of each row's session. */
    long[] assignStarts(Batch rows) {
        int[] ids = assignIds(rows, plan.session().keys());
        long gap = plan.session().gap();
        long[] rowStarts = new long[ids.length];
        for (int row = 0; row < ids.length; row++) {
            long time = rows.times()[row];
            if (time > Timestamps.add(latestTimes[ids[row]], gap)) {
                starts[ids[row]] = time;
            }
            latestTimes[ids[row]] = time;
            rowStarts[row] = starts[ids[row]];
        }
        return rowStarts;
    }

    /** Adds the sessions of a state batch whose times are their latest times. */
    void importSessions(Batch states) {
        int[] ids = assignIds(states, plan.stateKeys());
        for (int row = 0; row < ids.length; row++) {
            if (states.times()[row] > latestTimes[ids[row]]) {
                latestTimes[ids[row]] = states.times()[row];
                starts[ids[row]] = states.getLongs(1 + plan.endKeyIndex())[row];
            }
        }
    }

    /** Returns the rows of such a state batch, without those whose session is its key's latest and has gained a row. */
    Batch omitExtendedSessions(Batch states) {
        int[] ids = assignIds(states, plan.stateKeys());
        int[] rows = IntStream.range(0, ids.length)
                .filter(row -> states.times()[row] < starts[ids[row]] || states.times()[row] == latestTimes[ids[row]])
                .toArray();
        return states.gather(rows, rows.length);
    }

    long estimateBytes() {
        return keys.estimateBytes() + 2L * Long.BYTES * starts.length;
    }

    private int[] assignIds(Batch batch, List<Integer> keyColumns) {
        int[] ids = keys.assignIds(batch, keyColumns);
        int previousCapacity = starts.length;
        if (keys.capacity() > previousCapacity) {
            starts = Arrays.copyOf(starts, keys.capacity());
            latestTimes = Arrays.copyOf(latestTimes, keys.capacity());
            Arrays.fill(latestTimes, previousCapacity, keys.capacity(), Timestamps.BEGINNING);
        }
        return ids;
    }
}
