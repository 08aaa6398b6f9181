package org.australis.transport.session;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.core.AustralisException;
import org.australis.core.io.Transport;
import org.australis.protocol.security.Principal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a link to one node for one traffic class while sessions need it, and opens the sessions on it. While the link is
 * relayed or stalled, the dialer connects further paths for it. Times are those of the {@link ObserverClock}.
 */
final class Dialer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Dialer.class);

    private final SessionMessenger messenger;
    private final LinkTimeouts timeouts;
    private final String nodeName;
    private final TrafficClass trafficClass;
    private final boolean leadsToSecondRelay;
    private final boolean isTunnelOnly;
    private final Connector connector;
    private final Set<MultiplexedSession> sessions = new LinkedHashSet<>();
    private final Set<MultiplexedSession> standbyRelayUsers = new HashSet<>();

    /** The sessions that are not open, with the earliest time at which each may open on the current link. */
    private final Map<MultiplexedSession, Long> pendingSessions = new LinkedHashMap<>();

    private @Nullable Link link;
    private long lastUseTime;
    private long lastStallTime;

    /**
     * With {@code leadsToSecondRelay}, the sessions are tunnels, and the link may itself pass through a relay. With
     * {@code isTunnelOnly}, it connects as a {@link Handshake.PeerKind#TUNNEL_CLIENT}.
     */
    Dialer(
            SessionMessenger messenger,
            String nodeName,
            TrafficClass trafficClass,
            boolean leadsToSecondRelay,
            boolean isTunnelOnly) {
        this.isTunnelOnly = isTunnelOnly;
        this.leadsToSecondRelay = leadsToSecondRelay;
        this.messenger = messenger;
        this.nodeName = nodeName;
        this.trafficClass = trafficClass;
        timeouts = messenger.getTimeouts();
        connector = new Connector(messenger, this, nodeName, trafficClass);
    }

    Session addSession(Service service, SessionHandler handler) {
        MultiplexedSession session = new MultiplexedSession(messenger, nodeName, service, this);
        session.setHandler(handler);
        sessions.add(session);
        pendingSessions.put(session, 0L);
        messenger.getScheduler().execute(() -> {
            if (link != null) {
                openSession(session);
            }
            connectIfUnlinked();
        });
        return session;
    }

    void keepStandbyRelays(MultiplexedSession session) {
        standbyRelayUsers.add(session);
    }

    void removeSession(MultiplexedSession session) {
        if (sessions.remove(session)) {
            pendingSessions.remove(session);
            standbyRelayUsers.remove(session);
            lastUseTime = getTime();
        }
    }

    void scheduleReopen(MultiplexedSession session) {
        messenger.scheduleTick();
        pendingSessions.put(session, getTime() + timeouts.base().heartbeatIntervalNanos());
    }

    /** Returns whether every session is open on a direct link. */
    boolean isSettled() {
        return link != null && !link.isRelayed() && pendingSessions.isEmpty();
    }

    boolean hasPendingAttempts() {
        return connector.hasPendingAttempts();
    }

    void onLinkClose(boolean wasRelayed) {
        link = null;
        if (wasRelayed) {
            reconnectAtOnce();
        }
    }

    void reconnectAtOnce() {
        connector.delayAttempts(0);
        messenger.getScheduler().execute(this::connectIfUnlinked);
    }

    void onRefusal(AustralisException cause) {
        LOGGER.warn("{}", cause.getMessage());
        connector.delayAttempts(timeouts.getRetryIntervalNanos(true));
        List.copyOf(sessions).forEach(session -> session.notifyRefusal(cause));
    }

    /** Runs the timeouts, and returns false if the dialer is unused and has released its connections. */
    boolean tick(long now) {
        if (sessions.isEmpty() || isNodeRemoved()) {
            connector.abandonAttempts();
            connector.abandonStandbyAttempts();
            if (link != null && (isNodeRemoved() || now - lastUseTime > link.getIdleTimeoutNanos())) {
                link.close("no session uses it, or the node has been removed");
            }
            return link != null || !sessions.isEmpty();
        }
        PathSelector.State state = link == null ? PathSelector.State.STALLED : link.maintainPaths();
        boolean isStalled = state == PathSelector.State.STALLED;
        lastStallTime = isStalled ? now : lastStallTime;
        // After an outage TCP resumes each direction separately, so a path that seems to work again is still replaced.
        boolean isDistrusted = connector.hasPendingAttempts()
                && now - lastStallTime < 2 * timeouts.base().failureTimeoutNanos();
        if (link == null || ((isStalled || link.isRelayed() || isDistrusted) && !link.hasDirectStandby())) {
            connector.connectDirectly(now, !isStalled && link != null && link.isRelayed());
            if (isStalled && sessions.stream().anyMatch(this::canUseRelay)) {
                connector.searchRelay(now);
            } else {
                connector.abandonSearch();
            }
        } else {
            connector.abandonAttempts();
        }
        if (!standbyRelayUsers.isEmpty()) {
            connector.maintainStandbyRelays(now, !isStalled && link != null && link.hasReceivedFrame());
        }
        openPendingSessions(now);
        return true;
    }

    /**
     * Makes an established connection a path of the link, or the first path of a new one.
     *
     * @param followsOutage whether an earlier direct attempt got no answer, so that the path was down, not merely slow
     */
    Path addConnection(Transport.Connection connection, Path.Kind kind, boolean followsOutage) {
        Link current = link;
        long linkId = current == null ? messenger.getRandom().nextLong() : current.getId();
        Handshake handshake = messenger.createHandshake(trafficClass, linkId, current != null, isTunnelOnly, kind);
        connection.send(handshake.encode());
        if (current != null) {
            Path path = current.addPath(connection, kind);
            if (followsOutage) {
                current.activatePath(path);
            } else {
                current.maintainPaths();
            }
            return path;
        }
        Link newLink = new Link(messenger, connection, kind, nodeName, Principal.ofNode(nodeName), handshake, this);
        link = newLink;
        messenger.addLink(newLink);
        newLink.logRelay(newLink.getActivePath());
        newLink.requestFlush();
        openPendingSessions(Long.MAX_VALUE);
        return newLink.getActivePath();
    }

    boolean leadsToSecondRelay() {
        return leadsToSecondRelay;
    }

    /** The session to a first relay is never relayed, so a path has two relays at most and cannot loop. */
    boolean canUseRelay(MultiplexedSession session) {
        return leadsToSecondRelay || session.getService() != Service.RELAY;
    }

    private void connectIfUnlinked() {
        if (link == null && !sessions.isEmpty() && !isNodeRemoved()) {
            connector.connectDirectly(getTime(), false);
        }
    }

    private boolean isNodeRemoved() {
        return messenger.getAuthenticator().isRemovedNode(nodeName);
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

    private long getTime() {
        return messenger.getObserverClock().getNanos();
    }
}
