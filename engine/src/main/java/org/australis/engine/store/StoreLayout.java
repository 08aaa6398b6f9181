package org.australis.engine.store;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;

/**
 * The entries of a {@link KeyedStore}. An entry is a row with the time that its batch gives it.
 *
 * @param keys the key columns, which are compared as in GROUP BY
 * @param timeColumn a column that always equals the entry's time and so is not stored, or -1
 * @param maxEntriesPerKey how many of the last entries of a key are visible, or {@link #ALL_ENTRIES}
 * @param retention about how long entries stay visible, or {@code Timestamps.END}. It only bounds the span of a run.
 */
public record StoreLayout(
        List<PhysicalType> types, List<Integer> keys, int timeColumn, int maxEntriesPerKey, long retention) {
    public static final int ALL_ENTRIES = Integer.MAX_VALUE;

    public StoreLayout {
        if (maxEntriesPerKey < 1) {
            throw new IllegalArgumentException("maxEntriesPerKey is " + maxEntriesPerKey + "; expected at least 1");
        }
    }

    public static List<PhysicalType> listTypes(Schema schema) {
        return IntStream.range(0, schema.size())
                .mapToObj(column -> schema.getType(column).physicalType())
                .toList();
    }
}
