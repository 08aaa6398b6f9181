package org.australis.lab.skywatch.report;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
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
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.check.Violation;
import org.australis.lab.skywatch.reference.QueryResult;
import org.australis.lab.skywatch.workload.QueryFamily;

/** Counts violations by kind, query family and due time, and keeps examples. It is not thread-safe. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class ViolationLog {
    private static final int MAX_EXAMPLES_PER_SUBSCRIPTION_SECOND = 2;

    private record Example(long dueTime, String line) {}

    private record ExampleKey(Violation.Kind kind, String subscription, long second) {}

    @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
    private static final class GroupTotals {
        long count;
        final SortedSet<String> subscriptions = new TreeSet<>();
        final SortedSet<Long> seconds = new TreeSet<>();
    }

    private final long startTime;
    private final SortedMap<Violation.Kind, SortedMap<QueryFamily, GroupTotals>> totals = new TreeMap<>();
    private final List<Example> examples = new ArrayList<>();

    @JsonIgnore
    private final Map<ExampleKey, Integer> exampleCounts = new HashMap<>();

    @JsonCreator
    ViolationLog(@JsonProperty("start_time") long startTime) {
        this.startTime = startTime;
    }

    /** Adds the violations of other subscriptions. */
    void add(ViolationLog other) {
        other.totals.forEach((kind, groups) -> groups.forEach((family, otherGroup) -> {
            GroupTotals group = getGroup(kind, family);
            group.count += otherGroup.count;
            group.subscriptions.addAll(otherGroup.subscriptions);
            group.seconds.addAll(otherGroup.seconds);
        }));
        examples.addAll(other.examples);
    }

    private GroupTotals getGroup(Violation.Kind kind, QueryFamily family) {
        return totals.computeIfAbsent(kind, _ -> new TreeMap<>()).computeIfAbsent(family, _ -> new GroupTotals());
    }

    /** {@code result} describes the columns of the violation's row. */
    void addViolation(Violation violation, QueryResult result) {
        String subscription = violation.subscription().formatName();
        long second = (violation.dueTime() - startTime) / Timestamps.SECOND;
        GroupTotals group =
                getGroup(violation.kind(), violation.subscription().getQuery().family());
        group.count++;
        group.subscriptions.add(subscription);
        group.seconds.add(second);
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
            examples.add(new Example(violation.dueTime(), line));
        }
    }

    long countViolations(Violation.Kind kind) {
        return totals.getOrDefault(kind, new TreeMap<>()).values().stream()
                .mapToLong(group -> group.count)
                .sum();
    }

    /** Returns one line per kind and family. */
    List<String> formatSummary() {
        List<String> lines = new ArrayList<>();
        totals.forEach((kind, groups) -> groups.forEach((family, total) -> lines.add(String.format(
                Locale.ROOT,
                "%-7s %-16s %8d rows in %3d subscriptions (such as %s), due in seconds %s",
                kind,
                family.formatName(),
                total.count,
                total.subscriptions.size(),
                total.subscriptions.first(),
                formatRanges(total.seconds)))));
        return lines;
    }

    private static String formatRanges(Set<Long> seconds) {
        SpanSet spans = new SpanSet();
        seconds.forEach(second -> spans.add(second, second + 1));
        return spans.toList().stream()
                .map(span -> span.from() + "-" + span.to())
                .collect(Collectors.joining(", "));
    }

    /** Writes the examples as tab-separated values, in the order of their due times. */
    void writeExamples(Path file) throws IOException {
        examples.sort(Comparator.comparingLong(Example::dueTime));
        try (BufferedWriter writer = Files.newBufferedWriter(file)) {
            writer.write("kind\tsubscription\tdue_seconds\tlatency_ms\trequired_row\tfirst_tentative_row\n");
            for (Example example : examples) {
                writer.write(example.line() + "\n");
            }
        }
    }
}
