package org.australis.dataflow;

import org.australis.dataflow.feed.StopReason;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.stage.StageRun;
import org.jspecify.annotations.Nullable;

/** The state of a stage replica. In every state but {@link Closed}, it serves its output, repairs it and copies its peers. */
sealed interface ReplicaState {
    /** Returns the state of a replica that has loaded {@code stableState} from {@code checkpoint}. */
    static ReplicaState createRecovered(@Nullable Checkpoint checkpoint, StableState stableState) {
        // The node's copy of the catalog may not show yet that the query has ended.
        return checkpoint != null && checkpoint.isFinal()
                ? new Finished(stableState, StopReason.NONE)
                : new Ready(stableState);
    }

    StableState stableState();

    /** Returns why the replica has stopped, or {@link StopReason#NONE}. */
    default StopReason reason() {
        return StopReason.NONE;
    }

    /** The table of transitions. A state follows itself when its reason changes or it takes a peer's state. */
    default boolean canPrecede(ReplicaState next) {
        return switch (next) {
            case Ready _ -> !(this instanceof Finished || this instanceof Closed);
            case Running _ -> this instanceof Ready;
            case Stopped _, Failed _ -> this instanceof Ready || this instanceof Stopped || this instanceof Failed;
            case Finished _ -> !(this instanceof Running || this instanceof Closed);
            case Closed _ -> !(this instanceof Running);
        };
    }

    /** Has recovered, resumed or closed a run, and has not yet applied the catalog. It is the only way into and out of a run. */
    record Ready(StableState stableState) implements ReplicaState {}

    /** Reads input and computes output. */
    record Running(StageRun run) implements ReplicaState {
        @Override
        public StableState stableState() {
            return run.getStableState();
        }
    }

    /** Has no output due, because of a recorded failure or a drop whose end is open. It resumes from its checkpoint when some is. */
    record Stopped(StableState stableState, StopReason reason) implements ReplicaState {}

    /** Its run has failed or has read all output of a failed producer. It is not run again while the catalog has the failure. */
    record Failed(StableState stableState, StopReason reason) implements ReplicaState {}

    /** Never reads input again, because its version is dropped or has reached its replacement. It keeps only its frontier. */
    record Finished(StableState stableState, StopReason reason) implements ReplicaState {}

    /** Is unassigned, or has had a disk fault, after which the host starts a new replica. */
    record Closed(StableState stableState) implements ReplicaState {}
}
