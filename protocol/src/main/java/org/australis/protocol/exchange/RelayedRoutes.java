package org.australis.protocol.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.australis.protocol.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Subscriptions to a producer through third regions. The session layer needs seconds to replace a failed link with a
 * relayed one. Until then, these give replicas on different sides of a partial split the same input.
 */
final class RelayedRoutes {
    private static final int MAX_ROUTE_COUNT = 3;
    private static final long INITIAL_SEARCH_NANOS = 2 * Timestamps.SECOND;

    /** Links that heal together reconnect within this time of each other. */
    private static final long HEALING_SPREAD_NANOS = 500 * Timestamps.MILLISECOND;

    private final FeedReceiver receiver;
    private final Endpoint endpoint;
    private List<String> targetNames = List.of();
    private final List<Route> routes = new ArrayList<>();
    private long lastUnneededNanos;

    private static final class Route {
        final String region;
        final List<String> relayNames;
        final String targetName;
        long lastSilenceNanos;

        @Nullable
        Upstream upstream;

        Route(String region, List<String> relayNames, String targetName) {
            this.region = region;
            this.relayNames = relayNames;
            this.targetName = targetName;
        }

        boolean isResponsive() {
            return upstream != null && upstream.isResponsive(FeedReceiver.HEDGE_SILENCE_NANOS);
        }
    }

    RelayedRoutes(FeedReceiver receiver, Endpoint endpoint) {
        this.receiver = receiver;
        this.endpoint = endpoint;
        lastUnneededNanos = endpoint.monotonicNanos();
    }

    /** The routes lead to those of {@code replicaNames} that are in the region of the first. */
    void setReplicas(List<String> replicaNames) {
        List<String> names = replicaNames.stream()
                .filter(name -> getRegion(name).equals(getRegion(replicaNames.getFirst())))
                .sorted()
                .toList();
        if (!names.isEmpty() && !names.equals(targetNames)) {
            close();
            routes.clear();
            targetNames = names;
            for (String region : listRelayRegions(getRegion(names.getFirst()))) {
                addRoute(region);
            }
        }
    }

    void openAllRoutes() {
        routes.forEach(route -> setOpen(route, true));
    }

    /** Tries every route at first. Later it tries only those whose region answers, so that a full split costs nothing. */
    void openUsableRoutes() {
        long now = endpoint.monotonicNanos();
        for (Route route : routes) {
            if (route.isResponsive()) {
                // If it fails, the search begins again.
                lastUnneededNanos = now;
            }
            if (route.relayNames.stream().noneMatch(endpoint.messenger()::isResponsive)) {
                route.lastSilenceNanos = now;
            }
            setOpen(
                    route,
                    now - lastUnneededNanos < INITIAL_SEARCH_NANOS
                            || now - route.lastSilenceNanos > HEALING_SPREAD_NANOS);
        }
    }

    void close() {
        lastUnneededNanos = endpoint.monotonicNanos();
        for (Route route : routes) {
            setOpen(route, false);
        }
    }

    private void addRoute(String region) {
        routes.add(new Route(
                region, endpoint.config().listNodeNames(region), targetNames.get(routes.size() % targetNames.size())));
    }

    private void setOpen(Route route, boolean isOpen) {
        if (isOpen && route.upstream == null) {
            route.upstream = new Upstream(receiver, endpoint, route.targetName, route.region, true);
        } else if (!isOpen && route.upstream != null) {
            route.upstream.close();
            route.upstream = null;
        }
    }

    /** Lists third regions that are spread evenly over the cluster, or none for a target in the local region. */
    private List<String> listRelayRegions(String targetRegion) {
        List<String> regions = new ArrayList<>(endpoint.config().listRegions());
        regions.removeAll(List.of(targetRegion, endpoint.region()));
        int routeCount = targetRegion.equals(endpoint.region()) ? 0 : Math.min(MAX_ROUTE_COUNT, regions.size());
        return IntStream.range(0, routeCount)
                .mapToObj(index -> regions.get(index * regions.size() / routeCount))
                .toList();
    }

    private String getRegion(String nodeName) {
        // A replica may have been added after this process read its configuration.
        return endpoint.config().hasNode(nodeName)
                ? endpoint.config().getNode(nodeName).region()
                : "";
    }
}
