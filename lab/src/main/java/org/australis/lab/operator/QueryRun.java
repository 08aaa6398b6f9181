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
import org.australis.core.batch.DividedBatchCodec;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineOptions;
import org.australis.engine.PortBatch;
import org.australis.engine.aggregate.PaneSealer;
import org.australis.engine.plan.QueryPlan;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a query as a cluster runs it, without I/O: scans of all regions, and stages of one partition. The output of
 * each stage is hashed and encoded, and its consumer decodes it. In a replay, a stage with a long lookback reads the encoded output of its
 * scans in longer steps, as a stable lane reads the results of jobs.
 */
final class QueryRun {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final SkyWatchQuery query;
    private final QueryPlan plan;
    private final List<Pipeline> scans = new ArrayList<>();
    private final List<Pipeline> stages = new ArrayList<>();
    private final List<@Nullable PaneSealer> sealers = new ArrayList<>();
    private final List<JobOutput> jobOutputs = new ArrayList<>();

    /** The duration of a step of the stages if they read the results of jobs, or else 0. */
    private final long sliceDuration;

    private record JobOutput(int scanIndex, ChunkedBytes rows) {}

    /** What some queries have used and produced. */
    static final class Usage {
        long scanNanos;
        long stageNanos;
        long scanAllocatedBytes;
        long stageAllocatedBytes;
        long maxStateBytes;
        long resultRowCount;
        long resultDigest;
    }

    /** {@code sliceDuration} is 0 unless this is a replay. */
    QueryRun(SkyWatchQuery query, QueryPlan plan, PipelineOptions options, long sliceDuration) {
        this.sliceDuration = plan.stages().getFirst().lookback() > Timestamps.SECOND ? sliceDuration : 0;
        this.query = query;
        this.plan = plan;
        for (int index = 0; index < plan.scans().size(); index++) {
            scans.add(PipelineCompiler.compileScan(plan, index, options).create());
            sealers.add(PaneSealer.tryCreate(plan, index));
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
        Map<QueryPlan.StageInput, List<Batch>> outputs = new HashMap<>();
        long initialBytes = THREADS.getCurrentThreadAllocatedBytes();
        long startNanos = THREADS.getCurrentThreadCpuTime();
        for (int index = 0; index < scans.size(); index++) {
            boolean readsNotices = plan.scans().get(index).table().equals(SkyWatchWorkload.NOTICES_TABLE);
            Batch rows = runPipeline(
                    scans.get(index), readsNotices ? List.of(new PortBatch(0, notices)) : detections, from, to);
            if (sliceDuration == 0) {
                outputs.put(new QueryPlan.StageInput(true, index), List.of(rows));
            } else if (!rows.isEmpty()) {
                PaneSealer sealer = sealers.get(index);
                jobOutputs.add(new JobOutput(
                        index, DividedBatchCodec.encodeCompactly(sealer == null ? rows : sealer.sealPanes(rows))));
            }
        }
        long scanEndNanos = THREADS.getCurrentThreadCpuTime();
        long scanEndBytes = THREADS.getCurrentThreadAllocatedBytes();
        if (sliceDuration == 0) {
            runStages(outputs, from, to, usage);
        } else if (to % sliceDuration == 0) {
            for (JobOutput output : jobOutputs) {
                outputs.computeIfAbsent(new QueryPlan.StageInput(true, output.scanIndex()), _ -> new ArrayList<>())
                        .add(DividedBatchCodec.readBatch(new WireReader(output.rows())));
            }
            jobOutputs.clear();
            runStages(outputs, to - sliceDuration, to, usage);
        }
        usage.scanNanos += scanEndNanos - startNanos;
        usage.stageNanos += THREADS.getCurrentThreadCpuTime() - scanEndNanos;
        usage.scanAllocatedBytes += scanEndBytes - initialBytes;
        usage.stageAllocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - scanEndBytes;
    }

    private void runStages(Map<QueryPlan.StageInput, List<Batch>> outputs, long from, long to, Usage usage) {
        for (int index = 0; index < stages.size(); index++) {
            List<PortBatch> input = new ArrayList<>();
            List<QueryPlan.StageInput> producers = plan.stages().get(index).inputs();
            for (int port = 0; port < producers.size(); port++) {
                for (Batch rows : outputs.getOrDefault(producers.get(port), List.of())) {
                    input.add(new PortBatch(port, rows));
                }
            }
            Batch output = runPipeline(stages.get(index), input, from, to);
            byte[] encodedOutput = BatchCodec.encodeCompactly(output);
            long digest = RowHash.computeDigest(output);
            if (index < stages.size() - 1) {
                outputs.put(new QueryPlan.StageInput(false, index), List.of(BatchCodec.decode(encodedOutput)));
            } else {
                usage.resultRowCount += output.rowCount();
                usage.resultDigest += digest;
            }
        }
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
