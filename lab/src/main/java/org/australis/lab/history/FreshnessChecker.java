package org.australis.lab.history;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.australis.lab.history.Violation.Promise;

/** Checks, one second of result time after another, that rows over reachable input reach a subscriber in time. */
final class FreshnessChecker {
    /** How long after its deadline an absent row is awaited, so that the violation can state its latency. */
    private static final long ARRIVAL_TIMEOUT = 60 * SECOND;

    private final History history;
    private final QueryOracle oracle;
    private final String subscriberName;
    private final Reachability reachability;
    private final Consumer<Violation> violationListener;
    /** When each row first arrived, by the start of its second. Checked seconds are removed. */
    private final Map<Long, Map<ResultRow, Long>> arrivalTimes = new HashMap<>();

    private long secondStart = Workload.START_TIME;
    private long requiredRowCount;
    private long maxLatency;

    FreshnessChecker(
            History history,
            QueryOracle oracle,
            String subscriberName,
            Reachability reachability,
            Consumer<Violation> violationListener) {
        this.history = history;
        this.oracle = oracle;
        this.subscriberName = subscriberName;
        this.reachability = reachability;
        this.violationListener = violationListener;
    }

    long getRequiredRowCount() {
        return requiredRowCount;
    }

    long getMaxLatency() {
        return maxLatency;
    }

    void recordArrivals(Observation event) {
        for (ResultRow row : event.rows()) {
            if (row.time() >= secondStart) {
                arrivalTimes
                        .computeIfAbsent(Workload.truncateToSecond(row.time()), _ -> new HashMap<>())
                        .putIfAbsent(row, event.elapsed());
            }
        }
    }

    /** All arrivals and faults before the elapsed time {@code horizon} must have been recorded. */
    void checkUntil(long horizon) {
        while (secondStart < oracle.getResultEnd() && tryCheckSecond(horizon)) {
            arrivalTimes.remove(secondStart);
            secondStart += SECOND;
        }
    }

    /** Reports the latest row of the next second if it is late. Returns false if that row is not known yet. */
    private boolean tryCheckSecond(long horizon) {
        InputLog input = history.getInput();
        long lastDeadline = input.getSendTime(secondStart + SECOND - 1) + CheckedQuery.MAX_DELAY;
        if (horizon <= lastDeadline) {
            return false;
        }
        List<Fault> faults = history.listFaults();
        Map<ResultRow, Long> arrivals = arrivalTimes.getOrDefault(secondStart, Map.of());
        long from = Math.max(secondStart, Workload.START_TIME + history.getWarmupEnd());
        List<ExpectedRow> requiredRows = oracle.listExpectedRows(from, secondStart + SECOND).stream()
                .filter(expected -> isRequired(expected, faults))
                .toList();
        if (horizon < lastDeadline + ARRIVAL_TIMEOUT
                && !requiredRows.stream().allMatch(expected -> arrivals.containsKey(expected.row()))) {
            return false;
        }
        requiredRowCount += requiredRows.size();
        int lateRowCount = 0;
        long worstLatency = CheckedQuery.MAX_DELAY;
        ExpectedRow worstRow = null;
        for (ExpectedRow expected : requiredRows) {
            Long arrivalTime = arrivals.get(expected.row());
            long latency = arrivalTime == null
                    ? Long.MAX_VALUE
                    : arrivalTime - input.getSendTime(expected.row().time());
            maxLatency = Math.max(maxLatency, arrivalTime == null ? 0 : latency);
            lateRowCount += latency > CheckedQuery.MAX_DELAY ? 1 : 0;
            if (latency > worstLatency) {
                worstLatency = latency;
                worstRow = expected;
            }
        }
        if (worstRow != null) {
            reportLateRow(worstRow, worstLatency, lateRowCount + " of " + requiredRows.size());
        }
        return true;
    }

    private void reportLateRow(ExpectedRow expected, long latency, String lateFraction) {
        long sendTime = history.getInput().getSendTime(expected.row().time());
        violationListener.accept(new Violation(
                Promise.FRESHNESS,
                subscriberName,
                sendTime,
                sendTime + CheckedQuery.MAX_DELAY,
                expected.row() + " of sites " + history.getWorkload().listSites(expected.siteMask())
                        + (latency == Long.MAX_VALUE
                                ? " did not arrive"
                                : " arrived after " + Workload.formatElapsed(latency))
                        + "; " + lateFraction + " reachable rows of that second were late"));
    }

    /** Returns whether the row's input was reachable from when it was first sent until the row's deadline. */
    private boolean isRequired(ExpectedRow expected, List<Fault> faults) {
        long deadline = history.getInput().getSendTime(expected.row().time()) + CheckedQuery.MAX_DELAY;
        long firstElapsed = expected.firstInputTime() - Workload.START_TIME;
        int httpSite = history.getWorkload().getHttpSite();
        for (int index = faults.size() - 1;
                index >= 0
                        && firstElapsed - TimingChecker.HTTP_TIMEOUT
                                < faults.get(index).end();
                index--) {
            Fault fault = faults.get(index);
            if (fault.start() > deadline) {
                continue;
            }
            boolean delaysHttpSite = (expected.siteMask() & (1L << httpSite)) != 0
                    && Reachability.hasNodeIn(fault, List.of(Workload.getRegion(httpSite)));
            if (delaysHttpSite
                    || (firstElapsed < fault.end() && !reachability.isReachable(expected.siteMask(), index))) {
                return false;
            }
        }
        return true;
    }
}
