package org.australis.protocol.session;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.australis.core.AustralisException;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a connection to one node for one traffic class while sessions need it, and opens the sessions on it. */
final class Dialer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Dialer.class);

    /** TCP retransmits a lost SYN only after 1 s, so a fresh attempt finds a healed link sooner. */
    private static final long ATTEMPT_INTERVAL_NANOS = 240 * Timestamps.MILLISECOND;

    private static final long ATTEMPT_TIMEOUT_NANOS = 1500 * Timestamps.MILLISECOND;
    private static final long REFUSAL_BACKOFF_NANOS = Timestamps.SECOND;
    private static final long REOPEN_DELAY_NANOS = 100 * Timestamps.MILLISECOND;
    private static final long UNUSED_TIMEOUT_NANOS = 5 * Timestamps.SECOND;

    private final SessionMessenger messenger;
    private final String nodeName;
    private final TrafficClass trafficClass;
    private final Set<MultiplexedSession> sessions = new LinkedHashSet<>();
    /** The sessions that are not open, with the earliest time at which each may open on the current link. */
    private final Map<MultiplexedSession, Long> pendingSessions = new LinkedHashMap<>();

    private final List<Attempt> attempts = new ArrayList<>();
    private @Nullable Link link;
    private long nextAttemptTime;
    private long lastUseTime;

    Dialer(SessionMessenger messenger, String nodeName, TrafficClass trafficClass) {
        this.messenger = messenger;
        this.nodeName = nodeName;
        this.trafficClass = trafficClass;
    }

    Session addSession(Service service, SessionHandler handler) {
        MultiplexedSession session = new MultiplexedSession(messenger, nodeName, service, this);
        session.setHandler(handler);
        sessions.add(session);
        pendingSessions.put(session, 0L);
        messenger.getScheduler().execute(() -> {
            long now = messenger.getClock().monotonicNanos();
            openSession(session);
            startAttemptIfDue(now);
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
        link = null;
    }

    void onRefusal(AustralisException cause) {
        LOGGER.warn("{}", cause.getMessage());
        nextAttemptTime = messenger.getClock().monotonicNanos() + REFUSAL_BACKOFF_NANOS;
        List.copyOf(sessions).forEach(session -> session.notifyRefusal(cause));
    }

    /** Runs the timeouts, and returns false if the dialer is unused and has released its connections. */
    boolean tick(long now) {
        if (sessions.isEmpty()) {
            abandonAttempts(Long.MAX_VALUE);
            if (link != null && now - lastUseTime > UNUSED_TIMEOUT_NANOS) {
                link.close("no session uses it");
            }
            return link != null;
        }
        abandonAttempts(now - ATTEMPT_TIMEOUT_NANOS);
        startAttemptIfDue(now);
        openPendingSessions(now);
        return true;
    }

    private void startAttemptIfDue(long now) {
        if (link == null && now >= nextAttemptTime && !sessions.isEmpty()) {
            nextAttemptTime = now + ATTEMPT_INTERVAL_NANOS;
            attempts.add(new Attempt(now));
        }
    }

    private void abandonAttempts(long startedBefore) {
        while (!attempts.isEmpty() && attempts.getFirst().startTime < startedBefore) {
            attempts.removeFirst().connection.close();
        }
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
        if (link != null && pendingSessions.remove(session) != null) {
            link.openSession(session);
        }
    }

    /** One connection, from the start of its attempt. The first to connect becomes the link. */
    private final class Attempt implements Transport.Handler {
        private final long startTime;
        private final Transport.Connection connection;
        private @Nullable Link establishedLink;

        Attempt(long startTime) {
            this.startTime = startTime;
            connection = messenger.openConnection(nodeName, this);
        }

        @Override
        public void onConnect() {
            attempts.remove(this);
            abandonAttempts(Long.MAX_VALUE);
            connection.send(messenger.createHandshake(trafficClass).encode());
            establishedLink = new Link(messenger, connection, nodeName, trafficClass, Dialer.this);
            link = establishedLink;
            messenger.addLink(establishedLink);
            openPendingSessions(Long.MAX_VALUE);
        }

        @Override
        public void onFrame(byte[] frame) {
            Objects.requireNonNull(establishedLink).receiveFrame(frame);
        }

        @Override
        public void onClose(String cause) {
            if (establishedLink != null) {
                establishedLink.close(cause);
            } else {
                LOGGER.debug("Cannot connect to {}: {}", nodeName, cause);
                attempts.remove(this);
            }
        }
    }
}
