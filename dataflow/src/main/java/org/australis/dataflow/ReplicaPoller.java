package org.australis.dataflow;

import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.australis.core.AustralisException;
import org.australis.core.io.Timeouts;
import org.australis.dataflow.stage.StageRun;

/**
 * Polls the replicas of a node, and sets their {@link ReplicaPace}. Beyond {@link ReplicaPace#MAX_UNPACED_COUNT} replicas, the
 * unobserved ones take turns, so a round visits a small part of them.
 */
final class ReplicaPoller {
    /** More idle replicas than this take turns too. */
    private static final int MAX_IDLE_POLL_COUNT = 200;

    /** An observed replica with paced input misses fewer rounds than this in a row. */
    private static final int MAX_OBSERVED_STRIDE = 4;

    private static final int ROUNDS_PER_UNOBSERVED_POLL = 40;

    private final Timeouts timeouts;
    private final Set<StageReplica> observed = new LinkedHashSet<>();

    /** In the order of their next polls. */
    private final SequencedSet<StageReplica> unobserved = new LinkedHashSet<>();

    private long roundCount;
    private int idleCount;

    ReplicaPoller(Timeouts timeouts) {
        this.timeouts = timeouts;
    }

    /** Adds a replica that has started or has gained a subscriber. The poller drops it once it is closed. */
    void markObserved(StageReplica replica) {
        unobserved.remove(replica);
        if (observed.add(replica)) {
            replica.setPace(createPace(true));
        }
    }

    /** Returns by which factor a periodic pass over all replicas should be rarer. */
    int computeSlowdownFactor() {
        return Math.ceilDiv(Math.max(1, countReplicas()), ReplicaPace.MAX_UNPACED_COUNT);
    }

    void runRound(long nowNanos) {
        roundCount++;
        pollObserved(nowNanos);
        int turnCount = isCrowded() ? Math.ceilDiv(unobserved.size(), ROUNDS_PER_UNOBSERVED_POLL) : unobserved.size();
        for (int turn = 0; turn < turnCount && !unobserved.isEmpty(); turn++) {
            boolean isObserved = isObserved(unobserved.getFirst());
            StageReplica replica = unobserved.removeFirst();
            if (!replica.isClosed()) {
                (isObserved ? observed : unobserved).add(replica);
                pollReplica(replica, createPace(isObserved), nowNanos);
            }
        }
    }

    private void pollObserved(long nowNanos) {
        int stride = Math.clamp(Math.ceilDiv(observed.size(), ReplicaPace.MAX_UNPACED_COUNT), 1, MAX_OBSERVED_STRIDE);
        int idleStride = Math.max(1, Math.ceilDiv(idleCount, MAX_IDLE_POLL_COUNT));
        long turnCount = roundCount / stride;
        idleCount = 0;
        StageReplica[] replicas = observed.toArray(StageReplica[]::new);
        for (int index = 0; index < replicas.length; index++) {
            StageReplica replica = replicas[index];
            if ((roundCount + index) % stride != 0 && replica.hasInputInterval()) {
                continue;
            }
            if (replica.isClosed()) {
                observed.remove(replica);
            } else if (!isObserved(replica)) {
                observed.remove(replica);
                unobserved.add(replica);
                pollReplica(replica, createPace(false), nowNanos);
            } else if (!isIdle(replica, nowNanos) || (turnCount + idleCount++) % idleStride == 0) {
                pollReplica(replica, createPace(true), nowNanos);
            }
        }
    }

    private boolean isObserved(StageReplica replica) {
        return !isCrowded() || replica.isObserved();
    }

    private boolean isCrowded() {
        return countReplicas() > ReplicaPace.MAX_UNPACED_COUNT;
    }

    private int countReplicas() {
        return observed.size() + unobserved.size();
    }

    private ReplicaPace createPace(boolean isObserved) {
        return isCrowded() ? new ReplicaPace(isObserved, observed.size(), countReplicas()) : ReplicaPace.UNPACED;
    }

    /** Returns whether a replica has stopped, or has already announced that no input reaches it. */
    private boolean isIdle(StageReplica replica, long nowNanos) {
        StageRun run = replica.findRun();
        return run == null
                || (replica.getOutput().isStalled()
                        && run.findInputOriginNanos() < nowNanos - timeouts.sessionTimeoutNanos());
    }

    private static void pollReplica(StageReplica replica, ReplicaPace pace, long nowNanos) {
        try {
            replica.setPace(pace);
            replica.poll(nowNanos);
        } catch (UncheckedIOException | AustralisException exception) {
            replica.onFailure(exception);
        }
    }
}
