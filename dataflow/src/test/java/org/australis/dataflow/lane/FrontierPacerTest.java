package org.australis.dataflow.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.australis.core.time.TimeGrid;
import org.junit.jupiter.api.Test;

class FrontierPacerTest {
    private static final TimeGrid GRID = new TimeGrid(100, 7);
    private static final long FLUSH_NANOS = 150;

    private final FrontierPacer pacer = new FrontierPacer(GRID, FLUSH_NANOS);

    @Test
    void frontierThatAdvancesWithTheClockIsPassedOnOnlyAtGridTimes() {
        for (long now = 0; now < 10 * GRID.width(); now += 3) {
            pacer.update(now, now);
            assertThat(pacer.getFrontier()).isEqualTo(GRID.roundDown(now));
        }
    }

    @Test
    void frontierBetweenGridTimesFollowsAtTheRequestedWakeup() {
        pacer.update(150, 0);
        long flushNanos = pacer.findFlushNanos();
        assertThat(pacer.update(150, flushNanos - 1)).isFalse();
        assertThat(pacer.update(150, flushNanos)).isTrue();
        assertThat(pacer.getFrontier()).isEqualTo(150);
        assertThat(pacer.findFlushNanos()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void frontierIsMonotonicNeverAheadOfItsInputAndNeverPendingBeyondTheFlushDelay() {
        SplittableRandom random = new SplittableRandom(1);
        long maxInput = 0;
        for (long now = 0; now < 100_000; now += random.nextLong(FLUSH_NANOS)) {
            long input = maxInput + random.nextLong(-40, 40);
            maxInput = now == 0 ? input : Math.max(maxInput, input);
            long previousFrontier = pacer.getFrontier();

            boolean hasAdvanced = pacer.update(input, now);

            assertThat(pacer.getFrontier()).isBetween(previousFrontier, maxInput);
            assertThat(hasAdvanced).isEqualTo(pacer.getFrontier() > previousFrontier);
            if (pacer.getFrontier() < maxInput) {
                assertThat(pacer.findFlushNanos()).isBetween(now + 1, now + FLUSH_NANOS);
            }
        }
    }
}
