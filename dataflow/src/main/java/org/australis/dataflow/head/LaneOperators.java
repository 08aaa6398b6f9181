package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.stage.BufferedPipeline;
import org.australis.dataflow.step.Bucket;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.engine.Pipeline;
import org.australis.engine.PortBatch;
import org.australis.engine.ScanPartitioner;
import org.australis.engine.StateFootprint;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/**
 * The state of one lane: a pipeline for each scan, and the stage's pipeline that reads them. Each has its own cursor, because
 * each can end a chunk early, and a scan warms up before the stage's cursor. One thread at a time may use an instance.
 */
final class LaneOperators {
    private final BufferedPipeline stage;
    private final List<BufferedPipeline> scans;
    private final HeadProgram program;
    private List<EncodedBucket> scanOutput = List.of();

    /**
     * Continues {@code stagePipeline}, or an empty one, at {@code stageCursor}. The scans warm up from empty state, but not from
     * before {@code minStart}.
     */
    LaneOperators(HeadProgram program, @Nullable Pipeline stagePipeline, long stageCursor, long minStart) {
        this(
                program,
                new BufferedPipeline(program.getStage(), stagePipeline, stageCursor),
                IntStream.range(0, program.getScans().size())
                        .mapToObj(port -> new BufferedPipeline(
                                program.getScans().get(port).program(),
                                null,
                                Math.max(minStart, program.findScanStart(port, stageCursor))))
                        .toList());
    }

    private LaneOperators(HeadProgram program, BufferedPipeline stage, List<BufferedPipeline> scans) {
        this.program = program;
        this.stage = stage;
        this.scans = scans;
    }

    /** Returns empty operators that warm up for output from {@code outputFrom} on, but not from before {@code minStart}. */
    static LaneOperators createEmpty(HeadProgram program, long outputFrom, long minStart) {
        long stageStart = program.runsStage() ? program.getStage().findWarmUpStart(outputFrom) : minStart;
        return new LaneOperators(program, null, Math.max(minStart, stageStart), minStart);
    }

    /**
     * Returns empty operators for the result of {@link HeadProgram#omitStage} that read all input which can affect the output of {@code plan}
     * from {@code outputFrom} on.
     */
    static LaneOperators createForHistory(HeadProgram program, QueryPlan plan, long outputFrom) {
        long stageStart = Timestamps.subtract(outputFrom, program.getMaxLookback());
        List<BufferedPipeline> scans = new ArrayList<>();
        for (HeadProgram.Scan scan : program.getScans()) {
            long start = program.getMaxLookback() == Timestamps.END
                    ? plan.computeHistoryStart(scan.index(), outputFrom)
                    : stageStart;
            scans.add(new BufferedPipeline(
                    scan.program(), null, Math.max(start, scan.program().start())));
        }
        return new LaneOperators(program, new BufferedPipeline(program.getStage(), null, stageStart), scans);
    }

    /** Requires that all accepted rows have been consumed. */
    LaneOperators createFork() {
        return new LaneOperators(
                program,
                stage.createFork(),
                scans.stream().map(BufferedPipeline::createFork).toList());
    }

    /** Like {@link #createFork}, for the result of {@link HeadProgram#omitStage}. The other scans warm up for {@code outputFrom}. */
    LaneOperators forkScans(HeadProgram scanProgram, long outputFrom) {
        LaneOperators empty = new LaneOperators(scanProgram, null, outputFrom, Timestamps.BEGINNING);
        return new LaneOperators(
                scanProgram,
                empty.stage,
                IntStream.range(0, scans.size())
                        .mapToObj(port -> runsScan(port) ? scans.get(port).createFork() : empty.scans.get(port))
                        .toList());
    }

    /**
     * Takes each scan of {@code earlier} that has already read a part of its warm-up here. {@code earlier} has the same scans and
     * an earlier stage cursor, must have consumed all accepted rows, and is unusable afterwards.
     */
    LaneOperators continueScans(LaneOperators earlier) {
        return new LaneOperators(
                program,
                stage,
                IntStream.range(0, scans.size())
                        .mapToObj(port -> earlier.getScanCursor(port) > getScanCursor(port)
                                        && earlier.getScanCursor(port) <= stage.getCursor()
                                ? earlier.scans.get(port)
                                : scans.get(port))
                        .toList());
    }

    /** Returns whether the scan of {@code port} has read all rows. Those of other stages read none, and some only those of one partition. */
    boolean runsScan(int port) {
        HeadProgram.Scan scan = program.getScans().get(port);
        return scan.stagePort() >= 0 && scan.partitioner() == null;
    }

    HeadProgram getProgram() {
        return program;
    }

    Pipeline getStagePipeline() {
        return stage.getPipeline();
    }

    long getStageCursor() {
        return stage.getCursor();
    }

    /** Returns the time from which the scan of {@code port} needs rows. */
    long getScanCursor(int port) {
        return scans.get(port).getCursor();
    }

    List<Long> listScanCursors() {
        return scans.stream().map(scan -> scan.getCursor()).toList();
    }

    /** Returns the earliest cursor. */
    long findInputStart() {
        return scans.stream().mapToLong(scan -> scan.getCursor()).reduce(stage.getCursor(), Math::min);
    }

    /** A scan has no session. */
    long findOpenSessionStart() {
        return stage.findOpenSessionStart();
    }

