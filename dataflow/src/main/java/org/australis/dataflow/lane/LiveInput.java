package org.australis.dataflow.lane;

import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.step.FragmentProgram;

/** Tells a fragment's live input from its backlog, and so decides where a tentative lane begins. */
final class LiveInput {
    /** Covers the time that a consumer takes to reconnect after healing. It fetches older output as backlog. */
    private static final long INITIAL_HISTORY_NANOS = 2500 * Timestamps.MILLISECOND;

    private final Clock clock;
    private final FragmentProgram program;
    private final SUnion union;
    private final OriginTimeline timeline;
    private long minLiveFrom = Timestamps.BEGINNING;
    /** The end of the last step in which a tentative lane failed. */
    private long failedStepEnd = Timestamps.BEGINNING;

    LiveInput(Clock clock, FragmentProgram program, SUnion union) {
        this.clock = clock;
        this.program = program;
        this.union = union;
        timeline = union.getTimeline();
    }

    /** Treats all but the initial history as backlog. */
    void skipOlderInput() {
        minLiveFrom = timeline.findLastSentBy(Timestamps.BEGINNING, clock.monotonicNanos() - INITIAL_HISTORY_NANOS);
    }

    void recordFailedStep(long stepEnd) {
        failedStepEnd = stepEnd;
    }

    /** Returns the time before which input is backlog, or {@code Timestamps.END} if no input is recent. */
    long getLiveFrom() {
        return Math.max(timeline.getLiveFrom(), minLiveFrom);
    }

    /** Returns whether a tentative lane could skip no input, and so would only repeat the stable lane's work. */
    boolean isWithinLookback(long stableFrontier) {
        return program.findWarmUpStart(findLiveStart()) <= stableFrontier;
    }

    /** Until the stable lane has passed a failed step, no other lane reads that step's input again. */
    long findMinTentativeStart(long stableFrontier) {
        return stableFrontier >= failedStepEnd ? stableFrontier : Timestamps.add(failedStepEnd, program.lookback());
    }

    /**
     * Returns the start of the output that may still be due. Input that was stored before a restart or fetched has no origin,
     * so if the known origins begin recently, the rest of the recent history is estimated in event time.
     */
    long findTentativeStart(long stableFrontier) {
        long liveStart = findLiveStart();
        long originNanos = timeline.findOrigin(liveStart);
        long knownNanos =
                originNanos == OriginTimeline.NO_ORIGIN ? INITIAL_HISTORY_NANOS : clock.monotonicNanos() - originNanos;
        return Math.max(
                findMinTentativeStart(stableFrontier),
                program.extendBackward(
                        liveStart,
                        Math.max(0, INITIAL_HISTORY_NANOS - knownNanos),
                        union.getInput().getRetainedFrom()));
    }

    private long findLiveStart() {
        return Math.min(getLiveFrom(), union.getTentativeFrontier());
    }
}
