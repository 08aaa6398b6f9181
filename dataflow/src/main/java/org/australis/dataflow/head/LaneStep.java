package org.australis.dataflow.head;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.core.AustralisException;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.input.Provenance;
import org.australis.dataflow.step.Bucket;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.engine.Pipeline;
import org.jspecify.annotations.Nullable;

/** One step of a lane, from the request for its rows to the last chunk of its output. */
final class LaneStep {
    /**
     * A part of the step, which ends at {@code boundary}.
     *
     * @param output null during a warm-up
     */
    record Chunk(long boundary, @Nullable EncodedBucket output, ErrorCounts errors) {}

    private final LaneState state;
    private final StepPlan plan;
    private final Label label;
    private final boolean isWarmUp;
    private final boolean isBacklogRead;

    /** Null once the operators have the rows. */
    private @Nullable CompletableFuture<StepInput> read;

    private List<Provenance> provenances = List.of();
    private @Nullable SliceInput slice;
    private long position;
    private long to;
    private int rowCount;

    LaneStep(LaneState state, StepPlan plan, Label label, CompletableFuture<StepInput> read, boolean isBacklogRead) {
        this.isBacklogRead = isBacklogRead;
        this.state = state;
        this.plan = plan;
        this.label = label;
        this.read = read;
        isWarmUp = plan.from() < state.getLane().getFrontier();
        position = plan.from();
        to = plan.limit();
    }

    LaneState getState() {
        return state;
    }

    Lane getLane() {
        return state.getLane();
    }

    StepPlan getPlan() {
        return plan;
    }

    /** Returns the start of the next chunk. */
    long getPosition() {
        return position;
    }

    long getEnd() {
        return to;
    }

    /** Returns an estimate of the rows that the next chunk passes to the scans. */
    int getRowCount() {
        return isStarted() ? 0 : rowCount;
    }

    List<Provenance> getProvenances() {
        return provenances;
    }

    @Nullable
    SliceInput getSlice() {
        return slice;
    }

    boolean isWarmUp() {
        return isWarmUp;
    }

    /** Returns whether the rows were requested at the priority of backlog. */
    boolean isBacklogRead() {
        return isBacklogRead;
    }

    boolean isStarted() {
        return read == null;
    }

    boolean isAbandoned() {
        return !equals(state.getStep());
    }

    /** Also drops the rows, since an overloaded node can keep an abandoned step in its queues for long. */
    void cancelRead() {
        CompletableFuture<StepInput> cancelledRead = read;
        read = null;
        if (cancelledRead != null && !cancelledRead.isDone()) {
            cancelledRead.cancel(false);
        }
    }

    /** Records the result of the read. */
    void recordInput(StepInput input) {
        to = input.to();
        slice = input.slice();
        rowCount = Math.clamp(input.countRows(), 0, Integer.MAX_VALUE);
        provenances = input.listProvenances();
        getLane().setState(Lane.State.RUNNABLE);
    }

    /** Returns the computation of the next chunk, for any thread. Its result is empty if it needs {@code allowsLargeOutput}. */
    Supplier<Optional<Chunk>> beginChunk(boolean allowsLargeOutput) {
        LaneOperators operators = state.getOperators();
        StepInput input = read == null ? null : read.resultNow();
        long from = position;
        read = null;
        getLane().setState(Lane.State.RUNNING);
        operators.createPipelines();
        return () -> {
            if (input != null) {
                input.passRows(operators);
            }
            try {
                return computeChunk(operators, from, allowsLargeOutput);
            } catch (StackOverflowError | LinkageError error) {
                // These come from the query's expressions, and leave everything outside the pipelines intact.
                throw new AustralisException(AustralisException.Code.INTERNAL, error.toString(), error);
            }
        };
    }

    /** Records that the computation of {@link #beginChunk} has reached {@code boundary}. */
    void endChunk(long boundary) {
        position = boundary;
        getLane().setState(Lane.State.RUNNABLE);
        state.measureOperators();
    }

    private Optional<Chunk> computeChunk(LaneOperators operators, long from, boolean allowsLargeOutput) {
        long[] scanErrorCounts = operators.getScanErrorCounts();
        long stageErrorCount = operators.measureStage(Pipeline::getErrorCount);
        return Optional.ofNullable(
                        slice == null
                                ? operators.computeChunk(to, allowsLargeOutput)
                                : slice.computeChunk(operators, allowsLargeOutput))
                .map(chunk -> new Chunk(
                        chunk.boundary(),
                        isWarmUp
                                ? null
                                : EncodedBucket.encode(
                                        new Bucket(from, chunk.boundary(), chunk.rows(), label),
                                        operators.getProgram().getStage()),
                        new ErrorCounts(
                                subtractCounts(operators.getScanErrorCounts(), scanErrorCounts),
                                operators.measureStage(Pipeline::getErrorCount) - stageErrorCount)));
    }

    private static List<Long> subtractCounts(long[] counts, long[] previousCounts) {
        Long[] differences = new Long[counts.length];
        Arrays.setAll(differences, port -> counts[port] - previousCounts[port]);
        return List.of(differences);
    }
}
