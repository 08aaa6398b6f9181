package org.australis.engine;

import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;

/** Gives a scan the columns that its table had when the query was planned. Any thread may use it. */
final class PlannedRows {
    /** Scans share work only on the same instance of a batch. As with the original, only its users keep it in memory. */
    private static final Map<Batch, Map<Integer, WeakReference<Batch>>> CONVERSIONS_BY_BATCH = new WeakHashMap<>();

    private PlannedRows() {}

    static Batch conformRows(Batch rows, Schema tableSchema) {
        return rows.columns().length == tableSchema.size() ? rows : findOrConvertRows(rows, tableSchema);
    }

    private static synchronized Batch findOrConvertRows(Batch rows, Schema tableSchema) {
        Map<Integer, WeakReference<Batch>> conversions =
                CONVERSIONS_BY_BATCH.computeIfAbsent(rows, _ -> new HashMap<>());
        WeakReference<Batch> reference = conversions.get(tableSchema.size());
        Batch converted = reference == null ? null : reference.get();
        if (converted == null) {
            converted = rows.conformTo(tableSchema);
            conversions.put(tableSchema.size(), new WeakReference<>(converted));
        }
        return converted;
    }
}
