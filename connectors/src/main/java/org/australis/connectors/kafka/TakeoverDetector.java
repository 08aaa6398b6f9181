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
    private final String transactionalId;
    private final int timeoutMillis;

    /** Those of this run and its predecessors, to which a coordinator returns if it loses the end of its log. */
    private final Set<Long> knownTimeoutsMillis = new HashSet<>();

    private boolean hasOwnedId;

    TakeoverDetector(KafkaOutput output) {
        transactionalId = output.transactionalId();
        int maxMillis = output.settings().getTransactionTimeoutMillis();
        timeoutMillis = maxMillis - ThreadLocalRandom.current().nextInt(maxMillis / 10 + 1);
        knownTimeoutsMillis.add((long) timeoutMillis);
    }

    /** Returns the transaction timeout of this run, which is up to a tenth below the configured one. */
    int getTimeoutMillis() {
        return timeoutMillis;
    }

    /** Call it with the coordinator's timeout before each {@code initTransactions}. */
    void requireNoSuccessor(long currentTimeoutMillis) {
        if (!hasOwnedId) {
            knownTimeoutsMillis.add(currentTimeoutMillis);
        } else if (!knownTimeoutsMillis.contains(currentTimeoutMillis)) {
            throw createTakeoverError(transactionalId);
        }
    }

    /** Call it after each {@code initTransactions}. */
    void recordOwnership() {
        hasOwnedId = true;
    }

    static KafkaException createTakeoverError(String transactionalId) {
        return new KafkaException("another publisher has taken over transactional id '" + transactionalId + "'");
    }
}
