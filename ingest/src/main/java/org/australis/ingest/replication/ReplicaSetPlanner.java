package org.australis.ingest.replication;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.DroppedTableEntry;
import org.australis.catalog.metadata.NodeEntry;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.placement.RegionTopology;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.NodeRole;
import org.australis.core.schema.CopyRegions;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Chooses replica sets: two nodes in the home region and one in each of the table's {@link CopyRegions} or else in the nearest other region, where there are that many. */
public final class ReplicaSetPlanner {
    private static final int HOME_MEMBER_COUNT = 2;
    private static final int HOME_CANDIDATE_COUNT = 5;
    private static final int NEAR_REGION_COUNT = 2;
    private static final int NEAR_CANDIDATE_COUNT = 3;
    private static final long FAR_MARGIN_NANOS = 10 * Timestamps.MILLISECOND;

    private final ClusterConfig config;
    private final CatalogSnapshot snapshot;
    private final ClusterConfig activeConfig;
    private final RegionTopology topology;
    private final List<String> copyRegions;
    private final Map<String, Integer> loads = new HashMap<>();

    public ReplicaSetPlanner(ClusterConfig config, RegionTopology topology, CatalogSnapshot snapshot, String table) {
        this.config = config;
        this.snapshot = snapshot;
        this.activeConfig = NodeEntry.retainActiveNodes(snapshot, config);
        this.topology = topology;
        TableEntry tableEntry = snapshot.find(TableEntry.KIND, table);
        copyRegions = tableEntry == null ? List.of() : CopyRegions.listRegions(tableEntry.definition());
        snapshot.list(PartitionEntry.KIND).forEach(entry -> addLoad(entry.members()));
    }

