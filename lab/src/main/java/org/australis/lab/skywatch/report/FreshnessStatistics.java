package org.australis.lab.skywatch.report;

import java.util.List;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.check.FreshnessChecker;
import org.australis.lab.skywatch.check.RequiredRows;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.check.TentativeAccuracy;
import org.australis.lab.skywatch.check.TentativeRowChecker;
import org.australis.lab.skywatch.check.Violation;
import org.australis.lab.skywatch.reference.InputView;
import org.australis.lab.skywatch.reference.QueryResult;
import org.australis.lab.skywatch.run.RunRecord;
import org.australis.lab.skywatch.run.Scenario;
import org.australis.lab.skywatch.workload.QueryFamily;
import org.australis.lab.skywatch.workload.SkyWatchQuery;

/** The latencies, violations and tentative accuracy of all subscriptions of a run. Histograms are in microseconds. */
final class FreshnessStatistics {
    /** The p99 goal applies from this long after the start of an outage, and max_delay after the end of an overload. */
    private static final long FAULT_SETTLING_NANOS = 5 * Timestamps.SECOND;

    final LatencyTimeline timeline;
    final ViolationLog violations;
    final Histogram alertLatency = new Histogram(3);
    final Histogram scatteredAlertLatency = new Histogram(3);
    final Histogram healthyStableLatency = new Histogram(3);
    final Histogram scatteredHealthyStableLatency = new Histogram(3);
    TentativeAccuracy accuracy = TentativeAccuracy.EMPTY;
    long maxLatencyNanos;
    long requiredRowCount;
    long unmeasuredViolationCount;
    /** The measured late and missing rows that were due while the fault overloaded their query. */
    long overloadViolationCount;

    /** The measured inexact rows that were due while the fault overloaded their query. Their exact values were late. */
    long overloadInexactCount;
    /** The other measured inexact rows whose values are equal over every admissible input. */
    long wrongValueCount;

    private final RunRecord run;
    private final long measurementStart;
    private final Span percentileSpan;

    /** Rows that are due before {@code measurementStart} appear in the timeline and the violation log only. */
    FreshnessStatistics(RunRecord run, long measurementStart) {
        this.run = run;
        this.measurementStart = measurementStart;
        timeline = new LatencyTimeline(run.input().getStartTime(), run.input().getEndTime());
        violations = new ViolationLog(run.input().getStartTime());
        percentileSpan = run.options().scenario() == Scenario.HEALTHY
                ? new Span(measurementStart, Timestamps.END)
                : new Span(
                        run.faultSpan().from() + (run.outage() == null ? 0 : FAULT_SETTLING_NANOS),
                        run.findRecoveryTime());
    }

    /** Checks one subscription. It may be called from several threads. */
    void addSubscription(SubscriptionHistory history, Function<InputView, QueryResult> results) {
        QueryResult complete = results.apply(InputView.COMPLETE);
        List<RequiredRows> requiredRows = run.findReachability(history)
                .map(reachability -> RequiredRows.selectAroundOutage(
                        history.getQuery(),
                        reachability,
                        history.findRecoveryTime(run.faultSpan().to()),
                        results))
                .orElseGet(() -> RequiredRows.selectAll(complete));
        FreshnessChecker checker = new FreshnessChecker(history, complete);
        TentativeAccuracy subscriptionAccuracy = checker.measureAccuracy();
        List<Violation> wrongRows =
                new TentativeRowChecker(history, complete, run.input().traffic()).findViolations();
        synchronized (this) {
            wrongRows.forEach(violation -> violations.addViolation(violation, complete));
            accuracy = accuracy.add(subscriptionAccuracy);
            checker.measureLatencies(
                    requiredRows, run.input().getEndTime(), new Recorder(history.getQuery(), complete));
        }
    }

    long countFreshnessViolations() {
        return violations.countViolations(Violation.Kind.LATE)
                + violations.countViolations(Violation.Kind.MISSING)
                - unmeasuredViolationCount;
    }

    /** A histogram holds no negative values, and a row can be final before its due time. */
    private static long toMicros(long latencyNanos) {
        return Math.max(0, latencyNanos / Timestamps.MICROSECOND);
    }

    private final class Recorder implements FreshnessChecker.Listener {
        private final SkyWatchQuery query;
        private final QueryResult complete;

        Recorder(SkyWatchQuery query, QueryResult complete) {
            this.query = query;
            this.complete = complete;
        }

        @Override
        public void onAlert(long dueTime, long latency) {
            timeline.getSecond(dueTime).alertLatency.recordValue(toMicros(latency));
            if (dueTime < measurementStart) {
                return;
            }
            requiredRowCount++;
            maxLatencyNanos = Math.max(maxLatencyNanos, latency);
            if (dueTime >= percentileSpan.from() && dueTime < percentileSpan.to()) {
                (query.scattered() ? scatteredAlertLatency : alertLatency).recordValue(toMicros(latency));
            }
        }

        @Override
        public void onStableRow(long dueTime, long latency) {
            LatencyTimeline.Second second = timeline.getSecond(dueTime);
            second.maxStableLatencyNanos = Math.max(second.maxStableLatencyNanos, latency);
            if (dueTime >= measurementStart && dueTime < run.faultSpan().from() - query.maxDelayNanos()) {
                (query.scattered() ? scatteredHealthyStableLatency : healthyStableLatency)
                        .recordValue(toMicros(latency));
            }
        }

        @Override
        public void onViolation(Violation violation) {
            violations.addViolation(violation, complete);
            if (violation.kind() == Violation.Kind.INEXACT) {
                countInexactRow(violation.dueTime());
                return;
            }
            timeline.getSecond(violation.dueTime()).violationCount++;
            if (violation.dueTime() < measurementStart) {
                unmeasuredViolationCount++;
                return;
            }
            requiredRowCount += violation.kind() == Violation.Kind.MISSING ? 1 : 0;
            overloadViolationCount += isOverloaded(violation.dueTime()) ? 1 : 0;
        }

        /** Around an outage, a transient alert that is equal over the smallest and the largest view can differ between them. */
        private void countInexactRow(long dueTime) {
            if (dueTime < measurementStart || (run.outage() != null && query.family() == QueryFamily.TRANSIENT_ALERT)) {
                return;
            }
            if (isOverloaded(dueTime)) {
                overloadInexactCount++;
            } else {
                wrongValueCount++;
            }
        }

        private boolean isOverloaded(long dueTime) {
            return run.options().scenario().overloadsQuery(query, run.input().traffic())
                    && dueTime >= run.faultSpan().from() - query.maxDelayNanos()
                    && dueTime < run.faultSpan().to() + FAULT_SETTLING_NANOS;
        }
    }
}
