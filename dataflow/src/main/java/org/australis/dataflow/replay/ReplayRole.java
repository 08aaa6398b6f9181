package org.australis.dataflow.replay;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.australis.core.io.Timeouts;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.FragmentId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a replica that is far behind replays its backlog, or stands by and installs the state and the output of a peer that
 * does. It is a pure state machine. A wrong decision costs only time: a standby takes over when its peer is silent, does not advance, or is slow.
 *
 * <pre>
 * any                    --no backlog--------------------> CURRENT
 * any                    --its input is not committed----> BLOCKED
 * any                    --no peer replays or is ahead---> REPLAYING
 * any                    --a peer does-------------------> STANDING_BY
 * STANDING_BY            --a copy is due and admitted----> INSTALLING
 * INSTALLING             --the copy is adopted-----------> STANDING_BY, or REPLAYING if the peer was current
 * </pre>
 */
public final class ReplayRole {
    private static final Logger LOG = LoggerFactory.getLogger(ReplayRole.class);

    /** The names are part of the wire format. */
    public enum State {
        CURRENT,
        BLOCKED,
        REPLAYING,
        STANDING_BY,
        INSTALLING
    }

    /** What lies between the stable frontier and the live input. */
    public enum Backlog {
        NONE,
        UNCOMMITTED,

        /** It begins with output that can be confirmed, or has no rows, or a peer's state would save none of it. */
        CONFIRMABLE,
        COMMITTED
    }

    /** The stable lane of a replica. */
    public record Progress(Backlog backlog, long frontier, long committedFrontier, long stateBytes) {}

    /**
     * What a replica tells its peers. It has advanced if {@code frontier} or {@code jobProgressCount} has. The replica with the
     * highest {@code term} is preferred.
     */
    record Report(FragmentId fragment, State state, long frontier, long jobProgressCount, long stateBytes, long term) {}

    private record Peer(String node, Report report, long reportNanos) {}

    /** A replay below this multiple of real time takes longer than the outage did, so a standby may try to be faster. */
    private static final double MIN_SPEED = 2;
    /** Frontiers move by whole jobs, and the fragments of a node should not decide differently. */
    private static final long MAX_LEAD = 3 * ReplayService.BASE_JOB_DURATION;

    private final FragmentId fragment;
    private final String node;
    private final long reportTimeoutNanos;
    private final long stallTimeoutNanos;

    /** A replica that has been behind for a shorter time replays, which is cheaper than a copy. */
    private final long minBehindNanos;

    /** Several times the start of a cold job. */
    private final long speedPeriodNanos;

    private final Map<String, Peer> peersByNode = new TreeMap<>();
    /** Measures {@link #source}, or this replica if that is null. */
    private final ReplaySpeed speed = new ReplaySpeed();

    private State state = State.CURRENT;
    private Progress progress = new Progress(Backlog.NONE, Timestamps.BEGINNING, Timestamps.BEGINNING, 0);

    /** The peer for which the replica stands by, or from which it installs. */
    private @Nullable Peer source;

    private long minStandbyNanos;
    private long lastAdvanceNanos;
    private long lastCopyNanos;
    private long jobProgressCount;
    /** Increases with each takeover from a slow peer, and is 0 without a backlog. */
    private long term;
    /** The replica's last measured speed in this backlog. */
    private double ownSpeed = Double.POSITIVE_INFINITY;

    ReplayRole(FragmentId fragment, String node, Timeouts timeouts, long nowNanos) {
        this.fragment = fragment;
        this.node = node;
        reportTimeoutNanos = timeouts.sessionTimeoutNanos() / 3;
        stallTimeoutNanos = 4 * reportTimeoutNanos;
        minBehindNanos = 2 * timeouts.sessionTimeoutNanos();
        speedPeriodNanos = 7 * timeouts.sessionTimeoutNanos();
        minStandbyNanos = nowNanos + minBehindNanos;
    }

    public State getState() {
        return state;
    }

    /** Returns whether the stable lane leaves its backlog to a peer. */
    public boolean isStandby() {
        return source != null;
    }

    /** Returns the stable frontier of the peer for which the replica stands by, or else its own. */
    public long getReplayFrontier() {
        return source == null ? progress.frontier() : source.report().frontier();
    }

    /** Returns the peer whose state should be copied now, or null. */
    public @Nullable String findCopySource() {
        return state == State.INSTALLING && source != null ? source.node() : null;
    }

    public void applyProgress(Progress newProgress, long nowNanos) {
        progress = newProgress;
        peersByNode.values().removeIf(peer -> nowNanos - peer.reportNanos() > reportTimeoutNanos);
        if (progress.backlog() == Backlog.NONE || (isStandby() && nowNanos - lastAdvanceNanos > stallTimeoutNanos)) {
            minStandbyNanos = nowNanos + minBehindNanos;
        }
        updateSpeed(nowNanos);
        Peer previous = source;
        source = progress.backlog() != Backlog.COMMITTED || nowNanos < minStandbyNanos
                ? null
                : peersByNode.values().stream()
                        .filter(this::shouldStandByFor)
                        .max(Comparator.comparingLong(peer -> peer.report().frontier()))
                        .orElse(null);
        if (previous == null) {
            lastCopyNanos = nowNanos;
        }
        if (!Objects.equals(findNode(previous), findNode(source))) {
            speed.restart(getReplayFrontier(), nowNanos);
        }
        if (source == null || previous == null || hasAdvanced(previous.report(), source.report())) {
            lastAdvanceNanos = nowNanos;
        }
        State previousState = state;
        state = switch (progress.backlog()) {
            case NONE -> State.CURRENT;
            case UNCOMMITTED -> State.BLOCKED;
            case CONFIRMABLE -> State.REPLAYING;
            case COMMITTED -> source == null ? State.REPLAYING : state == State.INSTALLING ? state : State.STANDING_BY;
        };
        if (state != previousState) {
            LOG.debug(
                    "{} changes from {} to {} at {}; peers: {}",
                    fragment,
                    previousState,
                    state,
                    Timestamps.format(progress.frontier()),
                    peersByNode.values());
        }
    }

