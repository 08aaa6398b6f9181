package org.australis.transport.session;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.AustralisException;
import org.australis.core.io.Transport;
import org.australis.core.wire.WireReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects the paths of one dialer: it races direct attempts, searches for a relay if those get no answer, and keeps standby
 * tunnels. Times are those of the {@link ObserverClock}.
 */
final class Connector {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connector.class);
    private static final long NEVER = Long.MAX_VALUE;

    /** At healing all pending attempts connect at once, so none waits much longer than a TLS handshake takes. */
    private static final int ATTEMPT_ROUND_TRIP_COUNT = 3;

    private final SessionMessenger messenger;
    private final LinkTimeouts timeouts;
    private final Dialer dialer;
    private final String nodeName;
    private final TrafficClass trafficClass;
    private final List<Attempt> directAttempts = new ArrayList<>();
    private final Map<String, Attempt> standbyAttemptsByRegion = new LinkedHashMap<>();
    private @Nullable List<String> standbyRegions;
    private @Nullable Attempt searchAttempt;

    /** The last tunnel through a node that has offered to relay. It runs beside the search. */
    private @Nullable Attempt offeredAttempt;

    private @Nullable String lastRelayName;
    private long nextAttemptTime;
    private long roundTripNanos;
    private long unansweredSinceTime = NEVER;
    private long refusedSinceTime = NEVER;

    Connector(SessionMessenger messenger, Dialer dialer, String nodeName, TrafficClass trafficClass) {
        this.messenger = messenger;
        this.dialer = dialer;
        this.nodeName = nodeName;
        this.trafficClass = trafficClass;
        timeouts = messenger.getTimeouts();
    }

    /**
     * Starts a direct attempt if one is due. TCP retransmits a lost SYN only after 1 s, so a fresh attempt finds a healed link
     * sooner. The oldest is kept, so that a very slow link still connects. One that has begun its TLS handshake shows that
     * the path works, and more would only add handshakes to a node that is already slow (journal/security.md).
     *
     * @param isRelayed whether a tunnel is in use meanwhile
     */
    void connectDirectly(long now, boolean isRelayed) {
        boolean isVerifying = false;
        for (int index = directAttempts.size() - 1; index >= 0; index--) {
            Attempt attempt = directAttempts.get(index);
            isVerifying |= attempt.verificationStartTime != NEVER
                    && now - attempt.verificationStartTime < timeouts.base().sessionTimeoutNanos();
            long timeoutNanos = index == 0 || attempt.verificationStartTime != NEVER
                    ? timeouts.getConnectTimeoutNanos()
                    : getAttemptTimeoutNanos();
            if (now - attempt.startTime > timeoutNanos) {
                directAttempts.remove(index).connection.close();
            }
        }
        if (now >= nextAttemptTime && !isVerifying) {
            unansweredSinceTime = Math.min(unansweredSinceTime, now);
            boolean isRare = isRelayed
                    || (!trafficClass.detectsStalls() && now - unansweredSinceTime > timeouts.getIdleTimeoutNanos());
            // The margin keeps a late tick from postponing the attempt to the next one.
            nextAttemptTime = now + timeouts.getRetryIntervalNanos(isRare) - timeouts.getTickNanos() / 5;
            directAttempts.add(new Attempt(now, null, Path.Kind.DIRECT));
        }
    }

    /**
     * Advances the search for a tunnel. A paused node accepts a connection and a dead one refuses it, so neither causes a
     * search, except by a client, whose address of the node may be outdated. The relay that another link to the node uses is tried at once.
     */
    void searchRelay(long now) {
        if (trafficClass.detectsStalls() && !dialer.leadsToSecondRelay() && isPathDown(now)) {
            connectOfferedRelay(now);
        }
        if (searchAttempt != null) {
            if (now - searchAttempt.startTime > timeouts.base().sessionTimeoutNanos()) {
                searchAttempt.connection.close();
                searchAttempt = null;
            }
            return;
        }
        String relayName = messenger.findRelayInUse(nodeName);
        if (relayName == null && isPathDown(now)) {
            relayName = messenger.getRelaySelector().findWorkingRelay(nodeName);
        }
        if (relayName != null && !relayName.equals(lastRelayName)) {
            lastRelayName = relayName;
        } else {
            relayName = isPathDown(now) ? messenger.getRelaySelector().pollRelay(nodeName, now) : null;
        }
        if (relayName == null
                && refusedSinceTime != NEVER
                && now - refusedSinceTime > timeouts.getRetryIntervalNanos(true)) {
            relayName = messenger.getRelaySelector().pollRelayAfterRefusal(nodeName, now);
        }
        if (relayName != null) {
            searchAttempt = new Attempt(now, relayName, Path.Kind.RELAYED);
        }
    }

    /** Keeps one tunnel through each of a few third regions. {@code isLinkWorking} says that none is needed yet. */
    void maintainStandbyRelays(long now, boolean isLinkWorking) {
        RelayPool pool = messenger.getRelayPool();
        if (standbyRegions == null) {
            standbyRegions = pool.listRegions(nodeName);
        }
        boolean isUrgent = !isLinkWorking && isPathDown(now);
        for (String region : standbyRegions) {
            String relayName = pool.findRelay(region, now);
            Attempt attempt = standbyAttemptsByRegion.get(region);
            if (relayName != null
                    && (attempt == null || attempt.needsReplacement(now, isUrgent))
                    && (isUrgent || (isLinkWorking && pool.tryAcquirePermit()))) {
                if (attempt != null) {
                    attempt.connection.close();
                }
                standbyAttemptsByRegion.put(region, new Attempt(now, relayName, Path.Kind.STANDBY_RELAYED));
            }
        }
    }

    void abandonStandbyAttempts() {
        for (Attempt attempt : standbyAttemptsByRegion.values()) {
            if (attempt.path == null) {
                attempt.connection.close();
            }
        }
        standbyAttemptsByRegion.values().removeIf(attempt -> attempt.path == null);
    }

    boolean hasPendingAttempts() {
        return !directAttempts.isEmpty();
    }

    void delayAttempts(long delayNanos) {
        nextAttemptTime = getTime() + delayNanos;
    }

    /** Ends the direct attempts and the search. */
    void abandonAttempts() {
        directAttempts.forEach(attempt -> attempt.connection.close());
        directAttempts.clear();
        abandonSearch();
        unansweredSinceTime = NEVER;
        refusedSinceTime = NEVER;
        lastRelayName = null;
    }

    void abandonSearch() {
        if (searchAttempt != null) {
            searchAttempt.connection.close();
            searchAttempt = null;
        }
        if (offeredAttempt != null && offeredAttempt.path == null) {
            offeredAttempt.connection.close();
        }
        offeredAttempt = null;
    }

    private void connectOfferedRelay(long now) {
        RelayRequester requester = messenger.getRelayRequester();
        requester.requestRelay(nodeName);
        long timeoutNanos = timeouts.base().sessionTimeoutNanos();
        Attempt last = offeredAttempt;
        if (last != null && !last.hasFailed && now - last.startTime <= timeoutNanos) {
            return;
        }
        String relayName = requester.findOfferedRelay(
                nodeName, Math.max(now - timeoutNanos, last == null ? Long.MIN_VALUE : last.startTime));
        if (relayName != null && (searchAttempt == null || !relayName.equals(searchAttempt.relayName))) {
            if (last != null && last.path == null) {
                last.connection.close();
            }
            offeredAttempt = new Attempt(now, relayName, Path.Kind.RELAYED);
        }
    }

    /** A path through two relays is tried if {@code relayName} is known to need one, or once every region has failed as the only relay. */
    private boolean mayBeSecondRelay(String relayName) {
        return !dialer.leadsToSecondRelay()
                && !messenger.isDirectlyReachable(relayName)
                && (messenger.isResponsive(relayName)
                        || messenger.getRelaySelector().hasProbedAllRegions(nodeName));
    }

    /** Returns whether a direct attempt should have been answered by now. */
    private boolean isPathDown(long now) {
        long timeoutNanos = timeouts.base().heartbeatIntervalNanos()
                + (roundTripNanos > 0 ? roundTripNanos : timeouts.getLongestRoundTripNanos());
        return unansweredSinceTime != NEVER && now - unansweredSinceTime > timeoutNanos;
    }

    private long getAttemptTimeoutNanos() {
        return roundTripNanos > 0
                ? timeouts.base().heartbeatIntervalNanos() + ATTEMPT_ROUND_TRIP_COUNT * roundTripNanos
                : timeouts.getRetryIntervalNanos(true) - timeouts.base().heartbeatIntervalNanos();
    }

    private long getTime() {
        return messenger.getObserverClock().getNanos();
    }

    /** One connection, from the start of its attempt. */
    private final class Attempt implements Transport.Handler {
        private final long startTime;
        private final @Nullable String relayName;
        private final Path.Kind kind;
        private final Transport.Connection connection;
        private long verificationStartTime = NEVER;
        private boolean hasFailed;
        private @Nullable Path path;

        Attempt(long startTime, @Nullable String relayName, Path.Kind kind) {
            this.startTime = startTime;
            this.relayName = relayName;
            this.kind = kind;
            connection = relayName == null
                    ? messenger.openConnection(nodeName, this)
                    : new Tunnel(
                            messenger,
                            relayName,
                            kind == Path.Kind.RELAYED && mayBeSecondRelay(relayName),
                            nodeName,
                            trafficClass,
                            this);
        }

        boolean needsReplacement(long now, boolean isUrgent) {
            boolean isPending = path == null && !hasFailed;
            return (path == null || path.isClosed)
                    && now - startTime
                            > (isPending && !isUrgent
                                    ? timeouts.getConnectTimeoutNanos()
                                    : timeouts.getRetryIntervalNanos(true));
        }

        @Override
        public void onVerificationStart() {
            verificationStartTime = getTime();
            unansweredSinceTime = NEVER;
            for (Attempt attempt : List.copyOf(directAttempts)) {
                if (attempt.verificationStartTime == NEVER) {
                    directAttempts.remove(attempt);
                    attempt.connection.close();
                }
            }
        }

        @Override
        public void onConnect() {
            boolean followsOutage = directAttempts.indexOf(this) > 0;
            if (relayName == null) {
                directAttempts.remove(this);
                abandonAttempts();
            } else if (equals(searchAttempt)) {
                searchAttempt = null;
            }
            if (kind != Path.Kind.STANDBY_RELAYED) {
                messenger.getRelaySelector().recordSuccess(nodeName, relayName);
            }
            path = dialer.addConnection(connection, kind, followsOutage);
        }

        @Override
        public void onFrame(byte[] frame) {
            onBorrowedFrame(frame, frame.length);
        }

        @Override
        public void onBorrowedFrame(byte[] buffer, int length) {
            if (path != null) {
                path.link.receiveFrame(path, new WireReader(buffer, 0, length));
                if (relayName == null) {
                    roundTripNanos = path.link.getPeerClock().getRoundTripNanos();
                }
            }
        }

        @Override
        public void onClose(String cause) {
            if (path != null) {
                path.link.closePath(path, cause);
                return;
            }
            LOGGER.debug("Cannot connect to {}: {}", nodeName, cause);
            hasFailed = true;
            if (relayName == null) {
                directAttempts.remove(this);
                unansweredSinceTime = NEVER;
                refusedSinceTime = Math.min(refusedSinceTime, getTime());
            } else if (equals(searchAttempt)) {
                searchAttempt = null;
            }
        }

        @Override
        public void onVerificationFailure(String cause) {
            onClose(cause);
            if (relayName != null) {
                // The fault may be the relay's, so the other paths are still tried.
                LOGGER.warn("Cannot verify the identity of node {} through {}: {}", nodeName, relayName, cause);
                return;
            }
            dialer.onRefusal(new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "cannot verify the identity of node " + nodeName + ": " + cause));
        }
    }
}
