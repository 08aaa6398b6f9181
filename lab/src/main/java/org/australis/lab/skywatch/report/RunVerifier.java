package org.australis.lab.skywatch.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.check.ProtocolChecker;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.check.Violation;
import org.australis.lab.skywatch.reference.InputView;
import org.australis.lab.skywatch.reference.OracleCheck;
import org.australis.lab.skywatch.reference.QueryResult;
import org.australis.lab.skywatch.reference.ReferenceResults;
import org.australis.lab.skywatch.reference.ResultComparator;
import org.australis.lab.skywatch.run.RunOptions;
import org.australis.lab.skywatch.run.RunRecord;
import org.australis.lab.skywatch.workload.SkyWatchQuery;

/** Computes the reference results of a recorded run, applies the gate, and reports the figures. */
public final class RunVerifier {
    public static final String TIMELINE_FILE_NAME = "timeline.svg";

    private static final int TIMELINE_LINE_COUNT = 40;

    private final RunRecord run;
    private final long measurementStart;
    private final Path outputDirectory;
    private final Consumer<String> progress;
    private final BenchmarkReport report = new BenchmarkReport();

    /**
     * Creates a verifier that writes the timeline and examples of violations to {@code outputDirectory}.
     *
     * @param unmeasuredDuration the first part of the load, whose latencies and violations do not count
     */
    public RunVerifier(RunRecord run, Duration unmeasuredDuration, Path outputDirectory, Consumer<String> progress) {
        this.run = run;
        this.outputDirectory = outputDirectory;
        this.progress = progress;
        measurementStart = run.input().getStartTime() + unmeasuredDuration.toNanos();
    }

    public BenchmarkReport verifyRun() throws IOException, SQLException {
        addParameters();
        ReferenceResults references = ReferenceResults.computeViews(run.input(), listRequiredViews());
        progress.accept("computed the in-process results");
        report.addGateFailures(run.subscriptions().parallelStream()
                .flatMap(history -> findRecordErrors(history, references))
                .toList());
        if (run.load().unacknowledgedSegmentCount() > 0) {
            report.addGateFailures(
                    List.of(run.load().unacknowledgedSegmentCount() + " segments were never acknowledged"));
        }
        if (report.listGateFailures().isEmpty()) {
            report.addGateFailures(OracleCheck.findDifferences(
                    run.input(), run.options().queries(), references, outputDirectory.resolve("duckdb")));
            progress.accept("compared them with DuckDB");
        }
        run.exitedNodes().forEach(node -> report.addBrokenPromise(node + " exited by itself; see its log"));

        FreshnessStatistics freshness = new FreshnessStatistics(run, measurementStart);
        run.subscriptions().parallelStream()
                .forEach(history ->
                        freshness.addSubscription(history, view -> references.getResult(history.getQuery(), view)));
        writeDiagnostics(freshness);
        if (report.listGateFailures().isEmpty()) {
            addLatencyFigures(freshness);
            addTentativeRowFigures(freshness.violations);
            new RecoveryFigures(run, report).addFigures(measurementStart);
            ResourceFigures.addFigures(run, report);
        }
        return report;
    }

    private Map<SkyWatchQuery, Set<InputView>> listRequiredViews() {
        Map<SkyWatchQuery, Set<InputView>> views = new LinkedHashMap<>();
        for (SubscriptionHistory history : run.subscriptions()) {
            Set<InputView> queryViews = views.computeIfAbsent(history.getQuery(), _ -> new LinkedHashSet<>());
            queryViews.add(InputView.COMPLETE);
            run.findReachability(history).ifPresent(reachability -> {
                queryViews.add(reachability.createSmallestView());
                queryViews.add(reachability.createLargestViewBeforeHealing());
            });
        }
        return views;
    }

    /** The failure-free result is compared with the oracle, so equality with it implies equality with both. */
    private static Stream<String> findRecordErrors(SubscriptionHistory history, ReferenceResults references) {
        QueryResult expected = references.getResult(history.getQuery(), InputView.COMPLETE);
        return Stream.concat(
                        ProtocolChecker.findBreach(history.listReceipts()).stream(),
                        ResultComparator.compareExactly(expected, history.collectStableRows())
                                .map(difference -> "differs from the failure-free run: " + difference)
                                .stream())
                .map(error -> history.formatName() + ": " + error);
    }

