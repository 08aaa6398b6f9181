package org.australis.catalog.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.NodeRole;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.core.selection.Selection;
import org.australis.core.time.Timestamps;
import org.australis.engine.ScanSelections;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;

/**
 * The heads on each node. A node receives the union of their selections once, so heads with similar selections share a node until
 * it is full. The planner has no statistics; journal/head-placement.md has the measurements behind the estimates.
 */
final class HeadGroups {
    /** The state of a scan of all streams, and of the operators that read it. */
    private static final double SCAN_STATE_BYTES = 768 << 10;

    /** The state of one pane of a hopping window, for up to {@link #PANE_STREAM_COUNT} streams. More streams bring more keys. */
    private static final double PANE_STATE_BYTES = 100 << 10;

    private static final int PANE_STREAM_COUNT = 3000;
    private static final double MAX_WINDOW_STATE_BYTES = 8 << 20;

    /** From this state on, the steps and collections of a node's heads delay its other fragments. */
    private static final double LARGE_GROUP_STATE_BYTES = 16 << 20;

    /** The utilization from which a node should start no further group. A full group has it, and so does a home member without heads. */
    private static final double BUSY_UTILIZATION = 0.5;

    /** Smaller differences of utilization are left to other criteria. */
    private static final double UTILIZATION_STEP = SCAN_STATE_BYTES / HeadCapacity.DEFAULT.stateBytes();

    /**
     * What similar selections have in common. Their ranges probably overlap.
     *
     * @param isSelective whether the scan needs so few rows that its sessions cost more. Its regions and ranges then do not matter.
     * @param variableLengthColumns the selected columns that can be much larger than the rest of a row
     */
    private record ScanKey(
            String table,
            boolean isSelective,
            List<String> regions,
            List<Integer> constrainedColumns,
            List<Integer> variableLengthColumns) {}

    /** A node that admits the rows of {@code table} in its region, or sends them to the heads. */
    private record HomeMember(String node, String table) {}

    private final CatalogSnapshot snapshot;
    private final Set<HomeMember> homeMembers;
    private final Map<String, HeadCapacity> capacitiesByNode = new HashMap<>();
    private final Map<String, String> regionsByNode = new HashMap<>();
    private final Map<String, List<String>> queryNodesByRegion = new HashMap<>();
    private final Map<String, List<QueryPlan>> plansByNode = new HashMap<>();
    private final Map<String, Double> stateBytesByNode = new HashMap<>();
    private final IdentityHashMap<QueryPlan, Set<ScanKey>> cachedKeys = new IdentityHashMap<>();
    private final IdentityHashMap<QueryPlan, Double> cachedStateBytes = new IdentityHashMap<>();

    HeadGroups(ClusterConfig config, CatalogSnapshot snapshot) {
        this.snapshot = snapshot;
        for (ClusterConfig.Node node : config.nodes()) {
            capacitiesByNode.put(node.name(), HeadCapacity.ofNode(node));
            regionsByNode.put(node.name(), node.region());
            if (node.hasRole(NodeRole.QUERY)) {
                queryNodesByRegion
                        .computeIfAbsent(node.region(), _ -> new ArrayList<>())
                        .add(node.name());
            }
        }
        homeMembers = snapshot.list(PartitionEntry.KIND).stream()
                .flatMap(partition -> partition.members().stream()
                        .filter(member ->
                                config.findRegion(member).equals(partition.id().region()))
                        .map(member -> new HomeMember(member, partition.id().table())))
                .collect(Collectors.toSet());
    }

    void addHead(String node, QueryPlan plan) {
        plansByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(plan);
        stateBytesByNode.merge(node, findStateBytes(plan), Double::sum);
    }

    /** Returns whether {@code node} has a head with selections similar to those of {@code plan}, and the capacity for another. */
    boolean canJoinGroup(String node, QueryPlan plan) {
        HeadCapacity capacity = getCapacity(node);
        if (findStateBytes(plan) > 0 && getStateBytes(node) + findStateBytes(plan) > capacity.stateBytes()) {
            return false;
        }
        long headCount = getPlans(node).stream()
                .filter(other -> hasSimilarScans(plan, other))
                .limit(capacity.headCount())
                .count();
        return headCount > 0 && headCount < capacity.headCount();
    }

    /** Returns the lowest rank for a node whose group {@code plan} can join, and else for the one with the most capacity for a new group. */
    double rankNode(String node, QueryPlan plan) {
        return canJoinGroup(node, plan) ? -1 : Math.floor(estimateUtilization(node, plan) / UTILIZATION_STEP);
    }

    /** Returns whether {@code node} is better for the head of {@code plan} than a home member without heads. */
    boolean canStartGroup(String node, QueryPlan plan) {
        return estimateUtilization(node, plan) < BUSY_UTILIZATION || canJoinGroup(node, plan);
    }

    /** Returns whether {@code node} has a group whose collections and long steps would delay other fragments. */
    boolean hasLargeGroup(String node) {
        return getStateBytes(node) >= LARGE_GROUP_STATE_BYTES;
    }