    /** Chooses the first set of a partition among the nodes that have answered with {@code statuses}, or throws UNAVAILABLE. */
    public PartitionEntry planFirstEntry(PartitionId id, Map<String, Probes.Status> statuses) {
        List<String> nodes = listCandidates(id.region(), false).stream()
                .filter(statuses::containsKey)
                .toList();
        List<String> members = selectMembers(id.region(), nodes);
        if (members == null || !getRegion(members.getFirst()).equals(id.region())) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "too few nodes answer for an ingest partition in region " + id.region() + ": " + nodes);
        }
        addLoad(members);
        Map<String, Long> processIds = new TreeMap<>();
        members.forEach(node ->
                processIds.put(node, Objects.requireNonNull(statuses.get(node)).processId()));
        return new PartitionEntry(
                id,
                PartitionEntry.computeFirstEpoch(
                        DroppedTableEntry.resolveEntry(snapshot, id.table()).dropCount()),
                members,
                List.of(),
                List.of(),
                processIds);
    }

    /** Makes later choices avoid these nodes. A primary does more work than a backup. */
    private void addLoad(List<String> members) {
        members.forEach(member -> loads.merge(member, 2, Integer::sum));
        loads.merge(members.getFirst(), 1, Integer::sum);
    }

    /** Returns the best nodes of each region, first of the required ones and then by distance. Far regions give one node or none. */
    public List<String> listCandidates(String homeRegion, boolean includeFarRegions) {
        return listCandidates(homeRegion, includeFarRegions, List.of());
    }

    /** Returns the candidates for a set that keeps {@code members}. */
    List<String> listCandidates(String homeRegion, boolean includeFarRegions, Collection<String> members) {
        List<String> candidates = new ArrayList<>();
        List<String> regions = Stream.of(
                        List.of(homeRegion), listCopyRegions(homeRegion), topology.listRegionsByDistance(homeRegion))
                .flatMap(List::stream)
                .distinct()
                .toList();
        int nearRegionCount = NEAR_REGION_COUNT + listCopyRegions(homeRegion).size();
        for (int rank = 0; rank < regions.size() && (rank <= nearRegionCount || includeFarRegions); rank++) {
            rankNodes(regions.get(rank), members).stream()
                    .limit(rank == 0 ? HOME_CANDIDATE_COUNT : rank <= nearRegionCount ? NEAR_CANDIDATE_COUNT : 1)
                    .forEach(candidates::add);
        }
        return candidates;
    }

    /** Orders the nodes by the role {@code ingest}, then so that {@code members} and consecutive nodes share no host, then by load. */
    private List<String> rankNodes(String region, Collection<String> members) {
        Map<String, Integer> nodeCountsByHost = new HashMap<>();
        members.forEach(member -> nodeCountsByHost.merge(config.findHost(member), 1, Integer::sum));
        Comparator<String> byRole = Comparator.comparing(node -> !config.hasRole(node, NodeRole.INGEST));
        List<String> nodes = new ArrayList<>(activeConfig.listNodeNames(region));
        nodes.sort(byRole.thenComparingInt(node -> loads.getOrDefault(node, 0)));
        Map<String, Integer> hostRanksByNode = new HashMap<>();
        nodes.forEach(
                node -> hostRanksByNode.put(node, nodeCountsByHost.merge(config.findHost(node), 1, Integer::sum)));
        nodes.sort(byRole.thenComparingInt(node -> hostRanksByNode.getOrDefault(node, 0)));
        return nodes;
    }

    /**
     * Returns the best set, or null if no set has two nodes and the default number of regions, as far as the cluster has them.
     *
     * @param availableNodes in order of preference. The first one is always chosen, and one with an unknown region never.
     */
    @Nullable
    List<String> selectMembers(String homeRegion, List<String> availableNodes) {
        List<String> nodes = availableNodes.stream().filter(config::hasNode).toList();
        List<String> members = new ArrayList<>(nodes.stream()
                .filter(node -> getRegion(node).equals(homeRegion))
                .limit(HOME_MEMBER_COUNT)
                .toList());
        List<String> requiredRegions = listCopyRegions(homeRegion);
        for (String node : nodes) {
            if ((node.equals(nodes.getFirst()) || requiredRegions.contains(getRegion(node)))
                    && !hasMemberIn(getRegion(node), members)) {
                members.add(node);
            }
        }
        int minRegionCount = 1 + countRemoteRegions(homeRegion);
        for (String node : nodes) {
            if (countRegions(members) < minRegionCount && !hasMemberIn(getRegion(node), members)) {
                members.add(node);
            }
        }
        for (String node : nodes) {
            if (members.size() < getDefaultSize(homeRegion) && !members.contains(node)) {
                members.add(node);
            }
        }
        boolean isSafe = countRegions(members) >= minRegionCount
                && members.size() >= Math.min(2, config.nodes().size());
        return isSafe ? members : null;
    }

    /** Returns whether a set has the default size and the default number of members in the home region, and a member in each required region. */
    boolean isDefaultSet(String homeRegion, List<String> members) {
        return members.size() >= getDefaultSize(homeRegion)
                && members.size() <= Math.max(getDefaultSize(homeRegion), HOME_MEMBER_COUNT + 1)
                && listCopyRegions(homeRegion).stream().allMatch(region -> hasMemberIn(region, members))
                && members.stream()
                                .filter(member -> getRegion(member).equals(homeRegion))
                                .count()
                        >= getHomeMemberCount(homeRegion);
    }

    /** Returns the members that are in a required region, or not much farther from the home region than the nearest other region is. */
    List<String> listNearMembers(String homeRegion, List<String> members) {
        List<String> regions = topology.listRegionsByDistance(homeRegion);
        long limitNanos = topology.getRoundTripNanos(homeRegion, regions.get(Math.min(1, regions.size() - 1))) * 3 / 2
                + FAR_MARGIN_NANOS;
        return members.stream()
                .filter(member -> getRegion(member).equals(homeRegion)
                        || copyRegions.contains(getRegion(member))
                        || topology.getRoundTripNanos(homeRegion, getRegion(member)) <= limitNanos)
                .toList();
    }

    private int getHomeMemberCount(String homeRegion) {
        return Math.min(
                HOME_MEMBER_COUNT, activeConfig.listNodeNames(homeRegion).size());
    }

    private int getDefaultSize(String homeRegion) {
        return getHomeMemberCount(homeRegion) + countRemoteRegions(homeRegion);
    }

    private int countRemoteRegions(String homeRegion) {
        return Math.max(
                listCopyRegions(homeRegion).size(), topology.listRegions().size() > 1 ? 1 : 0);
    }

    /** A region whose nodes have all been drained or removed is no longer required. */
    private List<String> listCopyRegions(String homeRegion) {
        return copyRegions.stream()
                .filter(region -> !region.equals(homeRegion)
                        && !activeConfig.listNodeNames(region).isEmpty())
                .toList();
    }

    private boolean hasMemberIn(String region, List<String> members) {
        return members.stream().anyMatch(member -> getRegion(member).equals(region));
    }

    private long countRegions(List<String> members) {
        return members.stream().map(this::getRegion).distinct().count();
    }

    private String getRegion(String node) {
        return config.findRegion(node);
    }
}
