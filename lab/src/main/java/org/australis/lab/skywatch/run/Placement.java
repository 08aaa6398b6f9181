package org.australis.lab.skywatch.run;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.australis.core.config.ClusterConfig;
import org.australis.protocol.admin.ClusterStatus;

/** Where the fragments of each query run, according to a status report. */
public final class Placement {
    private final ClusterConfig config;
    private final Map<String, List<ClusterStatus.FragmentStatus>> replicasByQuery = new TreeMap<>();

    public Placement(ClusterConfig config, List<ClusterStatus.QueryStatus> queries) {
        this.config = config;
        queries.forEach(query -> replicasByQuery.put(query.name(), query.fragments()));
    }

    private List<ClusterStatus.FragmentStatus> listReplicas(String query) {
        return replicasByQuery.getOrDefault(query, List.of());
    }

    /** Returns, for each fragment of the query, the indexes of its replicas' regions. */
    public Collection<List<Integer>> listReplicaRegions(String query) {
        List<String> regions = config.nodes().stream()
                .map(ClusterConfig.Node::region)
                .distinct()
                .toList();
        Map<List<Integer>, List<Integer>> regionsByFragment = new HashMap<>();
        for (ClusterStatus.FragmentStatus replica : listReplicas(query)) {
            regionsByFragment
                    .computeIfAbsent(List.of(replica.stage(), replica.partition()), _ -> new ArrayList<>())
                    .add(regions.indexOf(config.getNode(replica.node()).region()));
        }
        return regionsByFragment.values();
    }

    public long countStages(String query) {
        return listReplicas(query).stream()
                .map(ClusterStatus.FragmentStatus::stage)
                .distinct()
                .count();
    }

    /** Returns whether some node runs more than one stage of the query. */
    public boolean hasSharedNode(String query) {
        Map<String, Set<Integer>> stagesByNode = new HashMap<>();
        listReplicas(query)
                .forEach(replica -> stagesByNode
                        .computeIfAbsent(replica.node(), _ -> new HashSet<>())
                        .add(replica.stage()));
        return stagesByNode.values().stream().anyMatch(stages -> stages.size() > 1);
    }

    long countReplicas(String node) {
        return replicasByQuery.values().stream()
                .flatMap(List::stream)
                .filter(replica -> replica.node().equals(node))
                .count();
    }
}
