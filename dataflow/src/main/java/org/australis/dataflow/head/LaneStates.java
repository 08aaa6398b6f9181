package org.australis.dataflow.head;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.step.LaneMemory;
import org.australis.engine.Pipeline;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lanes of one head with their states. It forks and frees the states as the lane rule decides, within the node's memory. */
final class LaneStates implements LaneSet.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(LaneStates.class);

    private final LaneSet lanes;
    private final LaneMemory memory;
    private final StepExecutor executor;
    private final LaneHooks hooks;
    private final Map<Lane, LaneState> statesByLane = new LinkedHashMap<>();

    /** {@code state} belongs to {@code program}. */
    LaneStates(
            SUnion input,
            HeadProgram program,
            StableState state,
            LaneMemory memory,
            StepExecutor executor,
            long nowNanos) {
        this.memory = memory;
        hooks = input.getHooks();
        this.executor = executor;
        LaneOperators operators = createOperators(program, state);
        lanes = new LaneSet(
                input, program.getMaxLookback(), operators.findInputStart(), state.getOutputFrontier(), this, nowNanos);
        statesByLane.put(lanes.getStableLane(), new LaneState(lanes.getStableLane(), operators, state.getErrorCount()));
    }

    LaneSet getLanes() {
        return lanes;
    }

    LaneState getState(Lane lane) {
        return Objects.requireNonNull(statesByLane.get(lane));
    }

    LaneState getStableState() {
        return getState(lanes.getStableLane());
    }

    long countTentativeBytes() {
        return statesByLane.values().stream()
                        .mapToLong(LaneState::getExclusiveBytes)
                        .sum()
                - getStableState().getExclusiveBytes();
    }

    /** A lane that has just started from empty state counts with the size of the foremost one. */
    long estimateTrailingBytes() {
        long minBytes = getState(lanes.getForemostLane()).getStateBytes();
        long byteCount = 0;
        for (int index = 1; index < lanes.getLanes().size() - 1; index++) {
            byteCount +=
                    Math.max(minBytes, getState(lanes.getLanes().get(index)).getStateBytes());
        }
        return byteCount;
    }

    long countSnapshotBytes() {
        return lanes.getSnapshots().stream()
                .mapToLong(lane -> getState(lane).getStateBytes())
                .sum();
    }

    /** Continues the stable lane from a later {@code state}, which belongs to {@code program}. The lanes ahead of it stay. */
    void replaceStableState(HeadProgram program, StableState state) {
        getStableState().endStep();
        LaneOperators operators = createOperators(program, state);
        statesByLane.put(lanes.getStableLane(), new LaneState(lanes.getStableLane(), operators, state.getErrorCount()));
        lanes.skipStableOutput(operators.findInputStart(), state.getOutputFrontier());
    }

    /** Moves the stable lane past confirmed output. Its state is discarded if a warm-up from empty state is shorter. */
    void skipStableOutput(long frontier) {
        LaneState stable = getStableState();
        stable.endStep();
        long cursor = stable.getLane().getCursor();
        LaneOperators empty = LaneOperators.createEmpty(stable.getProgram(), frontier, Timestamps.BEGINNING);
        if (empty.findInputStart() > cursor) {
            cursor = empty.findInputStart();
            stable.setOperators(empty);
        }
        lanes.skipStableOutput(cursor, frontier);
    }

    /** Ends the stable lane's step over {@code slice}, which has reached {@code to}. */
    void finishSlice(SliceInput slice, long to, long nowNanos) {
        LaneState stable = getStableState();
        stable.endStep();
        lanes.recordStep(stable.getLane(), to, nowNanos);
        stable.setOperators(slice.createNextOperators(stable.getProgram()));
        lanes.skipStableOutput(
                stable.getOperators().findInputStart(), stable.getLane().getFrontier());
    }

    void discardTentativeLanes() {
        lanes.getLanes().stream().skip(1).forEach(lanes::discardLane);
    }

    @Override
    public boolean tryFork(Lane parent, Lane child, Fork fork) {
        LaneState parentState = getState(parent);
        if (child.getFrontier() < lanes.getForemostLane().getFrontier()
                && !memory.hasCapacityForTrailingLane(
                        getState(lanes.getForemostLane()).getStateBytes())) {
            return false;
        }
        LaneOperators operators = fork.startsEmpty()
                ? LaneOperators.createEmpty(parentState.getProgram(), fork.outputFrom(), fork.start())
                : tryForkOperators(parentState, fork);
        if (operators != null) {
            LOG.trace("{} forks {} from {}", parentState.getProgram().getStage().name(), child, parent);
            statesByLane.put(
                    child,
                    parent.equals(lanes.getStableLane())
                            ? parentState.createFirstChild(child, operators)
                            : parentState.createChild(child, operators));
            hooks.onFork(fork.startsEmpty() ? null : parent, getState(child));
        }
        return operators != null;
    }

    @Override
    public boolean trySnapshot(Lane lane, Lane snapshot) {
        LaneState state = getState(lane);
        if (executor.isRunning(state) || !memory.hasCapacityForSnapshot(state.getStateBytes())) {
            return false;
        }
        statesByLane.put(
                snapshot, state.createChild(snapshot, state.getOperators().createFork()));
        hooks.onFork(lane, getState(snapshot));
        return true;
    }

    @Override
    public void onDiscard(Lane lane) {
        LaneState state = Objects.requireNonNull(statesByLane.remove(lane));
        LOG.trace("{} discards {}", state.getProgram().getStage().name(), lane);
        state.abandonStep();
        state.discard();
        hooks.onDiscard(lane);
    }

    /** A lane that does not fit counts as one that has failed. */
    private @Nullable LaneOperators tryForkOperators(LaneState parent, Fork fork) {
        if (parent.isStepStarted() || executor.isRunning(parent)) {
            return null;
        }
        LaneOperators operators = parent.getOperators();
        if (memory.hasCapacityForLane(operators.measureStage(Pipeline::estimateForkBytes)
                + operators.measureScans(Pipeline::estimateForkBytes))) {
            return operators.createFork();
        }
        LOG.warn(
                "Suspending tentative output of {}: the node lacks memory for a copy of its state",
                parent.getProgram().getStage().name());
        lanes.suspendForks(Math.max(fork.dueEnd(), fork.start() + 1));
        return null;
    }

    private static LaneOperators createOperators(HeadProgram program, StableState state) {
        return state instanceof LaneState root && !program.runsStage()
                ? root.getOperators()
                : new LaneOperators(program, state.getPipeline(), state.getCursor(), Timestamps.BEGINNING);
    }
}
