package org.australis.lab.operator;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.RowHash;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.PortBatch;
import org.australis.engine.plan.QueryPlan;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;

/**
 * One replica of a query as a cluster runs it, without I/O: a scan per region, and stages of one partition. The output of
 * each step is hashed and encoded, and its consumer decodes it.
 */
final class QueryRun {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final QueryPlan plan;
    private final List<Map<Integer, Pipeline>> scansByRegion = new ArrayList<>();
    private final List<Pipeline> stages = new ArrayList<>();
    private final Map<QueryPlan.StageInput, List<byte[]>> pendingOutputs = new HashMap<>();
    private long resultDigest;

    /** What the scans or the stages of some queries have used and produced. */
    static final class Usage {
        long cpuNanos;
        long outputRowCount;
        long outputByteCount;
    }

    QueryRun(SkyWatchQuery query, QueryPlan plan, PipelineOptions options) {
        this.plan = plan;
        for (QueryPlan.Scan scan : plan.scans()) {
            PipelineFactory factory = PipelineCompiler.compile(scan.root(), options);
            Map<Integer, Pipeline> pipelines = new HashMap<>();
            (scan.table().equals(SkyWatchWorkload.NOTICES_TABLE) ? List.of(0) : query.regionIndexes())
                    .forEach(regionIndex -> pipelines.put(regionIndex, factory.create()));
            scansByRegion.add(pipelines);
        }
        for (QueryPlan.Stage stage : plan.stages()) {
            stages.add(PipelineCompiler.compile(stage.root(), options).create());
        }
    }

    /** Returns the digest of all result rows so far. */
    long getResultDigest() {
        return resultDigest;
    }

    /** Runs the scans of one region on the rows of {@code [from, to)}. */
    void runScans(int regionIndex, Map<String, Batch> rowsByTable, long from, long to, Usage usage) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        for (int index = 0; index < scansByRegion.size(); index++) {
            Pipeline scan = scansByRegion.get(index).get(regionIndex);
            if (scan != null) {
                Batch input = rowsByTable.getOrDefault(plan.scans().get(index).table(), Batch.EMPTY);
                Batch output = runStep(scan, List.of(new PortBatch(0, input)), from, to);
                sendOutput(new QueryPlan.StageInput(true, index), output, usage);
            }
        }
        usage.cpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
    }

    /** Runs the stages after the scans of all regions. Only the result counts as their output. */
    void runStages(long from, long to, Usage usage) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        for (int index = 0; index < stages.size(); index++) {
            List<QueryPlan.StageInput> producers = plan.stages().get(index).inputs();
            List<PortBatch> input = new ArrayList<>();
            for (int port = 0; port < producers.size(); port++) {
                for (byte[] bytes :
                        Objects.requireNonNullElse(pendingOutputs.remove(producers.get(port)), List.<byte[]>of())) {
                    input.add(new PortBatch(port, BatchCodec.decode(bytes)));
                }
            }
            Batch output = runStep(stages.get(index), input, from, to);
            boolean isResult = index == stages.size() - 1;
            long digest = sendOutput(new QueryPlan.StageInput(false, index), output, isResult ? usage : new Usage());
            resultDigest += isResult ? digest : 0;
        }
        pendingOutputs.clear();
        usage.cpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
    }

    private static Batch runStep(Pipeline pipeline, List<PortBatch> input, long from, long to) {
        Pipeline.Chunk chunk = Objects.requireNonNull(pipeline.runStep(input, from, to, true));
        if (chunk.boundary() == to) {
            return chunk.rows();
        }
        List<PortBatch> remainingInput = input.stream()
                .map(batch -> new PortBatch(batch.port(), batch.rows().slice(chunk.boundary(), to)))
                .toList();
        return Batch.concatenate(List.of(chunk.rows(), runStep(pipeline, remainingInput, chunk.boundary(), to)));
    }

    /** Queues {@code rows} for the consumer of {@code producer}, and returns their digest. */
    private long sendOutput(QueryPlan.StageInput producer, Batch rows, Usage usage) {
        if (rows.isEmpty()) {
            return 0;
        }
        byte[] bytes = BatchCodec.encodeCompactly(rows);
        pendingOutputs.computeIfAbsent(producer, _ -> new ArrayList<>()).add(bytes);
        usage.outputRowCount += rows.rowCount();
        usage.outputByteCount += bytes.length;
        return RowHash.computeDigest(rows);
    }
}
