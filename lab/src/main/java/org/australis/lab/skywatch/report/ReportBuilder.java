package org.australis.lab.skywatch.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.check.Violation;
import org.australis.lab.skywatch.run.RunOptions;
import org.australis.lab.skywatch.run.RunRecord;

/** Derives the figures and broken promises of a run from the findings on all its subscriptions. */
public final class ReportBuilder {
    public static final String TIMELINE_FILE_NAME = "timeline.svg";
    private static final int TIMELINE_LINE_COUNT = 40;

    private final RunRecord run;
    private final Findings findings;
    private final BenchmarkReport report = new BenchmarkReport();

    public ReportBuilder(RunRecord run, Findings findings) {
        this.run = run;
        this.findings = findings;
    }

    /** Writes the timeline and examples of violations to {@code outputDirectory}. {@code oracleFailures} fail the gate. */
    public BenchmarkReport buildReport(List<String> oracleFailures, Path outputDirectory) throws IOException {
        addParameters();
        report.addGateFailures(findings.gateFailures());
        if (run.load().unacknowledgedSegmentCount() > 0) {
            report.addGateFailures(
                    List.of(run.load().unacknowledgedSegmentCount() + " segments were never acknowledged"));
        }
        report.addGateFailures(oracleFailures);
        run.exitedNodes().forEach(node -> report.addBrokenPromise(node + " exited by itself; see its log"));
        FreshnessStatistics freshness = findings.freshness();
        writeDiagnostics(freshness, outputDirectory);
        if (report.listGateFailures().isEmpty()) {
            addLatencyFigures(freshness);
            addTentativeRowFigures(freshness.violations);
            new RecoveryFigures(run, findings.subscriptions(), report).addFigures();
            ResourceFigures.addFigures(run, report);
        }
        return report;
    }

    private void addParameters() {
        RunOptions options = run.options();
        long startTime = run.input().getStartTime();
        report.addFigure("scenario", options.scenario().formatName());
        report.addFigure("seed", options.seed());
        report.addFigure("rate", options.rate());
        report.addFigure("region_count", options.cluster().regionCount());
        report.addFigure("nodes_per_region", options.cluster().nodesPerRegion());
        report.addFigure(
                "machine_core_count",
                run.isDeployed() ? null : Runtime.getRuntime().availableProcessors());
        report.addFigure("streams_per_site", options.beamsPerSite());
        report.addFigure("boundaries", options.boundaries().formatName());
        report.addFigure("query_count", options.queries().size());
        report.addFigure("subscription_count", findings.subscriptions().size());
        report.addFigure("tuple_count", run.load().tupleCount());
        report.addFigure("load_start", Timestamps.format(startTime));
        report.addFigure("load_seconds", (run.input().getEndTime() - startTime) / 1e9);
        report.addFigure("unmeasured_seconds", (findings.measurementStart() - startTime) / 1e9);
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
                findings.subscriptions().stream()
                        .mapToLong(SubscriptionFigures::stableRowCount)
                        .sum());
        report.addFigure("required_row_count", freshness.requiredRowCount);
        report.addFigure("freshness_violation_count", violationCount, "0");
        report.addFigure("overload_violation_count", freshness.overloadViolationCount);
        report.addFigure("unmeasured_violation_count", freshness.unmeasuredViolationCount);
        report.addFigure("inexact_row_count", freshness.violations.countViolations(Violation.Kind.INEXACT));
        report.addFigure("overload_inexact_row_count", freshness.overloadInexactCount);
        report.addFigure(
                "max_latency_ms",
                Arrays.stream(freshness.maxLatencyNanosByPhase).max().orElseThrow() / 1e6,
                "max_delay");
        for (FaultPhase phase : FaultPhase.values()) {
            report.addFigure(
                    phase.formatFigureName("violation_count"), freshness.violationCountsByPhase[phase.ordinal()]);
            report.addFigure(
                    phase.formatFigureName("max_latency_ms"), freshness.maxLatencyNanosByPhase[phase.ordinal()] / 1e6);
        }
        long recoveryTime = findings.subscriptions().stream()
                .mapToLong(SubscriptionFigures::recoveryTime)
                .max()
                .orElseThrow();
        Histogram alertLatency = freshness.alertLatencies.sumBefore(recoveryTime);
        report.addFigure("p50_latency_ms", ResourceFigures.getMillis(alertLatency, 50));
        report.addFigure("p99_latency_ms", ResourceFigures.getMillis(alertLatency, 99), "500");
        report.addFigure(
                "scattered_p99_latency_ms",
                ResourceFigures.getMillis(freshness.scatteredAlertLatencies.sumBefore(recoveryTime), 99));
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

    private void writeDiagnostics(FreshnessStatistics freshness, Path outputDirectory) throws IOException {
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
