package org.australis.transport.session;

import java.util.ArrayList;
import java.util.List;

/**
 * The paths of one link, of which one is active. The dialer selects it, and the acceptor follows the dialer's newest data
 * frame. A switch loses and repeats no message. Times are those of the {@link ObserverClock}.
 *
 * <ul>
 *   <li>A path has at most one unanswered probe, so a silent peer is sent nothing more however long it stays silent.
 *   <li>A relayed path becomes active only by answering while the active one is suspect, so a paused peer moves no traffic.
 *   <li>A direct path that answers replaces a relayed one.
 * </ul>
 */
final class PathSelector {
    /** Bounds the paths that a dialer has left behind without the acceptor noticing. */
    private static final int MAX_STANDBY_COUNT = 8;

    /** What the dialer knows of the active path. */
    enum State {
        HEALTHY,

        /** A heartbeat or an acknowledgement is overdue. The existing paths are probed. */
        SUSPECT,

        /** It is overdue by the failure timeout. New paths are connected. */
        STALLED
    }

    private final LinkTimeouts timeouts;
    private final ObserverClock clock;
    private final PeerClock peerClock;
    private final FrameWriter writer;
    private final List<Path> standbyPaths = new ArrayList<>();
    private Path activePath;
    private boolean hasActivePathDelivered;
    private long lastReceiveNanos;
    private long lastAcknowledgementNanos;
    private long lastHealthyNanos = Long.MIN_VALUE;
    private long lastUnhealthyNanos;
    private long newestDataSendTime = Long.MIN_VALUE;

    PathSelector(SessionMessenger messenger, PeerClock peerClock, FrameWriter writer, Path firstPath) {
        timeouts = messenger.getTimeouts();
        clock = messenger.getObserverClock();
        this.peerClock = peerClock;
        this.writer = writer;
        activePath = firstPath;
        // The round trip is not known yet.
        restartTimeouts(timeouts.getLongestRoundTripNanos());
    }

    Path getActivePath() {
        return activePath;
    }

    boolean hasDirectStandby() {
        return standbyPaths.stream().anyMatch(path -> !path.isRelayed());
    }

    /** Returns the time since the last data frame on the active path. */
    long getSilenceNanos() {
        return clock.getNanos() - lastReceiveNanos;
    }

    /** Returns the state of a link whose acceptor sends frequent heartbeats. */
    State getState() {
        long roundTripNanos = Math.max(peerClock.getRoundTripNanos(), activePath.roundTripNanos);
        long acknowledgementNanos = lastAcknowledgementNanos + roundTripNanos + activePath.link.getTransitNanos();
        long overdueNanos = clock.getNanos() - Math.min(lastReceiveNanos, acknowledgementNanos);
        if (activePath.isClosed || overdueNanos > timeouts.base().failureTimeoutNanos()) {
            return State.STALLED;
        }
        return overdueNanos > timeouts.getSuspicionNanos() ? State.SUSPECT : State.HEALTHY;
    }

    void addPath(Path path) {
        standbyPaths.add(path);
        if (standbyPaths.size() > MAX_STANDBY_COUNT) {
            closePath(standbyPaths.getFirst());
        }
    }

    /** Closes a path, and returns whether another is open. */
    boolean closePath(Path path) {
        if (!path.isClosed) {
            path.isClosed = true;
            standbyPaths.remove(path);
            path.connection.close();
        }
        return !activePath.isClosed || !standbyPaths.isEmpty();
    }

    void closeAllPaths() {
        closePath(activePath);
        List.copyOf(standbyPaths).forEach(this::closePath);
    }

    /** Notes that the peer has acknowledged a frame, has none to acknowledge, or is behind in reading. */
    void recordAcknowledgement() {
        lastAcknowledgementNanos = Math.max(lastAcknowledgementNanos, clock.getEventNanos());
    }

