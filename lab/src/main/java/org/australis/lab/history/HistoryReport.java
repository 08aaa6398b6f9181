package org.australis.lab.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The outcome of checking a history against every promise. */
public final class HistoryReport {
    private static final int MAX_EXAMPLE_COUNT = 3;

    private final History history;
    private final List<Violation> violations;
    private final List<TimingChecker.Result> timings = new ArrayList<>();
    private final int inputRowCount;

    /** Checks {@code history}. {@code runViolations} are those that were found while it was recorded. */
    HistoryReport(History history, List<Violation> runViolations) {
        this.history = history;
        violations = new ArrayList<>(runViolations);
        List<InputRow> input =
                history.workload().generateInput(history.sendTimes().size());
        inputRowCount = input.size();
        Map<CheckedQuery, QueryOracle> oracles = new HashMap<>();
        for (SubscriberLog subscriber : history.subscribers()) {
            QueryOracle oracle = oracles.computeIfAbsent(subscriber.getQuery(), query -> new QueryOracle(query, input));
            violations.addAll(new RecordChecker(history.workload(), oracle, subscriber).findViolations());
            String region = subscriber.getRegion();
            if (region != null) {
                timings.add(new TimingChecker(history, oracle, subscriber, region).checkBounds());
                violations.addAll(timings.getLast().violations());
            }
        }
    }

    public boolean hasPassed() {
        return violations.isEmpty();
    }

    List<Violation> listViolations() {
        return violations;
    }

    public String formatText() {
        List<String> lines = new ArrayList<>();
        lines.add("seed " + history.workload().seed() + ": " + inputRowCount + " input rows, "
                + history.faults().size() + " faults, " + history.subscribers().size() + " subscribers");
        lines.add("received: " + countRows(Observation.Type.STABLE) + " stable rows, "
                + countRows(Observation.Type.TENTATIVE) + " tentative rows, "
                + streamEvents(Observation.Type.UNDO).count() + " undos, "
                + streamEvents(Observation.Type.RECONNECTION).count() + " HTTP connections");
        lines.add("worst latency of "
                + timings.stream()
                        .mapToLong(TimingChecker.Result::requiredRowCount)
                        .sum() + " reachable rows: "
                + formatMaximum(TimingChecker.Result::maxLatency) + "; worst correction time: "
                + formatMaximum(TimingChecker.Result::maxCorrectionTime));
        lines.add("worst delay of the load generator: " + Workload.formatElapsed(history.computeMaxSendDelay()));
        for (Violation.Promise promise : Violation.Promise.values()) {
            List<Violation> matches = violations.stream()
                    .filter(violation -> violation.promise() == promise)
                    .toList();
            lines.add(String.format(Locale.ROOT, "%-16s %d violations", promise, matches.size()));
            matches.stream()
                    .limit(MAX_EXAMPLE_COUNT)
                    .forEach(violation -> lines.add("    " + violation.subject() + ": " + violation.evidence()));
        }
        lines.add(hasPassed() ? "PASSED" : "FAILED");
        return String.join("\n", lines) + "\n";
    }

    /** Writes the report, all violations, the faults, the placement and each subscriber's events without their rows. */
    void writeFiles(Path directory) throws IOException {
        Files.writeString(directory.resolve("report.txt"), formatText());
        writeLines(directory.resolve("violations.tsv"), violations);
        writeLines(directory.resolve("faults.txt"), history.faults());
        writeLines(directory.resolve("placement.txt"), history.replicas());
        Path eventDirectory = Files.createDirectories(directory.resolve("events"));
        for (SubscriberLog subscriber : history.subscribers()) {
            writeLines(eventDirectory.resolve(subscriber.getName() + ".txt"), subscriber.listObservations());
        }
    }

    private static void writeLines(Path file, List<?> items) throws IOException {
        Files.write(file, items.stream().map(Object::toString).toList());
    }

    private String formatMaximum(ToLongFunction<TimingChecker.Result> getDuration) {
        long maximum = timings.stream().mapToLong(getDuration).max().orElse(0);
        return maximum == Long.MAX_VALUE ? "unbounded" : Workload.formatElapsed(maximum);
    }

    private long countRows(Observation.Type type) {
        return streamEvents(type).mapToLong(event -> event.rows().size()).sum();
    }

    private Stream<Observation> streamEvents(Observation.Type type) {
        return history.subscribers().stream()
                .flatMap(subscriber -> subscriber.listObservations().stream())
                .filter(event -> event.type() == type);
    }
}
