package org.australis.dataflow.chain;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.stage.BufferedPipeline;
import org.australis.dataflow.step.Bucket;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.StepCostEstimator;
import org.australis.dataflow.step.StepResources;
import org.australis.dataflow.step.WorkMeter;

/** Computes the chunks of one tree's steps at a stage, one at a time: short ones on the event loop, and others on a worker. */
final class ChunkRunner {
    private record Result(Optional<EncodedBucket> output, long durationNanos) {}

    private final ChainContext context;
    private final FragmentProgram program;
    private final StepCostEstimator cost = new StepCostEstimator();

    ChunkRunner(ChainContext context, FragmentProgram program) {
        this.context = context;
        this.program = program;
    }

    /** Adds {@code input} to {@code pipeline}, and advances it by one chunk towards {@code limit}. */
    CompletableFuture<EncodedBucket> runChunk(
            BufferedPipeline pipeline, List<LaneEvent.Rows> input, long limit, Label label) {
        int rowCount =
                input.stream().mapToInt(rows -> rows.segment().getRowCount()).sum();
        StepResources resources = context.resources();
        resources
                .meter()
                .recordStep(new WorkMeter.Step(
                        program.name(), false, WorkMeter.Purpose.TENTATIVE, pipeline.getCursor(), limit, rowCount));
        Supplier<Result> computation = () -> computeChunk(pipeline, input, limit, label, false);
        CompletableFuture<Result> attempt = context.endpoint().scheduler().canRunOnLoop(cost.estimateNanos(rowCount))
                ? CompletableFuture.supplyAsync(computation, Runnable::run)
                : resources.liveSlots().runInSlot(context.getNowNanos(), computation);
        return attempt.thenCompose(result -> result.output().isPresent()
                        ? CompletableFuture.completedFuture(result)
                        : resources
                                .largeOutputSlots()
                                .runInSlot(
                                        context.getNowNanos(),
                                        () -> computeChunk(pipeline, List.of(), limit, label, true)))
                .thenApply(result -> {
                    cost.recordStep(rowCount, result.durationNanos());
                    return result.output().orElseThrow();
                });
    }

    private Result computeChunk(
            BufferedPipeline pipeline, List<LaneEvent.Rows> input, long limit, Label label, boolean allowsLargeOutput) {
        long startNanos = context.getNowNanos();
        long from = pipeline.getCursor();
        for (LaneEvent.Rows rows : input) {
            // A producer can begin earlier than this stage.
            rows.segment().decodeParts().forEach(batch -> pipeline.addInput(rows.port(), batch.slice(from, limit)));
        }
        Optional<EncodedBucket> output = Optional.ofNullable(pipeline.runChunk(limit, false, allowsLargeOutput))
                .map(chunk -> EncodedBucket.encode(new Bucket(from, chunk.boundary(), chunk.rows(), label), program));
        return new Result(output, context.getNowNanos() - startNanos);
    }
}
