package org.australis.dataflow;

import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.protocol.feed.MissingInput;

/** Decides whether a replica without a tentative lane may report its output as stable, which needs evidence that it is current. */
final class OutputRecency {
    private final long maxDelayNanos;
    private long newestOriginNanos = OriginTimeline.NO_ORIGIN;
    private boolean hasOutput;

    OutputRecency(long maxDelayNanos) {
        this.maxDelayNanos = maxDelayNanos;
    }

    void recordOutput(long originNanos) {
        hasOutput = true;
        newestOriginNanos = Math.max(newestOriginNanos, originNanos);
    }

    /** Returns what the output up to {@code frontier} is behind on, or an empty list if it is current or no input waits. */
    List<MissingInput> findBacklog(long now, StageInputs inputs, FragmentProgram program, long frontier) {
        if (newestOriginNanos > now - maxDelayNanos || frontier == Timestamps.END) {
            return List.of();
        }
        List<MissingInput> lateProducers = inputs.listLateProducers();
        // A restored state may be of any age.
        boolean isBehind =
                frontier < inputs.getUnion().getStableFrontier() || (!hasOutput && frontier > program.start());
        return lateProducers.isEmpty() && isBehind ? List.of(program.identity().withSince(frontier)) : lateProducers;
    }
}
