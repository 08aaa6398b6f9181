package org.australis.dataflow.chain;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.stage.BufferedPipeline;
import org.australis.dataflow.step.Bucket;
import org.australis.dataflow.step.CpuShares;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.QueryLoad;
import org.australis.dataflow.step.StepCostEstimator;
import org.australis.dataflow.step.StepResources;
import org.australis.dataflow.step.WorkMeter;
import org.australis.dataflow.step.WorkerSlots;
import org.australis.engine.Pipeline;
import org.jspecify.annotations.Nullable;

/** Computes the chunks of one tree's steps at a stage, one at a time: short ones on the event loop, and others on a worker. */
final class ChunkRunner {
    /** {@code errorCount} expression evaluations have failed in it. */
    record Chunk(EncodedBucket output, long errorCount, long durationNanos) {}

    private final ChainContext context;
    private final FragmentProgram program;
    private final boolean continuesScanSteps;
    private final StepCostEstimator cost = new StepCostEstimator();
    private @Nullable Pipeline runningPipeline;

    /** If {@code continuesScanSteps}, this replica has already counted the rows and the span of each step as the head. */
    ChunkRunner(ChainContext context, FragmentProgram program, boolean continuesScanSteps) {
        this.continuesScanSteps = continuesScanSteps;
        this.context = context;
        this.program = program;
    }

    /** Adds {@code input} to {@code pipeline}, and advances it by one chunk towards {@code limit}. */
    CompletableFuture<Chunk> runChunk(BufferedPipeline pipeline, List<LaneEvent.Rows> input, long limit, Label label) {
        int rowCount =
                input.stream().mapToInt(rows -> rows.segment().getRowCount()).sum();
        StepResources resources = context.resources();
        resources
                .meter()
                .recordStep(new WorkMeter.Step(
                        program.name(),
                        false,
                        WorkMeter.Purpose.TENTATIVE,
                        continuesScanSteps ? limit : pipeline.getCursor(),
                        limit,
                        continuesScanSteps ? 0 : rowCount));
        runningPipeline = pipeline.getPipeline();
        long requestNanos = context.getNowNanos();
        return startComputation(
                        () -> computeChunk(pipeline, input, limit, label, false), rowCount, pipeline.getCursor(), limit)
                .thenCompose(chunk -> chunk.isPresent()
                        ? CompletableFuture.completedFuture(chunk)
                        : resources
                                .largeOutputSlots()
                                .runInSlot(
                                        context.getNowNanos(),
                                        false,
                                        () -> computeChunk(pipeline, List.of(), limit, label, true)))
                .thenApply(chunk -> {
                    if (runningPipeline == null) {
                        throw new CancellationException("the chunk of " + program.name() + " was cancelled");
                    }
                    runningPipeline = null;
                    cost.recordStep(rowCount, chunk.orElseThrow().durationNanos());
                    resources
                            .shares()
                            .recordStep(
                                    program.costMeter().getQueryLoad(),
                                    requestNanos,
                                    chunk.orElseThrow().durationNanos());
                    program.costMeter()
                            .recordChunk(
                                    continuesScanSteps ? 0 : rowCount,
                                    chunk.orElseThrow().durationNanos());
                    return chunk.orElseThrow();
                });
    }

    /** Makes the future of the running chunk fail. */
    void cancelChunk() {
        if (runningPipeline != null) {
            runningPipeline.cancel();
            runningPipeline = null;
        }
    }

    private CompletableFuture<Optional<Chunk>> startComputation(
            Supplier<Optional<Chunk>> computation, int rowCount, long from, long to) {
        long startNanos = context.getNowNanos();
        if (Objects.requireNonNull(runningPipeline).mayBlock()) {
            return context.resources().liveSlots().runInSlot(startNanos, false, computation);
        }
        if (context.loopBudget().canRunStep(cost.estimateNanos(rowCount, from, to))) {
            CompletableFuture<Optional<Chunk>> result = CompletableFuture.supplyAsync(computation, Runnable::run);
            context.loopBudget().recordStep(context.getNowNanos() - startNanos);
            return result;
        }
        long estimatedNanos = cost.estimateTypicalNanos(rowCount, from, to);
        WorkerSlots slots = context.resources().liveSlots();
        CpuShares shares = context.resources().shares();
        QueryLoad load = program.costMeter().getQueryLoad();
        long order = shares.computeOrder(load, startNanos);
        if (shares.checkAboveShare(load, estimatedNanos)) {
            return context.resources().deprioritizedSlots().runInSlot(order, false, computation);
        }
        return slots.canQueueStep(estimatedNanos)
                ? slots.queueStep(
                        estimatedNanos,
                        order,
                        false,
                        computation,
                        chunk -> chunk.map(value -> value.output().estimateBytes())
                                .orElse(0L))
                : slots.runInSlot(order, false, computation);
    }

    private Optional<Chunk> computeChunk(
            BufferedPipeline pipeline, List<LaneEvent.Rows> input, long limit, Label label, boolean allowsLargeOutput) {
        long startNanos = context.getNowNanos();
        long from = pipeline.getCursor();
        long errorCount = pipeline.getPipeline().getErrorCount();
        for (LaneEvent.Rows rows : input) {
            // A producer can begin earlier than this stage.
            rows.segment().decodeParts().forEach(batch -> pipeline.addInput(rows.port(), batch.slice(from, limit)));
        }
        return Optional.ofNullable(pipeline.runChunk(limit, false, allowsLargeOutput))
                .map(chunk -> new Chunk(
                        EncodedBucket.encode(new Bucket(from, chunk.boundary(), chunk.rows(), label), program),
                        pipeline.getPipeline().getErrorCount() - errorCount,
                        context.getNowNanos() - startNanos));
    }
}
