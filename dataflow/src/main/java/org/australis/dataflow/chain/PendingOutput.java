package org.australis.dataflow.chain;

import java.util.List;
import org.australis.dataflow.input.Provenance;
import org.australis.dataflow.stage.BufferedPipeline;
import org.australis.engine.Pipeline;
import org.australis.engine.StateFootprint;
import org.jspecify.annotations.Nullable;

/** Output of a followed lane that lacked no input. It equals the stable output if the head confirms it. */
public final class PendingOutput implements Provenance {
    private enum State {
        PENDING,
        CONFIRMED,
        REJECTED
    }

    private final int lane;
    private final long from;
    private final long to;
    private State state = State.PENDING;

    /** The lane's operators while they are idle at the end of this output, or a copy of them. */
    private @Nullable BufferedPipeline finalState;

    private List<StateFootprint> finalFootprints = List.of();

    PendingOutput(int lane, long from, long to) {
        this.lane = lane;
        this.from = from;
        this.to = to;
    }

    @Override
    public boolean vouchesFor(long end) {
        return state == State.CONFIRMED;
    }

    @Override
    public boolean canVouchFor(long end) {
        return state != State.REJECTED;
    }

    /** Returns the state at the end of this output, or null if the lane has continued without leaving a copy. */
    public @Nullable Pipeline forkFinalState() {
        return finalState == null ? null : finalState.getPipeline().fork();
    }

    long getTo() {
        return to;
    }

    long getFrom() {
        return from;
    }

    void setFinalState(@Nullable BufferedPipeline pipeline, List<StateFootprint> footprints) {
        finalState = pipeline;
        finalFootprints = pipeline == null ? List.of() : footprints;
    }

    List<StateFootprint> getFinalFootprints() {
        return finalFootprints;
    }

    /** Rejects this output unless {@code confirmation} covers it. Null stands for none. */
    void resolveWith(LaneEvent.@Nullable Confirm confirmation) {
        state = confirmation != null
                        && confirmation.lane() == lane
                        && confirmation.from() <= from
                        && to <= confirmation.to()
                ? State.CONFIRMED
                : State.REJECTED;
    }
}
