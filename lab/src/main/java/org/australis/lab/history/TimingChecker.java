package org.australis.lab.history;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.australis.core.time.Timestamps;
import org.australis.lab.history.Violation.Promise;

/** Checks the time bounds for a subscriber that stays in one region. */
final class TimingChecker {
    static final long MAX_CORRECTION_TIME = 30 * SECOND;
    /** How long the HTTP site waits for a node, and so how long after a fault its stream can have a hole. */
    static final long HTTP_TIMEOUT = 6 * SECOND;

    private static final long MAX_SPLIT_CORRECTION_TIME = 15 * SECOND;
    private static final long MAX_ISOLATION_TIME = 5 * SECOND;
    /** An event is due every second. The rest allows for the scheduling of the recording process. */
    private static final long MAX_EVENT_GAP = 3 * SECOND / 2;

    /** The violations, and how much was checked. */
    record Result(List<Violation> violations, long requiredRowCount, long maxLatency, long maxCorrectionTime) {}

    private final History history;
    private final QueryOracle oracle;
    private final SubscriberLog subscriber;
    private final List<Observation> events;
    private final Reachability reachability;
    private final List<Violation> violations = new ArrayList<>();
    private final Map<Fault, Map<Long, Boolean>> reachableSiteMasks = new HashMap<>();
    private long requiredRowCount;
    private long maxLatency;
    private long maxCorrectionTime;

    TimingChecker(History history, QueryOracle oracle, SubscriberLog subscriber, String region) {
        this.history = history;
        this.oracle = oracle;
        this.subscriber = subscriber;
        events = subscriber.listObservations();
        reachability = new Reachability(history, subscriber.getQuery(), region);
    }

    Result checkBounds() {
        checkFreshness();
        checkEventGaps();
        long firstFaultStart = history.faults().isEmpty()
                ? history.sendTimes().getLast()
                : history.faults().getFirst().start();
        requireState(Promise.ISOLATION, history.warmupEnd(), firstFaultStart, "stable"::equals, "no fault had begun");
        for (Fault fault : history.faults()) {
            checkCorrection(fault);
            checkState(fault);
        }
        return new Result(violations, requiredRowCount, maxLatency, maxCorrectionTime);
    }

    /** Reports late rows, as one violation per second of event time. */
    private void checkFreshness() {
        Map<ResultRow, Long> arrivalTimes = new HashMap<>();
        events.forEach(event -> event.rows().forEach(row -> arrivalTimes.putIfAbsent(row, event.elapsed())));
        long lastReportedSecond = 0;
        for (ExpectedRow expected :
                oracle.listExpectedRows(Workload.START_TIME + history.warmupEnd(), Timestamps.END)) {
            long sendTime = history.getSendTime(expected.row().time());
            Long arrivalTime = arrivalTimes.get(expected.row());
            if (!isRequired(expected, sendTime + CheckedQuery.MAX_DELAY)) {
                continue;
            }
            requiredRowCount++;
            maxLatency = Math.max(maxLatency, arrivalTime == null ? 0 : arrivalTime - sendTime);
            long second = expected.row().time() / SECOND;
            if ((arrivalTime == null || arrivalTime - sendTime > CheckedQuery.MAX_DELAY)
                    && second != lastReportedSecond) {
                lastReportedSecond = second;
                addViolation(
                        Promise.FRESHNESS,
                        expected.row() + " of sites " + history.workload().listSites(expected.siteMask())
                                + (arrivalTime == null
                                        ? " never arrived"
                                        : " arrived after " + Workload.formatElapsed(arrivalTime - sendTime)));
            }
        }
    }

    /** Returns whether the row's input was reachable from when it was first sent until the row's deadline. */
    private boolean isRequired(ExpectedRow expected, long deadline) {
        long firstElapsed = expected.firstInputTime() - Workload.START_TIME;
        int httpSite = history.workload().getHttpSite();
        for (Fault fault : history.faults()) {
            if (fault.start() > deadline) {
                break;
            }
            if ((expected.siteMask() & (1L << httpSite)) != 0
                    && Reachability.hasNodeIn(fault, List.of(Workload.getRegion(httpSite)))
                    && firstElapsed < fault.end() + HTTP_TIMEOUT) {
                return false;
            }
            if (firstElapsed < fault.end()
                    && !reachableSiteMasks
                            .computeIfAbsent(fault, _ -> new HashMap<>())
                            .computeIfAbsent(expected.siteMask(), mask -> reachability.isReachable(mask, fault))) {
                return false;
            }
        }
        return true;
    }

