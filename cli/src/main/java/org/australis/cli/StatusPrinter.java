package org.australis.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.admin.ClusterStatus.NodeStatus;
import org.australis.protocol.admin.ClusterStatus.QueryStatus;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/** Prints a status as tables. */
final class StatusPrinter {
    private static final int MAX_LISTED_SITE_COUNT = 8;

    private final PrintWriter output;

    StatusPrinter(PrintWriter output) {
        this.output = output;
    }

    void printCluster(ClusterStatus status) {
        output.println("Catalog: " + (status.catalogAvailable() ? "available" : "no majority is reachable"));
        if (!status.restoreHold().isEmpty()) {
            output.println("Held: " + status.restoreHold());
        }
        status.nodes().stream()
                .filter(node -> !node.catalogProblem().isEmpty())
                .forEach(node -> output.println("  " + node.name() + ": " + node.catalogProblem()));
        output.println();
        TextTable.printTable(
                output,
                List.of("NODE", "REGION", "STATE", "HEAP", "URL"),
                status.nodes().stream().map(StatusPrinter::formatNode).toList());
        printDisks(status.nodes());
        if (!status.streams().isEmpty()) {
            output.println();
            printStreams(status.streams());
        }
        if (!status.queries().isEmpty()) {
            output.println();
            printQueries(status.queries());
        }
        printDeprioritizedQueries(status.queries());
    }

    private void printDeprioritizedQueries(List<ClusterStatus.QueryStatus> queries) {
        for (ClusterStatus.QueryStatus query : queries) {
            query.fragments().stream()
                    .filter(fragment -> fragment.cost().deprioritized())
                    .map(fragment -> query.name() + " runs last on the saturated node " + fragment.node()
                            + ", where it uses " + fragment.cost().queryCores() + " cores")
                    .distinct()
                    .forEach(output::println);
        }
    }

    void printQueryDetails(ClusterStatus status) {
        printQueries(status.queries());
        output.println();
        List<List<String>> blockers = status.queries().stream()
                .flatMap(query -> query.blockers().stream())
                .map(blocker -> List.of(
                        describeMissingInput(blocker.input()),
                        formatEnum(blocker.cause()).replace('_', ' '),
                        blocker.detail()))
                .toList();
        if (!blockers.isEmpty()) {
            TextTable.printTable(output, List.of("BLOCKED BY", "CAUSE", "DETAIL"), blockers);
            output.println();
        }
        TextTable.printTable(
                output,
                List.of("STAGE", "PARTITION", "NODE", "STATE", "STABLE", "LIVE", "STATE SIZE", "ERRORS", "WAITING FOR"),
                status.queries().stream()
                        .flatMap(query -> query.fragments().stream())
                        .map(StatusPrinter::formatFragment)
                        .toList());
        printDeprioritizedQueries(status.queries());
    }

    /** Prints nothing if no expression of {@code query} has failed. */
    static void printExpressionErrors(PrintWriter output, QueryStatus query) {
        if (query.countExpressionErrors() > 0) {
            output.println("Query " + query.name() + " has had " + query.countExpressionErrors()
                    + " expression errors that yielded NULL"
                    + (query.scanErrorCount() == 0 ? "" : ", " + query.scanErrorCount() + " of them in its scans"));
        }
    }

    /** Says what is missing and why, on one line. */
    static String describeMissing(List<MissingInput> missing) {
        return missing.stream().map(StatusPrinter::describeMissingInput).collect(Collectors.joining("; "));
    }

