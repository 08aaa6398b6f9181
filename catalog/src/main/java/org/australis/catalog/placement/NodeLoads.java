package org.australis.catalog.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;

/**
 * The estimated load of each node, in units of one fragment with one input. Messages cost more than rows, so the
 * estimate counts feeds: a scan that prunes no streams is taken to send one from every region.
 */
final class NodeLoads {
    private static final double VOTER_LOAD = 2;
    private static final double INGEST_MEMBER_LOAD = 4;
    private static final double FULL_SCAN_INPUT_LOAD = 3;
    /** Merging the partial aggregates of a pane of 1 s or more is a burst that delays the node's other fragments. */
    private static final double LONG_PANE_LOAD = 8;

    private static final double PRUNED_SCAN_FRACTION = 0.25;

    private final Map<String, Double> loadsByNode = new HashMap<>();
    private final Map<String, String> hostsByNode = new HashMap<>();
    private final Map<String, Double> loadsByHost = new HashMap<>();
    private final HeadGroups heads;

    NodeLoads(ClusterConfig config, CatalogSnapshot snapshot) {
        heads = new HeadGroups(config, snapshot);
        config.nodes().forEach(node -> hostsByNode.put(node.name(), config.findHost(node.name())));
        config.catalogVoters().forEach(voter -> addLoad(voter, VOTER_LOAD));
        snapshot.list(PartitionEntry.KIND)
                .forEach(partition -> partition.members().forEach(member -> addLoad(member, INGEST_MEMBER_LOAD)));
        for (QueryEntry query : snapshot.list(QueryEntry.KIND)) {
            if (!query.dropped()) {
                addQuery(query.plan(), query.stages());
            }
        }
    }

    static double estimateFragmentLoad(QueryPlan plan, QueryPlan.Stage stage) {
        return stage.inputs().stream()
                .mapToDouble(input ->
                        input.scan() ? estimateScanInputLoad(plan.scans().get(input.index())) : 1)
                .sum();
    }

    double getLoad(String node) {
        return loadsByNode.getOrDefault(node, 0.0);
    }

    /** Returns the load of all nodes on the host of {@code node}. */
    double getHostLoad(String node) {
        return loadsByHost.getOrDefault(findHost(node), 0.0);
    }

    /** Returns an empty string for a node that the configuration lacks. */
    String findHost(String node) {
        return hostsByNode.getOrDefault(node, "");
    }

    HeadGroups getHeads() {
        return heads;
    }

    void addReplica(String node, QueryPlan plan, int stage) {
        addLoad(node, estimateFragmentLoad(plan, plan.stages().get(stage)));
        if (stage == 0) {
            heads.addHead(node, plan);
        }
    }

    private void addLoad(String node, double load) {
        loadsByNode.merge(node, load, Double::sum);
        loadsByHost.merge(findHost(node), load, Double::sum);
    }

    void addQuery(QueryPlan plan, List<QueryEntry.StageAssignment> stages) {
        for (int index = 0; index < stages.size(); index++) {
            int stage = index;
            stages.get(index)
                    .replicasByPartition()
                    .forEach(replicas -> replicas.forEach(node -> addReplica(node, plan, stage)));
        }
    }

    private static double estimateScanInputLoad(QueryPlan.Scan scan) {
        double paneSeconds = scan.root() instanceof PlanNode.WindowAggregate aggregate
                ? (double) aggregate.slide() / Timestamps.SECOND
                : 0;
        return 1 + (FULL_SCAN_INPUT_LOAD + LONG_PANE_LOAD * Math.min(1, paneSeconds)) * estimateFraction(scan);
    }

    static double estimateFraction(QueryPlan.Scan scan) {
        return scan.streamPredicate() == null ? 1 : PRUNED_SCAN_FRACTION;
    }
}
