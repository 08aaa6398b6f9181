package org.australis.node.admin;

import org.australis.catalog.CatalogState;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.HeapBudget;
import org.australis.transport.Endpoint;

/** Counts the heap that a node needs for what the catalog defines: its entries, the streams, and the reference tables of its replicas. */
public final class CatalogMemory {
    /** The state of a stream at an ingest member and in the readers of its table. */
    private static final int BYTES_PER_STREAM = 512;

    private final String nodeName;
    private final HeapBudget.Account entryAccount;
    private final HeapBudget.Account referenceAccount;

    public CatalogMemory(Endpoint endpoint) {
        nodeName = endpoint.name();
        entryAccount = endpoint.heap().openAccount(HeapBudget.Holder.CATALOG);
        referenceAccount = endpoint.heap().openAccount(HeapBudget.Holder.REFERENCE_TABLES);
    }

    public void applyCatalog(CatalogState snapshot) {
        long streamCount = snapshot.list(TableEntry.KIND).stream()
                .mapToLong(table -> table.streams().size())
                .sum();
        referenceAccount.setBytes(ReferenceMemory.estimateBytes(
                snapshot.list(QueryEntry.KIND).stream()
                        .filter(query -> !query.plan().referenceTables().isEmpty() && hasLocalReplica(query))
                        .map(QueryEntry::plan)
                        .toList(),
                snapshot));
        entryAccount.setBytes(snapshot.estimateHeapBytes() + BYTES_PER_STREAM * streamCount);
    }

    private boolean hasLocalReplica(QueryEntry query) {
        return query.stages().stream()
                .flatMap(stage -> stage.replicasByPartition().stream())
                .anyMatch(replicas -> replicas.contains(nodeName));
    }
}
