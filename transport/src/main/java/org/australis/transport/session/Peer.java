package org.australis.transport.session;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The failure detector for one node or client. Every frame from it is a heartbeat, on any link and by any path. It exists
 * while a link to that peer does. Times are those of the {@link ObserverClock}.
 */
final class Peer {
    private final ObserverClock clock;
    private final List<Link> links = new ArrayList<>();
    private final LinkTimeouts timeouts;
    private long lastHeardNanos;
    private long lastUnreachableNanos;

    Peer(ObserverClock clock, LinkTimeouts timeouts) {
        this.clock = clock;
        this.timeouts = timeouts;
        lastHeardNanos = clock.getEventNanos();
        lastUnreachableNanos = lastHeardNanos;
    }

    List<Link> getLinks() {
        return links;
    }

    /** {@code ageNanos} is the time for which the frame has waited for spare capacity. */
    void recordFrame(long ageNanos) {
        lastHeardNanos = Math.max(lastHeardNanos, clock.getEventNanos() - ageNanos);
    }

    /** Returns the relay of a link that has given up its direct path, or null. */
    @Nullable
    String findRelayInUse() {
        for (Link link : links) {
            if (link.getActivePath().connection instanceof Tunnel tunnel
                    && !link.hasDirectStandby()
                    && link.getSilenceNanos() < link.getFailureTimeoutNanos()) {
                return tunnel.getRelayName();
            }
        }
        return null;
    }

    /** Returns the link with the newest frame, preferably one that carries no backlog, or null if the peer is unreachable. */
    @Nullable
    Link findWorkingLink() {
        return isReachable()
                ? Collections.min(
                        links,
                        Comparator.<Link, Boolean>comparing(link -> link.getTrafficClass() == TrafficClass.BULK)
                                .thenComparingLong(Link::getSilenceNanos))
                : null;
    }

    /** Must be called at each tick. */
    void sampleReachability() {
        lastUnreachableNanos = isReachable() ? lastUnreachableNanos : clock.getNanos();
    }

    /** Returns whether the peer has been reachable for so long that a split which has healed cannot be the cause. */
    boolean isSettled() {
        return isReachable() && clock.getNanos() - lastUnreachableNanos > timeouts.getHealingNanos();
    }

    long getSilenceNanos() {
        return Math.max(0, clock.getNanos() - lastHeardNanos);
    }

    /** Returns whether the peer has answered, and is silent for less than the shortest failure timeout of its links. */
    boolean isReachable() {
        long timeoutNanos = Long.MAX_VALUE;

        for (Link link : links) {
            if (link.hasReceivedFrame()) {
                timeoutNanos = Math.min(timeoutNanos, link.getFailureTimeoutNanos());
            }
        }
        return timeoutNanos != Long.MAX_VALUE && getSilenceNanos() < timeoutNanos;
    }
}
