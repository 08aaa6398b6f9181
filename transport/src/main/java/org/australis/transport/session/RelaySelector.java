package org.australis.transport.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.australis.core.config.ClusterConfig;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the relays to try. All dialers to one region share one probe schedule with exponential backoff, so the cost
 * of a region that is really cut off does not grow with the number of connections to it.
 */
final class RelaySelector {

    private static final int PROBES_PER_DOUBLING = 3;
    private static final int MAX_DOUBLING_COUNT = 3;

    /** Probes one node of each region per round, and no node again before the others of its region. */
    private static final class Search {
        final Set<String> targetNames = new HashSet<>();
        final Set<String> probedRegions = new HashSet<>();
        final Set<String> probedNodes = new HashSet<>();
        boolean hasCompletedRound;
        int probeCount;
        long lastProbeTime;
        long nextProbeTime;

        /** Other nodes of the region may be reachable throughout, so only a success that ends this search restarts its rotation. */
        void recordSuccess(String targetName, boolean isIdle) {
            probeCount = 0;
            nextProbeTime = 0;
            if (isIdle || targetNames.contains(targetName)) {
                targetNames.clear();
                probedRegions.clear();
                probedNodes.clear();
                hasCompletedRound = false;
            }
        }
    }

    private static final class Route {
        final Search targetSearch = new Search();

        /** Finds the first relay to a second one in this region. It runs only during a probe of another search, so it cannot share that schedule. */
        final Search secondRelaySearch = new Search();

        @Nullable
        String workingRelay;
    }

    private final String localName;
    private final String localRegion;
    private final Predicate<String> directlyResponsive;
    private final Predicate<String> cutOff;
    private final RandomGenerator random;
    private final long minProbeIntervalNanos;
    private final Map<String, String> regionsByNode = new HashMap<>();
    private final Map<String, List<String>> nodesByRegion = new TreeMap<>();
    private final Map<String, Route> routesByRegion = new HashMap<>();
    private final Map<String, Search> searchesByRefusingNode = new HashMap<>();

    RelaySelector(
            String localName,
            String localRegion,
            ClusterConfig config,
            Predicate<String> directlyResponsive,
            Predicate<String> cutOff,
            RandomGenerator random,
            long minProbeIntervalNanos) {
        this.localName = localName;
        this.localRegion = localRegion;
        this.directlyResponsive = directlyResponsive;
        this.cutOff = cutOff;
        this.random = random;
        this.minProbeIntervalNanos = minProbeIntervalNanos;
        for (ClusterConfig.Node node : config.nodes()) {
            regionsByNode.put(node.name(), node.region());
            nodesByRegion
                    .computeIfAbsent(node.region(), key -> new ArrayList<>())
                    .add(node.name());
        }
    }

    /** Returns the relay that last reached the target's region, or null. */
    @Nullable
    String findWorkingRelay(String targetName) {
        String relayName = getRoute(targetName).workingRelay;
        return targetName.equals(relayName) ? null : relayName;
    }

    /** Returns the next relay to try, or null if no probe of the target's region is due. */
    @Nullable
    String pollRelay(String targetName, boolean isSecondRelay, long now) {
        Route route = getRoute(targetName);
        Search search = isSecondRelay ? route.secondRelaySearch : route.targetSearch;
        search.targetNames.add(targetName);
        // The random skip keeps the first dialer of each tick from taking every probe.
        return now < search.nextProbeTime || random.nextBoolean() ? null : startProbe(search, targetName, now);
    }

    /**
     * Like {@link #pollRelay}, for a target that is down, or that was added or moved after this client read its configuration.
     * Each target has its own schedule, so one that is down delays no other search. Nodes are restarted for such a change.
     */
    @Nullable
    String pollRelayAfterRefusal(String targetName, long now) {
        if (regionsByNode.containsKey(localName)) {
            return null;
        }
        Search search = searchesByRefusingNode.computeIfAbsent(targetName, _ -> new Search());
        return now < search.nextProbeTime ? null : startProbe(search, targetName, now);
    }

