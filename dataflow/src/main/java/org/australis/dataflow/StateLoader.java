package org.australis.dataflow;

import org.australis.core.wire.WireReader;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.stage.RestoredState;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.store.StoreFiles;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/** Turns a replica's checkpoints into stable states, and holds the program of the latest one. */
final class StateLoader {
    private final DeployedQuery query;
    private final QueryPlan.StageInput step;
    private final StoreFiles files;
    private FragmentProgram program;

    StateLoader(DeployedQuery query, FragmentId id, StoreFiles files) {
        this.files = files;
        this.query = query;
        step = id.toStep();
        program = query.compile(
                step, query.describeFragment(MissingInput.Cause.BACKLOG, id.stage(), id.partition()), files);
    }

    FragmentProgram getProgram() {
        return program;
    }

    /** Must precede the load of a state that replaces one that has run, since an abandoned step may still use the old program. */
    void replaceProgram() {
        program = query.compile(step, program.identity(), files);
    }

    /** Returns the state of {@code checkpoint}, or the empty one for null. */
    RestoredState loadState(@Nullable Checkpoint checkpoint) {
        if (checkpoint == null) {
            return new RestoredState(program, null, program.start());
        }
        return checkpoint.isFinal()
                ? createFinalState(checkpoint.cursor())
                : new RestoredState(
                        program,
                        files.restoreWithFiles(
                                checkpoint.files(),
                                () -> program.factory().restore(new WireReader(checkpoint.state()))),
                        checkpoint.cursor());
    }

    /** As {@link #loadState}, but restores no operators, and so takes no memory. The state is unusable if the checkpoint has some. */
    RestoredState loadFrontier(@Nullable Checkpoint checkpoint) {
        if (checkpoint == null || checkpoint.isFinal()) {
            return loadState(checkpoint);
        }
        RestoredState state = new RestoredState(program, null, checkpoint.cursor());
        state.discard();
        return state;
    }

    RestoredState createFinalState(long frontier) {
        return new RestoredState(program, program.factory().create(), frontier);
    }

    /** Returns the empty state, with a program of its own. */
    RestoredState createIndependentState() {
        return new RestoredState(query.compile(step, program.identity()), null, program.start());
    }
}
