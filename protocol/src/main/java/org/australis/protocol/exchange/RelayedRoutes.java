package org.australis.protocol.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.protocol.Endpoint;

/**
 * Subscriptions to a producer through third regions. The session layer needs seconds to replace a failed link with a
 * relayed one. Until then, these give replicas on different sides of a partial split the same input.
 */
final class RelayedRoutes {
    private static final int MAX_ROUTE_COUNT = 3;

    private final FeedReceiver receiver;
    private final Endpoint endpoint;
    private final List<Upstream> upstreams = new ArrayList<>();
    private List<String> targetNames = List.of();
    private boolean enabled;

    RelayedRoutes(FeedReceiver receiver, Endpoint endpoint) {
        this.receiver = receiver;
        this.endpoint = endpoint;
    }

    /** The routes lead to those of {@code replicaNames} that are in the region of the first. */
    void setReplicas(List<String> replicaNames) {
        List<String> names = replicaNames.stream()
                .filter(name -> getRegion(name).equals(getRegion(replicaNames.getFirst())))
                .sorted()
                .toList();
        if (!names.equals(targetNames)) {
            boolean wasEnabled = enabled;
            setEnabled(false);
            targetNames = names;
            setEnabled(wasEnabled);
        }
    }

    void setEnabled(boolean isEnabled) {
        if (isEnabled == enabled) {
            return;
        }
        enabled = isEnabled;
        upstreams.forEach(Upstream::close);
        upstreams.clear();
        if (isEnabled && !targetNames.isEmpty()) {
            for (String region : listRelayRegions(getRegion(targetNames.getFirst()))) {
                upstreams.add(new Upstream(
                        receiver, endpoint, targetNames.get(upstreams.size() % targetNames.size()), region));
            }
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
        return endpoint.config().getNode(nodeName).region();
    }
}
