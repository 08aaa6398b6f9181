package org.australis.lab.skywatch.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.check.Outage;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.reference.InputView;
import org.australis.lab.skywatch.reference.QueryResult;
import org.australis.lab.skywatch.reference.ReferenceResults;
import org.australis.lab.skywatch.reference.SkyWatchInput;
import org.australis.lab.skywatch.run.Boundaries;
import org.australis.lab.skywatch.run.LoadFigures;
import org.australis.lab.skywatch.run.MetricHistory;
import org.australis.lab.skywatch.run.Placement;
import org.australis.lab.skywatch.run.ResourceSample;
import org.australis.lab.skywatch.run.RunOptions;
import org.australis.lab.skywatch.run.RunRecord;
import org.australis.lab.skywatch.run.Scenario;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.lab.wan.WanProfile;
import org.australis.protocol.feed.MissingInput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Verifies synthetic runs of 30 s with one span per second. A fault lasts from 10 s to 15 s. */
class RunVerifierTest {
    private static final int SECOND_COUNT = 30;
    private static final SkyWatchInput INPUT =
            SkyWatchInput.createOffline(1, 2000, 1, Duration.ofSeconds(SECOND_COUNT));
    private static final List<SkyWatchQuery> QUERIES =
            SkyWatchWorkload.listQueries(1, Pattern.compile("sky_hotspot_00|brightest_00|transient_alert_00"));
    private static final SkyWatchQuery AGGREGATE = QUERIES.getFirst();
    private static final SkyWatchQuery TOP_N = QUERIES.get(1);
    private static final SkyWatchQuery ALERT = QUERIES.getLast();
    private static final ReferenceResults COMPLETE = ReferenceResults.computeComplete(INPUT, QUERIES);
    private static final List<MissingInput> ABSENT_INPUT =
            List.of(new MissingInput(MissingInput.Cause.ABSENT, "detections", "r01", List.of("0"), "", 0));

    @TempDir
    Path outputDirectory;

    private SkyWatchQuery query = TOP_N;
    private List<MissingInput> missing = ABSENT_INPUT;
    private Outage outage;
    private long now;

    @Test
    void healthyRunFailsOnATentativeSpan() throws Exception {
        assertThat(verifyRun(Scenario.HEALTHY, 0, 0, rows -> rows).listBrokenPromises())
                .isEmpty();
        assertThat(verifyRun(Scenario.HEALTHY, 5, 6, rows -> rows).listBrokenPromises())
                .containsExactly("1 tentative spans were sent without a fault");
    }

    @Test
    void lateRowsAreCountedByThePhaseInWhichTheyWereDue() throws Exception {
        BenchmarkReport report = verifyRun(Scenario.CRASHES, 4, 21, _ -> Batch.EMPTY);

        assertThat(report.formatFigure("before_fault_violation_count")).isEqualTo("20");
        assertThat(report.formatFigure("during_fault_violation_count")).isEqualTo("80");
        assertThat(report.formatFigure("after_fault_violation_count")).isEqualTo("50");
        assertThat(report.formatFigure("freshness_violation_count")).isEqualTo("150");
        assertThat(report.formatFigure("before_fault_max_latency_ms"))
                .isEqualTo(report.formatFigure("max_latency_ms"))
                .isNotEqualTo(report.formatFigure("after_fault_max_latency_ms"));
    }

    @Test
    void onlyAnOverloadOfTheQueryExcusesLateRows() throws Exception {
        UnaryOperator<Batch> dropRows = _ -> Batch.EMPTY;
        assertThat(verifyRun(Scenario.CPU_THROTTLE, 11, 16, dropRows).listBrokenPromises())
                .isEmpty();
        for (Scenario scenario : List.of(Scenario.DISK_STALL, Scenario.HOT_KEY)) {
            assertThat(verifyRun(scenario, 11, 16, dropRows).listBrokenPromises())
                    .containsExactly("30 required rows were late or missing");
        }
    }

    @Test
    void partialRowsPassOnlyInAnOverloadAndIfTheyNameMissingInput() throws Exception {
        UnaryOperator<Batch> lowerRanks = rows -> editLongs(rows, "row_rank", rank -> Math.max(1, rank - 1));
        BenchmarkReport report = verifyRun(Scenario.CPU_THROTTLE, 11, 16, lowerRanks);
        assertThat(report.listBrokenPromises()).isEmpty();
        assertThat(report.formatFigure("overload_inexact_row_count")).isEqualTo("27");
        assertThat(verifyRun(Scenario.DISK_STALL, 11, 16, lowerRanks).listBrokenPromises())
                .containsExactly("27 required rows arrived within max_delay only with other values");
        missing = List.of(ABSENT_INPUT.getFirst().withCause(MissingInput.Cause.UNCOMMITTED));
        assertThat(verifyRun(Scenario.CPU_THROTTLE, 11, 16, lowerRanks).listBrokenPromises())
                .containsExactly("45 tentative rows differ from the record, but name no missing input");
    }

