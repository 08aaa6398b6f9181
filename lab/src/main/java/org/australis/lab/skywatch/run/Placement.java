package org.australis.lab.skywatch.run;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.australis.core.config.ClusterConfig;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.protocol.admin.ClusterStatus;

/** The nodes to which the fragments of each query are assigned, whether or not they answered the status request. */
public record Placement(Map<String, List<Replica>> replicasByQuery) {
    /** One replica of a fragment. */
    public record Replica(int stage, int partition, String node, int regionIndex) {}

    public static Placement fromStatus(ClusterConfig config, List<ClusterStatus.QueryStatus> queries) {
        Map<String, List<Replica>> replicasByQuery = new TreeMap<>();
        for (ClusterStatus.QueryStatus query : queries) {
            List<Replica> replicas = new ArrayList<>();
            for (int stage = 0; stage < query.stages().size(); stage++) {
                List<List<String>> partitions = query.stages().get(stage).replicasByPartition();
                for (int partition = 0; partition < partitions.size(); partition++) {
                    for (String node : partitions.get(partition)) {
                        int regionIndex = LocalClusterOptions.parseRegionIndex(
                                config.getNode(node).region());
                        replicas.add(new Replica(stage, partition, node, regionIndex));
                    }
                }
            }
            replicasByQuery.put(query.name(), replicas);
        }
        return new Placement(replicasByQuery);
    }

    private List<Replica> listReplicas(String query) {
        return replicasByQuery.getOrDefault(query, List.of());
    }

    /** Returns, for each fragment of the query, the indexes of its replicas' regions. */
    public Collection<List<Integer>> listReplicaRegions(String query) {
        return listReplicas(query).stream()
                .collect(Collectors.groupingBy(
                        replica -> List.of(replica.stage(), replica.partition()),
                        Collectors.mapping(Replica::regionIndex, Collectors.toList())))
                .values();
    }

    public long countStages(String query) {
        return listReplicas(query).stream().map(Replica::stage).distinct().count();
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
