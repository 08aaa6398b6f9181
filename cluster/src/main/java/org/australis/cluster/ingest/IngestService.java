package org.australis.cluster.ingest;

import org.australis.cluster.catalog.Catalog;
import org.australis.cluster.metadata.PartitionId;
import org.australis.cluster.placement.RegionTopology;
import org.australis.protocol.Endpoint;
import org.jspecify.annotations.Nullable;

/** The ingest members of one node. */
public final class IngestService implements LocalPartitions {
    public IngestService(Endpoint endpoint, Catalog catalog, RegionTopology topology) {}

    public void start() {}

    @Override
    public @Nullable PartitionView findPartition(PartitionId id) {
        return null;
    }
}
