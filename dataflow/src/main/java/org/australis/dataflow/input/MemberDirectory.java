package org.australis.dataflow.input;

import java.util.List;
import org.australis.catalog.metadata.PartitionId;

/** Finds the nodes from which this node may read a partition. */
public interface MemberDirectory {
    /** Returns the members and standbys in order of preference, which {@code queryId} varies. */
    List<String> listCandidates(PartitionId partition, long queryId);
}
