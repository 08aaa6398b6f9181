package org.australis.dataflow.lane;

import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.LineageReset;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a fragment that withholds its rows asks for a {@link LineageReset}. A reset removes all earlier input from the
 * tentative output, so a revision, which keeps that input, gets time first.
 */
final class ResetRequester {
    private final FragmentProgram program;
    private final OriginTimeline timeline;
    private long withholdingSinceNanos = Long.MAX_VALUE;
    private @Nullable LineageReset request;
    private long firstResetTime;
    private long retryNanos;

    ResetRequester(FragmentProgram program, OriginTimeline timeline) {
        this.program = program;
        this.timeline = timeline;
    }

    /** Returns the reset that {@code liveLane} needs, or null. Call it regularly. */
    @Nullable
    LineageReset updateRequest(Lane liveLane, FragmentInput input, long now) {
        long frontier = liveLane.getOutputFrontier();
        if (liveLane.getMixedEnd() <= Timestamps.add(frontier, timeline.getRecentNanos())
                || frontier < timeline.getLiveFrom()) {
            withholdingSinceNanos = Long.MAX_VALUE;
            request = null;
            return null;
        }
        long resetTime = Math.max(liveLane.getLastDiscontinuity(), timeline.getLiveFrom());
        if (withholdingSinceNanos == Long.MAX_VALUE) {
            withholdingSinceNanos = now;
            firstResetTime = resetTime;
        }
        // While a fault blocks the stable frontiers, a revision can start from the stable lane. In a correction, the
        // producer's stable prefix advances, and no longer continues into its tentative output.
        boolean isRevisionOverdue = liveLane.lacksCurrentInput()
                ? now - withholdingSinceNanos > timeline.getRecentNanos()
                : Timestamps.add(liveLane.getMixedFrom(), timeline.getDeadlineNanos()) < frontier;
        // No revision comes from a producer that has no reachable replica.
        if ((isRevisionOverdue || input.hasUnreachableStage()) && (request == null || now >= retryNanos)) {
            // Rows before the reset stay withheld, and revisions usually repair the newest discontinuities, so the
            // first request precedes those.
            long time = request == null ? firstResetTime : resetTime;
            retryNanos = now + (request == null ? timeline.getDeadlineNanos() : timeline.getRecentNanos());
            request = new LineageReset(
                    time,
                    List.of(program.identity()
                            .withCause(MissingInput.Cause.ABSENT)
                            .withSince(liveLane.getMixedFrom())));
        }
        return request;
    }
}
