package org.australis.catalog.placement;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.NodeEntry;
import org.australis.catalog.metadata.QueryEntry.ScanAssignment;
import org.australis.catalog.metadata.QueryEntry.StageAssignment;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.value.Durations;
import org.australis.engine.plan.QueryPlan;

/** Places queries one after the other, each with the load of the earlier ones. It may run outside the event loop. */
public final class QueryPlacer {
    /** A bound is tight if it is less than this many round trips to the farthest region. */
    private static final int TIGHT_BOUND_ROUND_TRIP_COUNT = 8;

    /** The nodes and deadlines of a query. */
    public record Assignment(List<ScanAssignment> scans, List<StageAssignment> stages) {}

    private record Layout(List<List<List<String>>> replicasByStage, DelayBudget budget) {}

    private final ClusterConfig config;
    private final ClusterConfig activeConfig;
    private final RegionTopology topology;
    private final NodeLoads loads;
    private final NodeConnections connections;
    private final Set<String> unreachableNodes;

    /** {@code unreachableNodes} are used only where the alternative is a worse region. */
    public QueryPlacer(ClusterConfig config, CatalogSnapshot snapshot, Set<String> unreachableNodes) {
        this.config = config;
        this.activeConfig = NodeEntry.retainActiveNodes(snapshot, config);
        this.topology = new RegionTopology(config, snapshot);
        this.loads = new NodeLoads(config, snapshot);
        this.connections = new NodeConnections(config, snapshot);
        this.unreachableNodes = unreachableNodes;
    }

    /**
     * Places a query.
     *
     * @param inputs the streams of each scan
     * @throws AustralisException if an option names an unknown region, or the bound cannot be met
     */
    public Assignment placeQuery(QueryPlan plan, PlacementOptions options, List<ScanStreams> inputs) {
        List<String> allRegions = topology.listRegions();
        for (String region : options.regions()) {
            if (!allRegions.contains(region)) {
                throw AustralisException.invalid(
                        "option regions names '" + region + "', but the regions are " + String.join(", ", allRegions));
            }
        }
        long maxDelayNanos = options.maxDelayNanos();
        List<String> inputRegions = inputs.stream()
                .flatMap(input -> input.regions().stream())
                .distinct()
                .toList();
        List<List<String>> nodesByScan = NodeConnections.listScanNodes(plan, inputs);
        Layout layout = createLayout(plan, options, inputs, inputRegions, nodesByScan, true);
        boolean regional = !inputRegions.isEmpty() && 2 * inputRegions.size() < allRegions.size();
        if (regional
                && (isTight(maxDelayNanos, inputRegions)
                        || layout.budget().getSmallestMaxDelayNanos() > maxDelayNanos)) {
            layout = createLayout(plan, options, inputs, inputRegions, nodesByScan, false);
        }
        DelayBudget budget = layout.budget();
        if (budget.getSmallestMaxDelayNanos() > maxDelayNanos) {
            throw AustralisException.invalid("max_delay = '" + Durations.formatDuration(maxDelayNanos)
                    + "' would make output tentative with no fault; the smallest max_delay that this placement can meet is '"
                    + Durations.formatDuration(budget.getSmallestMaxDelayNanos()) + "'");
        }
        List<List<List<String>>> replicasByStage = layout.replicasByStage();
        List<StageAssignment> stages = IntStream.range(0, plan.stages().size())
                .mapToObj(stage -> new StageAssignment(
                        budget.getStageDeadlineNanos(stage, maxDelayNanos), replicasByStage.get(stage)))
                .toList();
        List<ScanAssignment> scans = IntStream.range(0, plan.scans().size())
                .mapToObj(scan -> new ScanAssignment(budget.getScanDeadlineNanos(maxDelayNanos), Long.MAX_VALUE))
                .toList();
        loads.addQuery(plan, stages);
        connections.addQuery(maxDelayNanos, plan, nodesByScan, replicasByStage);
        return new Assignment(scans, stages);
    }

    private boolean isTight(long maxDelayNanos, List<String> inputRegions) {
        return inputRegions.stream()
                .anyMatch(
                        region -> maxDelayNanos < TIGHT_BOUND_ROUND_TRIP_COUNT * topology.getMaxRoundTripNanos(region));
    }

    private Layout createLayout(
            QueryPlan plan,
            PlacementOptions options,
            List<ScanStreams> inputs,
            List<String> inputRegions,
            List<List<String>> nodesByScan,
            boolean farApart) {
        List<List<List<String>>> replicasByStage = new ChainLayout(
                        activeConfig, topology, loads, connections, unreachableNodes, plan, options.placement())
                .assignNodes(options, inputRegions, nodesByScan, farApart);
        List<List<String>> regionsByStage = replicasByStage.stream()
                .map(partitions -> partitions.stream()
                        .flatMap(List::stream)
                        .map(node -> config.getNode(node).region())
                        .distinct()
                        .toList())
                .toList();
        // A scan that prunes nothing, or has no stream yet, may later read any region.
        List<List<String>> regionsByScan = IntStream.range(0, inputs.size())
                .mapToObj(scan -> plan.scans().get(scan).streamPredicate() == null
                                || inputs.get(scan).regions().isEmpty()
                        ? topology.listRegions()
                        : inputs.get(scan).regions())
                .toList();
        return new Layout(replicasByStage, new DelayBudget(topology, plan, regionsByScan, regionsByStage));
    }
}
