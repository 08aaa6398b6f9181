package org.australis.engine;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.engine.operator.Operator;
import org.jspecify.annotations.Nullable;

/**
 * A compiled plan.
 *
 * @param vertices in topological order, which is also the order of their state in a checkpoint
 * @param consumersByPort the consumers of each input port of the fragment
 * @param safeStepDuration the result of {@link OutputExpansion#findSafeStepDuration}
 * @param inputColumns the only columns that a scan reads of its table, or null for all
 * @param tableSchema the columns that the table of a scan had when it was planned, or null for a stage
 */
record OperatorGraph(
        List<Vertex> vertices,
        List<List<Edge>> consumersByPort,
        long memoryQuotaBytes,
        BooleanSupplier isStateScarce,
        long safeStepDuration,
        StateGrowth stateGrowth,
        @Nullable List<Integer> inputColumns,
        @Nullable Schema tableSchema)
        implements PipelineFactory {
    record Vertex(Supplier<Operator> factory, List<Edge> consumers) {}

    /** A port of the operator with index {@code vertex}, or the output of the pipeline. */
    record Edge(int vertex, int port) {
        static final Edge OUTPUT = new Edge(-1, 0);

        boolean isOutput() {
            return vertex < 0;
        }
    }

    @Override
    public OperatorPipeline create() {
        return new OperatorPipeline(
                this,
                vertices.stream().map(vertex -> vertex.factory().get()).toArray(Operator[]::new),
                Timestamps.BEGINNING);
    }

    @Override
    public Pipeline restore(WireReader checkpoint) {
        OperatorPipeline pipeline = create();
        pipeline.readCheckpoint(checkpoint);
        return pipeline;
    }
}