    private void addParameters() {
        RunOptions options = run.options();
        long startTime = run.input().getStartTime();
        report.addFigure("scenario", options.scenario().formatName());
        report.addFigure("seed", options.seed());
        report.addFigure("rate", options.rate());
        report.addFigure("region_count", options.cluster().regionCount());
        report.addFigure("nodes_per_region", options.cluster().nodesPerRegion());
        report.addFigure("machine_core_count", Runtime.getRuntime().availableProcessors());
        report.addFigure("query_count", options.queries().size());
        report.addFigure("subscription_count", run.subscriptions().size());
        report.addFigure("tuple_count", run.load().tupleCount());
        report.addFigure("load_start", Timestamps.format(startTime));
        report.addFigure("load_seconds", (run.input().getEndTime() - startTime) / 1e9);
        report.addFigure("unmeasured_seconds", (measurementStart - startTime) / 1e9);
        report.addFigure("fault_start_seconds", (run.faultSpan().from() - startTime) / 1e9);
        report.addFigure(
                "fault_seconds", (run.faultSpan().to() - run.faultSpan().from()) / 1e9);
    }

    private void addLatencyFigures(FreshnessStatistics freshness) {
        long violationCount = freshness.countFreshnessViolations();
        if (violationCount > freshness.overloadViolationCount) {
            report.addBrokenPromise(
                    (violationCount - freshness.overloadViolationCount) + " required rows were late or missing");
        }
        if (freshness.wrongValueCount > 0) {
            report.addBrokenPromise(
                    freshness.wrongValueCount + " required rows arrived within max_delay only with other values");
        }
        report.addFigure(
                "stable_row_count",
                run.subscriptions().stream()
                        .mapToLong(history -> history.collectStableRows().rowCount())
                        .sum());
        report.addFigure("required_row_count", freshness.requiredRowCount);
        report.addFigure("freshness_violation_count", violationCount, "0");
        report.addFigure("overload_violation_count", freshness.overloadViolationCount);
        report.addFigure("unmeasured_violation_count", freshness.unmeasuredViolationCount);
        report.addFigure("inexact_row_count", freshness.violations.countViolations(Violation.Kind.INEXACT));
        report.addFigure("overload_inexact_row_count", freshness.overloadInexactCount);
        report.addFigure("max_latency_ms", freshness.maxLatencyNanos / 1e6, "max_delay");
        report.addFigure("p50_latency_ms", ResourceFigures.getMillis(freshness.alertLatency, 50));
        report.addFigure("p99_latency_ms", ResourceFigures.getMillis(freshness.alertLatency, 99), "500");
        report.addFigure("scattered_p99_latency_ms", ResourceFigures.getMillis(freshness.scatteredAlertLatency, 99));
        report.addFigure(
                "healthy_p99_stable_latency_ms", ResourceFigures.getMillis(freshness.healthyStableLatency, 99), "300");
        report.addFigure(
                "scattered_healthy_p99_stable_latency_ms",
                ResourceFigures.getMillis(freshness.scatteredHealthyStableLatency, 99));
        report.addFigure("tentative_precision", freshness.accuracy.computePrecision());
        report.addFigure("tentative_recall", freshness.accuracy.computeRecall());
    }

    private void addTentativeRowFigures(ViolationLog violations) {
        report.addForbiddenCount(
                "untrue_row_count",
                violations.countViolations(Violation.Kind.UNTRUE),
                "tentative rows are the result of no subset of the input");
        report.addForbiddenCount(
                "unnamed_missing_input_row_count",
                violations.countViolations(Violation.Kind.UNNAMED),
                "tentative rows differ from the record, but name no missing input");
    }

    private void writeDiagnostics(FreshnessStatistics freshness) throws IOException {
        String title = "Sky Watch " + run.options().scenario().formatName() + ": latency by due time";
        Files.writeString(
                outputDirectory.resolve(TIMELINE_FILE_NAME),
                TimelinePlot.renderSvg(freshness.timeline, title, run.faultSpan()));
        freshness.violations.writeExamples(outputDirectory.resolve("violations.tsv"));
        report.setDiagnostics(
                freshness.timeline.formatText(run.faultSpan(), TIMELINE_LINE_COUNT),
                freshness.violations.formatSummary());
    }
}
