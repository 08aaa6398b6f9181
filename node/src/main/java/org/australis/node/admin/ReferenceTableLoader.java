package org.australis.node.admin;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.catalog.metadata.ReferenceVersionEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.AustralisException.Code;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowOrder;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.protocol.admin.AdminMethods.ReferenceRows;
import org.jspecify.annotations.Nullable;

/** Stores the rows of a reference table in the catalog, from which every node gets them. */
final class ReferenceTableLoader {
    /** Every node holds the table, and it crosses the Raft log as one entry. */
    static final int MAX_TABLE_BYTES = 4 << 20;

    /** {@code hasNewVersion} is whether the rows have replaced others. */
    record Outcome(String table, int rowCount, boolean hasNewVersion) {}

    private ReferenceTableLoader() {}

    static boolean isLoaded(CatalogSnapshot snapshot, String table) {
        return snapshot.getEntryVersion(ReferenceTableEntry.KIND, ReferenceVersionEntry.findRowsName(snapshot, table))
                != 0;
    }

    /** Returns the names of the stored versions of {@code table}, newest first. */
    static List<String> listStoredRows(CatalogSnapshot snapshot, String table) {
        return LongStream.iterate(
                        ReferenceVersionEntry.findVersion(snapshot, table),
                        version -> version >= 0,
                        version -> version - 1)
                .mapToObj(version -> ReferenceVersionEntry.formatRowsName(table, version))
                .filter(name -> snapshot.getEntryVersion(ReferenceTableEntry.KIND, name) != 0)
                .toList();
    }

    /** Adds the rows to a draft, without changing any query. It runs outside the event loop. */
    static Outcome loadTable(ReferenceRows request, CatalogDraft draft) {
        String name = request.table().toLowerCase(Locale.ROOT);
        if (request.batch().length > MAX_TABLE_BYTES) {
            throw new AustralisException(
                    Code.LIMIT_EXCEEDED,
                    "the rows of reference table '" + name + "' take " + request.batch().length
                            + " bytes, but the limit is " + MAX_TABLE_BYTES);
        }
        TableDefinition definition =
                draft.getSnapshot().get(TableEntry.KIND, name).definition();
        if (!definition.reference()) {
            throw AustralisException.invalid("'" + name + "' is not a reference table");
        }
        ReferenceMemory.checkTable(name, definition.schema(), request.batch());
        Batch rows = BatchCodec.decode(request.batch());
        validateRows(rows, definition);
        CatalogSnapshot snapshot = draft.getSnapshot();
        long version = ReferenceVersionEntry.findVersion(snapshot, name);
        ReferenceTableEntry loaded =
                snapshot.find(ReferenceTableEntry.KIND, ReferenceVersionEntry.formatRowsName(name, version));
        boolean hasNewVersion = loaded != null && !haveEqualRows(BatchCodec.decode(loaded.batch()), rows);
        if (hasNewVersion && !request.replacesRows()) {
            throw new AustralisException(
                    Code.CONFLICT,
                    "reference table '" + name
                            + "' is already loaded with other rows; use 'ingest --replace' to replace them");
        }
        if (request.replacesRows()) {
            requireKnownRows(snapshot, name, request.knownCatalogVersion());
            // Also equal rows write it, so that an earlier request which is still delayed is refused.
            draft.putCompanionEntry(
                    ReferenceVersionEntry.KIND, name, new ReferenceVersionEntry(hasNewVersion ? version + 1 : version));
        }
        if (hasNewVersion) {
            deleteEarlierRows(draft, name);
        }
        if (loaded == null || hasNewVersion) {
            draft.putEntry(
                    ReferenceTableEntry.KIND,
                    ReferenceVersionEntry.findRowsName(draft.getSnapshot(), name),
                    new ReferenceTableEntry(name, request.batch()));
        }
        return new Outcome(name, rows.rowCount(), hasNewVersion);
    }

    private static void requireKnownRows(CatalogSnapshot snapshot, String table, @Nullable Long knownCatalogVersion) {
        long changeVersion = Math.max(
                snapshot.getEntryVersion(ReferenceVersionEntry.KIND, table),
                snapshot.getEntryVersion(ReferenceTableEntry.KIND, table));
        if (knownCatalogVersion != null && changeVersion > knownCatalogVersion) {
            throw new AustralisException(
                    Code.CONFLICT,
                    "reference table '" + table + "' has changed since catalog_version " + knownCatalogVersion);
        }
    }

    /**
     * Keeps the rows that a query still reads. Those of a finished version serve only to recompute a span of its record that every
     * replica has lost, and the newest stay up to {@link #MAX_TABLE_BYTES} in all.
     */
    private static void deleteEarlierRows(CatalogDraft draft, String table) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        Map<String, Boolean> isReadByName = new HashMap<>();
        for (QueryEntry query : snapshot.list(QueryEntry.KIND)) {
            query.plan()
                    .referenceTables()
                    .forEach(name -> isReadByName.merge(name, query.holdsInput(snapshot), Boolean::logicalOr));
        }
        long retainedBytes = 0;
        for (String name : listStoredRows(snapshot, table)) {
            Boolean isRead = isReadByName.get(name);
            if (isRead != null && !isRead) {
                retainedBytes += snapshot.get(ReferenceTableEntry.KIND, name).batch().length;
            }
            if (isRead == null || (!isRead && retainedBytes > MAX_TABLE_BYTES)) {
                draft.deleteEntry(ReferenceTableEntry.KIND, name);
            }
        }
    }

    private static boolean haveEqualRows(Batch first, Batch second) {
        Batch left = RowOrder.sort(first);
        Batch right = RowOrder.sort(second);
        return left.rowCount() == right.rowCount()
                && IntStream.range(0, left.rowCount())
                        .allMatch(row -> RowOrder.compareRows(left, row, right, row) == 0);
    }

    private static void validateRows(Batch rows, TableDefinition definition) {
        Schema schema = definition.schema();
        if (rows.isEmpty()) {
            return;
        }
        if (rows.columns().length != schema.size()) {
            throw AustralisException.invalid("the rows have " + rows.columns().length + " columns, but '"
                    + definition.name() + "' has " + schema.size());
        }
        for (int index = 0; index < schema.size(); index++) {
            Field field = schema.getField(index);
            Column column = rows.getColumn(index);
            if (column.physicalType() != field.type().physicalType()) {
                throw AustralisException.invalid("column '" + field.name() + "' holds " + column.physicalType()
                        + " values; expected " + field.type());
            }
            for (int row = 0; row < rows.rowCount() && !field.type().nullable(); row++) {
                if (column.isNull(row)) {
                    throw AustralisException.invalid(
                            "row " + (row + 1) + ", column '" + field.name() + "': NULL in a NOT NULL column");
                }
            }
        }
    }
}
