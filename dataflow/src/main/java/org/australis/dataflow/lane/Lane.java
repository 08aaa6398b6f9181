package org.australis.dataflow.lane;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.dataflow.feed.Lineage;
import org.australis.dataflow.feed.LineageReset;
import org.australis.dataflow.step.Bucket;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.WorkMeter;
import org.australis.engine.Pipeline;
import org.australis.engine.PortBatch;
import org.australis.protocol.feed.AbsentSpans;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a fragment's operators with a cursor. Output before {@code outputFrom} only warms up its state.
 *
 * <p>Invariant: a bucket is stable only if it ends at or before the stable frontier, and no input was absent from it or from
 * a step within the lookback. Input that commits after the lane has passed it does not make the state complete.
 *
 * <p>Output that would combine two lineages of one channel is true for no input. Its buckets have no rows, and name this fragment as absent.
 *
 * <p>While a {@link Step} is unfinished, only the getters of positions and statistics may be called.
 */
public final class Lane {
    private FragmentProgram program;
    /** Null until an empty lane needs it. */
    private @Nullable Pipeline pipeline;

    private AbsenceTracker absences;
    private LineageTracker lineages;
    private List<MissingInput> outputMissing = List.of();
    private long outputFrom;
    private long cursor;
    private long stepEnd = Timestamps.BEGINNING;
    private boolean interrupted;
    private boolean lacksCurrentInput;
    private long stateBytes;
    private long exclusiveBytes;
    private long errorCount;

    /** Continues a pipeline that has been advanced to {@code cursor}. */
    public Lane(FragmentProgram program, Pipeline pipeline, long cursor) {
        this(program, pipeline, cursor, cursor);
        lineages.recordCompleteState();
        stateBytes = pipeline.estimateStateBytes();
        exclusiveBytes = stateBytes;
        errorCount = pipeline.getErrorCount();
    }

    private Lane(FragmentProgram program, @Nullable Pipeline pipeline, long cursor, long outputFrom) {
        this.program = program;
        this.pipeline = pipeline;
        this.cursor = cursor;
        this.outputFrom = outputFrom;
        lineages = new LineageTracker(program.lookback());
        absences = new AbsenceTracker(program.identity().fragment(), program.lookback());
    }

    /** Creates a lane from empty state, one lookback before {@code outputFrom}. */
    public static Lane createEmpty(FragmentProgram program, long outputFrom) {
        return new Lane(program, null, program.findWarmUpStart(outputFrom), outputFrom);
    }

    /** Creates a lane that emits from a time at or after this lane's output frontier, by the cheaper of fork and warm-up. */
    Lane branch(long newOutputFrom) {
        Lane branch = createEmpty(program, newOutputFrom);
        if (needsFork(newOutputFrom)) {
            branch = new Lane(program, getPipeline().fork(), cursor, newOutputFrom);
            branch.absences.addAll(absences);
            branch.lineages = lineages.createCopy();
            branch.exclusiveBytes = estimateBranchBytes(newOutputFrom);
        }
        branch.errorCount = errorCount;
        return branch;
    }

    /** Creates a lane that needs no input before the reset at {@code resetTime}. It withholds its rows if that reset is replaced first. */
    Lane branchAtReset(long resetTime, long newOutputFrom) {
        Lane branch = new Lane(program, null, resetTime, newOutputFrom);
        branch.lineages.recordDiscontinuity(resetTime);
        branch.errorCount = errorCount;
        return branch;
    }

    /** Returns the memory that {@link #branch} takes. */
    long estimateBranchBytes(long newOutputFrom) {
        return needsFork(newOutputFrom) && pipeline != null ? pipeline.estimateForkBytes() : 0;
    }

    /** Returns the size of the state that no earlier lane shares, after the last step. */
    long getExclusiveBytes() {
        return exclusiveBytes;
    }

    /** Returns whether {@link #branch} uses this lane's state. */
    boolean needsFork(long newOutputFrom) {
        return program.findWarmUpStart(newOutputFrom) <= cursor;
    }

    /** As {@link #branch} if that needs no fork, but with a program of its own. A step may be running. */
    Lane branchIndependently(long newOutputFrom) {
        Lane branch = createEmpty(program.recompile(), newOutputFrom);
        branch.errorCount = errorCount;
        return branch;
    }

    /** Returns whether the two lanes must not run at the same time. */
    @SuppressWarnings("ReferenceEquality")
    boolean sharesProgramWith(Lane other) {
        return program == other.program;
    }

    /** Copies the state into a program of its own, so that the lane can run at the same time as any other. */
    void separateProgram() {
        program = program.recompile();
        if (pipeline != null) {
            WireWriter state = WireWriter.createChunked(0);
            pipeline.writeCheckpoint(state);
            // The old state is freed before the new one is built. If that fails, the lane has none.
            pipeline = null;
            interrupted = true;
            pipeline = program.factory().restore(new WireReader(state.toChunks()));
            interrupted = false;
            exclusiveBytes = pipeline.estimateStateBytes();
        }
    }

