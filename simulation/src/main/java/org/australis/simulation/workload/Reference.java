package org.australis.simulation.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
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

    /** Identifies an input row by its {@code id} column. */
    public record RowId(String table, long id) {}

    private record Segment(String table, int site, int tick, Batch rows) {}

    private record ResultKey(QueryTemplate template, long start) {}

    private final Map<ResultKey, List<Row>> completeResults = new HashMap<>();
    private final List<Segment> segments = new ArrayList<>();
    /** Built when it is first needed. */
    private final Map<RowId, Batch> rowsById = new HashMap<>();

    public static QueryPlan getPlan(QueryTemplate template) {
        return PLANS.computeIfAbsent(template, key -> planQuery(key.getSelect(), key.getPlannerOptions()));
    }

    public void addInput(String table, int site, int tick, Batch rows) {
        if (!rows.isEmpty()) {
            completeResults.clear();
            rowsById.clear();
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
        return computeResultOverBatches(
                template,
                start,
                table -> selectBatches(table, segment -> filter.includes(segment.site(), segment.tick())));
    }

    /** Returns the result over the input whose table and site satisfy {@code filter}. */
    public List<Row> computeResultOverSites(QueryTemplate template, long start, BiPredicate<String, Integer> filter) {
        return computeResultOverBatches(
                template, start, table -> selectBatches(table, segment -> filter.test(table, segment.site())));
    }

    /** Returns some spans of a stream. */
    public interface SpanFinder {
        List<Span> findSpans(String table, int site, int stream);
    }

    /** Returns the result without the rows in the spans that {@code absentSpans} returns for their table, site and stream. */
    public List<Row> computeResultWithoutSpans(QueryTemplate template, long start, SpanFinder absentSpans) {
        return computeResultOverBatches(
                template,
                start,
                table -> segments.stream()
                        .filter(segment -> segment.table().equals(table))
                        .map(segment -> removeSpans(
                                segment.rows(), stream -> absentSpans.findSpans(table, segment.site(), stream)))
                        .toList());
    }

    /** Returns the result of any query over all input. */
    public List<Row> computeResultOfSql(String select) {
        return runPlan(
                planQuery(select, PlannerOptions.DEFAULT),
                Timestamps.BEGINNING,
                table -> selectBatches(table, _ -> true));
    }

    public List<Row> listInputRows(String table) {
        return Row.listRows(
                Batch.concatenate(selectBatches(table, _ -> true)),
                Objects.requireNonNull(InputData.CATALOG.findTable(table)).schema());
    }

    /** Returns the result over only the input rows with {@code ids}. Unknown and repeated ids are ignored. */
    public List<Row> computeResultOverRows(QueryTemplate template, List<RowId> ids) {
        if (rowsById.isEmpty()) {
            segments.forEach(this::indexRows);
        }
        return computeResultOverBatches(
                template,
                Timestamps.BEGINNING,
                table -> ids.stream()
                        .distinct()
                        .filter(id -> id.table().equals(table))
                        .flatMap(id -> Stream.ofNullable(rowsById.get(id)))
                        .toList());
    }

    private void indexRows(Segment segment) {
        int column = Objects.requireNonNull(InputData.CATALOG.findTable(segment.table()))
                .schema()
                .indexOf("id");
        for (int row = 0; row < segment.rows().rowCount(); row++) {
            rowsById.put(
                    new RowId(segment.table(), segment.rows().getLongs(column)[row]),
                    segment.rows().gather(new int[] {row}, 1));
        }
    }

    private List<Batch> selectBatches(String table, Predicate<Segment> filter) {
        return segments.stream()
                .filter(segment -> segment.table().equals(table) && filter.test(segment))
                .map(Segment::rows)
                .toList();
    }

    private static List<Row> computeResultOverBatches(
            QueryTemplate template, long start, Function<String, List<Batch>> batchesByTable) {
        return runPlan(getPlan(template), start, batchesByTable);
    }

    private static QueryPlan planQuery(String select, PlannerOptions options) {
        return QueryPlanner.plan(SqlText.of(select), InputData.CATALOG, options);
    }

    private static Batch removeSpans(Batch rows, IntFunction<List<Span>> spansByStream) {
        int[] kept = IntStream.range(0, rows.rowCount())
                .filter(row -> spansByStream.apply(rows.getInts(InputData.STREAM_COLUMN)[row]).stream()
                        .noneMatch(span -> span.from() <= rows.times()[row] && rows.times()[row] < span.to()))
                .toArray();
        return kept.length == rows.rowCount() ? rows : rows.gather(kept, kept.length);
    }

    private static List<Row> runPlan(QueryPlan plan, long start, Function<String, List<Batch>> batchesByTable) {
        Map<String, Batch> referenceTables = Map.of(InputData.LABELS, InputData.createLabels());
        LocalQuery query =
                LocalQuery.createReference(plan, new PipelineOptions(start, referenceTables, Long.MAX_VALUE));
        for (String table : InputData.listTables(0)) {
            query.accept(table, Batch.concatenate(batchesByTable.apply(table)));
        }
        return Row.listRows(query.advance(Timestamps.END), plan.schema());
    }
}
