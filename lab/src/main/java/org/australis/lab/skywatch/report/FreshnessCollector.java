package org.australis.lab.skywatch.report;

import java.util.List;
import java.util.function.Function;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.check.AlertCandidates;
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
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchQuery;

/** Checks the rows of subscriptions, and collects their {@link FreshnessStatistics}. */
final class FreshnessCollector {
    /** The p99 goal applies from this long after the start of an outage, and max_delay after the end of an overload. */
    private static final long FAULT_SETTLING_NANOS = 5 * Timestamps.SECOND;

    final FreshnessStatistics statistics;

    private final RunRecord run;
    private final long measurementStart;
    private final AlertCandidates alertCandidates;

    /** Rows that are due before {@code measurementStart} appear in the timeline and the violation log only. */
    FreshnessCollector(RunRecord run, long measurementStart) {
        this.run = run;
        this.measurementStart = measurementStart;
        alertCandidates = new AlertCandidates(run.input());
        statistics = FreshnessStatistics.createEmpty(run.input());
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
                new TentativeRowChecker(history, complete, run.input().traffic(), alertCandidates).findViolations();
        synchronized (this) {
            wrongRows.forEach(violation -> statistics.violations.addViolation(violation, complete));
            statistics.accuracy = statistics.accuracy.add(subscriptionAccuracy);
            checker.measureLatencies(
                    requiredRows, run.input().getEndTime(), new Recorder(history.getQuery(), complete));
        }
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
            statistics.timeline.getSecond(dueTime).alertLatency.recordValue(toMicros(latency));
            if (dueTime < measurementStart) {
                return;
            }
            statistics.requiredRowCount++;
            int phaseIndex = findPhase(dueTime).ordinal();
            statistics.maxLatencyNanosByPhase[phaseIndex] =
                    Math.max(statistics.maxLatencyNanosByPhase[phaseIndex], latency);
            HistogramSeries series = query.scattered() ? statistics.scatteredAlertLatencies : statistics.alertLatencies;
            Span faultSpan = run.faultSpan();
            // The percentiles end with the last correction of any subscription, which may be checked in another
            // process.
            if (run.options().scenario() == Scenario.HEALTHY) {
                series.recordValue(Timestamps.BEGINNING, toMicros(latency));
            } else if (dueTime >= faultSpan.from() + (run.outage() == null ? 0 : FAULT_SETTLING_NANOS)) {
                series.recordValue(
                        dueTime < faultSpan.to()
                                ? Timestamps.BEGINNING
                                : dueTime - dueTime % SkyWatchTraffic.TICK_DURATION,
                        toMicros(latency));
            }
        }

        @Override
        public void onStableRow(long dueTime, long latency) {
            LatencyTimeline.Second second = statistics.timeline.getSecond(dueTime);
            second.maxStableLatencyNanos = Math.max(second.maxStableLatencyNanos, latency);
            if (dueTime >= measurementStart && dueTime < run.faultSpan().from() - query.maxDelayNanos()) {
                (query.scattered() ? statistics.scatteredHealthyStableLatency : statistics.healthyStableLatency)
                        .recordValue(toMicros(latency));
            }
        }

        @Override
        public void onViolation(Violation violation) {
            statistics.violations.addViolation(violation, complete);
            if (violation.kind() == Violation.Kind.INEXACT) {
                countInexactRow(violation.dueTime());
                return;
            }
            statistics.timeline.getSecond(violation.dueTime()).violationCount++;
            if (violation.dueTime() < measurementStart) {
                statistics.unmeasuredViolationCount++;
                return;
            }
            statistics.requiredRowCount += violation.kind() == Violation.Kind.MISSING ? 1 : 0;
            statistics.violationCountsByPhase[findPhase(violation.dueTime()).ordinal()]++;
            statistics.overloadViolationCount += isOverloaded(violation.dueTime()) ? 1 : 0;
        }

        private void countInexactRow(long dueTime) {
            if (dueTime < measurementStart) {
                return;
            }
            if (isOverloaded(dueTime)) {
                statistics.overloadInexactCount++;
            } else {
                statistics.wrongValueCount++;
            }
        }

        private FaultPhase findPhase(long dueTime) {
            if (run.options().scenario() == Scenario.HEALTHY
                    || dueTime < run.faultSpan().from() - query.maxDelayNanos()) {
                return FaultPhase.BEFORE_FAULT;
            }
            return dueTime < run.faultSpan().to() ? FaultPhase.DURING_FAULT : FaultPhase.AFTER_FAULT;
        }

        private boolean isOverloaded(long dueTime) {
            return run.options().scenario().overloadsQuery(query, run.input().traffic())
                    && dueTime >= run.faultSpan().from() - query.maxDelayNanos()
                    && dueTime < run.faultSpan().to() + FAULT_SETTLING_NANOS;
        }
    }
}
