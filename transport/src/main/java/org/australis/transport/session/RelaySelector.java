package org.australis.transport.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    private static final class Route {
        int probeCount;
        long nextProbeTime;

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
    private final Map<String, Route> routesByRefusingNode = new HashMap<>();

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
        config.nodes().forEach(this::addNode);
    }

    void addNode(ClusterConfig.Node node) {
        regionsByNode.put(node.name(), node.region());
        nodesByRegion.computeIfAbsent(node.region(), _ -> new ArrayList<>()).add(node.name());
    }

    /** Returns the relay that last reached the target's region, or null. */
    @Nullable
    String findWorkingRelay(String targetName) {
        String relayName = getRoute(targetName).workingRelay;
        return targetName.equals(relayName) ? null : relayName;
    }

    /** Returns the next relay to try, or null if no probe of the target's region is due. */
    @Nullable
    String pollRelay(String targetName, long now) {
        Route route = getRoute(targetName);
        // The random skip keeps the first dialer of each tick from taking every probe.
        return now < route.nextProbeTime || random.nextBoolean() ? null : startProbe(route, targetName, now);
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
        Route route = routesByRefusingNode.computeIfAbsent(targetName, _ -> new Route());
        return now < route.nextProbeTime ? null : startProbe(route, targetName, now);
    }

    private @Nullable String startProbe(Route route, String targetName, long now) {
        int doublingCount = Math.min(route.probeCount / PROBES_PER_DOUBLING, MAX_DOUBLING_COUNT);
        route.nextProbeTime = now + (minProbeIntervalNanos << doublingCount);
        List<String> candidates = listCandidates(targetName);
        return candidates.isEmpty() ? null : candidates.get(route.probeCount++ % candidates.size());
    }

    /** Returns whether the latest probe for the target followed a failed one through each region. */
    boolean hasProbedAllRegions(String targetName) {
        return getRoute(targetName).probeCount > listCandidates(targetName).size();
    }

    /** Records that the target was reached through {@code relayName}, or directly if that is null. */
    void recordSuccess(String targetName, @Nullable String relayName) {
        Route route = getRoute(targetName);
        routesByRefusingNode.remove(targetName);
        route.workingRelay = relayName;
        route.probeCount = 0;
        route.nextProbeTime = 0;
    }

    private Route getRoute(String targetName) {
        return routesByRegion.computeIfAbsent(regionsByNode.getOrDefault(targetName, ""), key -> new Route());
    }

    /**
     * Lists one node per region: responsive ones in third regions, then other third regions, then those with a node that this process
     * fails to reach, then the two ends.
     */
    private List<String> listCandidates(String targetName) {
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
            Optional<String> responsive =
                    eligible.stream().filter(directlyResponsive).findFirst();
            String candidate = responsive.orElseGet(() -> eligible.get(random.nextInt(eligible.size())));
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
