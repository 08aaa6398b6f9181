package org.australis.simulation.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.LocalQuery;
import org.australis.sql.QueryPlanner;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.syntax.SqlText;

/** Computes results without a cluster: one thread, one batch per table, and the default plan. */
public final class Reference {
    private static final Map<QueryTemplate, QueryPlan> PLANS = new ConcurrentHashMap<>();

    /** Selects input by site and tick. */
    public interface InputFilter {
        boolean includes(int site, int tick);
    }

    private record Segment(String table, int site, int tick, Batch rows) {}

    private record ResultKey(QueryTemplate template, long start) {}

    private final Map<ResultKey, List<Row>> completeResults = new HashMap<>();
    private final List<Segment> segments = new ArrayList<>();

    public void addInput(String table, int site, int tick, Batch rows) {
        if (!rows.isEmpty()) {
            completeResults.clear();
            segments.add(new Segment(table, site, tick, rows));
        }
    }

    /** Returns the result over the selected input, in canonical order. */
    public List<Row> computeResult(QueryTemplate template, InputFilter filter) {
        return computeResult(template, Timestamps.BEGINNING, filter);
    }

    /** Returns the result over all input so far. */
    public List<Row> computeCompleteResult(QueryTemplate template, long start) {
        return completeResults.computeIfAbsent(
                new ResultKey(template, start), _ -> List.copyOf(computeResult(template, start, (_, _) -> true)));
    }

    /** Returns the result of a query with a start. */
    public List<Row> computeResult(QueryTemplate template, long start, InputFilter filter) {
        QueryPlan plan = PLANS.computeIfAbsent(
                template,
                key -> QueryPlanner.plan(SqlText.of(key.getSelect()), InputData.CATALOG, PlannerOptions.DEFAULT));
        Map<String, Batch> referenceTables = Map.of(InputData.LABELS, InputData.createLabels());
        LocalQuery query = new LocalQuery(plan, new PipelineOptions(start, referenceTables, Long.MAX_VALUE));
        for (String table : InputData.listTables(0)) {
            query.accept(
                    table,
                    Batch.concatenate(segments.stream()
                            .filter(segment ->
                                    segment.table().equals(table) && filter.includes(segment.site(), segment.tick()))
                            .map(Segment::rows)
                            .toList()));
        }
        return Row.listRows(query.advance(Timestamps.END), plan.schema());
    }
}
