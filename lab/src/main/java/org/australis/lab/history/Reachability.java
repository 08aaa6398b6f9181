package org.australis.lab.history;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Which input of one query can reach a subscriber in one region during a fault. */
final class Reachability {
    private final Workload workload;
    private final String subscriberRegion;
    /** The replicas by stage and partition. */
    private final NavigableMap<Integer, Map<Integer, List<History.Replica>>> stages;

    Reachability(History history, CheckedQuery query, String subscriberRegion) {
        workload = history.workload();
        this.subscriberRegion = subscriberRegion;
        stages = history.replicas().stream()
                .filter(replica -> replica.query() == query)
                .collect(Collectors.groupingBy(
                        History.Replica::stage, TreeMap::new, Collectors.groupingBy(History.Replica::partition)));
    }

    /**
     * Returns whether direct two-way links lead from all these sites through a live replica of each fragment to the
     * subscriber. Any stage may read the table, so each replica on the path needs a link to the sites.
     */
    boolean isReachable(long siteMask, Fault fault) {
        List<String> sourceRegions =
                workload.listSites(siteMask).stream().map(Workload::getRegion).toList();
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
