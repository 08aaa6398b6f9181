package org.australis.dataflow.head;

import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.lane.Bucket;
import org.australis.dataflow.lane.EncodedBucket;
import org.australis.dataflow.stage.StageOutput;
import org.jspecify.annotations.Nullable;

/**
 * Makes tentative output stable without computing it again, once its input has committed unchanged. When that reaches the cursor of
 * the lane that has computed it, that lane becomes the stable lane. See models/watermark.pml.
 */
final class OutputConfirmer {
    private final LaneStates states;
    private final LaneInput input;
    private final StageOutput output;
    private final ScanErrorCounter scanErrors;
    private final ConfirmableOutput confirmable;

    OutputConfirmer(LaneStates states, LaneInput input, StageOutput output, ScanErrorCounter scanErrors) {
        this.states = states;
        this.input = input;
        this.output = output;
        this.scanErrors = scanErrors;
        confirmable = new ConfirmableOutput(
                states.getStableState().getProgram().getStage().stepRowCount());
    }

    ConfirmableOutput getConfirmable() {
        return confirmable;
    }

    void recordTentativeOutput(LaneState state, EncodedBucket encoded, ErrorCounts errors) {
        Bucket bucket = encoded.bucket();
        if (bucket.isComplete()) {
            confirmable.addEntry(new ConfirmableOutput.Entry(
                    state.getLane().getNumber(),
                    bucket.from(),
                    bucket.to(),
                    encoded.digests(),
                    state.getProvenance().getEntries(),
                    errors,
                    bucket.rows().rowCount(),
                    1));
        }
    }

    /** Returns the time from which the stable lane need not compute, if the input is going to commit up to {@code expectedFrontier}. */
    long findConfirmableStart(long expectedFrontier) {
        ConfirmableOutput.Entry next =
                confirmable.findFirstFrom(states.getStableState().getOutputFrontier());
        return next != null && next.to() <= expectedFrontier ? next.from() : Timestamps.END;
    }

    /** Confirms or rejects the span at the stable frontier, and returns whether it could. */
    boolean tryResolveNextSpan() {
        LaneState stable = states.getStableState();
        ConfirmableOutput.Entry entry = confirmable.findFirstFrom(stable.getOutputFrontier());
        if (entry == null
                || entry.from() != stable.getOutputFrontier()
                || entry.to() > input.getStableFrontier()
                || stable.isStepStarted()) {
            return false;
        }
        LaneState successor = findLaneAtEnd(entry);
        if (successor != null && successor.isStepStarted()) {
            return false;
        }
        confirmable.removeFirst();
        if (entry.isVouched() && output.confirm(new Span(entry.from(), entry.to()), entry.digests())) {
            if (successor == null) {
                states.skipStableOutput(entry.to());
            } else {
                successor.endStep();
                states.getLanes().promoteLane(successor.getLane());
            }
            states.getStableState()
                    .setErrorCount(stable.getErrorCount() + entry.errors().stageErrorCount());
            scanErrors.recordErrors(entry.to(), entry.errors().scanErrorCount());
        }
        return true;
    }

    private @Nullable LaneState findLaneAtEnd(ConfirmableOutput.Entry entry) {
        for (Lane lane : states.getLanes().getLanes()) {
            if (lane.getNumber() == entry.laneNumber() && lane.getCursor() == entry.to()) {
                return states.getState(lane);
            }
        }
        return null;
    }
}
