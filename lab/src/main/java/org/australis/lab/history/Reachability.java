package org.australis.lab.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Which input of one query can reach a subscriber in one region during a fault. */
final class Reachability {
    private static final int MAX_CACHE_SIZE = 4096;

    private record CacheKey(long siteMask, int faultIndex) {}

    private final History history;
    private final CheckedQuery query;
    private final String subscriberRegion;
    private final Map<CacheKey, Boolean> cache = new HashMap<>();

    Reachability(History history, CheckedQuery query, String subscriberRegion) {
        this.history = history;
        this.query = query;
        this.subscriberRegion = subscriberRegion;
    }

    /**
     * Returns whether two-way links lead from all these sites through a live replica of each fragment to the
     * subscriber. Any stage may read the table, so each replica on the path needs a link to the sites.
     */
    boolean isReachable(long siteMask, int faultIndex) {
        if (cache.size() > MAX_CACHE_SIZE) {
            cache.clear();
        }
        return cache.computeIfAbsent(
                new CacheKey(siteMask, faultIndex),
                _ -> hasPath(siteMask, history.listFaults().get(faultIndex), history.getPlacement(faultIndex)));
    }

    private boolean hasPath(long siteMask, Fault fault, List<History.Replica> placement) {
        NavigableMap<Integer, Map<Integer, List<History.Replica>>> stages = placement.stream()
                .filter(replica -> replica.query() == query)
                .collect(Collectors.groupingBy(
                        History.Replica::stage, TreeMap::new, Collectors.groupingBy(History.Replica::partition)));
        List<String> sourceRegions = history.getWorkload().listSites(siteMask).stream()
                .map(Workload::getRegion)
                .toList();
        if (fault.kind() == FaultKind.KILL_ALL || (isRegionFailure(fault) && hasNodeIn(fault, sourceRegions))) {
            return false;
        }
        List<List<String>> producerRegions = List.of();
        for (Map<Integer, List<History.Replica>> partitions : stages.values()) {
            List<List<String>> inputRegions = producerRegions;
            producerRegions = partitions.values().stream()
                    .map(replicas -> replicas.stream()
                            .filter(replica -> !fault.nodes().contains(replica.node()))
                            .map(History.Replica::region)
                            .filter(region ->
                                    sourceRegions.stream().noneMatch(source -> fault.separatesRegions(source, region))
                                            && reachesEachFragment(region, inputRegions, fault))
                            .toList())
                    .toList();
        }
        return reachesEachFragment(subscriberRegion, producerRegions, fault);
    }

    /** Returns whether no path, relayed or one-way, leads from {@code site} to the subscriber. */
    boolean isCutOff(int site, Fault fault) {
        boolean isTwoWay = fault.kind() == FaultKind.SPLIT || fault.kind() == FaultKind.SPLIT_AND_KILL;
        return fault.kind() == FaultKind.KILL_ALL
                || (isTwoWay && fault.separatesRegions(Workload.getRegion(site), subscriberRegion));
    }

    /** Returns whether {@code fault} kills or pauses a node of one of these regions. */
    static boolean hasNodeIn(Fault fault, List<String> regions) {
        return fault.nodes().stream().anyMatch(node -> regions.stream().anyMatch(node::startsWith));
    }

    private static boolean isRegionFailure(Fault fault) {
        return fault.kind() == FaultKind.KILL_REGION || fault.kind() == FaultKind.ERASE_REGION;
    }

    private static boolean reachesEachFragment(String region, List<List<String>> regionsByFragment, Fault fault) {
        return regionsByFragment.stream()
                .allMatch(regions -> regions.stream().anyMatch(other -> !fault.separatesRegions(region, other)));
    }
}
