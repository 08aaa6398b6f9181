package org.australis.dataflow.feed;

import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;

/**
 * Decides whether one consumer's output beyond its stable frontier must be tentative. Output that is already tentative
 * stays so until the frontier is well within the deadline, so that latency does not rise at the end of a correction. On
 * long links the frontier may never get that far, so a second without a missed deadline also ends it.
 */
public final class LatenessDetector {
    private static final long MAX_HYSTERESIS_NANOS = Timestamps.SECOND;

    private final Clock clock;
    private final OriginTimeline timeline;
    private long lastOverdueNanos;

    public LatenessDetector(Clock clock, OriginTimeline timeline) {
        this.clock = clock;
        this.timeline = timeline;
        lastOverdueNanos = clock.monotonicNanos();
    }

    public boolean isLate(long stableFrontier, boolean isTentative) {
        long now = clock.monotonicNanos();
        if (timeline.isLate(stableFrontier, false)) {
            lastOverdueNanos = now;
        }
        return timeline.isLate(stableFrontier, isTentative && now - lastOverdueNanos < MAX_HYSTERESIS_NANOS);
    }
}
