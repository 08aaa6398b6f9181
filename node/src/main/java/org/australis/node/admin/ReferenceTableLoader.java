package org.australis.node.admin;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.ReferenceTableEntry;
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
import org.australis.protocol.admin.AdminMethods.SqlResponse;

/** Stores the rows of a reference table in the catalog, from which every node gets them. */
final class ReferenceTableLoader {
    /** Every node holds the table, and it crosses the Raft log as one entry. */
    static final int MAX_TABLE_BYTES = 4 << 20;

    private record Load(String message, boolean replacesRows) {}

    private ReferenceTableLoader() {}

    /** Adds the rows to the draft of {@code reloader}, which replaces other rows if the request allows that. */
    static CompletableFuture<SqlResponse> loadTable(ReferenceRows request, ReferenceReloader reloader) {
        String name = request.table().toLowerCase(Locale.ROOT);
        CatalogDraft draft = reloader.draft();
        return reloader.endpoint()
                .scheduler()
                .offload(() -> putFirstRows(request, draft))
                .thenCompose(load -> load.replacesRows()
                        ? reloader.replaceRows(name, request.batch(), request.boundary())
                                .thenApply(suffix -> load.message() + suffix)
                        : CompletableFuture.completedFuture(load.message()))
                .thenApply(message -> new SqlResponse(List.of(StatementResults.createMessage(message))));
    }

    /** Validates the rows, and adds them unless the table is loaded. It runs outside the event loop. */
    private static Load putFirstRows(ReferenceRows request, CatalogDraft draft) {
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
        ReferenceTableEntry loaded = draft.getSnapshot().find(ReferenceTableEntry.KIND, name);
        String message = "loaded " + rows.rowCount() + " rows into " + name;
        if (loaded == null) {
            draft.putEntry(ReferenceTableEntry.KIND, name, new ReferenceTableEntry(name, request.batch(), 0));
            return new Load(message, false);
        }
        if (haveEqualRows(BatchCodec.decode(loaded.batch()), rows)) {
            return new Load(
                    request.replacesRows() ? name + " already has these " + rows.rowCount() + " rows" : message, false);
        }
        if (!request.replacesRows()) {
            throw new AustralisException(
                    Code.CONFLICT,
                    "reference table '" + name + "' is already loaded with other rows; use --replace to replace them");
        }
        return new Load(message, true);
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
