package org.australis.dataflow.stage;

import org.australis.core.time.Timestamps;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.engine.Pipeline;
import org.jspecify.annotations.Nullable;

/** A stable state that no run has advanced: the empty one at the start of the query, or that of a checkpoint. */
public final class RestoredState implements StableState {
    private final FragmentProgram program;
    private final long cursor;
    private final long errorCount;
    private final long fileBytes;
    private @Nullable Pipeline pipeline;
    private long stateBytes;
    private boolean isDiscarded;

    /** {@code pipeline} belongs to {@code program} and is at {@code cursor}. Null stands for an empty one. */
    public RestoredState(FragmentProgram program, @Nullable Pipeline pipeline, long cursor) {
        this.program = program;
        this.pipeline = pipeline;
        this.cursor = cursor;
        stateBytes = pipeline == null ? 0 : pipeline.estimateStateBytes();
        fileBytes = pipeline == null ? 0 : pipeline.countFileBytes();
        errorCount = pipeline == null ? 0 : pipeline.getErrorCount();
    }

    public FragmentProgram getProgram() {
        return program;
    }

    /** Returns whether no pipeline has been created or restored. */
    public boolean isEmpty() {
        return pipeline == null;
    }

    @Override
    public long getCursor() {
        return cursor;
    }

    @Override
    public long getOutputFrontier() {
        return cursor;
    }

    @Override
    public boolean isUsable() {
        return !isDiscarded;
    }

    @Override
    public Pipeline getPipeline() {
        if (pipeline == null) {
            pipeline = program.factory().create();
        }
        return pipeline;
    }

    @Override
    public long getStateBytes() {
        return stateBytes;
    }

    @Override
    public long getFileBytes() {
        return fileBytes;
    }

    /** The state of a stopped replica has a cursor but not its operators. */
    @Override
    public long getOpenSessionStart() {
        return Timestamps.BEGINNING;
    }

    @Override
    public long getErrorCount() {
        return errorCount;
    }

    @Override
    public void discard() {
        pipeline = null;
        stateBytes = 0;
        isDiscarded = true;
    }
}
