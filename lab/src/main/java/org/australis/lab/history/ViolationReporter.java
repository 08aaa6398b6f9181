package org.australis.lab.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.australis.lab.history.Violation.Promise;

/** Writes each violation to a file at once, and prints the first one of each promise and fault. Thread-safe. */
final class ViolationReporter {
    private record Group(Violation firstViolation, long violationCount) {}

    private final History history;
    private final Path file;
    private final Function<Violation, String> describeConditions;
    private final Consumer<String> progressListener;
    /** The violations by promise and by the number of faults that had begun. */
    private final Map<Promise, Map<Integer, Group>> groups = new EnumMap<>(Promise.class);

    ViolationReporter(
            History history,
            Path file,
            Function<Violation, String> describeConditions,
            Consumer<String> progressListener)
            throws IOException {
        this.history = history;
        this.file = Files.writeString(file, "promise\tsubject\tfrom\tto\tevidence\tlast_fault\tconditions\n");
        this.describeConditions = describeConditions;
        this.progressListener = progressListener;
    }

    synchronized void reportViolation(Violation violation) {
        int faultCount = (int) history.listFaults().stream()
                .filter(fault -> fault.start() <= violation.to())
                .count();
        List<String> fields = List.of(
                violation.promise().name(),
                violation.subject(),
                Workload.formatElapsed(violation.from()),
                Workload.formatElapsed(violation.to()),
                violation.evidence().replaceAll("\\s+", " "),
                describeLastFault(faultCount),
                describeConditions.apply(violation));
        Group group = groups.computeIfAbsent(violation.promise(), _ -> new TreeMap<>())
                .merge(
                        faultCount,
                        new Group(violation, 1),
                        (previous, _) -> new Group(previous.firstViolation(), previous.violationCount() + 1));
        if (group.violationCount() == 1) {
            progressListener.accept("violation: " + String.join(" | ", fields));
        }
        try {
            Files.writeString(file, String.join("\t", fields) + "\n", StandardOpenOption.APPEND);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    synchronized boolean hasViolation() {
        return !groups.isEmpty();
    }

    /** Returns the count of each promise, and for each fault its count and first violation. */
    synchronized List<String> formatSummary() {
        List<String> lines = new ArrayList<>();
        for (Promise promise : Promise.values()) {
            Map<Integer, Group> groupsByFault = groups.getOrDefault(promise, Map.of());
            long violationCount = groupsByFault.values().stream()
                    .mapToLong(Group::violationCount)
                    .sum();
            lines.add(String.format(Locale.ROOT, "%-16s %d violations", promise, violationCount));
            groupsByFault.forEach((faultCount, group) -> {
                lines.add("    " + group.violationCount() + " with " + describeLastFault(faultCount));
                lines.add("        " + group.firstViolation().subject() + ": "
                        + group.firstViolation().evidence());
            });
        }
        return lines;
    }

    private String describeLastFault(int faultCount) {
        return faultCount == 0
                ? "no fault"
                : history.listFaults().get(faultCount - 1).toString();
    }
}
