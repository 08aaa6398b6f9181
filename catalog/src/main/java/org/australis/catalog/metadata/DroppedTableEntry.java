package org.australis.catalog.metadata;

import java.util.Objects;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;

/**
 * What remains of the tables with streams that were dropped under one name. A node can miss the drop, or return with a disk from before
 * it. So the next table of that name continues their numbers, and no epoch, stream or fence of it equals one of theirs.
 *
 * @param dropCount the {@link PartitionEntry#getGeneration generation} of the next table's partitions. Earlier copies are deleted.
 * @param nextMembershipVersion exceeds the version of every stream and fence of the dropped tables
 */
public record DroppedTableEntry(String table, long dropCount, long nextMembershipVersion) {
    public static final CatalogKind<DroppedTableEntry> KIND =
            new CatalogKind<>("dropped_table", DroppedTableEntry.class);

    public static DroppedTableEntry resolveEntry(CatalogSnapshot snapshot, String table) {
        return Objects.requireNonNullElse(snapshot.find(KIND, table), new DroppedTableEntry(table, 0, 0));
    }
}
