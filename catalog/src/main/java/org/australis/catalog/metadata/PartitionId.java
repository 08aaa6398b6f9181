package org.australis.catalog.metadata;

/** The ingest partition of a table in a region. */
public record PartitionId(String table, String region) {
    @Override
    public String toString() {
        return table + "/" + region;
    }
}
