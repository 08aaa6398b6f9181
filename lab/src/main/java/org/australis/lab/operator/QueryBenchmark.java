package org.australis.lab.operator;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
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
 * Prints the CPU time of the planned Sky Watch queries by family, with one replica in one thread and no I/O. The first
 * pass includes the warm-up. The optional argument is a regular expression that selects queries by name.
 */
public final class QueryBenchmark {
    private static final int SECONDS = 30;
    private static final int PASS_COUNT = 3;

    private final SkyWatchTraffic traffic =
            new SkyWatchTraffic(1, 400_000, SkyWatchTraffic.FULL_SITE_COUNT, SkyWatchTraffic.DEFAULT_START_TIME);

    /** One query of one pass, and what it has used. */
    private static final class Run {
        private final SkyWatchQuery query;
        private final LocalQuery execution;
        private long cpuNanos;
        private long outputRowCount;

        Run(SkyWatchQuery query, LocalQuery execution) {
            this.query = query;
            this.execution = execution;
        }
    }

    private QueryBenchmark() {}

    public static void main(String[] arguments) {
        Pattern namePattern = Pattern.compile(arguments.length > 0 ? arguments[0] : "");
        Map<SkyWatchQuery, QueryPlan> plans = new LinkedHashMap<>();
        for (SkyWatchQuery query : SkyWatchWorkload.listQueries(SkyWatchWorkload.FULL_REGION_COUNT, namePattern)) {
            plans.put(query, planQuery(query));
        }
        QueryBenchmark benchmark = new QueryBenchmark();
        for (int pass = 1; pass <= PASS_COUNT; pass++) {
            System.out.println("Pass " + pass);
            printFamilies(benchmark.runPass(plans));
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

    private List<Run> runPass(Map<SkyWatchQuery, QueryPlan> plans) {
        PipelineOptions options = new PipelineOptions(
                Timestamps.BEGINNING,
                Map.of(SkyWatchWorkload.KNOWN_SOURCES_TABLE, traffic.getKnownSources()),
                Long.MAX_VALUE);
        List<Run> runs = new ArrayList<>();
        plans.forEach((query, plan) -> runs.add(new Run(query, new LocalQuery(plan, options))));
        for (int tick = 0; tick < SECONDS * SkyWatchTraffic.TICKS_PER_SECOND; tick++) {
            List<Batch> regions = generateRegions(tick);
            Batch notices = traffic.generateNotices(tick);
            for (Run run : runs) {
                long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                for (int regionIndex : run.query.regionIndexes()) {
                    run.execution.accept(SkyWatchWorkload.DETECTIONS_TABLE, regions.get(regionIndex));
                }
                run.execution.accept(SkyWatchWorkload.NOTICES_TABLE, notices);
                run.outputRowCount +=
                        run.execution.advance(traffic.getTickStart(tick + 1L)).rowCount();
                run.cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
            }
        }
        // Closing the input emits the open windows, so that the row counts equal those of a batch query.
        for (Run run : runs) {
            run.outputRowCount += run.execution.advance(Timestamps.END).rowCount();
        }
        return runs;
    }

    private List<Batch> generateRegions(int tick) {
        return IntStream.range(0, SkyWatchWorkload.FULL_REGION_COUNT)
                .mapToObj(regionIndex -> Batch.concatenate(SkyWatchWorkload.listSites(regionIndex).stream()
                        .map(site -> traffic.generateDetections(site, tick))
                        .toList()))
                .toList();
    }

    private static void printFamilies(List<Run> runs) {
        runs.stream()
                .collect(Collectors.groupingBy(run -> run.query.family(), TreeMap::new, Collectors.toList()))
                .forEach((family, members) -> printTotals(family.name().toLowerCase(Locale.ROOT), members));
        printTotals("total", runs);
    }

    private static void printTotals(String name, List<Run> runs) {
        System.out.printf(
                Locale.ROOT,
                "%-18s %3d queries, %7.1f ms of CPU per second, %5d rows/s out%n",
                name,
                runs.size(),
                runs.stream().mapToDouble(run -> (double) run.cpuNanos).sum() / SECONDS / Timestamps.MILLISECOND,
                runs.stream().mapToLong(run -> run.outputRowCount).sum() / SECONDS);
    }
}
