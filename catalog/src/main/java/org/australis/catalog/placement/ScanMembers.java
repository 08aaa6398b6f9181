package org.australis.catalog.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.config.ClusterConfig;

/** Decides which ingest member runs a scan. */
public final class ScanMembers {
    private ScanMembers() {}

    /** Returns the home members, rotated by {@code queryId} so that they share the scans, and then the remote ones. */
    public static List<String> listByPreference(ClusterConfig config, PartitionEntry partition, long queryId) {
        List<String> homeNodes = config.listNodeNames(partition.id().region());
        List<String> members = new ArrayList<>(partition.members().stream()
                .filter(homeNodes::contains)
                .sorted()
                .toList());
        Collections.rotate(members, Math.floorMod(queryId, Math.max(1, members.size())));
        partition.members().stream()
                .filter(member -> !homeNodes.contains(member))
                .forEach(members::add);
        return members;
    }
}