    /** Makes the lane emit from a later time on. Its state is discarded if a warm-up from empty state is shorter. */
    public void skipOutputTo(long newOutputFrom) {
        outputFrom = newOutputFrom;
        if (program.findWarmUpStart(newOutputFrom) > cursor) {
            cursor = program.findWarmUpStart(newOutputFrom);
            releasePipeline();
            lineages = new LineageTracker(program.lookback());
            absences = new AbsenceTracker(program.identity().fragment(), program.lookback());
        }
    }

    public Pipeline getPipeline() {
        if (pipeline == null) {
            pipeline = program.factory().create();
        }
        return pipeline;
    }

    /** Returns the time before which all input has been read. */
    public long getCursor() {
        return cursor;
    }

    /** Returns the start of the next bucket that the lane emits. */
    public long getOutputFrontier() {
        return Math.max(cursor, outputFrom);
    }

    /** Returns the output frontier, or the end of the input of the last step if that is later. */
    long getReadFrontier() {
        return Math.max(getOutputFrontier(), stepEnd);
    }

    /** Returns whether the state is that of the cursor: no warm-up remains, and no step is running or has thrown. */
    public boolean hasUsableState() {
        return !interrupted && cursor >= outputFrom;
    }

    /** Returns whether a step is running, or its operators have thrown. */
    boolean isInterrupted() {
        return interrupted;
    }

    /** Returns the size of the state after the last step. */
    public long getStateBytes() {
        return stateBytes;
    }

    /** Returns how many expression evaluations have failed in the steps that had output. */
    public long getErrorCount() {
        return errorCount;
    }

    /** Frees the memory of a lane that has failed. It then counts as interrupted. */
    public void discardState() {
        releasePipeline();
        interrupted = true;
    }

    private void releasePipeline() {
        pipeline = null;
        stateBytes = 0;
        exclusiveBytes = 0;
    }

    /** Returns the end of the output that is withheld because it would mix lineages. */
    long getMixedEnd() {
        return lineages.getMixedEnd();
    }

    long getMixedFrom() {
        return lineages.getMixedFrom();
    }

    long getLastDiscontinuity() {
        return lineages.getLastDiscontinuity();
    }

    /** Returns whether input was absent from the last step. */
    boolean lacksCurrentInput() {
        return lacksCurrentInput;
    }

    /**
     * Reads a bounded amount of input before {@code limit}, which is beyond the output frontier unless a warm-up remains.
     *
     * @param stableFrontier the time up to which this lane's output is stable
     */
    public Step prepareStep(FragmentInput input, long limit, long stableFrontier) {
        long stepLimit = cursor < outputFrom ? outputFrom : limit;
        long rowLimit = input.findStepEnd(
                cursor,
                cursor < stableFrontier ? Math.min(stepLimit, stableFrontier) : stepLimit,
                program.stepRowCount());
        long to = rowLimit > stableFrontier || !absences.isEmpty()
                ? input.findAbsenceChange(
                        cursor,
                        absences.findExpiry(cursor, rowLimit, () -> input.read(cursor, cursor + 1, (_, _) -> {})))
                : rowLimit;
        if (to <= stableFrontier || !program.lineageRole().tracksLineage()) {
            lineages.recordCompleteState();
        } else {
            LineageReset reset = input.findReset();
            if (reset != null && reset.time() == cursor) {
                releasePipeline();
                lineages.recordReset(cursor);
                absences.recordStep(reset.missing(), cursor - 1, cursor, input.getRowGrid());
            }
            to = reset != null && cursor < reset.time() ? Math.min(to, reset.time()) : to;
            lineages.beginStep(input.listLineages(cursor, to), cursor);
            to = cursor < getMixedEnd() ? Math.min(to, getMixedEnd()) : to;
        }
        return new Step(input, to, to <= stableFrontier);
    }

    /** Input that has been read. {@link #computeOutput} may run on another thread, and {@link #advanceLane} follows on the loop. */
    public final class Step {
        private static final long MAX_RETAINED_INPUT_BYTES = 1 << 20;

        private final FragmentInput input;
        private final long from = cursor;
        private final long to;
        private final boolean isCommitted;
        private final List<PortBatch> batches = new ArrayList<>();
        private final List<MissingInput> missing;
        private final TimeGrid rowGrid;
        private final Pipeline operators;
        private final long previousErrorCount;
        private long boundary;
        private boolean needsLargeOutput;
        private boolean isInputReleased;

        private Step(FragmentInput input, long to, boolean isCommitted) {
            this.input = input;
            this.to = to;
            this.isCommitted = isCommitted;
            missing = readInput();
            rowGrid = input.getRowGrid();
            stepEnd = Math.max(stepEnd, to);
            interrupted = true;
            operators = getPipeline();
            previousErrorCount = operators.getErrorCount();
        }