    /** On the dialer, notes a data frame. */
    void recordDataFrame(Path path) {
        if (path.equals(activePath)) {
            lastReceiveNanos = clock.getEventNanos();
            hasActivePathDelivered = true;
        }
    }

    /** On the acceptor, makes {@code path} active if the dialer has switched to it. */
    void followDataFrame(Path path, long sendTime) {
        if (sendTime > newestDataSendTime) {
            newestDataSendTime = sendTime;
            if (!path.equals(activePath)) {
                activatePath(path);
            }
        }
    }

    /**
     * On the acceptor, answers a probe. A relayed one also fetches the lost frames, which saves a round trip, unless a delay of
     * this process has caused it. With {@code isEitherBehind} in reading, the frames or their acknowledgements may only be waiting.
     */
    void answerProbe(Path path, boolean isEitherBehind) {
        if (path.isRelayed() && !isEitherBehind && !writer.hasRecentlyFallenSilent()) {
            writer.resendFrames(path);
        }
        writer.sendHeader(path, FrameType.PROBE_ANSWER);
    }

    /** On the dialer, records the answer to a probe, and returns whether {@code path} should become active. */
    boolean recordAnswer(Path path, State state) {
        if (path.probeNanos == Path.NO_PROBE || path.equals(activePath)) {
            return false;
        }
        path.roundTripNanos = Math.min(clock.getEventNanos() - path.probeNanos, timeouts.getLongestRoundTripNanos());
        // An answer to the probe of an earlier suspicion may have left before the peer fell silent again.
        boolean isOfThisSuspicion = path.probeNanos >= lastHealthyNanos;
        path.probeNanos = Path.NO_PROBE;
        path.isAbandoned = false;
        return (state != State.HEALTHY && isOfThisSuspicion) || (activePath.isRelayed() && !path.isRelayed());
    }

    /** Sends the unacknowledged frames, and all later ones, on {@code path}. */
    void activatePath(Path path) {
        standbyPaths.remove(path);
        if (!activePath.isClosed) {
            activePath.isAbandoned = true;
            standbyPaths.add(activePath);
        }
        activePath = path;
        path.probeNanos = Path.NO_PROBE;
        hasActivePathDelivered = false;
        restartTimeouts(Math.max(peerClock.getRoundTripNanos(), path.roundTripNanos));
        writer.sendFrame();
    }

    /** On the dialer, probes the standby paths that could improve on the active one, and closes the useless ones. */
    void maintainStandbyPaths(State state) {
        if (state == State.HEALTHY) {
            lastHealthyNanos = clock.getNanos();
        } else {
            lastUnhealthyNanos = clock.getNanos();
        }
        for (int index = standbyPaths.size() - 1; index >= 0; index--) {
            Path path = standbyPaths.get(index);
            if (isUseless(path, state == State.HEALTHY && hasActivePathDelivered)) {
                closePath(path);
            } else if (path.probeNanos == Path.NO_PROBE
                    && (state != State.HEALTHY || (activePath.isRelayed() && !path.isRelayed()))) {
                path.probeNanos = clock.getEventNanos();
                writer.sendHeader(path, FrameType.PROBE);
            }
        }
    }

    /**
     * A path that has lost a probe is replaced, because TCP has backed off on it. While the peer is silent on the active path
     * too, it may only be paused, so the timeout runs only for a path that has failed before.
     */
    private boolean isUseless(Path path, boolean isActivePathWorking) {
        long waitStartNanos = path.isAbandoned ? path.probeNanos : Math.max(path.probeNanos, lastUnhealthyNanos);
        return (isActivePathWorking && !activePath.isRelayed() && path.kind != Path.Kind.STANDBY_RELAYED)
                || clock.getNanos() - waitStartNanos > 2 * timeouts.getLongestRoundTripNanos();
    }

    private void restartTimeouts(long roundTripNanos) {
        lastReceiveNanos = clock.getEventNanos() + roundTripNanos;
        lastAcknowledgementNanos = lastReceiveNanos;
    }
}