    @Test
    void overloadExcusesNoRowThatNoSubsetGives() throws Exception {
        assertUntrue(rows -> editLongs(rows, "row_rank", rank -> rank + 1));
        assertUntrue(rows -> editLongs(rows, "ts", time -> time + Timestamps.MICROSECOND));
        query = AGGREGATE;
        assertUntrue(rows -> editLongs(rows, "hit_count", count -> count + 1));
        assertUntrue(rows -> editLongs(rows, "site_count", count -> count - 1));
        assertThat(verifyRun(Scenario.CPU_THROTTLE, 11, 16, rows -> editLongs(rows, "hit_count", count -> count - 1))
                        .listBrokenPromises())
                .isEmpty();
    }

    /** The rank is changed, so that no edited row is in the record. */
    @Test
    void transientAlertNeedsInputForEachValue() throws Exception {
        query = ALERT;
        UnaryOperator<Batch> changeRanks = rows -> editLongs(rows, "row_rank", rank -> rank % 3 + 1);
        assertThat(verifyRun(Scenario.CPU_THROTTLE, 11, 16, changeRanks).listBrokenPromises())
                .isEmpty();

        for (String columnName : List.of("site_count", "repeat_count", "row_rank", "notice_id")) {
            assertUntrue(rows -> editLongs(rows, columnName, value -> value + 5));
        }
        assertUntrue(rows -> editLongs(rows, "repeat_count", count -> count + 1));
        assertUntrue(rows -> editLongs(rows, "due_ts", time -> time + SECOND / 2));
        assertUntrue(rows ->
                editColumn(rows, "dm", index -> new Column.Doubles(incrementValues(rows.getDoubles(index)), null)));
        assertUntrue(rows -> editColumn(
                rows, "pair_snr", index -> new Column.Doubles(incrementValues(rows.getDoubles(index)), null)));
    }

    /** The outage cuts off a region that the query does not read. */
    @Test
    void outageExcusesNoInexactAlertOverReachableInput() throws Exception {
        query = ALERT;
        outage = new Outage(toTime(10), toTime(10), toTime(15), toTime(15), List.of(List.of(1)), false, 0);

        assertThat(verifyRun(Scenario.CRASHES, 11, 16, rows -> editLongs(rows, "row_rank", rank -> rank % 3 + 1))
                        .listBrokenPromises())
                .singleElement()
                .asString()
                .endsWith("only with other values");
    }

    /** The nodes use so little CPU time that the bound is just over 5 s. */
    @Test
    void overloadMustEndWithinTheBoundOfItsBacklog() throws Exception {
        BenchmarkReport report = verifyRun(Scenario.CPU_THROTTLE, 11, 22, rows -> rows);
        assertThat(report.listBrokenPromises()).singleElement().asString().contains("not stable and current within 5.");
        assertThat(report.formatFigure("backlog_cpu_seconds")).isEqualTo("0.375");
        assertThat(new CorrectionBound.Backlog(300, 15, 3000, 1000).computeBoundSeconds())
                .isEqualTo(31);
        assertThat(new CorrectionBound.Backlog(300, 15, 3000, 100).computeBoundSeconds())
                .isEqualTo(44);
        assertThat(new CorrectionBound.Backlog(300, -1, 3000, 100).computeBoundSeconds())
                .isEqualTo(5);
    }

    @Test
    void findingsOfSeparateVerifiersMergeIntoTheReportOfOne() throws Exception {
        List<SubscriptionHistory> histories = new ArrayList<>(List.of(createHistory(11, 16, _ -> Batch.EMPTY)));
        query = AGGREGATE;
        histories.add(createHistory(8, 22, _ -> Batch.EMPTY));
        RunRecord run = createRun(Scenario.CRASHES);
        Findings whole = new RunVerifier(run, histories, Duration.ZERO).checkSubscriptions(COMPLETE);
        Findings merged = Findings.merge(
                INPUT,
                histories.stream()
                        .map(history ->
                                new RunVerifier(run, List.of(history), Duration.ZERO).checkSubscriptions(COMPLETE))
                        .toList());

        BenchmarkReport report = new ReportBuilder(run, merged).buildReport(List.of(), outputDirectory);
        assertThat(report.formatText())
                .isEqualTo(new ReportBuilder(run, whole)
                        .buildReport(List.of(), outputDirectory)
                        .formatText())
                .contains("LATE    sky_hotspot", "LATE    brightest");
        assertThat(report.formatFigure("correction_seconds")).isEqualTo("8.1");
    }