    /** Records that the replica has adopted a peer's state. It replays by itself what a current peer has computed since. */
    public void recordInstallation(long nowNanos) {
        lastCopyNanos = nowNanos;
        if (source != null && source.report().state() == State.CURRENT) {
            endStandby(nowNanos);
        } else if (source != null) {
            state = State.STANDING_BY;
        }
    }

    public void recordJobProgress() {
        jobProgressCount++;
    }

    /** Makes a standby replay for a while, whatever its peers report. */
    public void endStandby(long nowNanos) {
        minStandbyNanos = nowNanos + minBehindNanos;
        applyProgress(progress, nowNanos);
    }

    Report createReport() {
        return new Report(fragment, state, progress.frontier(), jobProgressCount, progress.stateBytes(), term);
    }

    void recordReport(String peerNode, Report report, long nowNanos) {
        peersByNode.put(peerNode, new Peer(peerNode, report, nowNanos));
    }

    /** Returns the report of a peer whose state the replica could install now, or null. */
    @Nullable
    Report findInstallableState() {
        return state == State.STANDING_BY && source != null && source.report().frontier() > progress.frontier()
                ? source.report()
                : null;
    }

    /** Returns the size of the state that is being installed, or 0. */
    long getInstallingBytes() {
        return state == State.INSTALLING && source != null ? source.report().stateBytes() : 0;
    }

    /** Returns when the replica began to stand by, or last installed a state. */
    long getLastCopyNanos() {
        return lastCopyNanos;
    }

    void beginInstallation(long nowNanos) {

        lastAdvanceNanos = nowNanos;
        state = State.INSTALLING;
    }

    /** Measures the replica that replays, and begins a term if that is a slow peer, unless this replica has been about as slow. */
    private void updateSpeed(long nowNanos) {
        if (progress.backlog() == Backlog.NONE) {
            term = 0;
            ownSpeed = Double.POSITIVE_INFINITY;
        }
        long frontier = getReplayFrontier();
        // A replay that follows the commits is not limited by its node.
        if ((source == null ? state : source.report().state()) != State.REPLAYING
                || Timestamps.add(frontier, MAX_LEAD) > progress.committedFrontier()) {
            speed.restart(frontier, nowNanos);
            return;
        }
        speed.recordFrontier(frontier, nowNanos);
        if (source == null && speed.getElapsedNanos() >= speedPeriodNanos / 2) {
            ownSpeed = speed.computeSpeed();
        }
        if (speed.getElapsedNanos() >= speedPeriodNanos) {
            if (source != null && speed.computeSpeed() < Math.min(MIN_SPEED, ownSpeed / 2)) {
                term = Math.max(term, source.report().term()) + 1;
                minStandbyNanos = nowNanos + minBehindNanos;
            }
            speed.restart(frontier, nowNanos);
        }
    }

    private static @Nullable String findNode(@Nullable Peer peer) {
        return peer == null ? null : peer.node();
    }

    /** A current peer advances for ever, so that does not count while its copy is overdue. */
    private boolean hasAdvanced(Report previous, Report report) {
        return (previous.state() != State.CURRENT || state != State.INSTALLING)
                && (report.frontier() > previous.frontier()
                        || report.jobProgressCount() != previous.jobProgressCount()
                        || report.frontier() >= progress.committedFrontier());
    }

    private boolean shouldStandByFor(Peer peer) {
        long peerFrontier = peer.report().frontier();

        return switch (peer.report().state()) {
            case CURRENT -> peerFrontier > progress.frontier();
            // A peer that follows the commits is blocked between them, and one replica learns of the first commit
            // before the other.
            case BLOCKED -> isStandby() || (state == State.BLOCKED && isPreferred(peer));
            case REPLAYING ->
                isStandby()
                        || (isPreferred(peer)
                                ? Timestamps.add(peerFrontier, MAX_LEAD) >= progress.frontier()
                                : peerFrontier > Timestamps.add(progress.frontier(), MAX_LEAD));
            case STANDING_BY, INSTALLING -> isStandby() && isPreferred(peer);
        };
    }

    /** In equal terms, all fragments of two nodes prefer the same one, so that they share their jobs. Half of all pairs prefer either chain. */
    private boolean isPreferred(Peer peer) {
        if (peer.report().term() != term) {
            return peer.report().term() > term;
        }
        String peerNode = peer.node();
        int order =
                Integer.compare(HashCommon.murmurHash3(peerNode.hashCode()), HashCommon.murmurHash3(node.hashCode()));
        return (order != 0 ? order : peerNode.compareTo(node)) < 0;
    }
}