    private void checkEventGaps() {
        for (int index = 1; index < events.size(); index++) {
            long previousTime =
                    Math.max(history.warmupEnd(), events.get(index - 1).elapsed());
            if (events.get(index).elapsed() - previousTime > MAX_EVENT_GAP) {
                addViolation(
                        Promise.STATUS,
                        "no event from " + Workload.formatElapsed(previousTime) + " until " + events.get(index));
            }
        }
    }

    private void checkCorrection(Fault fault) {
        long correctionTime = events.stream()
                .filter(event ->
                        event.type() == Observation.Type.STABLE && event.to() >= Workload.START_TIME + fault.end())
                .mapToLong(event -> event.elapsed() - fault.end())
                .findFirst()
                .orElse(Long.MAX_VALUE);
        maxCorrectionTime = Math.max(maxCorrectionTime, correctionTime);
        long bound = fault.kind() == FaultKind.SPLIT ? MAX_SPLIT_CORRECTION_TIME : MAX_CORRECTION_TIME;
        if (correctionTime > bound) {
            addViolation(Promise.CORRECTION, "not stable within " + Workload.formatElapsed(bound) + " after " + fault);
        }
    }

    private void checkState(Fault fault) {
        long siteMask = subscriber.getQuery().getSiteMask();
        List<Integer> sites = history.workload().listSites(siteMask);
        List<String> regions = sites.stream().map(Workload::getRegion).toList();
        long cutOffCount = sites.stream()
                .filter(site -> reachability.isCutOff(site, fault))
                .count();
        // The first input that the fault withholds is sent up to one tick after its start.
        long deadline = fault.start() + Workload.TICK_DURATION + CheckedQuery.MAX_DELAY;
        if (cutOffCount == sites.size() && fault.kind() != FaultKind.KILL_ALL) {
            requireState(Promise.STATUS, deadline, fault.end(), "stalled"::equals, "all input was cut off by " + fault);
        } else if (cutOffCount > 0) {
            requireState(
                    Promise.STATUS,
                    deadline,
                    fault.end(),
                    state -> !state.equals("stable"),
                    "input was cut off by " + fault);
        } else if (fault.kind() != FaultKind.SPLIT_AND_KILL
                && regions.stream().noneMatch(fault.firstRegions()::contains)
                && (fault.kind() != FaultKind.PARTIAL_SPLIT
                        || regions.stream().noneMatch(fault.secondRegions()::contains))
                && !Reachability.hasNodeIn(fault, regions)
                && reachability.isReachable(siteMask, fault)) {
            requireState(
                    Promise.ISOLATION,
                    fault.start() + MAX_ISOLATION_TIME,
                    fault.end(),
                    "stable"::equals,
                    "the query reads nothing from " + fault);
        }
    }

    /** Requires an allowed state throughout the elapsed times {@code [from, to)}. A tentative event implies its state. */
    private void requireState(Promise promise, long from, long to, Predicate<String> isAllowed, String reason) {
        String state = "stable";
        for (Observation event : events) {
            if (from >= to) {
                return;
            }
            if (event.elapsed() > from && !isAllowed.test(state)) {
                addViolation(promise, "the state was " + state + " before " + event + ", although " + reason);
                return;
            }
            if (event.elapsed() >= to) {
                return;
            }
            if (event.type() == Observation.Type.STATUS) {
                state = event.state();
            } else if (event.type() == Observation.Type.TENTATIVE && state.equals("stable")) {
                state = "tentative";
            }
        }
    }

    private void addViolation(Promise promise, String evidence) {
        violations.add(new Violation(promise, subscriber.getName(), evidence));
    }
}
