package org.australis.dataflow.stage;

import org.australis.engine.Pipeline;

/** The operators of a replica's stable lane, with their position. */
public interface StableState {
    /** Returns the time before which the stage's operators have read all input. */
    long getCursor();

    /** Returns the end of the stable output. It is after the cursor while a warm-up remains. */
    long getOutputFrontier();

    /** Returns whether the pipeline is at the output frontier: no warm-up remains, and no step is running or has thrown. */
    boolean isUsable();

    /** Requires {@link #isUsable}. */
    Pipeline getPipeline();

    /** Returns the size of the state on the heap after the last step. */
    long getStateBytes();

    /** Returns the size of the rest. */
    long getFileBytes();

    /** Returns {@link Pipeline#getOpenSessionStart} at the cursor, but at most the cursor. It is {@code Timestamps.BEGINNING} if unknown. */
    long getOpenSessionStart();

    /** Returns how many expression evaluations have failed. */
    long getErrorCount();

    /** Frees the memory of a state that no run owns, and makes it unusable. */
    void discard();
}
