package org.australis.lab.operator;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.RowHash;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineOptions;
import org.australis.engine.PortBatch;
import org.australis.engine.plan.QueryPlan;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;

/**
 * One replica of a query as a cluster runs it, without I/O: scans of all regions, and stages of one partition. The output of
 * each stage is hashed and encoded, and its consumer decodes it.
 */
final class QueryRun {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final SkyWatchQuery query;
    private final QueryPlan plan;
    private final List<Pipeline> scans = new ArrayList<>();
    private final List<Pipeline> stages = new ArrayList<>();

    /** What some queries have used and produced. */
    static final class Usage {
        long scanNanos;
        long stageNanos;
        long allocatedBytes;
        long maxStateBytes;
        long resultRowCount;
        long resultDigest;
    }

    QueryRun(SkyWatchQuery query, QueryPlan plan, PipelineOptions options) {
        this.query = query;
        this.plan = plan;
        for (int index = 0; index < plan.scans().size(); index++) {
            scans.add(PipelineCompiler.compileScan(plan, index, options).create());
        }
        for (QueryPlan.Stage stage : plan.stages()) {
            stages.add(PipelineCompiler.compile(stage.root(), options).create());
        }
    }

    long estimateStateBytes() {
        return Stream.concat(scans.stream(), stages.stream())
                .mapToLong(Pipeline::estimateStateBytes)
                .sum();
    }

    /** Runs the query on the rows of {@code [from, to)}. */
    void runStep(List<Batch> detectionsByRegion, Batch notices, long from, long to, Usage usage) {
        List<PortBatch> detections = query.regionIndexes().stream()
                .map(regionIndex -> new PortBatch(0, detectionsByRegion.get(regionIndex)))
                .toList();
        Map<QueryPlan.StageInput, Batch> outputs = new HashMap<>();
        long initialBytes = THREADS.getCurrentThreadAllocatedBytes();
        long startNanos = THREADS.getCurrentThreadCpuTime();
        for (int index = 0; index < scans.size(); index++) {
            boolean readsNotices = plan.scans().get(index).table().equals(SkyWatchWorkload.NOTICES_TABLE);
            outputs.put(
                    new QueryPlan.StageInput(true, index),
                    runPipeline(
                            scans.get(index),
                            readsNotices ? List.of(new PortBatch(0, notices)) : detections,
                            from,
                            to));
        }
        long scanEndNanos = THREADS.getCurrentThreadCpuTime();
        for (int index = 0; index < stages.size(); index++) {
            List<PortBatch> input = new ArrayList<>();
            for (QueryPlan.StageInput producer : plan.stages().get(index).inputs()) {
                input.add(new PortBatch(input.size(), outputs.getOrDefault(producer, Batch.EMPTY)));
            }
            Batch output = runPipeline(stages.get(index), input, from, to);
            byte[] encodedOutput = BatchCodec.encodeCompactly(output);
            long digest = RowHash.computeDigest(output);
            if (index < stages.size() - 1) {
                outputs.put(new QueryPlan.StageInput(false, index), BatchCodec.decode(encodedOutput));
            } else {
                usage.resultRowCount += output.rowCount();
                usage.resultDigest += digest;
            }
        }
        usage.scanNanos += scanEndNanos - startNanos;
        usage.stageNanos += THREADS.getCurrentThreadCpuTime() - scanEndNanos;
        usage.allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - initialBytes;
    }

    private static Batch runPipeline(Pipeline pipeline, List<PortBatch> input, long from, long to) {
        Pipeline.Chunk chunk = Objects.requireNonNull(pipeline.runStep(input, from, to, true));
        if (chunk.boundary() == to) {
            return chunk.rows();
        }
        List<PortBatch> remainingInput = input.stream()
                .map(batch -> new PortBatch(batch.port(), batch.rows().slice(chunk.boundary(), to)))
                .toList();
        return Batch.concatenate(List.of(chunk.rows(), runPipeline(pipeline, remainingInput, chunk.boundary(), to)));
    }
}