    static String formatEnum(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    /** Prints the disks that will be full within a week, and the logs that are not trimmed. */
    private void printDisks(List<NodeStatus> nodes) {
        Set<String> holds = new LinkedHashSet<>();
        for (NodeStatus node : nodes) {
            ClusterStatus.DiskStatus disk = node.disk();
            if (disk != null) {
                if (disk.secondsUntilFull() != null
                        && disk.secondsUntilFull() > 0
                        && disk.secondsUntilFull() < Duration.ofDays(7).toSeconds()) {
                    output.println("The disk of " + node.name() + " will be full in "
                            + Durations.formatDuration(
                                    Math.ceilDiv(disk.secondsUntilFull(), 60) * 60 * Timestamps.SECOND));
                }
                disk.trimHolds()
                        .forEach(hold -> holds.add("Table " + hold.table() + " keeps expired rows in region "
                                + hold.region() + " for " + hold.holder()));
            }
        }
        holds.forEach(output::println);
    }

    /** A table can have thousands of streams, so those of one site and state share a line with their least frontiers. */
    private void printStreams(List<StreamStatus> streams) {
        Map<List<String>, List<StreamStatus>> groups = streams.stream()
                .collect(Collectors.groupingBy(
                        stream -> List.of(stream.table(), stream.region(), stream.site(), stream.state()),
                        LinkedHashMap::new,
                        Collectors.toList()));
        TextTable.printTable(
                output,
                List.of("TABLE", "REGION", "SITE", "STREAMS", "STATE", "COMMITTED", "LIVE"),
                groups.values().stream().map(StatusPrinter::formatStreams).toList());
        for (List<StreamStatus> group : groups.values()) {
            printSpans(group, "abandoned spans", StreamStatus::abandonedSpans);
            printSpans(group, "holes", StreamStatus::listHoles);
        }
    }

    /** Streams of {@code group} with equal spans share a line. */
    private void printSpans(List<StreamStatus> group, String kind, Function<StreamStatus, List<Span>> getSpans) {
        group.stream()
                .filter(stream -> !getSpans.apply(stream).isEmpty())
                .collect(Collectors.groupingBy(getSpans, LinkedHashMap::new, Collectors.toList()))
                .forEach((spans, streams) -> output.println("Stream '"
                        + streams.getFirst().name() + "' of "
                        + streams.getFirst().table()
                        + (streams.size() == 1 ? " has " : " and " + (streams.size() - 1) + " others have ") + kind
                        + ": " + spans.stream().map(Span::toString).collect(Collectors.joining(", "))));
    }

    private void printQueries(List<QueryStatus> queries) {
        TextTable.printTable(
                output,
                List.of("QUERY", "STATE", "MAX DELAY", "STABLE", "LIVE", "WAITING FOR"),
                queries.stream().map(StatusPrinter::formatQuery).toList());
        queries.stream()
                .filter(query -> !query.planProblem().isEmpty())
                .forEach(query -> output.println("Query " + query.name() + " is outdated: " + query.planProblem()));
        queries.forEach(query -> printExpressionErrors(output, query));
        List<List<String>> fallbackHeads = queries.stream()
                .flatMap(query -> query.fallbackHeads().stream()
                        .map(head -> List.of(
                                query.name(),
                                head.node(),
                                formatEnum(head.state()),
                                String.valueOf(head.subscriberCount()),
                                Timestamps.format(head.liveFrontier()),
                                describeMissing(head.missing()))))
                .toList();
        if (!fallbackHeads.isEmpty()) {
            output.println();
            TextTable.printTable(
                    output,
                    List.of("FALLBACK HEAD OF", "NODE", "STATE", "SUBSCRIBERS", "LIVE", "WAITING FOR"),
                    fallbackHeads);
        }
    }

    private static List<String> formatNode(NodeStatus node) {
        String state = !node.reachable()
                ? "unreachable"
                : !node.ready()
                        ? "starting"
                        : !node.diskProblem().isEmpty()
                                ? "disk " + node.diskProblem()
                                : node.diskLow() ? "disk low" : node.overloaded() ? "overloaded" : "ready";
        String heap = node.reachable() ? (node.heapUsedBytes() >> 20) + " MiB" : "";
        return List.of(node.name(), node.region(), state, heap, node.url());
    }

    private static List<String> formatStreams(List<StreamStatus> streams) {
        StreamStatus first = streams.getFirst();
        return List.of(
                first.table(),
                first.region(),
                first.site(),
                streams.size() == 1 ? first.name() : streams.size() + " streams",
                first.state(),
                Timestamps.format(streams.stream()
                        .mapToLong(StreamStatus::committedFrontier)
                        .min()
                        .orElseThrow()),
                Timestamps.format(streams.stream()
                        .mapToLong(StreamStatus::liveFrontier)
                        .min()
                        .orElseThrow()));
    }

    private static List<String> formatQuery(QueryStatus query) {
        String reason = query.fragments().stream()
                .filter(fragment -> !fragment.failure().isEmpty())
                .map(StatusPrinter::describeFragmentWait)
                .findFirst()
                .orElseGet(() -> query.dropped() && query.blockers().isEmpty() ? "" : describeMissing(query.missing()));
        return List.of(
                query.name(),
                query.dropped() ? "dropped" : formatState(query.state(), query.findCorrection()),
                Durations.formatDuration(query.maxDelayNanos()),
                Timestamps.format(query.stableFrontier()),
                Timestamps.format(query.liveFrontier()),
                reason);
    }

    private static List<String> formatFragment(FragmentStatus fragment) {
        return List.of(
                String.valueOf(fragment.stage()),
                String.valueOf(fragment.partition()),
                fragment.node(),
                formatState(fragment.state(), fragment.correction()),
                Timestamps.format(fragment.stableFrontier()),
                Timestamps.format(fragment.liveFrontier()),
                Math.ceilDiv(fragment.stateBytes(), 1024) + " KiB"
                        + (fragment.fileBytes() == 0
                                ? ""
                                : " + " + Math.ceilDiv(fragment.fileBytes(), 1 << 20) + " MiB on disk"),
                String.valueOf(fragment.errorCount()),
                describeFragmentWait(fragment));
    }

    private static String formatState(FeedState state, ClusterStatus.@Nullable Correction correction) {
        if (correction == null) {
            return formatEnum(state);
        }
        Long remainingNanos = correction.remainingNanos();
        return formatEnum(state) + " " + (int) (100 * correction.progress()) + "%"
                + (remainingNanos == null
                        ? ""
                        : ", " + Math.ceilDiv(remainingNanos, Timestamps.SECOND) + " s remaining");
    }

    private static String describeFragmentWait(FragmentStatus fragment) {
        return fragment.failure().isEmpty() ? describeMissing(fragment.missing()) : "failed: " + fragment.failure();
    }

    private static String describeMissingInput(MissingInput input) {
        String subject =
                input.fragment().isEmpty() ? input.table() + " in " + input.region() : "fragment " + input.fragment();
        List<String> sites = input.sites();
        if (!sites.isEmpty()) {
            int unlistedCount = Math.max(0, sites.size() - MAX_LISTED_SITE_COUNT);
            subject += " (" + String.join(", ", sites.subList(0, sites.size() - unlistedCount))
                    + (unlistedCount == 0 ? ")" : " and " + unlistedCount + " more)");
        }
        return subject + ": " + formatEnum(input.cause()) + " since " + Timestamps.format(input.since());
    }
}
