package org.australis.ingest;

import org.australis.catalog.metadata.PartitionId;
import org.jspecify.annotations.Nullable;

/** The ingest partitions of which this node holds a readable copy. */
public interface LocalPartitions {
    @Nullable
    PartitionView findPartition(PartitionId id);

    /** Returns whether no other node has rows that the local copy lacks and should have. */
    boolean isHistoryComplete(PartitionId id);

    /** Also returns a copy that scans must not read now. It can still trim, so its consumer floor must be current. */
    @Nullable
    PartitionView findStoredPartition(PartitionId id);
}