        private List<MissingInput> readInput() {
            return input.read(from, to, (rows, port) -> batches.add(new PortBatch(port, rows)));
        }

        /** Frees large input until {@link #restoreInput}. Tentative input is retained, because it can change meanwhile. */
        void releaseInput() {
            if (isCommitted && PortBatch.estimateTotalBytes(batches) > MAX_RETAINED_INPUT_BYTES) {
                batches.clear();
                isInputReleased = true;
            }
        }

        /** Reads released input again. It must run on the event loop. */
        void restoreInput() {
            if (isInputReleased) {
                isInputReleased = false;
                readInput();
            }
        }

        Lane getLane() {
            return Lane.this;
        }

        public int getRowCount() {
            int rowCount = 0;
            for (PortBatch batch : batches) {
                rowCount += batch.rows().rowCount();
            }
            return rowCount;
        }

        public WorkMeter.Step describeWork(boolean isScan, WorkMeter.Purpose purpose) {
            return new WorkMeter.Step(
                    program.name(), isScan, purpose, from < outputFrom ? to : from, to, getRowCount());
        }

        /** Any thread may call it. */
        void cancel() {
            operators.cancel();
        }

        /** Returns whether {@link #computeOutput} has done nothing, and must be called again with {@code allowsLargeOutput}. */
        boolean needsLargeOutput() {
            return needsLargeOutput;
        }

        /** Runs the operators, and returns their output, or null during the warm-up. */
        public @Nullable EncodedBucket computeOutput(boolean allowsLargeOutput) {
            batches.replaceAll(batch -> new PortBatch(batch.port(), input.selectRows(batch.rows(), from, to)));
            Pipeline.Chunk chunk;
            try {
                chunk = operators.runStep(batches, from, to, allowsLargeOutput);
            } catch (StackOverflowError | LinkageError error) {
                // These come from the query's expressions, and leave everything outside the pipeline intact.
                throw new AustralisException(AustralisException.Code.INTERNAL, error.toString(), error);
            }
            needsLargeOutput = chunk == null;
            if (chunk == null) {
                return null;
            }
            boundary = chunk.boundary();
            List<MissingInput> current = trackMissing(missing, from, boundary, rowGrid, isCommitted);
            Lineage lineage = isCommitted || !program.lineageRole().tracksLineage()
                    ? Lineage.COMPLETE
                    : lineages.finishStep(from, boundary);
            Batch rows = chunk.rows();
            if (from < getMixedEnd()) {
                rows = Batch.EMPTY;
                lineage = Lineage.ABSENT;
                current = MissingInputs.merge(Stream.concat(
                                current.stream(),
                                Stream.of(program.identity()
                                        .withCause(MissingInput.Cause.ABSENT)
                                        .withSince(from)
                                        .withSpan(AbsentSpans.ALL_TIMES)))
                        .toList());
            }
            // An unchanged list is sent and stored once.
            outputMissing = MissingInputs.differOnlyInLaterStart(current, outputMissing) ? outputMissing : current;
            return from < outputFrom
                    ? null
                    : EncodedBucket.encode(
                            new Bucket(from, boundary, rows, outputMissing),
                            program.lineageRole().tagsOutput() ? lineage : Lineage.COMPLETE,
                            program);
        }

        public void advanceLane() {
            errorCount += from < outputFrom ? 0 : operators.getErrorCount() - previousErrorCount;
            stateBytes = operators.estimateStateBytes();
            exclusiveBytes = stateBytes - operators.estimateSharedBytes();
            cursor = boundary;
            interrupted = false;
        }
    }

    private List<MissingInput> trackMissing(
            List<MissingInput> missing, long from, long to, TimeGrid rowGrid, boolean isCommitted) {
        if (isCommitted && missing.isEmpty() && absences.isEmpty()) {
            return List.of();
        }
        List<MissingInput> absent = absences.recordStep(missing, from, to, rowGrid);
        List<MissingInput> causes = new ArrayList<>();
        lacksCurrentInput = MissingInputs.weighAbsentInput(missing) > 0;
        for (MissingInput entry : missing) {
            if (entry.cause() == MissingInput.Cause.UNCOMMITTED) {
                causes.add(entry);
            }
        }
        if (causes.isEmpty() && !absent.isEmpty()) {
            return absent;
        }
        if (!causes.isEmpty()) {
            List<MissingInput> merged = new ArrayList<>(absent);
            merged.addAll(MissingInputs.merge(causes));
            return List.copyOf(merged);
        }
        return missing.isEmpty() && !isCommitted
                ? List.of(program.identity().withSince(outputFrom))
                : MissingInputs.merge(missing);
    }
}
