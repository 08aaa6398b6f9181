package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.PortBatch;
import org.australis.engine.plan.QueryPlan;

/** Compares each partition of each step of one plan with a run that starts one lookback before a cut, with a chunked run, and with a {@link DiskRun}. */
final class RestartVerifier {
    private static final int CUT_COUNT = 12;
    private static final long MEMORY_QUOTA_BYTES = 60L << 20;
    private static final long MIN_MEMORY_QUOTA_BYTES = 16L << 10;

    private final QueryPlan plan;
    private final Map<String, Batch> rowsByTable;
    private final TestTables.Shape shape;
    private final PipelineOptions options;
    private final SplittableRandom random;
    private final LongUnaryOperator lookbackMapper;
    private int nonEmptyCutCount;
    private int diskRunCount;
    private final AtomicInteger dividedStepCount = new AtomicInteger();

    /** {@code lookbackMapper} maps each finite planned lookback to the one under test. */
    RestartVerifier(
            QueryPlan plan,
            Map<String, Batch> rowsByTable,
            TestTables.Shape shape,
            long queryStart,
            SplittableRandom random,
            LongUnaryOperator lookbackMapper) {
        this.plan = plan;
        this.rowsByTable = rowsByTable;
        this.shape = shape;
        this.random = random;
        this.lookbackMapper = lookbackMapper;
        options = new PipelineOptions(
                queryStart, Map.of("r", rowsByTable.get("r"), "n", rowsByTable.get("n")), MEMORY_QUOTA_BYTES);
    }

    void verifyPlan() {
        verifyStep(new QueryPlan.StageInput(false, plan.stages().size() - 1));
    }

    /** Returns how many cuts had input before their warm-up and output after them. */
    int getNonEmptyCutCount() {
        return nonEmptyCutCount;
    }

    /** Returns how many partitions have had state in files. */
    int getDiskRunCount() {
        return diskRunCount;
    }

    /** Returns how many calls of {@link Pipeline#runStep} stopped before their limit. */
    int getDividedStepCount() {
        return dividedStepCount.get();
    }

    /** Verifies a step and its producers, and returns the step's output. */
    private Batch verifyStep(QueryPlan.StageInput id) {
        QueryPlan.Step step = getStep(id);
        List<List<Batch>> partitionsByPort = switch (step) {
            case QueryPlan.Scan scan -> List.of(List.of(rowsByTable.get(scan.table())));
            case QueryPlan.Stage stage ->
                stage.inputs().stream()
                        .map(input -> RowHash.partition(
                                verifyStep(input), getStep(input).outputKeys(), stage.partitionCount()))
                        .toList();
        };
        PipelineFactory factory = PipelineCompiler.compile(step.root(), options);
        long start = plan.computeInputStart(id, options.queryStart());
        List<Batch> outputs = new ArrayList<>();
        for (int index = 0; index < (step instanceof QueryPlan.Stage stage ? stage.partitionCount() : 1); index++) {
            int partition = index;
            List<Batch> inputs = partitionsByPort.stream()
                    .map(partitions -> partitions.get(partition).slice(start, Timestamps.END))
                    .toList();
            Pipeline pipeline = factory.create();
            IntStream.range(0, inputs.size()).forEach(port -> pipeline.accept(port, inputs.get(port)));
            Batch output = pipeline.advance(Timestamps.END);
            verifyRows(id, runInChunks(step, inputs, start), output, "in chunks");
            DiskRun diskRun = new DiskRun(step.root(), options, RowHash.computeDigest(output));
            verifyRows(id, diskRun.computeOutput(inputs), output, "with state on disk");
            diskRunCount += diskRun.hasUsedFiles() ? 1 : 0;
            for (int cutIndex = 0; cutIndex < CUT_COUNT; cutIndex++) {
                verifyCut(id, factory, inputs, output, start, Math.max(start, drawCut(step, inputs, output)));
            }
            outputs.add(output);
        }
        return Batch.concatenate(outputs);
    }

