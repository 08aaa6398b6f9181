package org.australis.lab.skywatch.report;

import java.io.IOException;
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
import org.australis.lab.skywatch.check.ProtocolChecker;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.reference.InputView;
import org.australis.lab.skywatch.reference.OracleCheck;
import org.australis.lab.skywatch.reference.QueryResult;
import org.australis.lab.skywatch.reference.ReferenceResults;
import org.australis.lab.skywatch.reference.ResultComparator;
import org.australis.lab.skywatch.run.RunRecord;
import org.australis.lab.skywatch.workload.SkyWatchQuery;

/** Computes the reference results of a recorded run, and checks all or some of its subscriptions against them. */
public final class RunVerifier {
    private final RunRecord run;
    private final List<SubscriptionHistory> subscriptions;
    private final long measurementStart;

    /** The latencies and violations of the first {@code unmeasuredDuration} of the load do not count. */
    public RunVerifier(RunRecord run, List<SubscriptionHistory> subscriptions, Duration unmeasuredDuration) {
        this.run = run;
        this.subscriptions = subscriptions;
        measurementStart = run.input().getStartTime() + unmeasuredDuration.toNanos();
    }

    /** Applies the whole gate, and writes the timeline and examples of violations to {@code outputDirectory}. */
    public BenchmarkReport verifyRun(Path outputDirectory, Consumer<String> progress) throws IOException, SQLException {
        ReferenceResults references = computeReferences();
        progress.accept("computed the in-process results");
        Findings findings = checkSubscriptions(references);
        List<String> oracleDifferences = List.of();
        if (findings.gateFailures().isEmpty()) {
            oracleDifferences = OracleCheck.findDifferences(
                    run.input(), run.options().queries(), references, outputDirectory.resolve("duckdb"));
            progress.accept("compared them with DuckDB");
        }
        return new ReportBuilder(run, findings).buildReport(oracleDifferences, outputDirectory);
    }

    public ReferenceResults computeReferences() {
        return ReferenceResults.computeViews(run.input(), listRequiredViews());
    }

    public Findings checkSubscriptions(ReferenceResults references) {
        FreshnessCollector collector = new FreshnessCollector(run, measurementStart);
        subscriptions.parallelStream()
                .forEach(history ->
                        collector.addSubscription(history, view -> references.getResult(history.getQuery(), view)));
        return new Findings(
                measurementStart,
                subscriptions.parallelStream()
                        .flatMap(history -> findRecordErrors(history, references))
                        .toList(),
                subscriptions.parallelStream()
                        .map(history -> SubscriptionFigures.measureHistory(run, history, measurementStart))
                        .toList(),
                collector.statistics);
    }

    private Map<SkyWatchQuery, Set<InputView>> listRequiredViews() {
        Map<SkyWatchQuery, Set<InputView>> views = new LinkedHashMap<>();
        for (SubscriptionHistory history : subscriptions) {
            Set<InputView> queryViews = views.computeIfAbsent(history.getQuery(), _ -> new LinkedHashSet<>());
            queryViews.add(InputView.COMPLETE);
            run.findReachability(history).ifPresent(reachability -> queryViews.addAll(reachability.listViews()));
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
}
