package org.australis.ingest.admission;

import java.util.HashSet;
import java.util.Set;
import org.australis.catalog.Catalog;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Futures;
import org.australis.transport.session.Session;

/** Tells rows with too many columns from rows of an ALTER TABLE that this node's copy of the catalog still lacks. */
final class ColumnGuard {
    private final Catalog catalog;
    private final String table;
    private final Set<Session> invalidSessions = new HashSet<>();
    private boolean isSynchronizing;

    ColumnGuard(Catalog catalog, String table) {
        this.catalog = catalog;
        this.table = table;
    }

    /** Returns whether the leader has confirmed that {@code session} sends too many columns. Otherwise it asks the leader. */
    boolean confirmRefusal(Session session, int columnCount) {
        if (invalidSessions.contains(session)) {
            return true;
        }
        if (!isSynchronizing) {
            isSynchronizing = true;
            Futures.addCallbacks(
                    catalog.submit(Transaction.create()),
                    _ -> {
                        isSynchronizing = false;
                        TableEntry entry = catalog.getSnapshot().find(TableEntry.KIND, table);
                        if (session.isOpen()
                                && (entry == null || entry.definition().schema().size() < columnCount)) {
                            invalidSessions.add(session);
                        }
                    },
                    _ -> isSynchronizing = false);
        }
        return false;
    }

    void removeSession(Session session) {
        invalidSessions.remove(session);
    }
}
