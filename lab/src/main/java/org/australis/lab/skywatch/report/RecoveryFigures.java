package org.australis.lab.skywatch.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.check.Outage;
import org.australis.lab.skywatch.check.Reachability;
import org.australis.lab.skywatch.check.StateHistory;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.run.RunRecord;
import org.australis.lab.skywatch.run.Scenario;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;

/** The figures and promises on states: tentative spans, stalls, containment and correction. */
final class RecoveryFigures {
    private static final double CONTAINMENT_BOUND_SECONDS = 5;

    private final RunRecord run;
    private final BenchmarkReport report;

    RecoveryFigures(RunRecord run, BenchmarkReport report) {
        this.run = run;
        this.report = report;
    }

    void addFigures(long measurementStart) {
        long endTime = run.input().getEndTime();
        Outage outage = run.outage();
        addStartupTime();
        report.addForbiddenCount(
                "healthy_tentative_span_count",
                sumOverStates(states -> states.countTentativeSpans(
                        measurementStart, run.faultSpan().from())),
                "tentative spans were sent without a fault");
        report.addFigure(
                "tentative_span_count",
                sumOverStates(states -> states.countTentativeSpans(measurementStart, Timestamps.END)));
        report.addFigure(
                "stalled_query_seconds",
                sumOverStates(states -> states.measureStalledNanos(Math.min(measurementStart, endTime), endTime))
                        / 1e9);
        addCorrectionTime();
        if (outage != null) {
            addStallNotification(outage);
        }
        if (outage != null && run.options().scenario() == Scenario.REGION_SPLIT) {
            addContainment(outage);
        }
    }

    private long sumOverStates(ToLongFunction<StateHistory> figure) {
        return run.subscriptions().stream()
                .map(history -> new StateHistory(history.listReceipts()))
                .mapToLong(figure)
                .sum();
    }

    /** Every subscription must be stable and current before the fault, whatever part of the warm-up is measured. */
    private void addStartupTime() {
        long startTime = run.input().getStartTime();
        long faultStart = run.faultSpan().from();
        double seconds = findWorstSeconds(
                run.subscriptions(),
                history -> Timestamps.subtract(
                        Math.max(
                                history.findRecoveryTime(startTime),
                                new StateHistory(history.listReceipts()).findStabilizationTime(startTime, faultStart)),
                        startTime),
                _ -> (faultStart - startTime) / 1e9,
                "were not stable and current by the end of the healthy load");
        report.addFigure("startup_seconds", seconds);
    }

    private void addCorrectionTime() {
        if (run.options().scenario() == Scenario.HEALTHY) {
            report.addFigure("correction_seconds", 0.0);
            return;
        }
        long faultEnd = run.faultSpan().to();
        double bound = CorrectionBound.addFigures(run, report);
        double seconds = findWorstSeconds(
                run.subscriptions(),
                history -> Timestamps.subtract(history.findRecoveryTime(faultEnd), faultEnd),
                _ -> bound,
                String.format(Locale.ROOT, "were not stable and current within %.1f s of the end of the fault", bound));
        report.addFigure("correction_seconds", seconds, "correction_bound_seconds");
    }

    /** A subscription that no input reaches must be told within max_delay of the first boundary that it misses. */
    private void addStallNotification(Outage outage) {
        List<SubscriptionHistory> stalled = new ArrayList<>();
        long chainlessCount = 0;
        for (SubscriptionHistory history : run.subscriptions()) {
            Reachability reachability = run.findReachability(history).orElseThrow();
            chainlessCount += reachability.hasChain() ? 0 : 1;
            if (reachability.unreachableRegions().equals(history.getQuery().regionIndexes())
                    && outage.healStart() - outage.cutEnd() > history.getQuery().maxDelayNanos()) {
                stalled.add(history);
            }
        }
        report.addFigure("subscriptions_without_input_count", stalled.size());
        report.addFigure("subscriptions_without_chain_count", chainlessCount);
        long firstMissedBoundary = outage.cutEnd() + SkyWatchTraffic.TICK_DURATION;
        double seconds = findWorstSeconds(
                stalled,
                history -> Timestamps.subtract(
                        new StateHistory(history.listReceipts()).findNotificationTime(outage.cutStart()),
                        firstMissedBoundary),
                history -> history.getQuery().maxDelayNanos() / 1e9,
                "were not told within max_delay that no input reaches them");
        report.addFigure("stall_notification_seconds", seconds, "max_delay");
    }

    private void addContainment(Outage outage) {
        int splitRegion = Scenario.selectSplitRegion(run.options().cluster().regionCount());
        List<SubscriptionHistory> unaffected = run.subscriptions().stream()
                .filter(history -> history.getRegionIndex() != splitRegion)
                .filter(history -> !history.getQuery().regionIndexes().contains(splitRegion))
                .toList();
        double seconds = findWorstSeconds(
                unaffected,
                history -> Timestamps.subtract(
                        new StateHistory(history.listReceipts())
                                .findStabilizationTime(outage.cutStart(), outage.healStart()),
                        outage.cutStart()),
                _ -> CONTAINMENT_BOUND_SECONDS,
                "read nothing from the cut-off region, but were not stable from 5 s after the cut");
        report.addFigure("unaffected_stable_seconds", seconds, "5");
    }

    /**
     * Returns the longest duration of the subscriptions: NaN if there is none, and infinity if one is {@code END}. It
     * reports a broken promise if any exceeds its bound.
     */
    private double findWorstSeconds(
            List<SubscriptionHistory> subscriptions,
            ToLongFunction<SubscriptionHistory> durationNanos,
            ToDoubleFunction<SubscriptionHistory> boundSeconds,
            String complaint) {
        double worstSeconds = Double.NaN;
        String worstName = "";
        int breachCount = 0;
        double worstBreachSeconds = 0;
        for (SubscriptionHistory history : subscriptions) {
            long nanos = durationNanos.applyAsLong(history);
            double seconds = nanos == Timestamps.END ? Double.POSITIVE_INFINITY : Math.max(0, nanos / 1e9);
            worstSeconds = Double.isNaN(worstSeconds) ? seconds : Math.max(worstSeconds, seconds);
            if (seconds > boundSeconds.applyAsDouble(history)) {
                breachCount++;
                worstName = seconds > worstBreachSeconds ? history.formatName() : worstName;
                worstBreachSeconds = Math.max(worstBreachSeconds, seconds);
            }
        }
        if (breachCount > 0) {
            report.addBrokenPromise(String.format(
                    Locale.ROOT,
                    "%d subscriptions %s; the worst is %s with %.2f s",
                    breachCount,
                    complaint,
                    worstName,
                    worstBreachSeconds));
        }
        return worstSeconds;
    }
}
