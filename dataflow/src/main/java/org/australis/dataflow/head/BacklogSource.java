package org.australis.dataflow.head;

import java.util.concurrent.CompletableFuture;

/** What computes a backlog in place of the stable lane. Only the event loop may call it. */
interface BacklogSource {
    /** Returns whether the lane begins no step, because it will install the state of a peer. */
    boolean isStandby();

    /** Returns the stable frontier of the replica that replays the backlog. */
    long getReplayFrontier();

    /** Returns whether the lane takes its next step from {@link #readSlice}. It may end a step that waits for input. */
    boolean updateReader();

    /** Returns the start of the next step over a slice. The operators that the jobs replace need no warm-up. */
    long findStepStart();

    /**
     * Returns the input of the step from {@link #findStepStart} until at most {@code limit}. If no job can compute it, the step is ended
     * and the future is cancelled.
     */
    CompletableFuture<StepInput> readSlice(long limit);
}
