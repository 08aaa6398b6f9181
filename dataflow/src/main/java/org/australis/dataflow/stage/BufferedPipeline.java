package org.australis.dataflow.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.engine.Pipeline;
import org.australis.engine.PortBatch;
import org.australis.engine.StateFootprint;
import org.jspecify.annotations.Nullable;

/** A pipeline with its cursor and the input that it has not consumed. One thread at a time may use it. */
public final class BufferedPipeline {
    /** Null until an empty pipeline is needed. */
    private @Nullable Pipeline pipeline;

    private final FragmentProgram program;
    private long cursor;
    private List<PortBatch> input = new ArrayList<>();

    /** {@code pipeline} has read all input before {@code cursor}. Null stands for an empty one. */
    public BufferedPipeline(FragmentProgram program, @Nullable Pipeline pipeline, long cursor) {
        this.program = program;
        this.pipeline = pipeline;
        this.cursor = cursor;
    }

    public Pipeline getPipeline() {
        if (pipeline == null) {
            pipeline = program.factory().create();
        }
        return pipeline;
    }

    public long getCursor() {
        return cursor;
    }

    public long measurePipeline(ToLongFunction<Pipeline> measure) {
        return pipeline == null ? 0 : measure.applyAsLong(pipeline);
    }

    /** See {@link StableState#getOpenSessionStart}. */
    public long findOpenSessionStart() {
        return pipeline == null ? cursor : Math.min(cursor, pipeline.getOpenSessionStart());
    }

    /** See {@link Pipeline#mayBlock}. */
    public boolean mayBlock() {
        return pipeline != null && pipeline.mayBlock();
    }

    public long estimateInputBytes() {
        return PortBatch.estimateTotalBytes(input);
    }

    public void collectFootprint(List<StateFootprint> footprints) {
        if (pipeline != null) {
            footprints.add(pipeline.measureFootprint());
        }
    }

    /** Requires that all input has been consumed. */
    public BufferedPipeline createFork() {
        return new BufferedPipeline(program, pipeline == null ? null : pipeline.fork(), cursor);
    }

    public void addInput(int port, Batch rows) {
        if (!rows.isEmpty()) {
            input.add(new PortBatch(port, rows));
        }
    }

    /** Like {@link Pipeline#runStep}. {@code hasLaterInput} is whether the input may have rows from {@code limit} on. */
    public Pipeline.@Nullable Chunk runChunk(long limit, boolean hasLaterInput, boolean allowsLargeOutput) {
        Pipeline.Chunk chunk = getPipeline()
                .runStep(hasLaterInput ? sliceInput(cursor, limit) : input, cursor, limit, allowsLargeOutput);
        if (chunk != null) {
            cursor = chunk.boundary();
            input = hasLaterInput || cursor < limit ? sliceInput(cursor, Timestamps.END) : new ArrayList<>();
        }
        return chunk;
    }

    /** Advances the cursor to {@code limit} without running the pipeline, and returns the input before it. */
    public List<PortBatch> takeInput(long limit) {
        List<PortBatch> rows = sliceInput(cursor, limit);
        cursor = limit;
        input = sliceInput(limit, Timestamps.END);
        return rows;
    }

    private List<PortBatch> sliceInput(long from, long to) {
        return input.stream()
                .map(batch -> new PortBatch(batch.port(), batch.rows().slice(from, to)))
                .filter(batch -> !batch.rows().isEmpty())
                .collect(Collectors.toCollection(ArrayList::new));
    }
}
