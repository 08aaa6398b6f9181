package org.australis.protocol.session;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.core.AustralisException;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a link to one node for one traffic class while sessions need it, and opens the sessions on it. */
final class Dialer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Dialer.class);

    private static final long REFUSAL_BACKOFF_NANOS = Timestamps.SECOND;
    private static final long REOPEN_DELAY_NANOS = 100 * Timestamps.MILLISECOND;
    private static final long UNUSED_TIMEOUT_NANOS = 5 * Timestamps.SECOND;

    private final SessionMessenger messenger;
    private final String nodeName;
    private final TrafficClass trafficClass;
    private final Connector connector;
    private final Set<MultiplexedSession> sessions = new LinkedHashSet<>();
    /** The sessions that are not open, with the earliest time at which each may open on the current link. */
    private final Map<MultiplexedSession, Long> pendingSessions = new LinkedHashMap<>();

    private @Nullable Link link;
    private long lastUseTime;

    Dialer(SessionMessenger messenger, String nodeName, TrafficClass trafficClass) {
        this.messenger = messenger;
        this.nodeName = nodeName;
        this.trafficClass = trafficClass;
        connector = new Connector(messenger, nodeName, trafficClass, this::createLink);
    }

    Session addSession(Service service, SessionHandler handler) {
        MultiplexedSession session = new MultiplexedSession(messenger, nodeName, service, this);
        session.setHandler(handler);
        sessions.add(session);
        pendingSessions.put(session, 0L);
        messenger.getScheduler().execute(() -> {
            if (link != null) {
                openSession(session);
            } else if (!sessions.isEmpty()) {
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
        pendingSessions.put(session, messenger.getClock().monotonicNanos() + REOPEN_DELAY_NANOS);
    }

    void onLinkClose() {
        if (link != null && link.isRelayed()) {
            connector.delayAttempts(0);
        }
        link = null;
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
        if (link == null || link.isRelayed()) {
            connector.connectDirectly(now, link != null);
        }
        if (link == null && sessions.stream().anyMatch(Dialer::canUseRelay)) {
            connector.connectThroughRelay(now);
        }
        openPendingSessions(now);
        return true;
    }

    private Link createLink(Transport.Connection connection) {
        if (link != null) {
            LOGGER.info("The direct link to {} works again", nodeName);
            link.close("a direct connection replaces it");
        }
        connection.send(messenger.createHandshake(trafficClass).encode());
        Link newLink = new Link(messenger, connection, nodeName, trafficClass, this);
        link = newLink;
        messenger.addLink(newLink);
        openPendingSessions(Long.MAX_VALUE);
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
