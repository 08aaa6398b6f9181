package org.australis.catalog.operations;

import java.util.List;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.protocol.admin.ClusterStatus;

/**
 * What one node could take over from the others.
 *
 * @param writable whether its disk has just completed a sync, and is not full
 * @param voting whether it counts in the catalog's quorum and is in contact with a leader
 * @param currentPartitions the entries of the ingest partitions that it could lead alone, with all retained rows
 */
public record ReplicaReport(
        boolean writable,
        boolean voting,
        List<PartitionEntry> currentPartitions,
        List<ClusterStatus.FragmentStatus> fragments) {}
