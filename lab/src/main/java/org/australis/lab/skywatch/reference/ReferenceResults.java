package org.australis.lab.skywatch.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.schema.Schema;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.QueryPlan;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.sql.LocalQuery;
import org.australis.sql.QueryPlanner;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;

/**
 * The results of queries over views of the input, computed by {@link LocalQuery} on all cores. The input is generated
 * once, a second at a time, so memory does not grow with its length.
 */
public final class ReferenceResults {
    private static final int TICKS_PER_STEP = SkyWatchTraffic.TICKS_PER_SECOND;

    private record Key(String queryName, InputView view) {}

    /** The rows of one table from one region in one tick. */
    private record Segment(String table, int regionIndex, long tickStart, Batch rows) {}

    /** One query over one view. */
    private record Execution(
            SkyWatchQuery query, InputView view, long end, Schema schema, LocalQuery engine, List<Batch> output) {
        void processStep(List<Segment> segments, long boundary) {
            for (Segment segment : segments) {
                if (view.containsTick(segment.regionIndex(), segment.tickStart())) {
                    engine.accept(segment.table(), segment.rows());
                }
            }
            output.add(engine.advance(boundary).slice(Timestamps.BEGINNING, end));
        }
    }

    private final Map<Key, QueryResult> results = new HashMap<>();

    private ReferenceResults() {}

    /** Computes each query's result over the complete input. */
    public static ReferenceResults computeComplete(SkyWatchInput input, List<SkyWatchQuery> queries) {
        Map<SkyWatchQuery, Set<InputView>> viewsByQuery = new LinkedHashMap<>();
        queries.forEach(query -> viewsByQuery.put(query, Set.of(InputView.COMPLETE)));
        return computeViews(input, viewsByQuery);
    }

    public static ReferenceResults computeViews(SkyWatchInput input, Map<SkyWatchQuery, Set<InputView>> viewsByQuery) {
        return computeSpans(input, viewsByQuery, _ -> new Span(Timestamps.BEGINNING, Timestamps.END));
    }

    /** Computes the result over the complete input that each query has if it starts and ends with its span. */
    public static ReferenceResults computeLives(SkyWatchInput input, Map<SkyWatchQuery, Span> spansByQuery) {
        Map<SkyWatchQuery, Set<InputView>> viewsByQuery = new LinkedHashMap<>();
        spansByQuery.keySet().forEach(query -> viewsByQuery.put(query, Set.of(InputView.COMPLETE)));
        return computeSpans(input, viewsByQuery, query -> Objects.requireNonNull(spansByQuery.get(query)));
    }

    private static ReferenceResults computeSpans(
            SkyWatchInput input,
            Map<SkyWatchQuery, Set<InputView>> viewsByQuery,
            Function<SkyWatchQuery, Span> spanFinder) {
        List<Execution> executions = ParallelTasks.mapInParallel(
                        List.copyOf(viewsByQuery.entrySet()),
                        entry -> createExecutions(
                                input, entry.getKey(), entry.getValue(), spanFinder.apply(entry.getKey())))
                .stream()
                .flatMap(List::stream)
                .toList();
        for (long firstTick = 0; firstTick < input.tickCount() && !executions.isEmpty(); firstTick += TICKS_PER_STEP) {
            long endTick = Math.min(input.tickCount(), firstTick + TICKS_PER_STEP);
            List<Segment> segments = LongStream.range(firstTick, endTick)
                    .parallel()
                    .boxed()
                    .flatMap(tick -> generateSegments(input, tick).stream())
                    .toList();
            long boundary = input.traffic().getTickStart(endTick);
            ParallelTasks.runInParallel(
                    listUnfinished(executions, input.traffic().getTickStart(firstTick)),
                    execution -> execution.processStep(segments, boundary));
        }
        ParallelTasks.runInParallel(
                listUnfinished(executions, input.getEndTime()),
                execution -> execution.processStep(List.of(), Timestamps.END));
        ReferenceResults references = new ReferenceResults();
        for (Execution execution : executions) {
            references.results.put(
                    new Key(execution.query().name(), execution.view()),
                    new QueryResult(execution.schema(), Batch.concatenate(execution.output())));
        }
        return references;
    }

    private static List<Execution> listUnfinished(List<Execution> executions, long time) {
        return executions.stream().filter(execution -> execution.end() > time).toList();
    }

    private static List<Execution> createExecutions(
            SkyWatchInput input, SkyWatchQuery query, Set<InputView> views, Span span) {
        List<Statement> statements = StatementParser.parseScript(SkyWatchWorkload.formatSchemaSql(null) + query.sql());
        Statement.CreateQuery creation = (Statement.CreateQuery) statements.getLast();
        QueryPlan plan = QueryPlanner.plan(
                creation.select(),
                MemoryCatalog.fromStatements(statements),
                creation.options().plannerOptions());
        PipelineOptions options = new PipelineOptions(
                span.from(),
                Map.of(SkyWatchWorkload.KNOWN_SOURCES_TABLE, input.traffic().getKnownSources()),
                Long.MAX_VALUE);
        return views.stream()
                .map(view -> new Execution(
                        query,
                        view,
                        span.to(),
                        plan.schema(),
                        LocalQuery.createReference(plan, options),
                        new ArrayList<>()))
                .toList();
    }

    private static List<Segment> generateSegments(SkyWatchInput input, long tick) {
        long tickStart = input.traffic().getTickStart(tick);
        List<Segment> segments = new ArrayList<>();
        for (int region = 0; region < input.countRegions(); region++) {
            segments.add(new Segment(
                    SkyWatchWorkload.DETECTIONS_TABLE,
                    region,
                    tickStart,
                    input.generateRegionDetections(region, tick)));
        }
        segments.add(new Segment(
                SkyWatchWorkload.NOTICES_TABLE,
                SkyWatchWorkload.NOTICE_REGION_INDEX,
                tickStart,
                input.traffic().generateNotices(tick)));
        return segments;
    }

    /** The view must be one of those that were computed. */
    public QueryResult getResult(SkyWatchQuery query, InputView view) {
        return Objects.requireNonNull(results.get(new Key(query.name(), view)));
    }

    /** Returns a digest of each query's result over the complete input. */
    public Map<String, Long> computeDigests() {
        return results.entrySet().stream()
                .filter(entry -> entry.getKey().view().equals(InputView.COMPLETE))
                .collect(Collectors.toMap(
                        entry -> entry.getKey().queryName(),
                        entry -> RowHash.computeDigest(entry.getValue().rows())));
    }
}
