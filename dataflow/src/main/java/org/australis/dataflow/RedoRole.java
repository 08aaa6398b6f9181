package org.australis.dataflow;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.FragmentId;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica that is far behind redoes its backlog, or stands by and copies the result from a peer. Then
 * the scans are recomputed, sent and processed once for all chains. A wrong decision costs only time, since a replica
 * whose peer is silent or blocked redoes the backlog itself. See journal/one-redo-per-fragment.md.
 */
final class RedoRole {
    /** A shorter backlog is cheaper to redo than to copy. */
    private static final long MIN_LAG_NANOS = 6 * Timestamps.SECOND;

    private static final long REPORT_TIMEOUT_NANOS = 2 * Timestamps.SECOND;
    private static final long BLOCKED_PEER_TIMEOUT_NANOS = 4 * Timestamps.SECOND;
    /** Bounds the work that is lost if the peer fails in a long correction. */
    private static final long COPY_PERIOD_NANOS = 4 * Timestamps.SECOND;

    /** What a replica's stable lane is doing. */
    enum Phase {
        CURRENT,
        /** Stable input exists beyond the cursor. */
        BEHIND,
        BLOCKED
    }

    /**
     * One replica's progress.
     *
     * @param replicaIndex the index of its node in the fragment's replicas
     * @param backlog the result of {@link StageInputs#measureBacklog}
     */
    record Report(FragmentId fragment, int replicaIndex, Phase phase, long cursor, double backlog, boolean standby) {}

    private record PeerReport(String node, Report report, long receiveNanos) {}

    private final Map<String, PeerReport> reportsByNode = new TreeMap<>();
    private @Nullable PeerReport leader;
    private Phase phase = Phase.CURRENT;
    private long lastCurrentNanos;
    private long lastBlockedNanos;
    private long lastCopyNanos = Long.MIN_VALUE;

    RedoRole(long now) {
        recordCurrent(now);
    }

    /** Records that the stable lane is current, or has just been copied. */
    void recordCurrent(long now) {
        lastCurrentNanos = now;
        lastBlockedNanos = now;
        leader = null;
    }

    boolean isFarBehind(long now) {
        return now - lastCurrentNanos >= MIN_LAG_NANOS;
    }

    void recordPeerReport(String node, Report report, long now) {
        reportsByNode.put(node, new PeerReport(node, report, now));
    }

    /** Chooses the role of a replica that {@link #isFarBehind}. */
    void update(Report own, long now) {
        phase = own.phase();
        lastBlockedNanos = phase == Phase.BLOCKED ? now : lastBlockedNanos;
        reportsByNode.values().removeIf(peer -> now - peer.receiveNanos() > REPORT_TIMEOUT_NANOS);
        leader = reportsByNode.values().stream()
                .filter(peer -> shouldDeferTo(peer.report(), own, now))
                .max(Comparator.comparingLong(peer -> peer.report().cursor()))
                .orElse(null);
    }

    /** Returns whether this replica stands by for a peer that has not finished its redo. */
    boolean isPeerRedoing() {
        return leader != null && leader.report().phase() == Phase.BEHIND;
    }

    /** Records a copy of the peer's progress, after which this replica still stands by. */
    void recordIntermediateCopy(long now) {
        lastCopyNanos = now;
    }

    boolean isStandby() {
        return leader != null;
    }

    /** While absent input blocks both, a standby still fetches what its tentative lane needs. */
    boolean postponesFetches(boolean lacksInput) {
        return leader != null
                && (!lacksInput || phase != Phase.BLOCKED || leader.report().phase() != Phase.BLOCKED);
    }

    /** Returns the peer whose state should be copied now, or null. */
    @Nullable
    String findCopySource(long cursor, long now) {
        return leader != null
                        && phase != Phase.BLOCKED
                        && leader.report().cursor() > cursor
                        && (leader.report().phase() != Phase.BEHIND
                                || now - Math.max(lastBlockedNanos, lastCopyNanos) > COPY_PERIOD_NANOS)
                ? leader.node()
                : null;
    }

    private boolean shouldDeferTo(Report peer, Report own, long now) {
        boolean isPeerFirst = peer.replicaIndex() < own.replicaIndex();
        if (peer.phase() == Phase.BLOCKED
                && peer.cursor() <= own.cursor()
                && now - lastBlockedNanos > BLOCKED_PEER_TIMEOUT_NANOS) {
            return false;
        }
        if (peer.standby()) {
            return own.standby() && isPeerFirst;
        }
        if (peer.phase() == Phase.CURRENT) {
            return peer.cursor() > own.cursor();
        }
        return own.standby()
                || (isPeerFirst ? 2 * own.backlog() >= peer.backlog() : 2 * peer.backlog() < own.backlog());
    }
}
