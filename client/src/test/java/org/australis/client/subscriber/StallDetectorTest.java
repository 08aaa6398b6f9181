package org.australis.client.subscriber;

import static org.assertj.core.api.Assertions.assertThat;

import org.australis.core.batch.Batch;
import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.feed.Segment;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    private static final long MAX_DELAY_NANOS = 3 * Timestamps.SECOND;

    @Test
    void recentOutputEndsABacklogOnlyWhenItIsDelivered() {
        SimulatedWorld world = new SimulatedWorld(1);
        Clock clock = world.addProcess("client", "r01").start().clock();
        StallDetector detector = new StallDetector(clock, 0);
        world.runFor(40 * Timestamps.SECOND);

        detector.recordSegment(
                Segment.create(40, 41, Batch.EMPTY, Label.STABLE), clock.monotonicNanos(), MAX_DELAY_NANOS);
        assertThat(detector.checkBehind(() -> true, MAX_DELAY_NANOS)).isTrue();

        detector.recordDeliveredOrigin(clock.monotonicNanos());
        assertThat(detector.checkBehind(() -> false, MAX_DELAY_NANOS)).isFalse();
    }
}
