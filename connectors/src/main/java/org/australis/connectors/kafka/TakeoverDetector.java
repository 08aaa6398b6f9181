package org.australis.connectors.kafka;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.KafkaException;

/**
 * Keeps a publisher that reconnects from fencing its successor. Epochs cannot tell the two apart, since a timeout and a failed
 * attempt raise them too. The coordinator reports only one value that a producer chooses, its transaction timeout, so each run has a random one.
 */
final class TakeoverDetector {
    /** The least increase is an eighth, so a raised timeout exceeds the first one of any successor with the same settings. */
    private static final int INCREASE_STEP_COUNT = 4;

    private final String transactionalId;
    private int timeoutMillis;
    /** That of the last successful {@code initTransactions}, or 0. */
    private int acceptedTimeoutMillis;

    private int refusalCount;

    /** Those of this run and its predecessors, to which a coordinator returns if it loses the end of its log. */
    private final Set<Long> knownTimeoutsMillis = new HashSet<>();

    TakeoverDetector(String transactionalId, int maxMillis) {
        this.transactionalId = transactionalId;
        timeoutMillis = maxMillis - ThreadLocalRandom.current().nextInt(maxMillis / 10 + 1);
        knownTimeoutsMillis.add((long) timeoutMillis);
    }

    /** Returns the transaction timeout of this run, which begins up to a tenth below the configured one. */
    int getTimeoutMillis() {
        return timeoutMillis;
    }

    /**
     * Doubles the timeout, since the records of one event share a transaction, which may need longer at each attempt. Each refusal
     * halves the increase. The least one is followed by a doubling again, since the broker's limit can change.
     */
    void raiseTimeout() {
        long increaseMillis = acceptedTimeoutMillis >> (refusalCount % INCREASE_STEP_COUNT);
        timeoutMillis = Math.clamp(acceptedTimeoutMillis + increaseMillis, 1, Integer.MAX_VALUE);
        knownTimeoutsMillis.add((long) timeoutMillis);
    }

    /** Undoes a {@link #raiseTimeout} that the broker has not accepted, and returns whether there was one. */
    boolean tryRestoreTimeout() {
        boolean isRaised = acceptedTimeoutMillis != 0 && timeoutMillis != acceptedTimeoutMillis;
        timeoutMillis = isRaised ? acceptedTimeoutMillis : timeoutMillis;
        refusalCount += isRaised ? 1 : 0;
        return isRaised;
    }

    /** Call it with the coordinator's timeout before each {@code initTransactions}. */
    void requireNoSuccessor(long currentTimeoutMillis) {
        if (acceptedTimeoutMillis == 0) {
            knownTimeoutsMillis.add(currentTimeoutMillis);
        } else if (!knownTimeoutsMillis.contains(currentTimeoutMillis)) {
            throw createTakeoverError(transactionalId);
        }
    }

    /** Call it after each {@code initTransactions}. */
    void recordOwnership() {
        acceptedTimeoutMillis = timeoutMillis;
    }

    static KafkaException createTakeoverError(String transactionalId) {
        return new KafkaException("another publisher has taken over transactional id '" + transactionalId + "'");
    }
}
