package org.australis.lab.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** The outcome of checking a history against every promise. */
public final class HistoryReport {
    private final History history;
    private final List<SubscriberChecker> checkers;
    private final ViolationReporter reporter;

    HistoryReport(History history, List<SubscriberChecker> checkers, ViolationReporter reporter) {
        this.history = history;
        this.checkers = checkers;
        this.reporter = reporter;
    }

    public boolean hasPassed() {
        return !reporter.hasViolation();
    }

    public String formatText() {
        InputLog input = history.getInput();
        List<String> lines = new ArrayList<>();
        lines.add("seed " + history.getWorkload().seed() + ": " + input.getRowCount() + " input rows, "
                + history.listFaults().size() + " faults, " + checkers.size() + " subscribers");
        lines.add("received: " + countRows(Observation.Type.STABLE) + " stable rows, "
                + countRows(Observation.Type.TENTATIVE) + " tentative rows, "
                + countEvents(Observation.Type.UNDO) + " undos, "
                + countEvents(Observation.Type.RECONNECTION) + " HTTP connections");
        lines.add("worst latency of "
                + streamTimings(TimingChecker.Result::requiredRowCount).sum() + " reachable rows: "
                + formatMaximum(TimingChecker.Result::maxLatency) + "; worst correction time: "
                + formatMaximum(TimingChecker.Result::maxCorrectionTime));
        lines.add("worst delay of the load generator: "
                + Workload.formatElapsed(input.computeMaxSendDelay(history.getWarmupEnd(), Long.MAX_VALUE)));
        lines.addAll(reporter.formatSummary());
        lines.add(hasPassed() ? "PASSED" : "FAILED");
        return String.join("\n", lines) + "\n";
    }

    private String formatMaximum(ToLongFunction<TimingChecker.Result> getDuration) {
        long maximum = streamTimings(getDuration).max().orElse(0);
        return maximum == Long.MAX_VALUE ? "unbounded" : Workload.formatElapsed(maximum);
    }

    private LongStream streamTimings(ToLongFunction<TimingChecker.Result> getValue) {
        return checkers.stream()
                .flatMap(checker -> checker.getTimingResult().stream())
                .mapToLong(getValue);
    }

    private long countRows(Observation.Type type) {
        return checkers.stream().mapToLong(checker -> checker.countRows(type)).sum();
    }

    private long countEvents(Observation.Type type) {
        return checkers.stream().mapToLong(checker -> checker.countEvents(type)).sum();
    }
}
