package org.australis.dpc;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.australis.core.AustralisException;
import org.australis.engine.Pipeline;
import org.australis.engine.PortBatch;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a fragment's operators with a cursor. Output before {@code outputFrom} only warms up its state.
 *
 * <p>Invariant: a bucket is stable only if it ends at or before the stable frontier, and no input was absent from it or from
 * a step within the lookback. Input that commits after the lane has passed it does not make the state complete.
 */
public final class Lane {

    private final FragmentProgram program;
    /** Null until an empty lane needs it. A scan that skips backlog discards many lanes unused. */
    private @Nullable Pipeline pipeline;

    private final AbsenceTracker absences;

    private final long outputFrom;
    private long cursor;
    private long stepEnd;
    private boolean interrupted;
    private boolean lacksCurrentInput;

    /** Continues a pipeline that has been advanced to {@code cursor}. */
    public Lane(FragmentProgram program, Pipeline pipeline, long cursor) {
        this(program, pipeline, cursor, cursor);
    }

    private Lane(FragmentProgram program, @Nullable Pipeline pipeline, long cursor, long outputFrom) {
        this.program = program;
        this.pipeline = pipeline;
        this.cursor = cursor;
        this.outputFrom = outputFrom;
        absences = new AbsenceTracker(program.lookback());
    }

    /** Creates a lane from empty state, one lookback before {@code outputFrom}. */
    public static Lane createEmpty(FragmentProgram program, long outputFrom) {
        return new Lane(program, null, program.findWarmUpStart(outputFrom), outputFrom);
    }

    /** Creates a lane that emits from a time at or after this lane's output frontier, by the cheaper of fork and warm-up. */
    Lane branch(long newOutputFrom) {
        if (program.findWarmUpStart(newOutputFrom) > cursor) {
            return createEmpty(program, newOutputFrom);
        }
        Lane fork = new Lane(program, getPipeline().fork(), cursor, newOutputFrom);
        fork.absences.addAll(absences);
        return fork;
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

    /** Returns whether a step has thrown, which leaves the pipeline between two boundaries. */
    public boolean isInterrupted() {
        return interrupted;
    }

    /** Returns whether an error of a step, or of encoding its output, came from the operators and not from the storage. */
    public boolean isOwnFailure(RuntimeException error) {
        return interrupted
                || (error instanceof AustralisException exception
                        && exception.code() == AustralisException.Code.LIMIT_EXCEEDED);
    }

    /** Returns the time up to which the last step has read input, also if it has thrown. */
    long getStepEnd() {
        return stepEnd;
    }

    /** Frees the memory of a lane that has failed. It then counts as interrupted. */
    public void discardState() {
        pipeline = null;
        interrupted = true;
    }

    /** Returns whether input was absent from the last step. */
    boolean lacksCurrentInput() {
        return lacksCurrentInput;
    }

    /** Returns whether no absent input affects the state, which is then the stable state once that input is committed. */
    boolean hasReadAllInput() {
        return absences.isEmpty() && cursor >= outputFrom;
    }

    /** Returns the start of the next bucket that the lane emits. */
    public long getOutputFrontier() {
        return Math.max(cursor, outputFrom);
    }

    /**
     * Processes a bounded amount of input before {@code limit}, which is beyond the output frontier.
     *
     * @param stableFrontier the time up to which this lane's output is stable
     * @return the output, which is absent during warm-up
     */
    Optional<Bucket> step(FragmentInput input, long limit, long stableFrontier) {
        return prepareStep(input, limit, stableFrontier).get();
    }

    /**
     * Reads the input of a {@link #step} and returns its computation, which may run on another thread. The lane must not
     * be used until that has finished.
     */
    public Supplier<Optional<Bucket>> prepareStep(FragmentInput input, long limit, long stableFrontier) {
        long from = cursor;
        long stepLimit = from < outputFrom ? outputFrom : limit;
        long rowLimit = input.findStepEnd(
                from, from < stableFrontier ? Math.min(stepLimit, stableFrontier) : stepLimit, program.stepRowCount());
        long to = rowLimit > stableFrontier || !absences.isEmpty()
                ? input.findAbsenceChange(from, absences.findExpiry(from, rowLimit))
                : rowLimit;
        List<PortBatch> batches = new ArrayList<>();
        List<MissingInput> missing = input.read(from, to, (rows, port) -> batches.add(new PortBatch(port, rows)));

        stepEnd = to;
        interrupted = true;
        Pipeline operators = getPipeline();
        return () -> {
            batches.replaceAll(batch -> new PortBatch(batch.port(), input.selectRows(batch.rows(), from, to)));
            Pipeline.Chunk chunk = runOperators(operators, batches, from, to);
            cursor = chunk.boundary();
            interrupted = false;
            List<MissingInput> outputMissing = trackMissing(missing, from, cursor, to <= stableFrontier);
            return from < outputFrom
                    ? Optional.empty()
                    : Optional.of(new Bucket(from, cursor, chunk.rows(), outputMissing));
        };
    }

    /** These errors come from the query's expressions, and leave everything outside the pipeline intact. */
    private static Pipeline.Chunk runOperators(Pipeline operators, List<PortBatch> input, long from, long to) {
        try {
            return operators.runStep(input, from, to);
        } catch (StackOverflowError | LinkageError error) {
            throw new AustralisException(AustralisException.Code.INTERNAL, error.toString(), error);
        }
    }

    private List<MissingInput> trackMissing(List<MissingInput> missing, long from, long to, boolean isCommitted) {
        if (isCommitted && missing.isEmpty() && absences.isEmpty()) {
            return List.of();
        }
        List<MissingInput> absent = absences.recordStep(missing, from, to);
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