    private void assertUntrue(UnaryOperator<Batch> edit) throws Exception {
        assertThat(verifyRun(Scenario.CPU_THROTTLE, 11, 16, edit).listBrokenPromises())
                .singleElement()
                .asString()
                .endsWith("tentative rows are the result of no subset of the input");
    }

    private Batch editLongs(Batch rows, String columnName, LongUnaryOperator edit) {
        return editColumn(
                rows,
                columnName,
                index -> new Column.Longs(
                        Arrays.stream(rows.getLongs(index)).map(edit).toArray(), null));
    }

    private static double[] incrementValues(double[] values) {
        return Arrays.stream(values).map(Math::nextUp).toArray();
    }

    private Batch editColumn(Batch rows, String columnName, IntFunction<Column> createColumn) {
        if (rows.isEmpty()) {
            return rows;
        }
        int index = getResult().schema().indexOf(columnName);
        Column[] columns = rows.columns().clone();
        columns[index] = createColumn.apply(index);
        return new Batch(rows.rowCount(), rows.times(), columns);
    }

    private QueryResult getResult() {
        return COMPLETE.getResult(query, InputView.COMPLETE);
    }

    /** The seconds {@code [firstSecond, endSecond)} are tentative with the edited rows, and are corrected with the next one. */
    private SubscriptionHistory createHistory(int firstSecond, int endSecond, UnaryOperator<Batch> edit) {
        SubscriptionHistory history = new SubscriptionHistory(query, 0, () -> now, (_, _) -> {});
        Batch rows = getResult().rows();
        long stableFrontier = Timestamps.BEGINNING;
        for (int second = 0; second < SECOND_COUNT; second++) {
            long from = toTime(second);
            long to = second == SECOND_COUNT - 1 ? Timestamps.END : toTime(second + 1);
            now = toTime(second + 1) + SECOND / 10;
            if (second >= firstSecond && second < endSecond) {
                history.onEvent(new QueryEvent.Tentative(from, to, edit.apply(rows.slice(from, to)), missing));
                continue;
            }
            if (second == endSecond && firstSecond < endSecond) {
                history.onEvent(new QueryEvent.Undo(stableFrontier, from));
            }
            history.onEvent(new QueryEvent.Stable(stableFrontier, to, rows.slice(stableFrontier, to)));
            stableFrontier = to;
        }
        return history;
    }

    private BenchmarkReport verifyRun(Scenario scenario, int firstSecond, int endSecond, UnaryOperator<Batch> edit)
            throws Exception {
        BenchmarkReport report = new RunVerifier(
                        createRun(scenario), List.of(createHistory(firstSecond, endSecond, edit)), Duration.ZERO)
                .verifyRun(outputDirectory, _ -> {});
        assertThat(report.listGateFailures()).isEmpty();
        return report;
    }

    private RunRecord createRun(Scenario scenario) {
        LocalClusterOptions cluster = new LocalClusterOptions(1, 1, WanProfile.RING);
        RunOptions options = new RunOptions(
                scenario,
                1,
                2000,
                0,
                SkyWatchTraffic.BEAMS_PER_SITE,
                Boundaries.ALIGNED,
                cluster,
                List.of(query),
                RunOptions.SubscriberRegions.MAIN,
                Duration.ZERO,
                Duration.ofSeconds(10),
                Duration.ofSeconds(5),
                List.of(),
                Duration.ZERO,
                null,
                null);
        Span faultSpan = scenario == Scenario.HEALTHY
                ? new Span(INPUT.getEndTime(), INPUT.getEndTime())
                : new Span(toTime(10), toTime(15));
        return new RunRecord(
                options,
                INPUT,
                new Placement(Map.of()),
                faultSpan,
                outage,
                new LoadFigures(0, 0, 0, new Histogram(2), new Histogram(2), new Histogram(2)),
                new RunRecord.Resources(
                        createSample(0),
                        createSample(5),
                        createSample(10),
                        createSample(SECOND_COUNT),
                        0,
                        List.of(),
                        new MetricHistory()),
                List.of(),
                false);
    }

    /** The nodes use 0.1 cores. */
    private static ResourceSample createSample(int second) {
        return new ResourceSample(toTime(second), second * SECOND / 10, 0, 0, 0, 0, second);
    }

    private static long toTime(int second) {
        return INPUT.getStartTime() + second * SECOND;
    }
}
