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
import org.australis.core.config.ClusterConfig;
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
    private static final int MAX_HEADS_PER_GROUP = 48;

    /** With a tentative copy, this state takes a quarter of a 256 MiB heap. */
    private static final double MAX_STATE_BYTES_PER_NODE = 32 << 20;

    /** The state of a scan of all streams, and of the operators that read it. */
    private static final double SCAN_STATE_BYTES = 768 << 10;

    /** The memory of a home member's recent rows and queues. */
    private static final double HOME_MEMBER_BYTES = 16 << 20;

    /** The state of heads with few streams that a home member takes before they use other nodes. */
    private static final double LARGE_GROUP_RESERVE_BYTES = 4 << 20;

    /** The state of one pane of a hopping window. */
    private static final double PANE_STATE_BYTES = 100 << 10;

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
    private final Map<String, List<QueryPlan>> plansByNode = new HashMap<>();
    private final Map<String, Double> stateBytesByNode = new HashMap<>();
    private final IdentityHashMap<QueryPlan, Set<ScanKey>> cachedKeys = new IdentityHashMap<>();
    private final IdentityHashMap<QueryPlan, Double> cachedStateBytes = new IdentityHashMap<>();

    HeadGroups(ClusterConfig config, CatalogSnapshot snapshot) {
        this.snapshot = snapshot;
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
        long headCount = plansByNode.getOrDefault(node, List.of()).stream()
                .filter(other -> hasSimilarScans(plan, other))
                .limit(MAX_HEADS_PER_GROUP)
                .count();
        return headCount > 0
                && headCount < MAX_HEADS_PER_GROUP
                && (findStateBytes(plan) == 0
                        || getStateBytes(node) + findStateBytes(plan) <= MAX_STATE_BYTES_PER_NODE);
    }

    /**
     * Returns the lowest rank for a node whose group {@code plan} can join, and else for the one with the most capacity for a new group.
     * A group that reads a whole table avoids its home members, whose pauses would delay the input of every query.
     * Other heads take those nodes first, and so stay away from the large groups.
     */
    double rankNode(String node, QueryPlan plan) {
        if (canJoinGroup(node, plan)) {
            return -1;
        }
        boolean isHomeMember =
                plan.scans().stream().anyMatch(scan -> homeMembers.contains(new HomeMember(node, scan.table())));
        double reservedBytes = readsWholeTable(plan)
                ? (isHomeMember ? HOME_MEMBER_BYTES : 0)
                : (isHomeMember ? 0 : LARGE_GROUP_RESERVE_BYTES);
        return Math.floor((getStateBytes(node) + reservedBytes) / SCAN_STATE_BYTES);
    }

    /** Returns whether {@code node} is better for a new group than a home member without heads. */
    boolean canStartGroup(String node, QueryPlan plan) {
        return rankNode(node, plan) < Math.floor(HOME_MEMBER_BYTES / SCAN_STATE_BYTES);
    }

    /** Returns whether {@code node} has a group whose collections and long steps would delay other fragments. */
    boolean hasLargeGroup(String node) {
        return getStateBytes(node) >= HOME_MEMBER_BYTES;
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
        return cachedStateBytes.computeIfAbsent(plan, HeadGroups::estimateStateBytes);
    }

    /** The sides of a self-join share their state, and a further table is usually much smaller. */
    private static double estimateStateBytes(QueryPlan plan) {
        long lookback = plan.stages().getFirst().lookback();
        return plan.scans().stream()
                .mapToDouble(scan -> NodeLoads.estimateFraction(scan)
                        * (isSelective(scan) ? SCAN_STATE_BYTES / 3 : estimateStateBytes(scan.root(), lookback)))
                .max()
                .orElse(0);
    }

    private static double estimateStateBytes(PlanNode scanRoot, long stageLookback) {
        return switch (scanRoot) {
            case PlanNode.TopN _ -> 0;
            case PlanNode.WindowAggregate aggregate -> {
                double paneCount =
                        1 + (double) stageLookback / Timestamps.computeGcd(aggregate.slide(), aggregate.size());
                yield Math.clamp(paneCount * PANE_STATE_BYTES, SCAN_STATE_BYTES, MAX_STATE_BYTES_PER_NODE / 4);
            }
            default -> SCAN_STATE_BYTES;
        };
    }
}
