package org.australis.benchmarks.jet;

import com.hazelcast.function.BiConsumerEx;
import com.hazelcast.function.FunctionEx;
import com.hazelcast.function.SupplierEx;
import com.hazelcast.function.ToLongFunctionEx;
import com.hazelcast.jet.aggregate.AggregateOperation1;
import com.hazelcast.jet.core.AbstractProcessor;
import com.hazelcast.jet.core.DAG;
import com.hazelcast.jet.core.Edge;
import com.hazelcast.jet.core.Processor;
import com.hazelcast.jet.core.SlidingWindowPolicy;
import com.hazelcast.jet.core.TimestampKind;
import com.hazelcast.jet.core.Vertex;
import com.hazelcast.jet.core.processor.Processors;
import com.hazelcast.jet.datamodel.KeyedWindowResult;
import java.util.List;
import org.australis.benchmarks.workload.InputReplay;
import org.australis.benchmarks.workload.LocalReference;
import org.australis.benchmarks.workload.ResultDigest;
import org.australis.core.time.Timestamps;

/** Builds a linear DAG with one processor per vertex, so that no item is partitioned or serialized. */
final class ProcessorChain {
    final DAG dag = new DAG();
    final LocalReference<ResultDigest> digest;
    private Vertex lastVertex;
    private int vertexCount;

    ProcessorChain(InputReplay input, ResultDigest output) {
        LocalReference<InputReplay> reference = LocalReference.registerTarget(input);
        digest = LocalReference.registerTarget(output);
        lastVertex = dag.newVertex("source", () -> new ReplayProcessor(reference.getTarget()))
                .localParallelism(1);
    }

    void addProcessor(SupplierEx<Processor> supplier) {
        Vertex vertex = dag.newVertex("vertex-" + vertexCount++, supplier).localParallelism(1);
        dag.edge(Edge.between(lastVertex, vertex));
        lastVertex = vertex;
    }

    /** Adds a single-stage window aggregation, which emits {@link KeyedWindowResult}s. */
    <T> void addWindow(
            SlidingWindowPolicy policy,
            ToLongFunctionEx<T> time,
            FunctionEx<T, Object> key,
            AggregateOperation1<? super T, ?, ?> operation) {
        addProcessor(Processors.aggregateToSlidingWindowP(
                List.of(key), List.of(time), TimestampKind.EVENT, policy, 0, operation, KeyedWindowResult::new));
    }

    <T> void addSink(BiConsumerEx<ResultDigest, T> writer) {
        LocalReference<ResultDigest> reference = digest;
        addProcessor(() -> new SinkProcessor<>(reference.getTarget(), writer));
    }

    /** Adds a sink for rows of a numeric key, the columns that {@code writer} adds, and the end of the window. */
    <R> void addWindowSink(BiConsumerEx<ResultDigest, R> writer) {
        this.<KeyedWindowResult<Number, R>>addSink((output, window) -> {
            output.addLong(window.key().longValue());
            writer.accept(output, window.result());
            output.endRow(window.end() * Timestamps.MILLISECOND);
        });
    }

    private static final class SinkProcessor<T> extends AbstractProcessor {
        private final ResultDigest output;
        private final BiConsumerEx<ResultDigest, T> writer;

        SinkProcessor(ResultDigest output, BiConsumerEx<ResultDigest, T> writer) {
            this.output = output;
            this.writer = writer;
        }

        @Override
        @SuppressWarnings("unchecked") // The edges of a DAG have no types.
        protected boolean tryProcess0(Object item) {
            writer.accept(output, (T) item);
            return true;
        }
    }
}
