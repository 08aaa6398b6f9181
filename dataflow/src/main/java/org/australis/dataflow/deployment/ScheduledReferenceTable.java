package org.australis.dataflow.deployment;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.australis.catalog.Catalog;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.ReferenceSwitch;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.time.Timestamps;
import org.australis.engine.join.ReferenceSchedule;
import org.jspecify.annotations.Nullable;

/** One reference table as one version of a query reads it. It decodes the rows of a generation at their first use. */
final class ScheduledReferenceTable implements ReferenceSchedule {
    /** One batch per generation, by the identity of its catalog entry's bytes, so that queries share its indexes. */
    private static final Map<Object, WeakReference<Batch>> DECODED_TABLES = new WeakHashMap<>();

    /** It keeps {@code entry}, which the catalog caches only softly, and so the key of {@code rows} in {@link #DECODED_TABLES}. */
    private record Generation(ReferenceTableEntry entry, Batch rows) {}

    private final Catalog catalog;
    private final String table;
    private volatile List<ReferenceSwitch> switches;
    private volatile @Nullable Generation latestUsed;

    ScheduledReferenceTable(Catalog catalog, QueryEntry query, String table) {
        this.catalog = catalog;
        this.table = table;
        switches = query.listReferenceSwitches(table);
    }

    void update(QueryEntry query) {
        switches = query.listReferenceSwitches(table);
    }

    @Override
    public Content findContent(long resultTime) {
        List<ReferenceSwitch> current = switches;
        int index = current.size() - 1;
        while (current.get(index).from() > resultTime) {
            index--;
        }
        return new Content(
                loadRows(current.get(index).generation()),
                index + 1 < current.size() ? current.get(index + 1).from() : Timestamps.END);
    }

    private Batch loadRows(long generation) {
        Generation cached = latestUsed;
        if (cached != null && cached.entry().generation() == generation) {
            return cached.rows();
        }
        ReferenceTableEntry entry = ReferenceTableEntry.findGeneration(catalog.getSnapshot(), table, generation);
        if (entry == null) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND,
                    "the rows of load " + (generation + 1) + " of reference table '" + table + "' have been deleted");
        }
        Batch rows = findOrDecodeTable(entry.batch());
        if (cached == null || cached.entry().generation() < generation) {
            latestUsed = new Generation(entry, rows);
        }
        return rows;
    }

    private static synchronized Batch findOrDecodeTable(byte[] bytes) {
        WeakReference<Batch> reference = DECODED_TABLES.get(bytes);
        Batch rows = reference == null ? null : reference.get();
        if (rows == null) {
            rows = BatchCodec.decode(bytes);
            DECODED_TABLES.put(bytes, new WeakReference<>(rows));
        }
        return rows;
    }
}
