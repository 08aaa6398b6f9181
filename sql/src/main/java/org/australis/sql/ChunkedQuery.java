package org.australis.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.batch.RowOrder;
import org.australis.core.time.Timestamps;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineOptions;
import org.australis.engine.PortBatch;
import org.australis.engine.plan.QueryPlan;

/**
 * Drives the pipelines of a {@link LocalQuery} by {@link Pipeline#runStep}, as a node does. Its state then does not depend on the span of
 * event time between two boundaries of the caller.
 */
public final class ChunkedQuery {
    private final QueryPlan plan;
    private final LocalQuery query;
    private final Step root;

    public ChunkedQuery(QueryPlan plan, PipelineOptions options) {
        this.plan = plan;
        query = new LocalQuery(plan, options);
        root = new Step(new QueryPlan.StageInput(false, plan.stages().size() - 1));
    }

    /**
     * Passes the result up to {@code boundary} to {@code output}, in canonical order.
     *
     * @param rowsByTable all input from the previous boundary up to this one
     */
    public void runToBoundary(Map<String, Batch> rowsByTable, long boundary, Consumer<Batch> output) {
        runUnordered(rowsByTable, boundary, rows -> output.accept(RowOrder.sort(rows)));
    }

    /** Like {@link #runToBoundary}, with the rows of each batch in any order. The batches follow each other in result time. */
    public void runUnordered(Map<String, Batch> rowsByTable, long boundary, Consumer<Batch> output) {
        root.addTableRows(rowsByTable);
        while (root.frontier < boundary) {
            output.accept(query.selectOutput(root.runChunk(boundary)));
        }
    }

    /** See {@link Pipeline#cancel}. */
    public void cancel() {
        query.streamPipelines().forEach(Pipeline::cancel);
    }

    public long estimateStateBytes() {
        return query.streamPipelines().mapToLong(Pipeline::estimateStateBytes).sum();
    }

    /** Returns the size of the rows that wait between the pipelines. */
    public long estimateBufferedBytes() {
        return root.estimateBufferedBytes();
    }

    /** Returns how many expression evaluations failed and yielded NULL. */
    public long getErrorCount() {
        return query.getErrorCount();
    }

    /** A scan, or all partitions of a stage. */
    private final class Step {
        private final QueryPlan.StageInput id;
        private final QueryPlan.Step definition;
        private final List<Partition> partitions;
        private final List<Step> producers;

        /** The end of the output that {@link #runChunk} has returned. */
        private long frontier = Timestamps.BEGINNING;

        Step(QueryPlan.StageInput id) {
            this.id = id;
            definition =
                    id.scan() ? plan.scans().get(id.index()) : plan.stages().get(id.index());
            partitions = query.listPipelines(id).stream().map(Partition::new).toList();
            producers = definition instanceof QueryPlan.Stage stage
                    ? stage.inputs().stream().map(Step::new).toList()
                    : List.of();
        }

        void addTableRows(Map<String, Batch> rowsByTable) {
            producers.forEach(producer -> producer.addTableRows(rowsByTable));
            if (definition instanceof QueryPlan.Scan scan) {
                Batch rows = query.selectScanInput(id.index(), rowsByTable.getOrDefault(scan.table(), Batch.EMPTY));
                partitions.getFirst().addInput(0, rows);
            }
        }

        long estimateBufferedBytes() {
            return producers.stream().mapToLong(Step::estimateBufferedBytes).sum()
                    + partitions.stream()
                            .mapToLong(partition ->
                                    PortBatch.estimateTotalBytes(partition.input) + partition.output.estimateBytes())
                            .sum();
        }

        /** Advances {@link #frontier}, at most to {@code limit}, and returns the output of that span. */
        Batch runChunk(long limit) {
            long inputEnd = limit;
            for (int port = 0; port < producers.size(); port++) {
                Step producer = producers.get(port);
                if (producer.frontier == frontier) {
                    List<Batch> parts = RowHash.partition(
                            producer.runChunk(limit), producer.definition.outputKeys(), partitions.size());
                    for (int index = 0; index < parts.size(); index++) {
                        partitions.get(index).addInput(port, parts.get(index));
                    }
                }
                inputEnd = Math.min(inputEnd, producer.frontier);
            }
            long outputEnd = inputEnd;
            for (Partition partition : partitions) {
                if (partition.frontier == frontier) {
                    partition.runStep(inputEnd);
                }
                outputEnd = Math.min(outputEnd, partition.frontier);
            }
            frontier = outputEnd;
            return Batch.concatenate(partitions.stream()
                    .map(partition -> partition.takeOutput(frontier))
                    .toList());
        }
    }

    private static final class Partition {
        private final Pipeline pipeline;
        private final List<PortBatch> input = new ArrayList<>();
        private Batch output = Batch.EMPTY;
        private long frontier = Timestamps.BEGINNING;

        /** The duration of the last divided step, doubled for each whole one since. A divided step discards its work on the rest. */
        private long stepDuration = Timestamps.END;

        Partition(Pipeline pipeline) {
            this.pipeline = pipeline;
        }

        void addInput(int port, Batch rows) {
            if (!rows.isEmpty()) {
                input.add(new PortBatch(port, rows));
            }
        }

        /** Requires that all earlier output has been taken. */
        void runStep(long inputEnd) {
            long limit = stepDuration == Timestamps.END
                    ? inputEnd
                    : Math.min(inputEnd, Timestamps.add(frontier, stepDuration));
            Pipeline.Chunk chunk = Objects.requireNonNull(pipeline.runStep(sliceInput(limit), frontier, limit, true));
            stepDuration = chunk.boundary() < limit && frontier != Timestamps.BEGINNING
                    ? Timestamps.subtract(chunk.boundary(), frontier)
                    : Timestamps.add(stepDuration, stepDuration);
            frontier = chunk.boundary();
            output = chunk.rows();
            List<PortBatch> remainingInput = sliceInput(Timestamps.END);
            input.clear();
            input.addAll(remainingInput);
        }

        Batch takeOutput(long boundary) {
            Batch rows = output.slice(Timestamps.BEGINNING, boundary);
            output = output.slice(boundary, Timestamps.END);
            return rows;
        }

        private List<PortBatch> sliceInput(long limit) {
            return input.stream()
                    .map(batch -> new PortBatch(batch.port(), batch.rows().slice(frontier, limit)))
                    .filter(batch -> !batch.rows().isEmpty())
                    .toList();
        }
    }
}