    private @Nullable String startProbe(Search search, String targetName, long now) {
        int doublingCount = Math.min(search.probeCount++ / PROBES_PER_DOUBLING, MAX_DOUBLING_COUNT);
        search.lastProbeTime = now;
        search.nextProbeTime = now + (minProbeIntervalNanos << doublingCount);
        List<String> candidates = listCandidates(search, targetName);
        if (candidates.isEmpty()) {
            return null;
        }
        String relayName = candidates.stream()
                .filter(name -> !search.probedRegions.contains(regionsByNode.get(name)))
                .findFirst()
                .orElse(null);
        if (relayName == null) {
            search.hasCompletedRound = true;
            search.probedRegions.clear();
            relayName = candidates.getFirst();
        }
        String region = Objects.requireNonNull(regionsByNode.get(relayName));
        search.probedRegions.add(region);
        if (!search.probedNodes.add(relayName)) {
            Objects.requireNonNull(nodesByRegion.get(region)).forEach(search.probedNodes::remove);
            search.probedNodes.add(relayName);
        }
        return relayName;
    }

    /** Returns whether the latest probe for the target followed a failed one through each region. */
    boolean hasProbedAllRegions(String targetName) {
        return getRoute(targetName).targetSearch.hasCompletedRound;
    }

    /** Records that the target was reached through {@code relayName}, or directly if that is null. */
    void recordSuccess(String targetName, boolean isSecondRelay, @Nullable String relayName, long now) {
        Route route = getRoute(targetName);
        searchesByRefusingNode.remove(targetName);
        route.workingRelay = relayName;
        if (isSecondRelay) {
            route.secondRelaySearch.recordSuccess(targetName, false);
        } else {
            long maxProbeIntervalNanos = minProbeIntervalNanos << MAX_DOUBLING_COUNT;
            route.targetSearch.recordSuccess(
                    targetName, now - route.targetSearch.lastProbeTime > 2 * maxProbeIntervalNanos);
        }
    }

    private Route getRoute(String targetName) {
        return routesByRegion.computeIfAbsent(regionsByNode.getOrDefault(targetName, ""), key -> new Route());
    }

    /**
     * Lists one node per region: responsive ones in third regions, then other third regions, then those with a node that this process
     * fails to reach, then the two ends.
     */
    private List<String> listCandidates(Search search, String targetName) {
        String targetRegion = regionsByNode.get(targetName);
        List<String> responsiveNodes = new ArrayList<>();
        List<String> otherNodes = new ArrayList<>();
        List<String> cutOffNodes = new ArrayList<>();
        List<String> endRegionNodes = new ArrayList<>();
        nodesByRegion.forEach((region, nodeNames) -> {
            List<String> eligible = nodeNames.stream()
                    .filter(name -> !name.equals(localName) && !name.equals(targetName))
                    .toList();
            if (eligible.isEmpty()) {
                return;
            }
            List<String> remaining = search.probedNodes.containsAll(eligible)
                    ? eligible
                    : eligible.stream()
                            .filter(name -> !search.probedNodes.contains(name))
                            .toList();
            Optional<String> responsive =
                    remaining.stream().filter(directlyResponsive).findFirst();
            String candidate = responsive.orElseGet(() -> remaining.get(random.nextInt(remaining.size())));
            if (region.equals(localRegion) || region.equals(targetRegion)) {
                endRegionNodes.add(candidate);
            } else if (responsive.isPresent()) {
                responsiveNodes.add(candidate);
            } else {
                (eligible.stream().anyMatch(cutOff) ? cutOffNodes : otherNodes).add(candidate);
            }
        });
        return Stream.of(responsiveNodes, otherNodes, cutOffNodes, endRegionNodes)
                .flatMap(List::stream)
                .toList();
    }
}