    /** Returns a time at or 1 ns beside a window edge, an output row, an input row, or the end of an input row's lookback. */
    private long drawCut(QueryPlan.Step step, List<Batch> inputs, Batch output) {
        int kind = random.nextInt(5);
        Batch rows = kind < 2 || inputs.isEmpty() ? output : inputs.get(random.nextInt(inputs.size()));
        long time =
                kind == 4 || rows.isEmpty() ? shape.drawTime(random, 0) : rows.times()[random.nextInt(rows.rowCount())];
        return time + (kind == 3 && step.lookback() != Timestamps.END ? step.lookback() : 0) + random.nextInt(-1, 2);
    }

    private void verifyCut(
            QueryPlan.StageInput id, PipelineFactory factory, List<Batch> inputs, Batch output, long start, long cut) {
        long lookback = getStep(id).lookback();
        long warmUpStart = lookback == Timestamps.END
                ? start
                : Math.max(start, Timestamps.subtract(cut, lookbackMapper.applyAsLong(lookback)));
        Pipeline pipeline = factory.create();
        runSteps(pipeline, inputs, warmUpStart, cut);
        WireWriter checkpoint = new WireWriter();
        pipeline.writeCheckpoint(checkpoint);
        Pipeline fork = pipeline.fork();
        CompletableFuture<Batch> forkOutput =
                CompletableFuture.supplyAsync(() -> runSteps(fork, inputs, cut, Timestamps.END));
        Batch expected = output.slice(cut, Timestamps.END);
        verifyRows(id, runSteps(pipeline, inputs, cut, Timestamps.END), expected, "after a warm-up to " + cut);
        verifyRows(id, forkOutput.join(), expected, "after a fork at " + cut);
        Pipeline restored = factory.restore(new WireReader(checkpoint.toByteArray()));
        verifyRows(id, runSteps(restored, inputs, cut, Timestamps.END), expected, "after a restore at " + cut);
        if (!expected.isEmpty()
                && inputs.stream()
                        .anyMatch(rows -> !rows.slice(start, warmUpStart).isEmpty())) {
            nonEmptyCutCount++;
        }
    }

    /** Uses about the smallest memory quota that holds the state and the output of one timestamp. */
    private Batch runInChunks(QueryPlan.Step step, List<Batch> inputs, long start) {
        for (long quotaBytes = MIN_MEMORY_QUOTA_BYTES; ; quotaBytes *= 4) {
            PipelineOptions limited = new PipelineOptions(options.queryStart(), options.referenceTables(), quotaBytes);
            try {
                return runSteps(PipelineCompiler.compile(step.root(), limited).create(), inputs, start, Timestamps.END);
            } catch (AustralisException exception) {
                if (quotaBytes >= MEMORY_QUOTA_BYTES || !isOverQuota(exception)) {
                    throw exception;
                }
            }
        }
    }

    static boolean isOverQuota(Throwable failure) {
        return failure instanceof AustralisException && failure.getMessage().contains("memory quota");
    }

    private Batch runSteps(Pipeline pipeline, List<Batch> inputs, long from, long to) {
        List<Batch> outputs = new ArrayList<>();
        for (long cursor = from; cursor < to; ) {
            List<PortBatch> batches = new ArrayList<>();
            for (int port = 0; port < inputs.size(); port++) {
                batches.add(new PortBatch(port, inputs.get(port).slice(cursor, to)));
            }
            Pipeline.Chunk chunk = pipeline.runStep(batches, cursor, to, true);
            assertThat(chunk.boundary()).isBetween(cursor + 1, to);
            assertThat(chunk.rows().slice(cursor, chunk.boundary()).rowCount())
                    .as("rows within the chunk from %d to %d", cursor, chunk.boundary())
                    .isEqualTo(chunk.rows().rowCount());
            outputs.add(chunk.rows());
            dividedStepCount.addAndGet(chunk.boundary() < to ? 1 : 0);
            cursor = chunk.boundary();
        }
        return Batch.concatenate(outputs);
    }

    private void verifyRows(QueryPlan.StageInput id, Batch actual, Batch expected, String description) {
        assertThat(QueryVerifier.computeDigests(getStep(id), actual, expected))
                .as("digests of %s %s, with query start %d", id, description, options.queryStart())
                .isEqualTo(QueryVerifier.computeDigests(getStep(id), expected, expected));
    }

    private QueryPlan.Step getStep(QueryPlan.StageInput id) {
        return id.scan() ? plan.scans().get(id.index()) : plan.stages().get(id.index());
    }
}
