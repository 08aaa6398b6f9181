package org.australis.dataflow.stage;

import org.australis.dataflow.step.FragmentProgram;

/** Computes one replica of a stage, in at most one {@link StageRun} at a time. All calls are on the event loop. */
public interface StageRuntime {
    /**
     * Creates a run that takes ownership of {@code state}. It must not call {@code output} before {@link StageRun#start}.
     *
     * @param state a {@link RestoredState} of {@code program}, or the usable state that the previous run's
     *     {@link StageRun#close} returned. After {@link StageRun#isOutdated}, a warm-up may remain.
     */
    StageRun createRun(FragmentProgram program, StableState state, StageOutput output);
}
