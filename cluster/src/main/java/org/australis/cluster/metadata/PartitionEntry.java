package org.australis.cluster.metadata;

import java.util.List;
import org.australis.cluster.catalog.CatalogKind;

/**
 * The replica set of an ingest partition, stored under {@code id.toString()}.
 *
 * @param members the primary, then the other members in the home region, then the remote one
 */
public record PartitionEntry(PartitionId id, long epoch, List<String> members) {
    public static final CatalogKind<PartitionEntry> KIND = new CatalogKind<>("partition", PartitionEntry.class);
}
