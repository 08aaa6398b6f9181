package org.australis.lab.skywatch.report;

import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.check.Violation;
import org.australis.lab.skywatch.reference.QueryResult;
import org.australis.lab.skywatch.workload.QueryFamily;

/** Counts violations by kind, query family and due time, and keeps examples. It is not thread-safe. */
final class ViolationLog {
    private static final int MAX_EXAMPLES_PER_SUBSCRIPTION_SECOND = 2;

    private record Group(Violation.Kind kind, QueryFamily family) {}

    private record ExampleKey(Violation.Kind kind, String subscription, long second) {}

    private static final class GroupTotals {
        long count;
        final Set<String> subscriptions = new TreeSet<>();
        final SpanSet seconds = new SpanSet();
    }

    private final long startTime;
    private final Map<Group, GroupTotals> totals =
            new TreeMap<>(Comparator.comparing(Group::kind).thenComparing(Group::family));
    private final Map<ExampleKey, Integer> exampleCounts = new HashMap<>();
    private final List<Map.Entry<Long, String>> examplesByDueTime = new ArrayList<>();

    ViolationLog(long startTime) {
        this.startTime = startTime;
    }

    /** {@code result} describes the columns of the violation's row. */
    void addViolation(Violation violation, QueryResult result) {
        String subscription = violation.subscription().formatName();
        long second = (violation.dueTime() - startTime) / Timestamps.SECOND;
        GroupTotals group = totals.computeIfAbsent(
                new Group(violation.kind(), violation.subscription().getQuery().family()), _ -> new GroupTotals());
        group.count++;
        group.subscriptions.add(subscription);
        group.seconds.add(second, second + 1);
        if (exampleCounts.merge(new ExampleKey(violation.kind(), subscription, second), 1, Integer::sum)
                <= MAX_EXAMPLES_PER_SUBSCRIPTION_SECOND) {
            String line = String.format(
                    Locale.ROOT,
                    "%s\t%s\t%.3f\t%s\t%s\t%s",
                    violation.kind(),
                    subscription,
                    (violation.dueTime() - startTime) / 1e9,
                    violation.latencyNanos() == Timestamps.END ? "" : violation.latencyNanos() / Timestamps.MILLISECOND,
                    violation.rows().isEmpty() ? "" : result.formatRow(violation.rows(), violation.row()),
                    violation.tentativeRow().isEmpty() ? "" : result.formatRow(violation.tentativeRow(), 0));
            examplesByDueTime.add(Map.entry(violation.dueTime(), line));
        }
    }

    long countViolations(Violation.Kind kind) {
        return totals.entrySet().stream()
                .filter(entry -> entry.getKey().kind() == kind)
                .mapToLong(entry -> entry.getValue().count)
                .sum();
    }

    /** Returns one line per kind and family. */
    List<String> formatSummary() {
        List<String> lines = new ArrayList<>();
        totals.forEach((group, total) -> lines.add(String.format(
                Locale.ROOT,
                "%-7s %-16s %8d rows in %3d subscriptions (such as %s), due in seconds %s",
                group.kind(),
                group.family().formatName(),
                total.count,
                total.subscriptions.size(),
                total.subscriptions.iterator().next(),
                total.seconds.toList().stream()
                        .map(span -> span.from() + "-" + span.to())
                        .collect(Collectors.joining(", ")))));
        return lines;
    }

    /** Writes the examples as tab-separated values, in the order of their due times. */
    void writeExamples(Path file) throws IOException {
        examplesByDueTime.sort(Map.Entry.comparingByKey());
        try (BufferedWriter writer = Files.newBufferedWriter(file)) {
            writer.write("kind\tsubscription\tdue_seconds\tlatency_ms\trequired_row\tfirst_tentative_row\n");
            for (Map.Entry<Long, String> example : examplesByDueTime) {
                writer.write(example.getValue() + "\n");
            }
        }
    }
}
