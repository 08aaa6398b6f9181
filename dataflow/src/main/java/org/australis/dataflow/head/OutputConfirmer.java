package org.australis.dataflow.head;

import java.util.List;
import org.australis.core.io.Timeouts;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.chain.PendingOutput;
import org.australis.dataflow.stage.RestoredState;
import org.australis.dataflow.stage.StageOutput;
import org.australis.dataflow.step.Bucket;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.engine.Pipeline;
import org.jspecify.annotations.Nullable;

/**
 * Makes tentative output stable without computing it again, once its input has committed unchanged. When that reaches the cursor of
 * the lane that has computed it, that lane becomes the stable lane. See models/watermark.pml.
 */
final class OutputConfirmer {
    private final LaneStates states;
    private final SUnion input;
    private final StageOutput output;
    private final ConfirmableOutput confirmable;

    private final long sampleIntervalNanos;

    /** The stable frontier of the input at the last sample, and at the one before. */
    private long sampledFrontier = Timestamps.BEGINNING;

    private long settledFrontier = Timestamps.BEGINNING;
    private long nextSampleNanos = Long.MIN_VALUE;

    OutputConfirmer(Timeouts timeouts, LaneStates states, SUnion input, StageOutput output) {
        sampleIntervalNanos = timeouts.failureTimeoutNanos();
        this.states = states;
        this.input = input;
        this.output = output;
        confirmable = new ConfirmableOutput(
                states.getStableState().getProgram().getStage().stepRowCount());
    }

    ConfirmableOutput getConfirmable() {
        return confirmable;
    }

    /** A step that was running when the streams changed has the label of the earlier version, and may lack an added stream. */
    void recordTentativeOutput(int laneNumber, LaneState state, EncodedBucket encoded, ErrorCounts errors) {
        Bucket bucket = encoded.bucket();
        if (bucket.isComplete()
                && bucket.label().membershipVersion()
                        == input.getInputs().getIndex().getMembershipVersion()) {
            confirmable.addEntry(new ConfirmableOutput.Entry(
                    laneNumber,
                    bucket.from(),
                    bucket.to(),
                    encoded.digests(),
                    state.getProvenance().getEntries(),
                    errors,
                    bucket.rows().rowCount(),
                    1,
                    () -> null));
        }
    }

    /** Like {@link #recordTentativeOutput}, for a lane of a tree, whose head confirms {@code pending}. */
    void recordPendingOutput(PendingOutput pending, EncodedBucket encoded, ErrorCounts errors) {
        Bucket bucket = encoded.bucket();
        confirmable.addEntry(new ConfirmableOutput.Entry(
                -1,
                bucket.from(),
                bucket.to(),
                encoded.digests(),
                List.of(new ProvenanceLog.Entry(List.of(pending), bucket.to())),
                errors,
                bucket.rows().rowCount(),
                1,
                pending::forkFinalState));
    }

    void advanceClock(long nowNanos) {
        if (nowNanos >= nextSampleNanos) {
            nextSampleNanos = nowNanos + sampleIntervalNanos;
            settledFrontier = sampledFrontier;
            sampledFrontier = input.getStableFrontier();
        }
    }

    /** Returns whether input has committed so recently that more is likely to follow. */
    boolean isInputCommitting() {
        return input.getStableFrontier() > settledFrontier;
    }

    /** Returns where the stable lane stops: at output that can be confirmed, unless the input is not about to commit up to its end. */
    long findConfirmableStart() {
        ConfirmableOutput.Entry next =
                confirmable.findFirstFrom(states.getStableState().getOutputFrontier());
        return next != null && (next.to() <= input.getStableFrontier() || isInputCommitting())
                ? next.from()
                : Timestamps.END;
    }

    /** Confirms or rejects the span at the stable frontier, and returns whether it could. */
    boolean tryResolveNextSpan() {
        LaneState stable = states.getStableState();
        if (confirmable.startsAfter(stable.getOutputFrontier())) {
            return false;
        }
        ConfirmableOutput.Entry entry = confirmable.findFirstFrom(stable.getOutputFrontier());
        if (entry == null
                || entry.from() != stable.getOutputFrontier()
                || entry.to() > input.getStableFrontier()
                || stable.isStepStarted()) {
            return false;
        }
        LaneState successor = findLaneAtEnd(entry);
        // Another member may report a commit shortly before the one that has sent the rows.
        boolean awaitsOwnSession = entry.to() > settledFrontier && !entry.isVouched();
        if (awaitsOwnSession || (successor != null && successor.isStepStarted())) {
            return false;
        }
        confirmable.removeFirst();
        if (entry.isVouched() && output.confirm(new Span(entry.from(), entry.to()), entry.digests())) {
            Pipeline finalState = entry.finalState().get();
            if (finalState != null) {
                states.replaceStableState(
                        stable.getProgram(),
                        new RestoredState(stable.getProgram().getStage(), finalState, entry.to()));
            } else if (successor == null) {
                states.skipStableOutput(entry.to());
            } else {
                successor.endStep();
                states.getLanes().promoteLane(successor.getLane());
            }
            states.getStableState()
                    .setErrorCount(stable.getErrorCount() + entry.errors().stageErrorCount());
            output.addScanErrors(entry.errors().scanErrorCount());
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
