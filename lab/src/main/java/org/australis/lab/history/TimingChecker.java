package org.australis.lab.history;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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

    /** How much was checked, and the worst durations. */
    record Result(long requiredRowCount, long maxLatency, long maxCorrectionTime) {}

    /** {@code stableLag} is how long the input after the stable frontier had been waiting at the change. */
    private record StateChange(long elapsed, String state, long stableLag, String cause) {}

    private final History history;
    private final SubscriberLog subscriber;
    private final Reachability reachability;
    private final FreshnessChecker freshnessChecker;
    private final Consumer<Violation> violationListener;
    private final List<StateChange> stateChanges =
            new ArrayList<>(List.of(new StateChange(Long.MIN_VALUE, "stable", 0, "the start")));
    /** For each corrected fault, the time from its end until the stable output covered it. */
    private final List<Long> correctionTimes = new ArrayList<>();

    private long stableFrontier = Workload.START_TIME;
    private long lastEventTime;
    private int checkedFaultCount;

    TimingChecker(
            History history,
            QueryOracle oracle,
            SubscriberLog subscriber,
            String region,
            Consumer<Violation> violationListener) {
        this.history = history;
        this.subscriber = subscriber;
        this.violationListener = violationListener;
        reachability = new Reachability(history, subscriber.getQuery(), region);
        freshnessChecker = new FreshnessChecker(history, oracle, subscriber.getName(), reachability, violationListener);
        lastEventTime = history.getWarmupEnd();
    }

    void checkEvent(Observation event) {
        freshnessChecker.recordArrivals(event);
        if (event.elapsed() - lastEventTime > MAX_EVENT_GAP) {
            addViolation(
                    Promise.STATUS,
                    lastEventTime,
                    event.elapsed(),
                    "no event from " + Workload.formatElapsed(lastEventTime) + " until " + event);
        }
        lastEventTime = Math.max(lastEventTime, event.elapsed());
        checkStableStatus(event);
        String state = stateChanges.getLast().state();
        if (event.type() == Observation.Type.STATUS && !event.state().equals(state)) {
            stateChanges.add(
                    new StateChange(event.elapsed(), event.state(), computeStableLag(event), event.toString()));
        } else if (event.type() == Observation.Type.TENTATIVE && state.equals("stable")) {
            stateChanges.add(new StateChange(event.elapsed(), "tentative", computeStableLag(event), event.toString()));
        } else if (event.type() == Observation.Type.STABLE) {
            stableFrontier = Math.max(stableFrontier, event.to());
            List<Fault> faults = history.listFaults();
            for (Fault fault : faults.subList(correctionTimes.size(), faults.size())) {
                if (fault.end() != Fault.NOT_ENDED && event.to() >= Workload.START_TIME + fault.end()) {
                    correctionTimes.add(event.elapsed() - fault.end());
                }
            }
        }
    }

    /** A frontier may rest at the start of a window, so it can be one lookback behind the input that is due. */
    private void checkStableStatus(Observation event) {
        if (event.type() == Observation.Type.STATUS
                && event.state().equals("stable")
                && stableFrontier >= Workload.START_TIME + history.getWarmupEnd()
                && computeStableLag(event) > CheckedQuery.MAX_DELAY + CheckedQuery.LOOKBACK) {
            addViolation(
                    Promise.STATUS,
                    event.elapsed() - CheckedQuery.MAX_DELAY,
                    event.elapsed(),
                    event + ", although the stable output stops at " + Workload.formatTime(stableFrontier));
        }
    }

    private long computeStableLag(Observation event) {
        InputLog input = history.getInput();
        return stableFrontier >= input.getBoundary() - CheckedQuery.LOOKBACK
                ? 0
                : event.elapsed() - input.getSendTime(stableFrontier);
    }

    /** All events and faults before the elapsed time {@code horizon} must have been recorded. */
    void checkUntil(long horizon) {
        freshnessChecker.checkUntil(horizon);
        List<Fault> faults = history.listFaults();
        for (; checkedFaultCount < faults.size(); checkedFaultCount++) {
            Fault fault = faults.get(checkedFaultCount);
            long bound = getCorrectionBound(fault);
            boolean isCorrected = checkedFaultCount < correctionTimes.size();
            if (horizon - (isCorrected ? 0 : bound) <= fault.end()) {
                return;
            }
            checkStateWithoutFault(fault.start());
            checkState(fault, checkedFaultCount);
            if (!isCorrected || correctionTimes.get(checkedFaultCount) > bound) {
                addViolation(
                        Promise.CORRECTION,
                        fault.end(),
                        fault.end() + bound,
                        "not stable within " + Workload.formatElapsed(bound) + " after " + fault);
            }
            while (stateChanges.size() > 1 && stateChanges.get(1).elapsed() < fault.end()) {
                stateChanges.removeFirst();
            }
        }
    }

    void finishChecks() {
        checkUntil(Long.MAX_VALUE);
        if (checkedFaultCount == history.listFaults().size()) {
            checkStateWithoutFault(history.getInput().getSendTime(Timestamps.END));
        }
    }

    Result getResult() {
        long maxCorrectionTime = correctionTimes.size() < checkedFaultCount
                ? Long.MAX_VALUE
                : correctionTimes.stream().reduce(0L, Math::max);
        return new Result(freshnessChecker.getRequiredRowCount(), freshnessChecker.getMaxLatency(), maxCorrectionTime);
    }

    private static long getCorrectionBound(Fault fault) {
        return fault.kind() == FaultKind.SPLIT ? MAX_SPLIT_CORRECTION_TIME : MAX_CORRECTION_TIME;
    }

    /** Requires the state {@code stable} from the warm-up, or from the correction bound of the last checked fault, until {@code end}. */
    private void checkStateWithoutFault(long end) {
        if (checkedFaultCount == 0) {
            requireState(Promise.ISOLATION, history.getWarmupEnd(), end, "stable"::equals, "no fault had begun");
        } else {
            Fault fault = history.listFaults().get(checkedFaultCount - 1);
            requireState(
                    Promise.CORRECTION,
                    fault.end() + getCorrectionBound(fault),
                    end,
                    "stable"::equals,
                    "the correction of " + fault + " was due");
        }
    }

    private void checkState(Fault fault, int faultIndex) {
        long siteMask = subscriber.getQuery().getSiteMask();
        List<Integer> sites = history.getWorkload().listSites(siteMask);
        List<String> regions = sites.stream().map(Workload::getRegion).toList();
        long cutOffCount = sites.stream()
                .filter(site -> reachability.isCutOff(site, fault))
                .count();
        // The first input that the fault withholds is sent up to one tick after its start.
        long deadline = fault.start() + Workload.TICK_DURATION + CheckedQuery.MAX_DELAY;
        if (sites.stream().anyMatch(site -> reachability.isReachable(1L << site, faultIndex))) {
            requireState(
                    Promise.STATUS,
                    deadline,
                    fault.end(),
                    state -> !state.equals("stalled"),
                    "input was reachable during " + fault);
        }
        if (cutOffCount > 0) {
            // Input can reach the subscriber as soon as some nodes are back, which is before the end of the fault.
            boolean killsAll = fault.kind() == FaultKind.KILL_ALL;
            requireState(
                    Promise.STATUS,
                    deadline,
                    killsAll ? findRecoveryTime(deadline, fault.end()) : fault.end(),
                    state -> !state.equals("stable"),
                    "input was cut off by " + fault);
            if (cutOffCount == sites.size()) {
                requireState(
                        Promise.STATUS,
                        deadline,
                        killsAll ? history.getRestartTime(faultIndex) : fault.end(),
                        "stalled"::equals,
                        "all input was cut off by " + fault);
            }
        } else if (fault.kind() != FaultKind.SPLIT_AND_KILL
                && regions.stream().noneMatch(fault.firstRegions()::contains)
                && (fault.kind() != FaultKind.PARTIAL_SPLIT
                        || regions.stream().noneMatch(fault.secondRegions()::contains))
                && !Reachability.hasNodeIn(fault, regions)
                && reachability.isReachable(siteMask, faultIndex)) {
            requireState(
                    Promise.ISOLATION,
                    fault.start() + MAX_ISOLATION_TIME,
                    fault.end(),
                    "stable"::equals,
                    "the query reads nothing from " + fault);
        }
    }

    /**
     * Returns the first time in {@code (from, to)} at which the state became stable with current stable output, or else
     * {@code to}. A query's own nodes can recover before the last node of the cluster listens.
     */
    private long findRecoveryTime(long from, long to) {
        return stateChanges.stream()
                .filter(change -> change.elapsed() > from
                        && change.state().equals("stable")
                        && change.stableLag() <= CheckedQuery.MAX_DELAY)
                .map(StateChange::elapsed)
                .reduce(to, Math::min);
    }

    /** Requires an allowed state throughout the elapsed times {@code [from, to)}. A tentative event implies its state. */
    private void requireState(Promise promise, long from, long to, Predicate<String> isAllowed, String reason) {
        for (int index = 0; index < stateChanges.size() && from < to; index++) {
            StateChange change = stateChanges.get(index);
            long end = index + 1 < stateChanges.size()
                    ? stateChanges.get(index + 1).elapsed()
                    : Long.MAX_VALUE;
            if (change.elapsed() < to && end > from && !isAllowed.test(change.state())) {
                long violationTime = Math.max(from, change.elapsed());
                addViolation(
                        promise,
                        violationTime - CheckedQuery.MAX_DELAY,
                        violationTime,
                        "the state was " + change.state() + " since " + change.cause()
                                + (end == Long.MAX_VALUE ? "" : ", until " + Workload.formatElapsed(end))
                                + ", although " + reason);
                return;
            }
        }
    }

    private void addViolation(Promise promise, long from, long to, String evidence) {
        violationListener.accept(new Violation(promise, subscriber.getName(), from, to, evidence));
    }
}
