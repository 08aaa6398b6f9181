package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.step.LaneMemory;
import org.australis.engine.Pipeline;
import org.australis.engine.StateFootprint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lanes of one head with their states. It forks and frees the states as the lane rule decides, within the node's memory. */
final class LaneStates implements LaneSet.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(LaneStates.class);

    private final SUnion input;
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
        this.input = input;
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

    /** Counts the parts that lanes share once, for the most important of them. */
    LaneMemory.Usage measureMemory() {
        if (statesByLane.size() == 1) {
            return LaneMemory.Usage.NONE;
        }
        List<StateFootprint> footprints = new ArrayList<>();
        List<Lane> allLanes = lanes.getLanes();
        List<Lane> trailingLanes = allLanes.subList(1, allLanes.size() - 1);
        long stableEnd = accumulateBytes(footprints, List.of(allLanes.getFirst()));
        long foremostEnd = accumulateBytes(footprints, List.of(allLanes.getLast()));
        long trailingEnd = accumulateBytes(footprints, trailingLanes);
        long reservedBytes = trailingLanes.stream()
                .mapToLong(lane -> getState(lane).getReservedBytes())
                .sum();
        return new LaneMemory.Usage(
                foremostEnd - stableEnd,
                Math.max(reservedBytes, trailingEnd - foremostEnd),
                accumulateBytes(footprints, lanes.getSnapshots()) - trailingEnd);
    }

    /** Continues the stable lane from a later {@code state}, which belongs to {@code program}. The lanes ahead of it stay. */
    void replaceStableState(HeadProgram program, StableState state) {
        LaneState previous = getStableState();
        LaneOperators operators = createOperators(program, state);
        if (!previous.isStepStarted()) {
            // A state has only the stage, and the open window of a scan can take long to read.
            operators = operators.continueScans(previous.getOperators());
        }
        previous.endStep();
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
        stable.setOperators(slice.createNextOperators(stable.getOperators()));
        lanes.skipStableOutput(
                stable.getOperators().findInputStart(), stable.getLane().getFrontier());
    }

    void discardTentativeLanes() {
        lanes.getLanes().stream().skip(1).forEach(lanes::discardLane);
    }

    @Override
    public boolean tryFork(Lane parent, Lane child, Fork fork) {
        LaneState parentState = getState(parent);
        if (!fork.startsEmpty() && (parentState.isStepStarted() || executor.isRunning(parentState))) {
            return false;
        }
        long byteCount =
                fork.startsEmpty() ? getState(lanes.getForemostLane()).getStateBytes() : estimateForkBytes(parentState);
        if (child.getFrontier() < lanes.getForemostLane().getFrontier()) {
            if (!memory.tryReserveTrailingLane(byteCount)) {
                return false;
            }
        } else if (!fork.startsEmpty() && !memory.tryReserveForemostLane(byteCount)) {
            // A lane that does not fit counts as one that has failed.
            LOG.warn(
                    "Suspending tentative output of {}: the node lacks memory for a copy of its state",
                    parentState.getProgram().getStage().name());
            lanes.suspendForks(Math.max(fork.dueEnd(), fork.start() + 1));
            return false;
        }
        LOG.trace("{} forks {} from {}", parentState.getProgram().getStage().name(), child, parent);
        boolean isParentUnusable = !fork.startsEmpty() && omitsRootWarmUp(parentState, fork);
        if (isParentUnusable) {
            child.addStreams(input.getStreams(), Timestamps.BEGINNING);
        }
        LaneOperators operators = fork.startsEmpty() || isParentUnusable
                ? LaneOperators.createEmpty(parentState.getProgram(), fork.outputFrom(), fork.start())
                : parentState.getOperators().createFork();
        LaneState childState = parent.equals(lanes.getStableLane())
                ? parentState.createFirstChild(child, operators)
                : parentState.createChild(child, operators);
        childState.setReservedBytes(byteCount);
        statesByLane.put(child, childState);
        hooks.onFork(fork.startsEmpty() ? null : parent, childState);
        return true;
    }

    @Override
    public boolean trySnapshot(Lane lane, Lane snapshot) {
        LaneState state = getState(lane);
        if (executor.isRunning(state)
                || !hooks.allowsSnapshots()
                || !memory.tryReserveSnapshot(estimateForkBytes(state))) {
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

    /** The lanes of a tree share their root with other stages, so {@link ScanLanes} checks those. */
    private boolean omitsRootWarmUp(LaneState parent, Fork fork) {
        LaneOperators operators = parent.getOperators();
        long stageCursor = operators.getStageCursor();
        return parent.getProgram().runsStage()
                && operators.findInputStart() < stageCursor
                && stageCursor == getStableState().getCursor()
                && RootWarmUp.compute(input.getInputs().getIndex(), operators, parent.getProgram(), stageCursor)
                        .isOmittedBy(fork, input.getInputs());
    }

    /** Adds those of {@code addedLanes} to {@code footprints}, and returns the size of all. */
    private long accumulateBytes(List<StateFootprint> footprints, List<Lane> addedLanes) {
        addedLanes.forEach(lane -> footprints.addAll(getState(lane).getFootprints()));
        return StateFootprint.countBytes(footprints);
    }

    private static long estimateForkBytes(LaneState state) {
        return state.getOperators().measureStage(Pipeline::estimateForkBytes)
                + state.getOperators().measureScans(Pipeline::estimateForkBytes);
    }

    private static LaneOperators createOperators(HeadProgram program, StableState state) {
        return state instanceof LaneState root && !program.runsStage()
                ? root.getOperators()
                : new LaneOperators(program, state.getPipeline(), state.getCursor(), Timestamps.BEGINNING);
    }
}
