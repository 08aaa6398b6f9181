package org.australis.client.lifecycle;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The current tentative rows, indexed by time and by id. Of rows with equal time and id, only the last is kept. */
final class TentativeRows {
    private record Key(long id, long time) {}

    private final NavigableMap<Key, AlertRow> rowsByTime =
            new TreeMap<>(Comparator.comparingLong(Key::time).thenComparingLong(Key::id));
    private final NavigableMap<Key, AlertRow> rowsById =
            new TreeMap<>(Comparator.comparingLong(Key::id).thenComparingLong(Key::time));

    void addRow(AlertRow row) {
        Key key = new Key(row.id(), row.getTime());
        rowsByTime.put(key, row);
        rowsById.put(key, row);
    }

    /** Removes the rows in {@code [from, to)} and returns their ids, in time order. */
    LongSet removeSpan(long from, long to) {
        Map<Key, AlertRow> span = rowsByTime.subMap(new Key(Long.MIN_VALUE, from), new Key(Long.MIN_VALUE, to));
        LongSet ids = new LongLinkedOpenHashSet();
        for (Key key : span.keySet()) {
            rowsById.remove(key);
            ids.add(key.id());
        }
        span.clear();
        return ids;
    }

    @Nullable
    AlertRow findLatestRow(long id) {
        Map.Entry<Key, AlertRow> entry = rowsById.floorEntry(new Key(id, Timestamps.END));
        return entry != null && entry.getKey().id() == id ? entry.getValue() : null;
    }

    int getRowCount() {
        return rowsByTime.size();
    }

    List<AlertRow> listRows() {
        return List.copyOf(rowsByTime.values());
    }
}
