package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TakeoverDetectorTest {
    private final TakeoverDetector detector = new TakeoverDetector("id", 10_000);

    /** The first timeout is 9,000 to 10,000 ms, so the broker refuses twice that. */
    @Test
    void theTimeoutApproachesTheLimitOfTheBroker() {
        detector.recordOwnership();

        expireTransactions(8, 17_500);

        assertThat(detector.getTimeoutMillis()).isBetween(17_500 * 8 / 9, 17_500);
    }

    @Test
    void theTimeoutExceedsAFormerLimitOfTheBroker() {
        detector.recordOwnership();
        expireTransactions(20, 17_500);

        expireTransactions(8, 900_000);

        assertThat(detector.getTimeoutMillis()).isGreaterThan(30_000);
    }

    /** The broker refuses each timeout above {@code maxTimeoutMillis}. */
    private void expireTransactions(int transactionCount, int maxTimeoutMillis) {
        for (int index = 0; index < transactionCount; index++) {
            detector.raiseTimeout();
            if (detector.getTimeoutMillis() > maxTimeoutMillis) {
                assertThat(detector.tryRestoreTimeout()).isTrue();
            }
            detector.recordOwnership();
        }
    }
}
