package org.australis.lab.skywatch.report;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.check.Outage;
import org.australis.lab.skywatch.run.RunRecord;
import org.australis.lab.skywatch.run.Scenario;
import org.jspecify.annotations.Nullable;

/** The figures and promises on states: tentative spans, stalls, containment and correction. */
final class RecoveryFigures {
    private static final double CONTAINMENT_BOUND_SECONDS = 5;

    private final RunRecord run;
    private final List<SubscriptionFigures> subscriptions;
    private final BenchmarkReport report;

    RecoveryFigures(RunRecord run, List<SubscriptionFigures> subscriptions, BenchmarkReport report) {
        this.run = run;
        this.subscriptions = subscriptions;
        this.report = report;
    }

    void addFigures() {
        addStartupTime();
        report.addForbiddenCount(
                "healthy_tentative_span_count",
                sumFigure(SubscriptionFigures::healthyTentativeSpanCount),
                "tentative spans were sent without a fault");
        report.addFigure("tentative_span_count", sumFigure(SubscriptionFigures::tentativeSpanCount));
        report.addFigure("stalled_query_seconds", sumFigure(SubscriptionFigures::stalledNanos) / 1e9);
        addFallbackFigures();
        addCorrectionTime();
        if (run.outage() != null) {
            addStallNotification();
        }
        if (run.options().scenario() == Scenario.REGION_SPLIT) {
            addContainment();
        }
    }

    private long sumFigure(ToLongFunction<SubscriptionFigures> figure) {
        return subscriptions.stream().mapToLong(figure).sum();
    }

    /** Every subscription must be stable and current before the fault, whatever part of the warm-up is measured. */
    private void addStartupTime() {
        double seconds = findWorstSeconds(
                SubscriptionFigures::startupNanos,
                _ -> (run.faultSpan().from() - run.input().getStartTime()) / 1e9,
                "were not stable and current by the end of the healthy load");
        report.addFigure("startup_seconds", seconds);
    }

    private void addCorrectionTime() {
        if (run.options().scenario() == Scenario.HEALTHY) {
            report.addFigure("correction_seconds", 0.0);
            return;
        }
        double bound = CorrectionBound.addFigures(run, report);
        double seconds = findWorstSeconds(
                figures -> Timestamps.subtract(
                        figures.recoveryTime(), run.faultSpan().to()),
                _ -> bound,
                String.format(Locale.ROOT, "were not stable and current within %.1f s of the end of the fault", bound));
        report.addFigure("correction_seconds", seconds, "correction_bound_seconds");
    }

    /** A subscription that no input reaches must be told within max_delay of the first boundary that it misses. */
    private void addStallNotification() {
        report.addFigure("subscriptions_without_input_count", sumFigure(figures -> figures.hasInput() ? 0 : 1));
        report.addFigure("subscriptions_without_chain_count", sumFigure(figures -> figures.hasChain() ? 0 : 1));
        double seconds = findWorstSeconds(
                SubscriptionFigures::notificationNanos,
                figures -> figures.maxDelayNanos() / 1e9,
                "were not told within max_delay that no input reaches them");
        report.addFigure("stall_notification_seconds", seconds, "max_delay");
    }

    /** Only a split starts a fallback head, and from 5 s after the cut no subscription that input reaches is stalled. */
    private void addFallbackFigures() {
        long servedCount = sumFigure(figures -> figures.fallbackTime() == Timestamps.END ? 0 : 1);
        Outage outage = run.outage();
        if (outage == null || !run.options().scenario().splitsRegions()) {
            report.addForbiddenCount(
                    "fallback_subscription_count",
                    servedCount,
                    "subscriptions were served by a fallback head without a split");
            return;
        }
        report.addFigure("fallback_subscription_count", servedCount);
        report.addFigure(
                "fallback_start_seconds",
                subscriptions.stream()
                        .filter(figures -> figures.fallbackTime() != Timestamps.END)
                        .mapToDouble(figures -> (figures.fallbackTime() - outage.cutEnd()) / 1e9)
                        .max()
                        .orElse(Double.NaN),
                "5");
        report.addForbiddenCount(
                "stalled_with_input_count",
                sumFigure(figures -> figures.hasInput() && figures.outageStalledNanos() > 0 ? 1 : 0),
                "subscriptions that input could reach were stalled later than 5 s after the cut");
    }

    private void addContainment() {
        double seconds = findWorstSeconds(
                SubscriptionFigures::containmentNanos,
                _ -> CONTAINMENT_BOUND_SECONDS,
                "read nothing from the cut-off region, but were not stable from 5 s after the cut");
        report.addFigure("unaffected_stable_seconds", seconds, "5");
    }

    /**
     * Returns the longest duration of the subscriptions: NaN if there is none, and infinity if one is {@code END}. It
     * reports a broken promise if any exceeds its bound.
     */
    private double findWorstSeconds(
            Function<SubscriptionFigures, @Nullable Long> durationNanos,
            ToDoubleFunction<SubscriptionFigures> boundSeconds,
            String complaint) {
        double worstSeconds = Double.NaN;
        String worstName = "";
        int breachCount = 0;
        double worstBreachSeconds = 0;
        for (SubscriptionFigures figures : subscriptions) {
            Long nanos = durationNanos.apply(figures);
            if (nanos == null) {
                continue;
            }
            double seconds = nanos == Timestamps.END ? Double.POSITIVE_INFINITY : Math.max(0, nanos / 1e9);
            worstSeconds = Double.isNaN(worstSeconds) ? seconds : Math.max(worstSeconds, seconds);
            if (seconds > boundSeconds.applyAsDouble(figures)) {
                breachCount++;
                worstName = seconds > worstBreachSeconds ? figures.name() : worstName;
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
