package org.australis.lab.operator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.selection.Selection;
import org.australis.core.time.Timestamps;
import org.australis.engine.PipelineOptions;
import org.australis.engine.ScanSelections;
import org.australis.engine.plan.QueryPlan;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.traffic.TrafficSchemas;
import org.australis.lab.skywatch.workload.QueryFamily;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.sql.QueryPlanner;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;

/**
 * Prints the CPU time, allocation and state of the Sky Watch queries by family, for one replica of each in one thread; see
 * {@link QueryRun}. Each family reads the union of its selections, as if it had a node of its own. The phases are 60 s of
 * ordinary traffic with two storms, and then 10 s with the hot key. The first pass includes the warm-up.
 *
 * <p>The optional arguments are a regular expression that selects queries by name, the number of passes, and the
 * milliseconds of traffic in a step, which are a multiple of 50 and divide 10,000. A fourth makes the run a replay. It is the
 * milliseconds in a step of a stage that reads the results of jobs, which are a multiple of the third and divide 10,000.
 */
public final class QueryBenchmark {
    private static final int HOT_KEY_START_TICK = 60 * SkyWatchTraffic.TICKS_PER_SECOND;
    private static final int END_TICK = 70 * SkyWatchTraffic.TICKS_PER_SECOND;

    private final SkyWatchTraffic traffic = new SkyWatchTraffic(
            1,
            400_000,
            SkyWatchTraffic.FULL_SITE_COUNT,
            SkyWatchTraffic.DEFAULT_START_TIME,
            new SkyWatchTraffic.Schedule(0, HOT_KEY_START_TICK, END_TICK));
    private final List<FamilyRun> families = new ArrayList<>();
    private final int stepTickCount;

    /** {@code selection} has the detections that any of {@code runs} needs. */
    private record FamilyRun(String name, Selection selection, List<QueryRun> runs) {}

    private QueryBenchmark(Map<SkyWatchQuery, QueryPlan> plans, int stepTickCount, long sliceDuration) {
        this.stepTickCount = stepTickCount;
        PipelineOptions options = new PipelineOptions(
                Timestamps.BEGINNING,
                Map.of(SkyWatchWorkload.KNOWN_SOURCES_TABLE, traffic.getKnownSources()),
                Long.MAX_VALUE);
        for (QueryFamily family : QueryFamily.values()) {
            List<QueryRun> runs = new ArrayList<>();
            List<Selection> selections = new ArrayList<>();
            plans.forEach((query, plan) -> {
                if (query.family() == family) {
                    runs.add(new QueryRun(query, plan, options, sliceDuration));
                    plan.scans().stream()
                            .filter(scan -> scan.table().equals(SkyWatchWorkload.DETECTIONS_TABLE))
                            .forEach(scan -> selections.add(ScanSelections.deriveSelection(scan)));
                }
            });
            if (!runs.isEmpty()) {
                families.add(new FamilyRun(
                        family.name().toLowerCase(Locale.ROOT), Selection.uniteSelections(selections), runs));
            }
        }
    }

    public static void main(String[] arguments) {
        Pattern namePattern = Pattern.compile(arguments.length > 0 ? arguments[0] : "");
        int passCount = arguments.length > 1 ? Integer.parseInt(arguments[1]) : 3;
        long stepDuration = (arguments.length > 2 ? Long.parseLong(arguments[2]) : 100) * Timestamps.MILLISECOND;
        long sliceDuration = (arguments.length > 3 ? Long.parseLong(arguments[3]) : 0) * Timestamps.MILLISECOND;
        Map<SkyWatchQuery, QueryPlan> plans = new LinkedHashMap<>();
        for (SkyWatchQuery query : SkyWatchWorkload.listQueries(SkyWatchWorkload.FULL_REGION_COUNT, namePattern)) {
            plans.put(query, planQuery(query));
        }
        for (int pass = 1; pass <= passCount; pass++) {
            QueryBenchmark benchmark =
                    new QueryBenchmark(plans, (int) (stepDuration / SkyWatchTraffic.TICK_DURATION), sliceDuration);
            benchmark.runPhase("Pass " + pass, 0, HOT_KEY_START_TICK);
            benchmark.runPhase("Pass " + pass + ", hot key", HOT_KEY_START_TICK, END_TICK);
        }
    }

