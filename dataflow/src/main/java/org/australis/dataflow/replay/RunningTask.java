package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Clock;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireWriter;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.dataflow.step.WorkMeter;
import org.australis.engine.Pipeline;
import org.australis.engine.PortBatch;
import org.australis.engine.aggregate.PaneSealer;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * The pipelines of one {@link ReplayTask}, with the output that is not yet part of a slice. A worker thread calls {@link #runStep}.
 * Meanwhile the event loop may call only {@link #cancelSlowStep}.
 */
final class RunningTask {
    /** A scan or the stage. */
    private final class Node {
        private final QueryPlan.StageInput step;
        private @Nullable Pipeline pipeline;
        private long cursor;

        /** The errors in the input from the start of the task's output on. */
        private long errorCount;

        Node(QueryPlan.StageInput step, long start) {
            this.step = step;
            cursor = start;
        }

        /** Consumes the rows of {@code input} from the cursor until {@code limit}. {@code inputSpan} contains all of its rows. */
        List<Batch> advanceTo(long limit, List<PortBatch> input, Span inputSpan) {
            List<Batch> output = new ArrayList<>();
            while (cursor < limit) {
                if (pipeline == null) {
                    pipeline = programs.getFactory(query, step, identity).create();
                }
                runningStep = new RunningStep(pipeline, clock.monotonicNanos());
                long end = cursor < task.from() ? Math.min(limit, task.from()) : limit;
                long previousErrorCount = pipeline.getErrorCount();
                Pipeline.Chunk chunk = pipeline.runStep(
                        cursor <= inputSpan.from() && end >= inputSpan.to() ? input : sliceInput(input, end),
                        cursor,
                        end,
                        false);
                if (chunk == null) {
                    throw new AustralisException(
                            AustralisException.Code.LIMIT_EXCEEDED,
                            "the step from " + Timestamps.format(cursor) + " must not run beside others");
                }
                // One step can have any number of chunks.
                allocateBytes(chunk.rows().estimateBytes());
                errorCount += cursor < task.from() ? 0 : pipeline.getErrorCount() - previousErrorCount;
                cursor = chunk.boundary();
                if (!chunk.rows().isEmpty()) {
                    output.add(chunk.rows());
                }
            }
            return output;
        }

        long takeErrorCount() {
            long count = errorCount;
            errorCount = 0;
            return count;
        }

        private List<PortBatch> sliceInput(List<PortBatch> input, long end) {
            return input.stream()
                    .map(batch -> new PortBatch(batch.port(), batch.rows().slice(cursor, end)))
                    .filter(batch -> !batch.rows().isEmpty())
                    .toList();
        }
    }

    private record RunningStep(Pipeline pipeline, long startNanos) {}

    private final Clock clock;
    private final JobPrograms programs;
    private final DeployedQuery query;
    private final MissingInput identity;
    private final ReplayTask task;
    private final List<JobInput.ScanInput> inputs;
    private final List<Node> scans;
    private final @Nullable Node stage;

    /** For each scan, what prepares its output for the owner's stage, or null. */
    private final List<@Nullable PaneSealer> sealers = new ArrayList<>();

    private volatile @Nullable RunningStep runningStep;
    private @Nullable JobStep step;
    private @Nullable String failureReason;
    private List<List<EncodedRows>> outputs;
    private long outputRowCount;
    private long outputBytes;
    private long allocatedBytes;
    private ChunkedBytes stageState = ChunkedBytes.EMPTY;
    private long cursor = Timestamps.BEGINNING;
    private long sliceFrom;

    RunningTask(Clock clock, JobPrograms programs, ReplayTask task, JobInput input) {
        this.clock = clock;
        this.programs = programs;
        query = programs.getQuery(task);
        this.task = task;
        identity = query.describeFragment(MissingInput.Cause.BACKLOG, 0, 0);
        inputs = task.scans().stream()
                .map(scan -> input.addScan(query, scan, task.to()))
                .toList();
        scans = task.scans().stream()
                .map(scan -> new Node(new QueryPlan.StageInput(true, scan.index()), scan.start()))
                .toList();
        stage = task.stage() == null
                ? null
                : new Node(
                        new QueryPlan.StageInput(false, task.stage().index()),
                        task.stage().start());
        task.scans()
                .forEach(scan ->
                        sealers.add(PaneSealer.tryCreate(query.getEntry().plan(), scan.index())));
        outputs = createOutputs();
        sliceFrom = task.from();
    }

    boolean isRunning() {
        return cursor < task.to() && failureReason == null;
    }

    @Nullable
    String getFailureReason() {
        return failureReason;
    }

    /** Returns the size of the state, and of the output that is not yet part of a slice. */
    long getAllocatedBytes() {
        return allocatedBytes;
    }

    long getOutputBytes() {
        return outputBytes;
    }

    long getOutputRowCount() {
        return outputRowCount;
    }

    /** Describes the work of {@link #runStep}. */
    WorkMeter.Step describeStep(JobStep next, WorkMeter.Purpose purpose) {
        long to = Math.min(next.getEnd(), task.to());
        int rowCount = IntStream.range(0, scans.size())
                .map(port -> scans.get(port).cursor < to ? next.countRows(inputs.get(port)) : 0)
                .sum();
        return new WorkMeter.Step(
                identity.fragment() + "/job", true, purpose, Math.clamp(task.from(), cursor, to), to, rowCount);
    }

    /** Records a failure instead of throwing it. */
    void runStep(JobStep next) {
        step = next;
        try {
            computeOutput(next);
            if (!isRunning() && stage != null) {
                WireWriter writer = WireWriter.createChunked(0);
                Objects.requireNonNull(stage.pipeline).writeCheckpoint(writer);
                stageState = writer.toChunks();
            }
            allocateBytes(outputBytes
                    + streamNodes()
                            .mapToLong(node -> node.pipeline == null ? 0 : node.pipeline.estimateStateBytes())
                            .sum()
                    - allocatedBytes);
        } catch (RuntimeException | StackOverflowError | LinkageError error) {
            failureReason = error.toString();
            allocateBytes(-allocatedBytes);
        }
        if (!isRunning()) {
            streamNodes().forEach(node -> node.pipeline = null);
        }
        runningStep = null;
        step = null;
    }

    /** Makes the task fail if one of its pipelines has been in a step since before {@code minStartNanos}. */
    void cancelSlowStep(long minStartNanos) {
        RunningStep running = runningStep;
        if (running != null && running.startNanos() < minStartNanos) {
            running.pipeline().cancel();
        }
    }

    /** Returns the output since the previous slice, or null if the task has not advanced beyond that. */
    @Nullable
    ReplaySlice takeSlice() {
        if (cursor <= sliceFrom) {
            return null;
        }
        ReplaySlice slice = new ReplaySlice(
                sliceFrom,
                cursor,
                outputs,
                scans.stream().mapToLong(Node::takeErrorCount).sum(),
                stage == null ? 0 : stage.takeErrorCount(),
                stageState);
        sliceFrom = cursor;
        outputs = createOutputs();
        allocatedBytes -= outputBytes;
        outputBytes = 0;
        outputRowCount = 0;
        return slice;
    }

    private void computeOutput(JobStep next) {
        long limit = Math.min(next.getEnd(), task.to());
        List<PortBatch> stageInput = new ArrayList<>();
        for (int port = 0; port < scans.size(); port++) {
            Node scan = scans.get(port);
            List<PortBatch> input = scan.cursor < limit ? next.decodeRows(inputs.get(port)) : List.of();
            for (Batch rows : scan.advanceTo(limit, input, new Span(cursor, next.getEnd()))) {
                if (stage == null) {
                    PaneSealer sealer = sealers.get(port);
                    addOutput(port, sealer == null ? rows : sealer.sealPanes(rows));
                } else {
                    stageInput.add(new PortBatch(port, rows));
                }
            }
        }
        if (stage != null) {
            stage.advanceTo(limit, stageInput, new Span(cursor, limit)).forEach(rows -> addOutput(0, rows));
        }
        cursor = limit;
    }

    private void addOutput(int index, Batch rows) {
        EncodedRows encoded =
                EncodedRows.encodeBatch(cursor < task.from() ? rows.slice(task.from(), Timestamps.END) : rows);
        if (encoded.rowCount() > 0) {
            outputs.get(index).add(encoded);
            outputRowCount += encoded.rowCount();
            outputBytes += encoded.estimateBufferedBytes();
        }
    }

    private void allocateBytes(long byteCount) {
        if (!Objects.requireNonNull(step).tryAllocateBytes(byteCount)) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the job lacks memory for " + (allocatedBytes + byteCount) + " bytes of state and output");
        }
        allocatedBytes += byteCount;
    }

    private Stream<Node> streamNodes() {
        return Stream.concat(scans.stream(), Stream.ofNullable(stage));
    }

    private List<List<EncodedRows>> createOutputs() {
        return Stream.<List<EncodedRows>>generate(ArrayList::new)
                .limit(stage == null ? scans.size() : 1)
                .toList();
    }
}
