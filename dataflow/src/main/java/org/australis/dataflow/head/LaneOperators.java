package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.engine.Pipeline;
import org.australis.engine.PortBatch;
import org.jspecify.annotations.Nullable;

/**
 * The state of one lane: a pipeline for each scan, and the stage's pipeline that reads them. Each has its own cursor, because
 * each can end a chunk early, and a scan warms up before the stage's cursor. One thread at a time may use the instances of one
 * {@link HeadProgram}.
 */
final class LaneOperators {
    /** A pipeline with the input that it has not consumed. */
    private static final class Node {
        /** Null until an empty pipeline is needed. */
        private @Nullable Pipeline pipeline;

        private FragmentProgram program;
        private long cursor;
        private List<PortBatch> input = new ArrayList<>();

        Node(FragmentProgram program, @Nullable Pipeline pipeline, long cursor) {
            this.program = program;
            this.pipeline = pipeline;
            this.cursor = cursor;
        }

        Pipeline getPipeline() {
            if (pipeline == null) {
                pipeline = program.factory().create();
            }
            return pipeline;
        }

        long measurePipeline(ToLongFunction<Pipeline> measure) {
            return pipeline == null ? 0 : measure.applyAsLong(pipeline);
        }

        Node createFork() {
            return new Node(program, pipeline == null ? null : pipeline.fork(), cursor);
        }

        void addInput(int port, Batch rows) {
            if (!rows.isEmpty()) {
                input.add(new PortBatch(port, rows));
            }
        }

        /** {@code hasLaterInput} is whether the input may have rows from {@code limit} on. */
        Pipeline.@Nullable Chunk runChunk(long limit, boolean hasLaterInput, boolean allowsLargeOutput) {
            Pipeline.Chunk chunk = getPipeline()
                    .runStep(hasLaterInput ? sliceInput(cursor, limit) : input, cursor, limit, allowsLargeOutput);
            if (chunk != null) {
                cursor = chunk.boundary();
                input = hasLaterInput || cursor < limit ? sliceInput(cursor, Timestamps.END) : new ArrayList<>();
            }
            return chunk;
        }

        private List<PortBatch> sliceInput(long from, long to) {
            return input.stream()
                    .map(batch -> new PortBatch(batch.port(), batch.rows().slice(from, to)))
                    .filter(batch -> !batch.rows().isEmpty())
                    .collect(Collectors.toCollection(ArrayList::new));
        }

        void moveToProgram(FragmentProgram newProgram) {
            program = newProgram;
            if (pipeline != null) {
                WireWriter state = WireWriter.createChunked(0);
                pipeline.writeCheckpoint(state);
                // The old state is freed before the new one is built.
                pipeline = null;
                pipeline = program.factory().restore(new WireReader(state.toChunks()));
            }
        }
    }

    private final Node stage;
    private final List<Node> scans;
    private HeadProgram program;

    /**
     * Continues {@code stagePipeline}, or an empty one, at {@code stageCursor}. The scans warm up from empty state, but not from
     * before {@code minStart}.
     */
    LaneOperators(HeadProgram program, @Nullable Pipeline stagePipeline, long stageCursor, long minStart) {
        this(
                program,
                new Node(program.getStage(), stagePipeline, stageCursor),
                IntStream.range(0, program.getScans().size())
                        .mapToObj(port -> new Node(
                                program.getScans().get(port),
                                null,
                                Math.max(minStart, program.findScanStart(port, stageCursor))))
                        .toList());
    }

    private LaneOperators(HeadProgram program, Node stage, List<Node> scans) {
        this.program = program;
        this.stage = stage;
        this.scans = scans;
    }

    /** Returns empty operators that warm up for output from {@code outputFrom} on, but not from before {@code minStart}. */
    static LaneOperators createEmpty(HeadProgram program, long outputFrom, long minStart) {
        return new LaneOperators(
                program, null, Math.max(minStart, program.getStage().findWarmUpStart(outputFrom)), minStart);
    }

    /** Requires that all accepted rows have been consumed. */
    LaneOperators createFork() {
        return new LaneOperators(
                program,
                stage.createFork(),
                scans.stream().map(Node::createFork).toList());
    }

    /** Copies the state into a program of its own. The operators are unusable if that throws. */
    void separateProgram() {
        program = program.recompile();
        stage.moveToProgram(program.getStage());
        for (int port = 0; port < scans.size(); port++) {
            scans.get(port).moveToProgram(program.getScans().get(port));
        }
    }

    HeadProgram getProgram() {
        return program;
    }

    Pipeline getStagePipeline() {
        return stage.getPipeline();
    }

    long getStageCursor() {
        return stage.cursor;
    }

    /** Returns the time from which the scan of {@code port} needs rows. */
    long getScanCursor(int port) {
        return scans.get(port).cursor;
    }

    List<Long> listScanCursors() {
        return scans.stream().map(scan -> scan.cursor).toList();
    }

    /** Returns the earliest cursor. */
    long findInputStart() {
        return scans.stream().mapToLong(scan -> scan.cursor).reduce(stage.cursor, Math::min);
    }

    long measureStage(ToLongFunction<Pipeline> measure) {
        return stage.measurePipeline(measure);
    }

    long measureScans(ToLongFunction<Pipeline> measure) {
        long total = 0;
        for (Node scan : scans) {
            total += scan.measurePipeline(measure);
        }
        return total;
    }

    /** Adds table rows from {@link #getScanCursor} until the limit of the next calls of {@link #computeChunk}. */
    void acceptRows(int port, List<Batch> batches) {
        batches.forEach(rows -> scans.get(port).addInput(0, rows));
    }

    /** Like {@link Pipeline#runStep}, for the scans and then the stage. The caller repeats it until a chunk ends at {@code limit}. */
    Pipeline.@Nullable Chunk computeChunk(long limit, boolean allowsLargeOutput) {
        long stageLimit = limit;
        for (int port = 0; port < scans.size(); port++) {
            Node scan = scans.get(port);
            while (scan.cursor < limit && scan.cursor <= stage.cursor) {
                boolean isWarmingUp = scan.cursor < stage.cursor;
                Pipeline.Chunk chunk = scan.runChunk(limit, false, allowsLargeOutput);
                if (chunk == null) {
                    return null;
                }
                stage.addInput(port, isWarmingUp ? chunk.rows().slice(stage.cursor, limit) : chunk.rows());
            }
            stageLimit = Math.min(stageLimit, scan.cursor);
        }
        return stageLimit <= stage.cursor
                ? new Pipeline.Chunk(limit, Batch.EMPTY)
                : stage.runChunk(stageLimit, stageLimit < limit, allowsLargeOutput);
    }

    /** Creates all pipelines, so that the event loop can {@link #cancel} them while a worker runs them. */
    void createPipelines() {
        stage.getPipeline();
        scans.forEach(Node::getPipeline);
    }

    /** See {@link Pipeline#cancel}. */
    void cancel() {
        stage.getPipeline().cancel();
        scans.forEach(scan -> scan.getPipeline().cancel());
    }
}