    private static QueryPlan planQuery(SkyWatchQuery query) {
        List<Statement> statements = StatementParser.parseScript(SkyWatchWorkload.formatSchemaSql(null) + query.sql());
        Statement.CreateQuery statement = (Statement.CreateQuery) statements.getLast();
        return QueryPlanner.plan(
                statement.select(),
                MemoryCatalog.fromStatements(statements),
                statement.options().plannerOptions());
    }

    private void runPhase(String title, int firstTick, int endTick) {
        Map<String, QueryRun.Usage> usages = new LinkedHashMap<>();
        for (int tick = firstTick; tick < endTick; tick += stepTickCount) {
            long from = traffic.getTickStart(tick);
            long to = traffic.getTickStart((long) tick + stepTickCount);
            List<Batch> detections = generateDetectionsByRegion(tick);
            Batch notices = Batch.concatenate(IntStream.range(tick, tick + stepTickCount)
                    .mapToObj(traffic::generateNotices)
                    .toList());
            for (FamilyRun family : families) {
                QueryRun.Usage usage = usages.computeIfAbsent(family.name(), _ -> new QueryRun.Usage());
                List<Batch> input = detections.stream()
                        .map(family.selection()::selectRows)
                        .map(rows -> family.selection().restoreColumns(rows, TrafficSchemas.DETECTIONS))
                        .toList();
                family.runs().forEach(run -> run.runStep(input, notices, from, to, usage));
                usage.maxStateBytes = Math.max(
                        usage.maxStateBytes,
                        family.runs().stream()
                                .mapToLong(QueryRun::estimateStateBytes)
                                .sum());
            }
        }
        double seconds = (double) (endTick - firstTick) / SkyWatchTraffic.TICKS_PER_SECOND;
        System.out.printf(
                Locale.ROOT,
                "%-18s %10s %10s %10s %10s %10s %14s%n",
                title,
                "scan ms/s",
                "stage ms/s",
                "scan MB/s",
                "stage MB/s",
                "state MiB",
                "result rows/s");
        usages.forEach((name, usage) -> printTotals(name, List.of(usage), seconds));
        printTotals("total", usages.values(), seconds);
        System.out.printf(
                Locale.ROOT,
                "digest of the results: %016x%n%n",
                usages.values().stream().mapToLong(usage -> usage.resultDigest).sum());
    }

    private List<Batch> generateDetectionsByRegion(int firstTick) {
        List<Batch> detectionsByRegion = new ArrayList<>();
        for (int regionIndex = 0; regionIndex < SkyWatchWorkload.FULL_REGION_COUNT; regionIndex++) {
            List<Batch> parts = new ArrayList<>();
            for (int tick = firstTick; tick < firstTick + stepTickCount; tick++) {
                for (int site : SkyWatchWorkload.listSites(regionIndex)) {
                    parts.add(traffic.generateDetections(site, tick));
                }
            }
            detectionsByRegion.add(Batch.concatenate(parts));
        }
        return detectionsByRegion;
    }

    private static void printTotals(String name, Collection<QueryRun.Usage> usages, double seconds) {
        ToDoubleFunction<ToLongFunction<QueryRun.Usage>> computeTotal =
                getCount -> (double) usages.stream().mapToLong(getCount).sum();
        System.out.printf(
                Locale.ROOT,
                "%-18s %10.1f %10.1f %10.1f %10.1f %10.1f %14.0f%n",
                name,
                computeTotal.applyAsDouble(usage -> usage.scanNanos) / seconds / Timestamps.MILLISECOND,
                computeTotal.applyAsDouble(usage -> usage.stageNanos) / seconds / Timestamps.MILLISECOND,
                computeTotal.applyAsDouble(usage -> usage.scanAllocatedBytes) / seconds / 1e6,
                computeTotal.applyAsDouble(usage -> usage.stageAllocatedBytes) / seconds / 1e6,
                computeTotal.applyAsDouble(usage -> usage.maxStateBytes) / (1 << 20),
                computeTotal.applyAsDouble(usage -> usage.resultRowCount) / seconds);
    }
}