    List<StateFootprint> measureFootprints() {
        List<StateFootprint> footprints = new ArrayList<>(1 + scans.size());
        stage.collectFootprint(footprints);
        for (BufferedPipeline scan : scans) {
            scan.collectFootprint(footprints);
        }
        return footprints;
    }

    long estimateStateBytes() {
        return measureStage(Pipeline::estimateStateBytes) + measureScans(Pipeline::estimateStateBytes);
    }

    /** Returns the size of the accepted rows and of the scans' output that the running step has yet to consume. */
    long estimateInputBytes() {
        long byteCount = stage.estimateInputBytes();
        for (BufferedPipeline scan : scans) {
            byteCount += scan.estimateInputBytes();
        }
        return byteCount;
    }

    /** See {@link Pipeline#mayBlock}. A scan has no files. */
    boolean mayBlock() {
        return stage.mayBlock();
    }

    long measureStage(ToLongFunction<Pipeline> measure) {
        return stage.measurePipeline(measure);
    }

    long[] getScanErrorCounts() {
        long[] counts = new long[scans.size()];
        for (int port = 0; port < counts.length; port++) {
            counts[port] = scans.get(port).measurePipeline(Pipeline::getErrorCount);
        }
        return counts;
    }

    long measureScans(ToLongFunction<Pipeline> measure) {
        long total = 0;
        for (BufferedPipeline scan : scans) {
            total += scan.measurePipeline(measure);
        }
        return total;
    }

    /**
     * Adds table rows from {@link #getScanCursor} until the limit of the next calls of {@link #computeChunk}. The ports after those of
     * the scans are the stage's own, for the rows of producing stages.
     */
    void acceptRows(int port, List<Batch> batches) {
        for (Batch rows : batches) {
            if (port < scans.size()) {
                ScanPartitioner partitioner = program.getScans().get(port).partitioner();
                scans.get(port).addInput(0, partitioner == null ? rows : partitioner.selectRows(rows));
            } else {
                stage.addInput(port - scans.size(), rows);
            }
        }
    }

    /** Returns the output of each scan in the last chunk of a program that runs no stage. It is empty before the stage's cursor. */
    List<EncodedBucket> takeScanOutput() {
        List<EncodedBucket> output = scanOutput;
        scanOutput = List.of();
        return output;
    }

    /** Like {@link Pipeline#runStep}, for the scans and then the stage. The caller repeats it until a chunk ends at {@code limit}. */
    Pipeline.@Nullable Chunk computeChunk(long limit, boolean allowsLargeOutput) {
        long stageLimit = limit;
        for (int port = 0; port < scans.size(); port++) {
            BufferedPipeline scan = scans.get(port);
            while (scan.getCursor() < limit && scan.getCursor() <= stage.getCursor()) {
                boolean isWarmingUp = scan.getCursor() < stage.getCursor();
                Pipeline.Chunk chunk = scan.runChunk(limit, false, allowsLargeOutput);
                if (chunk == null) {
                    return null;
                }
                Batch rows = isWarmingUp ? chunk.rows().slice(stage.getCursor(), limit) : chunk.rows();
                HeadProgram.Scan source = program.getScans().get(port);
                if (source.partitioner() == null) {
                    addScanRows(port, rows);
                } else {
                    stage.addInput(source.stagePort(), rows);
                }
            }
            stageLimit = Math.min(stageLimit, scan.getCursor());
        }
        if (stageLimit <= stage.getCursor()) {
            return new Pipeline.Chunk(limit, Batch.EMPTY);
        }
        return program.runsStage()
                ? stage.runChunk(stageLimit, stageLimit < limit, allowsLargeOutput)
                : encodeScanOutput(stageLimit);
    }

    /** Like {@link #computeChunk}, if {@link #addScanRows} has had all output of the scans before {@code limit}. */
    Pipeline.@Nullable Chunk runStageChunk(long limit, boolean allowsLargeOutput) {
        return stage.runChunk(limit, false, allowsLargeOutput);
    }

    void addScanRows(int port, Batch rows) {
        HeadProgram.Scan scan = program.getScans().get(port);
        if (program.runsStage()) {
            stage.addInput(
                    scan.stagePort(),
                    RowHash.partition(
                                    rows,
                                    scan.program().outputKeys(),
                                    scan.program().outputCount())
                            .get(program.getPartition()));
        } else {
            stage.addInput(port, rows);
        }
    }

    private Pipeline.Chunk encodeScanOutput(long to) {
        long from = stage.getCursor();
        List<PortBatch> batches = stage.takeInput(to);
        scanOutput = IntStream.range(0, scans.size())
                .mapToObj(port -> {
                    Batch rows = Batch.concatenate(batches.stream()
                            .filter(batch -> batch.port() == port)
                            .map(PortBatch::rows)
                            .toList());
                    return EncodedBucket.encode(
                            new Bucket(from, to, rows, Label.STABLE),
                            program.getScans().get(port).program());
                })
                .toList();
        return new Pipeline.Chunk(to, Batch.EMPTY);
    }

    /** Creates all pipelines, so that the event loop can {@link #cancel} them while a worker runs them. */
    void createPipelines() {
        stage.getPipeline();
        scans.forEach(BufferedPipeline::getPipeline);
    }

    /** See {@link Pipeline#cancel}. */
    void cancel() {
        stage.getPipeline().cancel();
        scans.forEach(scan -> scan.getPipeline().cancel());
    }
}