    private double estimateUtilization(String node, QueryPlan plan) {
        HeadCapacity capacity = getCapacity(node);
        return computeReservation(node, plan)
                + Math.max(
                        getStateBytes(node) / capacity.stateBytes(),
                        BUSY_UTILIZATION * getPlans(node).size() / capacity.headCount());
    }

    /**
     * Heads avoid the home members of their tables, since the event loop of a member delays the input of every query. If a region
     * has only one other node, the heads that prune streams leave it to those that read whole tables.
     */
    private double computeReservation(String node, QueryPlan plan) {
        boolean prefersMembers = !readsWholeTable(plan)
                && queryNodesByRegion.getOrDefault(regionsByNode.get(node), List.of()).stream()
                                .filter(other -> !isHomeMember(other, plan))
                                .limit(2)
                                .count()
                        < 2;
        if (prefersMembers) {
            return isHomeMember(node, plan) ? 0 : BUSY_UTILIZATION / 4;
        }
        return isHomeMember(node, plan) ? BUSY_UTILIZATION : 0;
    }

    private boolean isHomeMember(String node, QueryPlan plan) {
        return plan.scans().stream().anyMatch(scan -> homeMembers.contains(new HomeMember(node, scan.table())));
    }

    private HeadCapacity getCapacity(String node) {
        return capacitiesByNode.getOrDefault(node, HeadCapacity.DEFAULT);
    }

    private List<QueryPlan> getPlans(String node) {
        return plansByNode.getOrDefault(node, List.of());
    }

    /** A further table of one plan has its own sessions, so only the common tables count. */
    private boolean hasSimilarScans(QueryPlan plan, QueryPlan other) {
        Set<ScanKey> keys = retainKeysOfTables(plan, other);
        return (readsWholeTable(other) || !readsWholeTable(plan))
                && !keys.isEmpty()
                && keys.equals(retainKeysOfTables(other, plan));
    }

    private static boolean readsWholeTable(QueryPlan plan) {
        return plan.scans().stream().anyMatch(scan -> scan.streamPredicate() == null);
    }

    private Set<ScanKey> retainKeysOfTables(QueryPlan plan, QueryPlan reader) {
        return findKeys(plan).stream()
                .filter(key ->
                        reader.scans().stream().anyMatch(scan -> scan.table().equals(key.table())))
                .collect(Collectors.toSet());
    }

    private double getStateBytes(String node) {
        return stateBytesByNode.getOrDefault(node, 0.0);
    }

    private Set<ScanKey> findKeys(QueryPlan plan) {
        return cachedKeys.computeIfAbsent(
                plan, _ -> plan.scans().stream().map(this::createKey).collect(Collectors.toSet()));
    }

    private ScanKey createKey(QueryPlan.Scan scan) {
        Selection selection = ScanSelections.deriveSelection(scan);
        Schema table = scan.findTableSchema();
        boolean isSelective = isSelective(scan);
        return new ScanKey(
                scan.table(),
                isSelective,
                scan.streamPredicate() == null || isSelective
                        ? List.of()
                        : ScanStreams.resolve(scan, snapshot).regions(),
                isSelective ? List.of() : selection.filter().listConstrainedColumns(),
                selection.columns().stream()
                        .filter(column -> table.getType(column).physicalType() == PhysicalType.BYTES)
                        .toList());
    }

    /** An aggregate or a top-N can reduce a whole table. A scan that only filters is taken to reduce it by its ranges. */
    private static boolean isSelective(QueryPlan.Scan scan) {
        return !(scan.root() instanceof PlanNode.WindowAggregate || scan.root() instanceof PlanNode.TopN)
                && !ScanSelections.deriveSelection(scan)
                        .filter()
                        .listConstrainedColumns()
                        .isEmpty();
    }

    private double findStateBytes(QueryPlan plan) {
        return cachedStateBytes.computeIfAbsent(plan, this::estimateStateBytes);
    }

    /** The sides of a self-join share their state, and a further table is usually much smaller. */
    private double estimateStateBytes(QueryPlan plan) {
        long lookback = plan.stages().getFirst().lookback();
        return plan.scans().stream()
                .mapToDouble(scan -> NodeLoads.estimateFraction(scan)
                        * (isSelective(scan) ? SCAN_STATE_BYTES / 3 : estimateStateBytes(scan, lookback)))
                .max()
                .orElse(0);
    }

    private double estimateStateBytes(QueryPlan.Scan scan, long stageLookback) {
        return switch (scan.root()) {
            case PlanNode.TopN _ -> 0;
            case PlanNode.WindowAggregate aggregate -> {
                double paneCount =
                        1 + (double) stageLookback / Timestamps.computeGcd(aggregate.slide(), aggregate.size());
                TableEntry table = snapshot.find(TableEntry.KIND, scan.table());
                double streamFactor =
                        table == null ? 1 : Math.max(1, (double) table.streams().size() / PANE_STREAM_COUNT);
                yield Math.clamp(
                        paneCount * PANE_STATE_BYTES * streamFactor,
                        SCAN_STATE_BYTES,
                        MAX_WINDOW_STATE_BYTES * streamFactor);
            }
            default -> SCAN_STATE_BYTES;
        };
    }
}
