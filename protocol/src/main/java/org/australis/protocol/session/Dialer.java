package org.australis.protocol.session;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.core.AustralisException;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.australis.protocol.security.Principal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a link to one node for one traffic class while sessions need it, and opens the sessions on it.
 *
 * <p>While the link is relayed or stalled, the dialer connects a standby link. It takes over only after the node has
 * answered on it, so a node that is merely slow or paused causes no reset. After an outage of the path, it takes over at once.
 */
final class Dialer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Dialer.class);

    private static final long REFUSAL_BACKOFF_NANOS = Timestamps.SECOND;

    private static final long REOPEN_DELAY_NANOS = 100 * Timestamps.MILLISECOND;

    /** After an outage TCP resumes each direction separately, so a link that seems to work again is still replaced. */
    private static final long DISTRUST_NANOS = 600 * Timestamps.MILLISECOND;

    private static final long UNUSED_TIMEOUT_NANOS = 5 * Timestamps.SECOND;

    private final SessionMessenger messenger;
    private final String nodeName;
    private final TrafficClass trafficClass;
    private final Connector connector;
    private final Set<MultiplexedSession> sessions = new LinkedHashSet<>();
    /** The sessions that are not open, with the earliest time at which each may open on the current link. */
    private final Map<MultiplexedSession, Long> pendingSessions = new LinkedHashMap<>();

    private @Nullable Link link;
    private @Nullable Link standbyLink;
    private boolean standbyAnswered;
    private long lastUseTime;
    private long distrustEndTime = Long.MIN_VALUE;

    Dialer(SessionMessenger messenger, String nodeName, TrafficClass trafficClass, @Nullable String relayRegion) {
        this.messenger = messenger;
        this.nodeName = nodeName;
        this.trafficClass = trafficClass;
        connector = new Connector(messenger, nodeName, trafficClass, relayRegion, this::createLink, this::onRefusal);
    }

    Session addSession(Service service, SessionHandler handler) {
        MultiplexedSession session = new MultiplexedSession(messenger, nodeName, service, this);
        session.setHandler(handler);
        sessions.add(session);
        pendingSessions.put(session, 0L);
        messenger.getScheduler().execute(() -> {
            if (link != null) {
                openSession(session);
            } else if (!sessions.isEmpty() && !isNodeRemoved()) {
                connector.connectDirectly(messenger.getClock().monotonicNanos(), false);
            }
        });
        return session;
    }

    void removeSession(MultiplexedSession session) {
        if (sessions.remove(session)) {
            pendingSessions.remove(session);
            lastUseTime = messenger.getClock().monotonicNanos();
        }
    }

    void scheduleReopen(MultiplexedSession session) {
        messenger.scheduleTick();
        pendingSessions.put(session, messenger.getClock().monotonicNanos() + REOPEN_DELAY_NANOS);
    }

    /** Returns whether every session is open on a direct link. */
    boolean isSettled() {
        return link != null && !link.isRelayed() && pendingSessions.isEmpty();
    }

    void onLinkClose(Link closedLink) {
        if (closedLink.equals(link)) {
            link = standbyLink;
            if (closedLink.isRelayed()) {
                connector.delayAttempts(0);
            }
        }
        standbyLink = null;
        standbyAnswered = false;
    }

    void onRefusal(AustralisException cause) {
        LOGGER.warn("{}", cause.getMessage());
        connector.delayAttempts(REFUSAL_BACKOFF_NANOS);
        List.copyOf(sessions).forEach(session -> session.notifyRefusal(cause));
    }

    /** Runs the timeouts, and returns false if the dialer is unused and has released its connections. */
    boolean tick(long now) {
        if (sessions.isEmpty()) {
            connector.abandonAttempts();
            if (link != null && now - lastUseTime > UNUSED_TIMEOUT_NANOS) {
                link.close("no session uses it");
            }
            return link != null;
        }
        if (isNodeRemoved()) {
            connector.abandonAttempts();
            if (link != null) {
                link.close("the node has been removed");
            }
            return true;
        }
        boolean isBroken = isBroken();
        if (isBroken && link != null) {
            distrustEndTime = now + DISTRUST_NANOS;
        }
        if (link != null && standbyLink != null) {
            checkStandby(link, standbyLink, isBroken);
        } else if (isBroken || (link != null && link.isRelayed() && !connector.hasFixedRoute())) {
            connector.connectDirectly(now, !isBroken);
            if (isBroken && sessions.stream().anyMatch(Dialer::canUseRelay)) {
                connector.connectThroughRelay(now);
            }
        } else if (now < distrustEndTime && connector.hasPendingAttempts()) {
            connector.connectDirectly(now, false);
        } else {
            connector.abandonAttempts();
        }
        openPendingSessions(now);
        return true;
    }

    private boolean isNodeRemoved() {
        return messenger.getAuthenticator().isRemovedNode(nodeName);
    }

    private boolean isBroken() {
        return link == null || (trafficClass.detectsStalls() && link.isStalled());
    }

    /** After the answer, the current link gets one more tick, in case the node has just resumed from a pause. */
    private void checkStandby(Link current, Link standby, boolean isCurrentStalled) {
        if (!isCurrentStalled && (!current.isRelayed() || standby.isRelayed())) {
            standby.close("the previous connection works again");
        } else if (standbyAnswered) {
            LOGGER.info("Replacing the {} connection to {}", isCurrentStalled ? "stalled" : "relayed", nodeName);
            current.close("another connection replaces it");
            openPendingSessions(Long.MAX_VALUE);
        } else {
            standbyAnswered = standby.hasReceivedFrame();
        }
    }

    private Link createLink(Transport.Connection connection, boolean followsOutage) {
        connection.send(messenger.createHandshake(trafficClass).encode());
        Link newLink = new Link(messenger, connection, nodeName, Principal.ofNode(nodeName), trafficClass, this);
        messenger.addLink(newLink);
        newLink.requestFlush();
        if (link == null) {
            link = newLink;
            openPendingSessions(Long.MAX_VALUE);
        } else if (standbyLink == null) {
            standbyLink = newLink;
        } else {
            standbyLink.close("a newer connection replaces it");
            standbyLink = newLink;
        }
        if (followsOutage
                && standbyLink != null
                && link != null
                && messenger.getClock().monotonicNanos() < distrustEndTime) {
            link.close("its path was down");
            openPendingSessions(Long.MAX_VALUE);
        }
        return newLink;
    }

    private void openPendingSessions(long dueTime) {
        if (link != null && !pendingSessions.isEmpty()) {
            new LinkedHashMap<>(pendingSessions).forEach((session, openTime) -> {
                if (openTime <= dueTime) {
                    openSession(session);
                }
            });
        }
    }

    private void openSession(MultiplexedSession session) {
        if (link != null && (!link.isRelayed() || canUseRelay(session)) && pendingSessions.remove(session) != null) {
            link.openSession(session);
        }
    }

    /** Tunnels do not nest, so a path has one relay at most and cannot loop. */
    private static boolean canUseRelay(MultiplexedSession session) {
        return session.getService() != Service.RELAY;
    }
}
