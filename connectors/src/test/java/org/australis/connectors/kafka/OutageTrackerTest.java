package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OutageTrackerTest {
    private final OutageTracker tracker = new OutageTracker(5 * Timestamps.SECOND, 0);

    /** The boundary stands still during the wait, so its age is no measure of the outage. */
    @Test
    void aRestartContinuesTheWaitOrCountsTheTimeSinceTheLastAnswer() {
        long clockTime = 1000 * Timestamps.SECOND;
        assertThat(tracker.recordAnswer(30 * Timestamps.SECOND)).isFalse();
        Availability availability = tracker.getAvailability(clockTime, 31 * Timestamps.SECOND);
        assertThat(availability.computeOutage(clockTime + 4 * Timestamps.SECOND, clockTime))
                .isEqualTo(25 * Timestamps.SECOND);
        assertThat(availability.computeOutage(clockTime + 40 * Timestamps.SECOND, clockTime))
                .isEqualTo(41 * Timestamps.SECOND);
    }

    @Test
    void theClockWaitsForProducersAtTheStartAndAfterAnOutage() {
        assertThat(findFirstClockSecond(0)).isEqualTo(5);
        assertThat(findFirstClockSecond(8)).isEqualTo(8 + 3 + 5);
        assertThat(findFirstClockSecond(100)).isEqualTo(100 + 84 + 5);
    }

    @Test
    void roundTripsThatAddUpToTheTimeoutAreNoOutage() {
        assertThat(probeTwiceASecond(0, 10, true)).isTrue();
        assertThat(probeTwiceASecond(10, 12, false)).isFalse();
    }

    private boolean probeTwiceASecond(long fromSecond, long toSecond, boolean hasSucceeded) {
        for (long index = 2 * fromSecond; index < 2 * toSecond; index++) {
            tracker.recordRequest(hasSucceeded, index * Timestamps.SECOND / 2);
        }
        return tracker.recordAnswer(toSecond * Timestamps.SECOND);
    }

    /** A producer with an exponential backoff delivers its backlog up to the length of the outage after it. */
    @Test
    void theClockWaitsForTheLengthOfTheOutageUpToTheDeliveryTimeout() {
        assertThat(findFirstClockSecond(30)).isEqualTo(30 + 30 + 5);
        assertThat(findFirstClockSecond(1000)).isEqualTo(1000 + 120 + 5);
    }

    @Test
    void theRemainingOutageCoversAnInterruptionAndThenItsSuspension() {
        assertThat(tracker.findRemainingOutage(0)).isZero();
        assertThat(tracker.findRemainingOutage(30 * Timestamps.SECOND)).isEqualTo(30 * Timestamps.SECOND);
        assertThat(tracker.recordAnswer(30 * Timestamps.SECOND)).isFalse();
        assertThat(tracker.findRemainingOutage(31 * Timestamps.SECOND)).isEqualTo(29 * Timestamps.SECOND);
    }

    @Test
    void aShortOutageSuspendsTheClockForTenSecondsIfARequestHasFailed() {
        assertThat(findFirstClockSecond(0)).isEqualTo(5);
        tracker.recordRequest(false, 6 * Timestamps.SECOND);
        assertThat(tracker.findRemainingOutage(6 * Timestamps.SECOND)).isEqualTo(10 * Timestamps.SECOND);
        assertThat(findFirstClockSecond(7)).isEqualTo(7 + 10 + 5);
        assertThat(findFirstClockSecond(24)).isEqualTo(24 + 2 + 5);
    }

    @ParameterizedTest
    @CsvSource({"50, 96", "1000, 135"})
    void aBacklogExtendsTheSuspensionUpToTheDeliveryTimeout(long lastRowSecond, long expectedSecond) {
        long second = 10;
        for (; !tracker.recordAnswer(second * Timestamps.SECOND); second++) {
            if (second <= lastRowSecond) {
                tracker.recordBacklogRow(second * Timestamps.SECOND, second * Timestamps.SECOND);
            }
        }
        assertThat(second).isEqualTo(expectedSecond);
    }

    @Test
    void theClockWaitsForTheWholeBacklogOfALongOutage() {
        tracker.recordRequest(false, Timestamps.SECOND);
        assertThat(findFirstClockSecondDuringLongBacklog()).isBetween(1400L, 1410L);
    }

    @Test
    void aSecondOutageDoesNotShortenTheWaitForTheBacklogOfTheFirst() {
        tracker.recordRequest(false, Timestamps.SECOND);
        assertThat(tracker.recordAnswer(590 * Timestamps.SECOND)).isFalse();
        tracker.recordRequest(false, 591 * Timestamps.SECOND);
        assertThat(findFirstClockSecondDuringLongBacklog()).isBetween(1400L, 1410L);
    }

    @Test
    @ExpectedToFail(value = "U2", withExceptions = AssertionError.class)
    void theClockWaitsForTheWholeBacklogOfALongOutageBeforeTheRun() {
        assertThat(probeTwiceASecond(0, 600, true)).isTrue();
        tracker.recordOutage(600 * Timestamps.SECOND, 600 * Timestamps.SECOND);
        assertThat(findFirstClockSecondDuringLongBacklog()).isBetween(1400L, 1410L);
    }

    /** The producer reconnects 100 s after an outage that ends at second 600, and needs 700 s at twice its live rate. */
    private long findFirstClockSecondDuringLongBacklog() {
        long second = 600;
        for (; !tracker.recordAnswer(second * Timestamps.SECOND); second++) {
            long rowSecond = 2 * (second - 700);
            if (0 <= rowSecond && rowSecond < second) {
                tracker.recordBacklogRow((second - rowSecond) * Timestamps.SECOND, second * Timestamps.SECOND);
            }
        }
        return second;
    }

    @Test
    void theDowntimeOfTheAgentDoesNotRaiseTheLimitOfTheWaitForABacklog() {
        tracker.recordOutage(86_400 * Timestamps.SECOND, 0);
        assertThat(findFirstClockSecondDuringStaleRows(0)).isEqualTo(120 + 5);
    }

    @Test
    void aStallOfTheAgentDoesNotRaiseTheLimitOfTheWaitForABacklog() {
        assertThat(findFirstClockSecondDuringStaleRows(86_400)).isEqualTo(86_400 + 120 + 5);
    }

    @Test
    void failedRequestsRaiseTheLimitOfTheWaitOnlyForTheirOwnBacklog() {
        tracker.recordRequest(false, Timestamps.SECOND);
        assertThat(findFirstClockSecondDuringStaleRows(600)).isEqualTo(600 + 600 + 2 * 120 + 5);
        tracker.recordRequest(false, 1446 * Timestamps.SECOND);
        assertThat(findFirstClockSecondDuringStaleRows(1450)).isEqualTo(1450 + 120 + 5);
    }

    /** Each second from {@code firstSecond} on brings an answer and a row of a producer whose clock is 12 hours behind. */
    private long findFirstClockSecondDuringStaleRows(long firstSecond) {
        long second = firstSecond;
        for (; !tracker.recordAnswer(second * Timestamps.SECOND); second++) {
            tracker.recordBacklogRow(43_200 * Timestamps.SECOND, second * Timestamps.SECOND);
        }
        return second;
    }

    @Test
    void theTimeBeforeAnOutageDoesNotRaiseTheLimitOfTheWaitForABacklog() {
        assertThat(probeTwiceASecond(0, 1000, true)).isTrue();
        long second = 1010;
        for (; !tracker.recordAnswer(second * Timestamps.SECOND); second++) {
            tracker.recordBacklogRow(second * Timestamps.SECOND, second * Timestamps.SECOND);
        }
        assertThat(second).isEqualTo(1010 + 120 + 5);
    }

    /** The outage ends at second 10, and each second brings a row that is 7 s old. */
    @Test
    void rowsThatAlwaysExceedTheLagDoNotProlongTheSuspension() {
        long second = 10;
        for (; !tracker.recordAnswer(second * Timestamps.SECOND); second++) {
            tracker.recordBacklogRow(7 * Timestamps.SECOND, second * Timestamps.SECOND);
        }
        assertThat(second).isEqualTo(10 + 2 * 6 + 1 + 5);
    }

    /** Until it reconnects, such a producer looks like one without rows. */
    @Test
    @ExpectedToFail(value = "U2", withExceptions = AssertionError.class)
    void theClockWaitsForAProducerWhoseBackoffExceedsTheOutage() {
        assertThat(findFirstClockSecond(10)).isGreaterThan(10 + 60);
    }

    /** Kafka answers once per second from {@code firstSecond} on. */
    private long findFirstClockSecond(long firstSecond) {
        long second = firstSecond;
        while (!tracker.recordAnswer(second * Timestamps.SECOND)) {
            second++;
        }
        return second;
    }
}
