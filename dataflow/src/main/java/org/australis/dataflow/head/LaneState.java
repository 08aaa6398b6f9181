package org.australis.dataflow.head;

import java.util.List;
import java.util.Objects;
import org.australis.dataflow.stage.StableState;
import org.australis.engine.Pipeline;
import org.australis.engine.StateFootprint;
import org.jspecify.annotations.Nullable;

/**
 * The operators of a {@link Lane}, its unfinished step, and what its output depends on. A worker may be using the operators, so the
 * getters return copies from the end of the last chunk.
 */
final class LaneState implements StableState {
    private final Lane lane;
    private AbsenceLabeler labeler;
    private final ProvenanceLog provenance;
    private HeadProgram program;

    /** Null once the state is discarded. */
    private @Nullable LaneOperators operators;

    private @Nullable LaneStep step;
    private long stageCursor;
    private long openSessionStart;
    private long stateBytes;
    private long fileBytes;
    private List<StateFootprint> footprints = List.of();
    private long reservedBytes;
    private long errorCount;

    LaneState(Lane lane, LaneOperators operators, long errorCount) {
        this(
                lane,
                operators,
                new AbsenceLabeler(operators.getProgram(), operators.listScanCursors()),
                new ProvenanceLog(operators.getProgram().getMaxLookback()),
                errorCount);
    }

    private LaneState(
            Lane lane, LaneOperators operators, AbsenceLabeler labeler, ProvenanceLog provenance, long errorCount) {
        this.lane = lane;
        this.operators = operators;
        this.labeler = labeler;
        this.provenance = provenance;
        this.errorCount = errorCount;
        program = operators.getProgram();
        measureOperators();
    }

    /** Returns a child of the stable lane, which inherits neither a label nor uncommitted input. */
    LaneState createFirstChild(Lane child, LaneOperators childOperators) {
        return new LaneState(
                child, childOperators, labeler.createWithoutLabel(), new ProvenanceLog(program.getMaxLookback()), 0);
    }

    LaneState createChild(Lane child, LaneOperators childOperators) {
        return new LaneState(child, childOperators, labeler.createFork(), provenance.createFork(), errorCount);
    }

    Lane getLane() {
        return lane;
    }

    HeadProgram getProgram() {
        return program;
    }

    LaneOperators getOperators() {
        return Objects.requireNonNull(operators);
    }

    void setOperators(LaneOperators newOperators) {
        operators = newOperators;
        measureOperators();
    }

    AbsenceLabeler getLabeler() {
        return labeler;
    }

    void setLabeler(AbsenceLabeler newLabeler) {
        labeler = newLabeler;
    }

    ProvenanceLog getProvenance() {
        return provenance;
    }

    @Nullable
    LaneStep getStep() {
        return step;
    }

    void beginStep(LaneStep newStep) {
        step = newStep;
        lane.beginStep(newStep.getPlan());
        lane.setState(Lane.State.FETCHING);
    }

    /** Forgets a step that has finished or has not started. */
    void endStep() {
        abandonStep();
        lane.setState(Lane.State.BLOCKED);
    }

    /** Makes the outcome of the step be ignored. A running one leaves the state unusable. */
    void abandonStep() {
        LaneStep abandoned = step;
        step = null;
        if (abandoned != null) {
            abandoned.cancelRead();
        }
    }

    /** Returns whether the operators have accepted rows beyond the lane's cursor. */
    boolean isStepStarted() {
        return step != null && step.isStarted();
    }

    void setErrorCount(long newErrorCount) {
        errorCount = newErrorCount;
    }

    /** Updates the copies. No worker may be using the operators. */
    void measureOperators() {
        LaneOperators current = getOperators();
        program = current.getProgram();
        stageCursor = current.getStageCursor();
        openSessionStart = current.findOpenSessionStart();
        stateBytes = current.estimateStateBytes();
        fileBytes = current.measureStage(Pipeline::countFileBytes);
        footprints = current.measureFootprints();
    }

    List<StateFootprint> getFootprints() {
        return footprints;
    }

    /** Returns the memory that the lane was expected to add to its head's when it was forked. */
    long getReservedBytes() {
        return reservedBytes;
    }

    void setReservedBytes(long byteCount) {
        reservedBytes = byteCount;
    }

    @Override
    public long getCursor() {
        return stageCursor;
    }

    @Override
    public long getOutputFrontier() {
        return Math.max(stageCursor, lane.getFrontier());
    }

    @Override
    public boolean isUsable() {
        return operators != null && lane.getState() != Lane.State.RUNNING && stageCursor >= lane.getFrontier();
    }

    @Override
    public Pipeline getPipeline() {
        return getOperators().getStagePipeline();
    }

    @Override
    public long getStateBytes() {
        return stateBytes;
    }

    @Override
    public long getFileBytes() {
        return fileBytes;
    }

    @Override
    public long getOpenSessionStart() {
        return openSessionStart;
    }

    @Override
    public long getErrorCount() {
        return errorCount;
    }

    @Override
    public void discard() {
        operators = null;
        stateBytes = 0;
        footprints = List.of();
    }
}
