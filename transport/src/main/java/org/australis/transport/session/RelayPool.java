package org.australis.transport.session;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.australis.core.config.ClusterConfig;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a link to one node of each region that standby tunnels pass through. All dialers of the process share it, so a region
 * that is cut off costs one dialer, however many tunnels wait for it.
 */
final class RelayPool {
    private static final int MAX_REGION_COUNT = 3;

    private final SessionMessenger messenger;
    private final String localRegion;
    private final Map<String, Relay> relaysByRegion = new LinkedHashMap<>();
    private boolean hasPermit;

    /** Its session names no target, and only holds the link open. */
    private static final class Relay {
        final Session session;
        long lastUseNanos;
        long lastReachableNanos;
        long lastUnreachableNanos;

        Relay(Session session, long now) {
            this.session = session;
            lastUseNanos = now;
            lastReachableNanos = now;
            lastUnreachableNanos = now;
        }
    }

    RelayPool(SessionMessenger messenger, String localRegion) {
        this.messenger = messenger;
        this.localRegion = localRegion;
    }

    /** Lists third regions that are spread evenly over the cluster, or none for a target in the local region. */
    List<String> listRegions(String targetName) {
        ClusterConfig config = messenger.getConfig();
        // A node may have been added after this process read its configuration.
        String targetRegion =
                config.hasNode(targetName) ? config.getNode(targetName).region() : localRegion;
        List<String> regions = new ArrayList<>(config.listRegions());
        regions.removeAll(List.of(targetRegion, localRegion));
        int count = targetRegion.equals(localRegion) ? 0 : Math.min(MAX_REGION_COUNT, regions.size());
        return IntStream.range(0, count)
                .mapToObj(index -> regions.get(index * regions.size() / count))
                .toList();
    }

    /**
     * Returns the relay in {@code region}, or null if it is unreachable. One that has only just become reachable does not
     * count: a split has probably healed, and the direct paths are about to connect.
     */
    @Nullable
    String findRelay(String region, long now) {
        Relay relay = relaysByRegion.computeIfAbsent(region, _ -> connectRelay(region, "", now));
        relay.lastUseNanos = now;
        return now - relay.lastUnreachableNanos > messenger.getTimeouts().getHealingNanos()
                ? relay.session.getPeerName()
                : null;
    }

    /** Limits the tunnels that nothing needs yet to one per tick, so that healing causes no burst of handshakes. */
    boolean tryAcquirePermit() {
        boolean hadPermit = hasPermit;
        hasPermit = false;
        return hadPermit;
    }

    void tick(long now) {
        hasPermit = true;
        LinkTimeouts timeouts = messenger.getTimeouts();
        for (String region : List.copyOf(relaysByRegion.keySet())) {
            Relay relay = Objects.requireNonNull(relaysByRegion.get(region));
            if (now - relay.lastUseNanos > timeouts.getIdleTimeoutNanos()) {
                relay.session.close();
                relaysByRegion.remove(region);
            } else if (relay.session.isPeerReachable()) {
                relay.lastReachableNanos = now;
            } else if (now - relay.lastReachableNanos > timeouts.base().sessionTimeoutNanos()) {
                relay.session.close();
                relaysByRegion.put(region, connectRelay(region, relay.session.getPeerName(), now));
            } else {
                relay.lastUnreachableNanos = now;
            }
        }
    }

    /** Prefers a node that a LIVE link leads to anyway, which then costs no heartbeat. */
    private Relay connectRelay(String region, String failedName, long now) {
        List<String> nodeNames = new ArrayList<>(messenger.getConfig().listNodeNames(region));
        Collections.shuffle(nodeNames, messenger.getRandom());
        String relayName = Collections.min(
                nodeNames,
                Comparator.<String, Boolean>comparing(name -> !messenger.isDirectlyReachable(name))
                        .thenComparing(name -> !messenger.hasLiveDialer(name))
                        .thenComparing(failedName::equals));
        return new Relay(messenger.connectRelay(relayName, TrafficClass.LIVE, false, (_, _) -> {}), now);
    }
}
