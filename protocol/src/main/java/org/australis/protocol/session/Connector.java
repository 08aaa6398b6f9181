package org.australis.protocol.session;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Races connection attempts to one node: direct ones and, if those get no answer, tunnels through relays. */
final class Connector {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connector.class);

    /** TCP retransmits a lost SYN only after 1 s, so a fresh attempt finds a healed link sooner. */
    private static final long ATTEMPT_INTERVAL_NANOS = 240 * Timestamps.MILLISECOND;

    private static final long RARE_ATTEMPT_INTERVAL_NANOS = Timestamps.SECOND;

    /** Ends an attempt before its SYN is retransmitted, so that few attempts complete at once after healing. */
    private static final long ATTEMPT_TIMEOUT_NANOS = 900 * Timestamps.MILLISECOND;
    /** At healing all pending attempts connect at once, so none waits much longer than a TLS handshake takes. */
    private static final int ATTEMPT_ROUND_TRIP_COUNT = 3;
    /** From then on, only LIVE and INGEST connections make frequent attempts. */
    private static final long LONG_OUTAGE_NANOS = 5 * Timestamps.SECOND;
    /** One attempt is kept this long, so that a very slow link still connects. */
    private static final long OLDEST_ATTEMPT_TIMEOUT_NANOS = 10 * Timestamps.SECOND;

    /**
     * No attempt starts for this long after one has begun its TLS handshake. The path works, so more attempts would only add
     * handshakes to a node that is already slow. See journal/security.md.
     */
    private static final long VERIFICATION_HOLD_NANOS = 3 * Timestamps.SECOND;

    private static final long MIN_ATTEMPT_TIMEOUT_NANOS = 100 * Timestamps.MILLISECOND;
    private static final long RELAY_DELAY_NANOS = Timestamps.SECOND;
    private static final long TUNNEL_TIMEOUT_NANOS = 3 * Timestamps.SECOND;
    /** A tunnel may connect because the split has just healed. It then loses to the next direct attempt. */
    private static final long TUNNEL_HOLD_NANOS = 400 * Timestamps.MILLISECOND;

    /** Takes over an established connection. */
    interface Listener {
        /** {@code followsOutage} says that an earlier attempt got no answer, so the path was down, not merely slow. */
        Link createLink(Transport.Connection connection, boolean followsOutage);
    }

    private final SessionMessenger messenger;
    private final String nodeName;
    private final TrafficClass trafficClass;
    /** If it is set, each "direct" attempt is a tunnel through this region, and no other relay is tried. */
    private final @Nullable String relayRegion;

    private final Listener listener;
    private final Consumer<AustralisException> refusalListener;
    private final List<Attempt> directAttempts = new ArrayList<>();
    private @Nullable Attempt tunnelAttempt;
    private @Nullable String lastRelayName;

    private long nextAttemptTime;
    private long attemptTimeoutNanos = ATTEMPT_TIMEOUT_NANOS;
    private long unansweredSinceTime = Long.MAX_VALUE;

    Connector(
            SessionMessenger messenger,
            String nodeName,
            TrafficClass trafficClass,
            @Nullable String relayRegion,
            Listener listener,
            Consumer<AustralisException> refusalListener) {
        this.messenger = messenger;
        this.nodeName = nodeName;
        this.trafficClass = trafficClass;
        this.relayRegion = relayRegion;
        this.listener = listener;
        this.refusalListener = refusalListener;
    }

    /** Starts a direct attempt if one is due. {@code relayed} says that a tunnel is in use meanwhile. */
    void connectDirectly(long now, boolean relayed) {
        for (int index = directAttempts.size() - 1; index >= 0; index--) {
            long timeoutNanos = index == 0 || directAttempts.get(index).verificationStartTime != Long.MIN_VALUE
                    ? OLDEST_ATTEMPT_TIMEOUT_NANOS
                    : attemptTimeoutNanos;
            if (now - directAttempts.get(index).startTime > timeoutNanos) {
                directAttempts.remove(index).connection.close();
            }
        }
        if (now >= nextAttemptTime
                && directAttempts.stream()
                        .noneMatch(attempt -> now < attempt.verificationStartTime + VERIFICATION_HOLD_NANOS)) {
            boolean isRare =
                    relayed || (!trafficClass.detectsStalls() && now - unansweredSinceTime > LONG_OUTAGE_NANOS);
            nextAttemptTime = now + (isRare ? RARE_ATTEMPT_INTERVAL_NANOS : ATTEMPT_INTERVAL_NANOS);
            unansweredSinceTime = Math.min(unansweredSinceTime, now);
            directAttempts.add(new Attempt(now, null));
        }
    }

    /** Advances the search for a tunnel. A refused attempt means that the node is down, so it causes no search. */
    void connectThroughRelay(long now) {
        if (relayRegion != null) {
            return;
        }
        Attempt attempt = tunnelAttempt;
        if (attempt == null) {
            if (now - unansweredSinceTime >= RELAY_DELAY_NANOS) {
                startTunnelAttempt(now);
            }
        } else if (now - attempt.connectTime >= TUNNEL_HOLD_NANOS) {
            LOGGER.info("Reaching {} through {}, because the direct link does not work", nodeName, attempt.relayName);
            tunnelAttempt = null;
            attempt.establish(true);
        } else if (now - attempt.startTime > TUNNEL_TIMEOUT_NANOS && attempt.connectTime == Long.MAX_VALUE) {
            abandonTunnelAttempt();
        }
    }

    boolean hasFixedRoute() {
        return relayRegion != null;
    }

    boolean hasPendingAttempts() {
        return !directAttempts.isEmpty();
    }

    void delayAttempts(long delayNanos) {
        nextAttemptTime = messenger.getClock().monotonicNanos() + delayNanos;
    }

    void abandonAttempts() {
        directAttempts.forEach(attempt -> attempt.connection.close());
        directAttempts.clear();
        abandonTunnelAttempt();
        unansweredSinceTime = Long.MAX_VALUE;
        lastRelayName = null;
    }

    private void startTunnelAttempt(long now) {
        String relayName = messenger.getRelaySelector().findWorkingRelay(nodeName);
        if (relayName == null || relayName.equals(lastRelayName)) {
            relayName = messenger.getRelaySelector().pollRelay(nodeName, now);
        } else {
            lastRelayName = relayName;
        }
        if (relayName != null) {
            tunnelAttempt = new Attempt(now, relayName);
        }
    }

    private void abandonTunnelAttempt() {
        if (tunnelAttempt != null) {
            tunnelAttempt.connection.close();
            tunnelAttempt = null;
        }
    }

    /** One connection, from the start of its attempt. */
    private final class Attempt implements Transport.Handler {
        private final long startTime;
        private final @Nullable String relayName;
        private final Transport.Connection connection;
        private long verificationStartTime = Long.MIN_VALUE;
        private long connectTime = Long.MAX_VALUE;
        private @Nullable Link link;

        Attempt(long startTime, @Nullable String relayName) {
            this.startTime = startTime;
            this.relayName = relayName;
            connection = openConnection();
        }

        private Transport.Connection openConnection() {

            String firstHop = relayRegion == null
                    ? relayName
                    : messenger.getRelaySelector().selectRelay(relayRegion);
            return firstHop == null
                    ? messenger.openConnection(nodeName, this)
                    : new Tunnel(messenger, firstHop, nodeName, trafficClass, this);
        }

        @Override
        public void onVerificationStart() {
            verificationStartTime = messenger.getClock().monotonicNanos();
            unansweredSinceTime = Long.MAX_VALUE;
            for (Attempt attempt : List.copyOf(directAttempts)) {
                if (attempt.verificationStartTime == Long.MIN_VALUE) {
                    directAttempts.remove(attempt);
                    attempt.connection.close();
                }
            }
        }

        @Override
        public void onConnect() {
            connectTime = messenger.getClock().monotonicNanos();
            if (relayName == null) {
                boolean followsOutage = directAttempts.indexOf(this) > 0;
                directAttempts.remove(this);
                abandonAttempts();
                establish(followsOutage);
            }
        }

        @Override
        public void onFrame(byte[] frame) {
            if (link != null) {
                link.receiveFrame(frame);
                if (relayName == null && link.getPeerClock().getRoundTripNanos() > 0) {
                    attemptTimeoutNanos = MIN_ATTEMPT_TIMEOUT_NANOS
                            + ATTEMPT_ROUND_TRIP_COUNT * link.getPeerClock().getRoundTripNanos();
                }
            }
        }

        @Override
        public void onClose(String cause) {
            if (link != null) {
                link.close(cause);
                return;
            }
            LOGGER.debug("Cannot connect to {}: {}", nodeName, cause);
            if (relayName == null) {
                directAttempts.remove(this);
                unansweredSinceTime = Long.MAX_VALUE;
            } else {
                tunnelAttempt = null;
            }
        }

        @Override
        public void onVerificationFailure(String cause) {
            onClose(cause);
            refusalListener.accept(new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "cannot verify the identity of node " + nodeName + ": " + cause));
        }

        void establish(boolean followsOutage) {
            if (relayRegion == null) {
                messenger.getRelaySelector().recordSuccess(nodeName, relayName);
            }
            link = listener.createLink(connection, followsOutage);
        }
    }
}
