package org.australis.lab.demo;

import java.io.PrintWriter;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.report.BenchmarkReport;
import org.australis.lab.skywatch.run.RunListener;
import org.australis.lab.skywatch.run.RunOptions;
import org.australis.lab.skywatch.run.Scenario;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;

/** Explains the steps of the demo, and prints the alerts that the subscriber in r01 receives for one query. */
final class DemoNarrator implements RunListener {
    private final PrintWriter output;
    private final RunOptions options;
    private final String splitRegion =
            LocalClusterOptions.formatRegionName(Scenario.selectSplitRegion(Demo.REGION_COUNT));
    private final Map<String, String> tentativeAlertsByCell = new HashMap<>();
    private final SpanSet tentativeSpans = new SpanSet();
    private FeedState state = FeedState.STABLE;
    private Phase phase = Phase.STARTING_CLUSTER;
    private int tentativeCount;
    private int replacementCount;

    DemoNarrator(PrintWriter output, RunOptions options) {
        this.output = output;
        this.options = options;
    }

    @Override
    public synchronized void onPhase(Phase newPhase) {
        phase = newPhase;
        String text = switch (newPhase) {
            case STARTING_CLUSTER ->
                "Starting %d regions of %d node processes, with an emulated WAN between them."
                        .formatted(Demo.REGION_COUNT, Demo.NODES_PER_REGION);
            case CREATING_QUERIES ->
                ("Creating streams for %d telescope sites and %d continuous queries.\n"
                                + "   One of them raises an alert when three or more sites see the same burst.")
                        .formatted(
                                Demo.REGION_COUNT * SkyWatchTraffic.SITES_PER_REGION,
                                options.queries().size());
            case LOADING ->
                "Streaming %d detections per second. These are the alerts that reach r01:".formatted(Demo.RATE);
            case FAULT ->
                "Cutting %s off for %d s. Alerts keep coming from the other sites, marked as tentative."
                        .formatted(splitRegion, options.faultDuration().toSeconds());
            case RECOVERING ->
                "The network has healed. The backlog of %s arrives, and exact alerts replace the tentative ones."
                        .formatted(splitRegion);
            case CLOSING_STREAMS -> "Closing the streams and stopping every process.";
            case VERIFYING -> "Verifying the record against DuckDB and against a run without failures.";
        };
        printLine("\n== " + text);
    }

    @Override
    public void onProgress(String message) {}

    @Override
    public synchronized void onEvent(SubscriptionHistory subscription, QueryEvent event) {
        if (phase == Phase.CLOSING_STREAMS
                || subscription.getRegionIndex() != 0
                || !subscription.getQuery().name().equals(Demo.NARRATED_QUERY)) {
            return;
        }
        Schema schema = subscription.getSchema();
        switch (event) {
            case QueryEvent.Stable stable -> narrateStable(stable, schema);
            case QueryEvent.Tentative tentative -> narrateTentative(tentative, schema);
            case QueryEvent.Status status -> narrateStatus(status);
            case QueryEvent.Undo _ -> {} // The rows that follow show what has changed.
        }
    }

    private void narrateStable(QueryEvent.Stable stable, Schema schema) {
        Batch rows = stable.rows();
        for (int row = 0; row < rows.rowCount(); row++) {
            String alert = describeAlert(schema, rows, row);
            String tentativeAlert = tentativeAlertsByCell.remove(formatValue(schema, rows, row, "sky_cell"));
            if (!tentativeSpans.contains(rows.times()[row], rows.times()[row] + 1)) {
                printAlert("stable", alert, "");
                continue;
            }
            replacementCount++;
            if (tentativeAlert == null) {
                printAlert("recovered", alert, "  (too few reachable sites had seen it)");
            } else if (tentativeAlert.equals(alert)) {
                printAlert("confirmed", alert, "");
            } else {
                printAlert("corrected", alert, "  (was " + tentativeAlert.replaceFirst(".*seen by +", "") + ")");
            }
        }
    }

    /** Revisions of earlier spans are not shown, so that each correction is compared with the first alert. */
    private void narrateTentative(QueryEvent.Tentative tentative, Schema schema) {
        Span lastSpan = tentativeSpans.findLast();
        Batch rows = tentative.rows().slice(lastSpan == null ? Timestamps.BEGINNING : lastSpan.to(), Timestamps.END);
        tentativeSpans.add(tentative.from(), tentative.to());
        for (int row = 0; row < rows.rowCount(); row++) {
            String alert = describeAlert(schema, rows, row);
            tentativeAlertsByCell.put(formatValue(schema, rows, row, "sky_cell"), alert);
            tentativeCount++;
            printAlert("tentative", alert, describeMissingInput(tentative.missing()));
        }
    }

    private void narrateStatus(QueryEvent.Status status) {
        if (status.state() != state && phase.compareTo(Phase.LOADING) >= 0) {
            state = status.state();
            printLine("   -- the query is " + state.name().toLowerCase(Locale.ROOT)
                    + describeMissingInput(status.missing()));
        }
    }

    private static String describeMissingInput(List<MissingInput> missing) {
        String regions = missing.stream()
                .map(input -> input.region().isEmpty() ? input.fragment() : input.region())
                .distinct()
                .sorted()
                .collect(Collectors.joining(", "));
        return regions.isEmpty() ? "" : "  (waiting for " + regions + ")";
    }

    private static String describeAlert(Schema schema, Batch rows, int row) {
        return String.format(
                Locale.ROOT,
                "%tT.%<tL  burst in sky cell %5s, seen by %2s sites, peak SNR %4.1f",
                Timestamps.toInstant(rows.getLongs(schema.indexOf("window_start"))[row])
                        .atZone(ZoneOffset.UTC),
                formatValue(schema, rows, row, "sky_cell"),
                formatValue(schema, rows, row, "site_count"),
                rows.getDoubles(schema.indexOf("peak_snr"))[row]);
    }

    private static String formatValue(Schema schema, Batch rows, int row, String columnName) {
        int column = schema.indexOf(columnName);
        return String.valueOf(Values.formatText(rows.getColumn(column), row, schema.getType(column)));
    }

    private void printAlert(String label, String alert, String remark) {
        printLine(String.format(Locale.ROOT, "   %-9s  %s%s", label, alert, remark));
    }

    /** Prints the verdict, and returns whether the demo has succeeded. Latency depends on the machine, so it is only shown. */
    synchronized boolean narrateOutcome(BenchmarkReport report) {
        if (!report.listGateFailures().isEmpty()) {
            report.listGateFailures().forEach(failure -> printLine("   FAILED: " + failure));
            return false;
        }
        if (tentativeCount == 0 || replacementCount == 0) {
            printLine("   FAILED: the split produced no tentative alert, or none was replaced.");
            return false;
        }
        printLine("   Verified: all %s stable rows of %s subscriptions are exact, over %s detections."
                .formatted(
                        report.formatFigure("stable_row_count"),
                        report.formatFigure("subscription_count"),
                        report.formatFigure("tuple_count")));
        printLine("   Worst alert latency: %s ms (the bound is 3000 ms). The correction took %s s."
                .formatted(report.formatFigure("max_latency_ms"), report.formatFigure("correction_seconds")));
        report.listBrokenPromises().forEach(promise -> printLine("   Missed on this machine: " + promise));
        return true;
    }

    synchronized void printLine(String line) {
        output.println(line);
        output.flush();
    }
}
