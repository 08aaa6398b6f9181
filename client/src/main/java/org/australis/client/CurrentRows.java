package org.australis.client;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.jspecify.annotations.Nullable;

/**
 * Folds the events of a materialized view into the current row of each key. A tentative row hides the stable row of its key until it is
 * undone. Of several versions, the first is used. Values are those of {@link Values#readObject}. It is not thread-safe.
 */
public final class CurrentRows {
    private final Schema schema;
    private final List<Integer> keyColumns;
    private final Map<List<@Nullable Object>, List<@Nullable Object>> stableRows = new HashMap<>();
    private final Map<List<@Nullable Object>, NavigableMap<Long, List<@Nullable Object>>> tentativeRows =
            new HashMap<>();

    public CurrentRows(QueryDescription view) {
        schema = view.schema();
        keyColumns = view.keyColumns();
    }

    public void applyEvent(QueryEvent event) {
        switch (event) {
            case QueryEvent.Stable stable -> {
                for (int index = 0; index < stable.rows().rowCount(); index++) {
                    List<@Nullable Object> row = readRow(stable.rows(), index);
                    stableRows.put(extractKey(row), row);
                }
            }
            case QueryEvent.Tentative tentative -> {
                Batch rows = tentative.versions().getFirst().rows();
                for (int index = 0; index < rows.rowCount(); index++) {
                    List<@Nullable Object> row = readRow(rows, index);
                    tentativeRows
                            .computeIfAbsent(extractKey(row), _ -> new TreeMap<>())
                            .put(rows.times()[index], row);
                }
            }
            case QueryEvent.Undo(long from, long to) -> {
                tentativeRows
                        .values()
                        .forEach(rowsByTime -> rowsByTime.subMap(from, to).clear());
                tentativeRows.values().removeIf(Map::isEmpty);
            }
            case QueryEvent.Status _ -> {}
        }
    }

    /** Returns the current row of a key, or null. Each value must have the Java type of its column. */
    public @Nullable List<@Nullable Object> findRow(@Nullable Object... keyValues) {
        List<@Nullable Object> key = new ArrayList<>();
        for (Object value : keyValues) {
            key.add(normalizeValue(value));
        }
        NavigableMap<Long, List<@Nullable Object>> rowsByTime = tentativeRows.get(key);
        return rowsByTime == null ? stableRows.get(key) : rowsByTime.lastEntry().getValue();
    }

    /** Returns the current row of each key, in no order. */
    public List<List<@Nullable Object>> listRows() {
        Map<List<@Nullable Object>, List<@Nullable Object>> rows = new HashMap<>(stableRows);
        tentativeRows.forEach(
                (key, rowsByTime) -> rows.put(key, rowsByTime.lastEntry().getValue()));
        return List.copyOf(rows.values());
    }

    private List<@Nullable Object> readRow(Batch rows, int index) {
        List<@Nullable Object> row = new ArrayList<>(schema.size());
        for (int column = 0; column < schema.size(); column++) {
            row.add(Values.readObject(rows.getColumn(column), index, schema.getType(column)));
        }
        return row;
    }

    private List<@Nullable Object> extractKey(List<@Nullable Object> row) {
        List<@Nullable Object> key = new ArrayList<>(keyColumns.size());
        for (int column : keyColumns) {
            key.add(normalizeValue(row.get(column)));
        }
        return key;
    }

    /** Returns a value that is equal for the values that GROUP BY takes as equal, such as both zeros. */
    private static @Nullable Object normalizeValue(@Nullable Object value) {
        return switch (value) {
            case Double number -> number + 0.0;
            case Float number -> number + 0.0;
            case byte[] bytes -> ByteBuffer.wrap(bytes);
            case null, default -> value;
        };
    }
}
