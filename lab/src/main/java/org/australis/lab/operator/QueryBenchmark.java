package org.australis.lab.operator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.QueryPlan;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.QueryFamily;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.sql.QueryPlanner;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;

/**
 * Prints the CPU time and the output of the Sky Watch queries by family, for one replica of each in one thread; see
 * {@link QueryRun}. The phases are 20 s of ordinary traffic with one storm, and then 10 s with the hot key. The first pass
 * includes the warm-up.
 *
 * <p>The optional arguments are a regular expression that selects queries by name, the number of passes, and the
 * milliseconds of traffic in a step, which are a multiple of 50 and divide 10,000.
 */
public final class QueryBenchmark {
    private static final int HOT_KEY_START_TICK = 20 * SkyWatchTraffic.TICKS_PER_SECOND;
    private static final int END_TICK = 30 * SkyWatchTraffic.TICKS_PER_SECOND;

    private final SkyWatchTraffic traffic = new SkyWatchTraffic(
            1,
            400_000,
            SkyWatchTraffic.FULL_SITE_COUNT,
            SkyWatchTraffic.DEFAULT_START_TIME,
            new SkyWatchTraffic.Schedule(0, HOT_KEY_START_TICK, END_TICK));
    private final Map<SkyWatchQuery, QueryRun> runs = new LinkedHashMap<>();
    private final int stepTickCount;

    /** The usage of one family in one phase. */
    private record FamilyUsage(QueryRun.Usage scans, QueryRun.Usage stages) {
        FamilyUsage() {
            this(new QueryRun.Usage(), new QueryRun.Usage());
        }
    }

    private QueryBenchmark(Map<SkyWatchQuery, QueryPlan> plans, int stepTickCount) {
        this.stepTickCount = stepTickCount;
        PipelineOptions options = new PipelineOptions(
                Timestamps.BEGINNING,
                Map.of(SkyWatchWorkload.KNOWN_SOURCES_TABLE, traffic.getKnownSources()),
                Long.MAX_VALUE);
        plans.forEach((query, plan) -> runs.put(query, new QueryRun(query, plan, options)));
    }

    public static void main(String[] arguments) {
        Pattern namePattern = Pattern.compile(arguments.length > 0 ? arguments[0] : "");
        int passCount = arguments.length > 1 ? Integer.parseInt(arguments[1]) : 3;
        long stepDuration = (arguments.length > 2 ? Long.parseLong(arguments[2]) : 100) * Timestamps.MILLISECOND;
        Map<SkyWatchQuery, QueryPlan> plans = new LinkedHashMap<>();
        for (SkyWatchQuery query : SkyWatchWorkload.listQueries(SkyWatchWorkload.FULL_REGION_COUNT, namePattern)) {
            plans.put(query, planQuery(query));
        }
        for (int pass = 1; pass <= passCount; pass++) {
            QueryBenchmark benchmark = new QueryBenchmark(plans, (int) (stepDuration / SkyWatchTraffic.TICK_DURATION));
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
        Map<QueryFamily, FamilyUsage> usages = new TreeMap<>();
        Function<SkyWatchQuery, FamilyUsage> getUsage =
                query -> usages.computeIfAbsent(query.family(), _ -> new FamilyUsage());
        for (int tick = firstTick; tick < endTick; tick += stepTickCount) {
            long from = traffic.getTickStart(tick);
            long to = traffic.getTickStart((long) tick + stepTickCount);
            for (int regionIndex :
                    IntStream.range(0, SkyWatchWorkload.FULL_REGION_COUNT).toArray()) {
                Map<String, Batch> rowsByTable = generateRows(regionIndex, tick);
                runs.forEach((query, run) -> run.runScans(
                        regionIndex,
                        rowsByTable,
                        from,
                        to,
                        getUsage.apply(query).scans()));
            }
            runs.forEach((query, run) ->
                    run.runStages(from, to, getUsage.apply(query).stages()));
        }
        double seconds = (double) (endTick - firstTick) / SkyWatchTraffic.TICKS_PER_SECOND;
        System.out.printf(
                Locale.ROOT,
                "%-18s %10s %10s %12s %10s %14s%n",
                title,
                "scan ms/s",
                "stage ms/s",
                "scan rows/s",
                "scan MB/s",
                "result rows/s");
        usages.forEach((family, usage) -> printTotals(family.name().toLowerCase(Locale.ROOT), List.of(usage), seconds));
        printTotals("total", usages.values(), seconds);
        System.out.printf(
                Locale.ROOT,
                "digest of the results: %016x%n%n",
                runs.values().stream().mapToLong(QueryRun::getResultDigest).sum());
    }

    private Map<String, Batch> generateRows(int regionIndex, int firstTick) {
        List<Batch> detections = new ArrayList<>();
        List<Batch> notices = new ArrayList<>();
        for (int tick = firstTick; tick < firstTick + stepTickCount; tick++) {
            for (int site : SkyWatchWorkload.listSites(regionIndex)) {
                detections.add(traffic.generateDetections(site, tick));
            }
            notices.add(traffic.generateNotices(tick));
        }
        return Map.of(
                SkyWatchWorkload.DETECTIONS_TABLE,
                Batch.concatenate(detections),
                SkyWatchWorkload.NOTICES_TABLE,
                Batch.concatenate(notices));
    }

    private static void printTotals(String name, Collection<FamilyUsage> usages, double seconds) {
        ToDoubleFunction<ToLongFunction<FamilyUsage>> computeRate =
                getCount -> (double) usages.stream().mapToLong(getCount).sum() / seconds;
        System.out.printf(
                Locale.ROOT,
                "%-18s %10.1f %10.1f %12.0f %10.2f %14.0f%n",
                name,
                computeRate.applyAsDouble(usage -> usage.scans().cpuNanos) / Timestamps.MILLISECOND,
                computeRate.applyAsDouble(usage -> usage.stages().cpuNanos) / Timestamps.MILLISECOND,
                computeRate.applyAsDouble(usage -> usage.scans().outputRowCount),
                computeRate.applyAsDouble(usage -> usage.scans().outputByteCount) / 1e6,
                computeRate.applyAsDouble(usage -> usage.stages().outputRowCount));
    }
}
