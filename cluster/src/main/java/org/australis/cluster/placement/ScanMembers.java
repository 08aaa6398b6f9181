package org.australis.cluster.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.australis.cluster.metadata.PartitionEntry;
import org.australis.core.config.ClusterConfig;

/** Decides which ingest member runs a scan. */
public final class ScanMembers {
    private ScanMembers() {}

    /** Returns the home members, rotated by {@code rotation} so that they share the consumers, and then the remote ones. */
    public static List<String> listByPreference(ClusterConfig config, PartitionEntry partition, long rotation) {
        List<String> homeNodes = config.listNodeNames(partition.id().region());
        List<String> members = new ArrayList<>(partition.members().stream()
                .filter(homeNodes::contains)
                .sorted()
                .toList());
        Collections.rotate(members, Math.floorMod(rotation, Math.max(1, members.size())));
        partition.members().stream()
                .filter(member -> !homeNodes.contains(member))
                .forEach(members::add);
        return members;
    }
}
