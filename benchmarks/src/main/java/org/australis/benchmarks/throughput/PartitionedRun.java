package org.australis.benchmarks.throughput;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.benchmarks.workload.InputReplay;
import org.australis.benchmarks.workload.RecordedInput;
import org.australis.benchmarks.workload.ResultDigest;
import org.australis.benchmarks.workload.Workload;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.plan.QueryPlan;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.sql.statement.PlannerOptions;

/**
 * Runs the scans and the partitioned stage of one query on several threads of this process. Each thread stands for the
 * event loop of a node: it has some of the scans and one partition, and exchanges encoded batches with the others.
 */
public final class PartitionedRun {
    /** How far a thread's scans run ahead of its partition, so that it seldom waits for another thread. */
    private static final int LEAD_TICK_COUNT = 30 * SkyWatchTraffic.TICKS_PER_SECOND;

    private final List<RecordedInput> inputs;
    private final QueryPlan plan;
    private final int threadCount;
    private final int tickCount;

    /** By partition and then by scan. */
    private final List<List<BlockingQueue<byte[]>>> queues = new ArrayList<>();

    /** The throughput, and the sum of the result rows' hashes. */
    public record Result(double tuplesPerSecond, double cpuNanosPerTuple, long resultHash) {}

    private record ThreadTotals(long tupleCount, long resultHash) {}

    /** Prepares {@code secondCount} seconds of event time, with one scan for each of {@code inputs}. */
    public PartitionedRun(Workload workload, List<RecordedInput> inputs, int threadCount, int secondCount) {
        this.inputs = inputs;
        this.threadCount = threadCount;
        tickCount = secondCount * SkyWatchTraffic.TICKS_PER_SECOND;
        plan = workload.planQueries(new PlannerOptions(PlannerOptions.DEFAULT.placement(), threadCount))
                .getFirst();
        for (int partition = 0; partition < threadCount; partition++) {
            queues.add(Stream.<BlockingQueue<byte[]>>generate(LinkedBlockingQueue::new)
                    .limit(inputs.size())
                    .toList());
        }
    }

    public Result measureThroughput() throws InterruptedException, ExecutionException {
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            CompletionService<ThreadTotals> threads = new ExecutorCompletionService<>(executor);
            long startNanos = System.nanoTime();
            long startCpuNanos = InputReplay.readProcessCpuNanos();
            List<Future<ThreadTotals>> futures = IntStream.range(0, threadCount)
                    .mapToObj(index -> threads.submit(() -> runThread(index)))
                    .toList();
            long tupleCount = 0;
            long resultHash = 0;
            for (int count = 0; count < futures.size(); count++) {
                ThreadTotals totals = threads.take().get();
                tupleCount += totals.tupleCount();
                resultHash += totals.resultHash();
            }
            return new Result(
                    (double) tupleCount * Timestamps.SECOND / (double) (System.nanoTime() - startNanos),
                    (double) (InputReplay.readProcessCpuNanos() - startCpuNanos) / (double) tupleCount,
                    resultHash);
        } finally {
            executor.shutdownNow();
        }
    }

    private ThreadTotals runThread(int threadIndex) throws InterruptedException {
        PipelineFactory scanFactory =
                PipelineCompiler.compile(plan.scans().getFirst().root(), Workload.PIPELINE_OPTIONS);
        List<Pipeline> scans =
                Stream.generate(scanFactory::create).limit(inputs.size()).toList();
        Pipeline partition = PipelineCompiler.compile(plan.stages().getFirst().root(), Workload.PIPELINE_OPTIONS)
                .create();
        ResultDigest digest = new ResultDigest();
        long tupleCount = 0;
        for (int tick = 0; tick < tickCount + LEAD_TICK_COUNT; tick++) {
            for (int scanIndex = threadIndex; scanIndex < inputs.size() && tick < tickCount; scanIndex += threadCount) {
                tupleCount += runScan(scans.get(scanIndex), scanIndex, tick);
            }
            if (tick >= LEAD_TICK_COUNT) {
                for (BlockingQueue<byte[]> queue : queues.get(threadIndex)) {
                    partition.accept(0, BatchCodec.decode(queue.take()));
                }
                digest.addBatch(partition.advance(RecordedInput.getTickStart(tick - LEAD_TICK_COUNT + 1L)));
            }
        }
        List<ResultDigest.Second> seconds = digest.listSeconds(tickCount / SkyWatchTraffic.TICKS_PER_SECOND);
        return new ThreadTotals(
                tupleCount,
                seconds.stream().mapToLong(ResultDigest.Second::hash).sum());
    }

    /** Sends the output of one tick to the partitions, and returns the number of input tuples. */
    private long runScan(Pipeline scan, int scanIndex, int tick) {
        long tupleCount = 0;
        for (RecordedInput.EncodedBatch encoded : inputs.get(scanIndex).getBatches(tick)) {
            Batch rows = encoded.decodeRows(tick);
            tupleCount += rows.rowCount();
            scan.accept(0, rows);
        }
        List<Batch> parts = RowHash.partition(
                scan.advance(RecordedInput.getTickStart(tick + 1L)),
                plan.scans().getFirst().outputKeys(),
                threadCount);
        for (int partition = 0; partition < threadCount; partition++) {
            queues.get(partition).get(scanIndex).add(BatchCodec.encode(parts.get(partition)));
        }
        return tupleCount;
    }
}
