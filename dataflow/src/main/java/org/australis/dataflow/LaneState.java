package org.australis.dataflow;

import org.australis.dataflow.lane.Lane;
import org.australis.dataflow.stage.RestoredState;
import org.australis.dataflow.stage.StableState;
import org.australis.engine.Pipeline;

/** The stable lane of a {@link FragmentRun}. */
record LaneState(Lane lane) implements StableState {
    static Lane toLane(StableState state) {
        if (state instanceof RestoredState restored) {
            return restored.isEmpty()
                    ? Lane.createEmpty(restored.getProgram(), restored.getCursor())
                    : new Lane(restored.getProgram(), restored.getPipeline(), restored.getCursor());
        }
        return ((LaneState) state).lane();
    }

    @Override
    public long getCursor() {
        return lane.getCursor();
    }

    @Override
    public long getOutputFrontier() {
        return lane.getOutputFrontier();
    }

    @Override
    public boolean isUsable() {
        return lane.hasUsableState();
    }

    @Override
    public Pipeline getPipeline() {
        return lane.getPipeline();
    }

    @Override
    public long getStateBytes() {
        return lane.getStateBytes();
    }

    @Override
    public long getErrorCount() {
        return lane.getErrorCount();
    }

    @Override
    public void discard() {
        lane.discardState();
    }
}
