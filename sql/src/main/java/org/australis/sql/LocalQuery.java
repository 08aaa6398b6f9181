package org.australis.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.batch.RowOrder;
import org.australis.core.time.Timestamps;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.QueryPlan;

/**
 * Runs every scan and stage of a plan in the calling thread. Its output equals the stable output of a cluster over the
 * same input. Partitioned stages run as separate pipelines, as they do in a cluster.
 */
public final class LocalQuery {
    private final QueryPlan plan;
    private final long start;
    private final long[] scanStarts;
    private final List<Pipeline> scans = new ArrayList<>();
    private final List<List<Pipeline>> partitionsByStage = new ArrayList<>();

    public LocalQuery(QueryPlan plan, PipelineOptions options) {
        this(plan, options, index -> PipelineCompiler.compileScan(plan, index, options));
    }

    /** Creates a query whose scans neither skip nor share work, as an independent check of those that do. */
    public static LocalQuery createReference(QueryPlan plan, PipelineOptions options) {
        return new LocalQuery(
                plan,
                options,
                index -> PipelineCompiler.compile(plan.scans().get(index).root(), options));
    }

    private LocalQuery(QueryPlan plan, PipelineOptions options, IntFunction<PipelineFactory> scanCompiler) {
        this.plan = plan;
        start = options.queryStart();
        scanStarts = IntStream.range(0, plan.scans().size())
                .mapToLong(scan -> plan.computeInputStart(new QueryPlan.StageInput(true, scan), options.queryStart()))
                .toArray();
        for (int index = 0; index < plan.scans().size(); index++) {
            scans.add(scanCompiler.apply(index).create());
        }
        for (QueryPlan.Stage stage : plan.stages()) {
            PipelineFactory factory = PipelineCompiler.compile(stage.root(), options);
            partitionsByStage.add(Stream.generate(factory::create)
                    .limit(stage.partitionCount())
                    .toList());
        }
    }

    /**
     * Adds whole rows of a table, in any order. Their times must be at or after the last boundary and before the next
     * one. Rows before {@link QueryPlan#computeInputStart}, and rows of a table that the query does not read, are ignored.
     */
    public void accept(String table, Batch batch) {

        for (int index = 0; index < scans.size(); index++) {
            if (plan.scans().get(index).table().equals(table)) {
                scans.get(index).accept(0, selectScanInput(index, batch));
            }
        }
    }

    /**
     * Declares that all rows before {@code boundary}, of every table, have been accepted. Returns the result rows from the
     * previous boundary up to this one, in canonical order. {@code Timestamps.END} completes the query.
     */
    public Batch advance(long boundary) {
        return RowOrder.sort(advanceUnordered(boundary));
    }

    /** Like {@link #advance}, with the rows in any order, as the last stage of a cluster emits them. */
    public Batch advanceUnordered(long boundary) {
        return selectOutput(advanceStage(plan.stages().size() - 1, boundary));
    }

    List<Pipeline> listPipelines(QueryPlan.StageInput step) {
        return step.scan() ? List.of(scans.get(step.index())) : partitionsByStage.get(step.index());
    }

    Batch selectScanInput(int scanIndex, Batch rows) {
        long from = scanStarts[scanIndex];
        return from == Timestamps.BEGINNING ? rows : rows.slice(from, Timestamps.END);
    }

    Batch selectOutput(Batch rows) {
        return start == Timestamps.BEGINNING ? rows : rows.slice(start, Timestamps.END);
    }

    /** Returns how many expression evaluations failed and yielded NULL. */
    public long getErrorCount() {
        return streamPipelines().mapToLong(Pipeline::getErrorCount).sum();
    }

    Stream<Pipeline> streamPipelines() {
        return Stream.concat(scans.stream(), partitionsByStage.stream().flatMap(List::stream));
    }

    private Batch advanceStage(int stageIndex, long boundary) {
        List<Pipeline> partitions = partitionsByStage.get(stageIndex);
        List<QueryPlan.StageInput> inputs = plan.stages().get(stageIndex).inputs();
        for (int port = 0; port < inputs.size(); port++) {
            int index = inputs.get(port).index();
            boolean isScan = inputs.get(port).scan();
            Batch rows = isScan ? scans.get(index).advance(boundary) : advanceStage(index, boundary);
            QueryPlan.Step producer =
                    isScan ? plan.scans().get(index) : plan.stages().get(index);
            routeRows(rows, producer.outputKeys(), partitions, port);
        }
        List<Batch> outputs = new ArrayList<>();
        for (Pipeline partition : partitions) {
            outputs.add(partition.advance(boundary));
        }
        return Batch.concatenate(outputs);
    }

    private static void routeRows(Batch rows, List<Integer> keys, List<Pipeline> partitions, int port) {
        List<Batch> parts = RowHash.partition(rows, keys, partitions.size());
        for (int index = 0; index < parts.size(); index++) {
            if (!parts.get(index).isEmpty()) {
                partitions.get(index).accept(port, parts.get(index));
            }
        }
    }
}
