package org.australis.simulation.invariant;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.history.ClusterSample;
import org.australis.simulation.history.ClusterSampler;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;

/**
 * A subscriber learns within {@code max_delay} that input is missing or that none reaches it, and each tentative row
 * is true for a subset of the input. The latter is checked for monotonic and masked queries, for {@link
 * QueryTemplate#CHAINS}, and for any version that names no absent input.
 */
final class Stall implements Invariant {
    /** Whether any input can reach the subscriber, and the sources and fragments that cannot. */
    private record Supply(boolean any, Set<String> missing) {
        static final Supply NO_INPUTS = new Supply(false, Set.of());

        Supply combine(Supply other) {
            Set<String> allMissing = new TreeSet<>(missing);
            allMissing.addAll(other.missing);
            return new Supply(any || other.any, allMissing);
        }
    }

    @Override
    public void check(History history, Reporter reporter) {
        for (SubscriberHistory subscriber : history.subscribers()) {
            findUnreportedStall(history, subscriber)
                    .ifPresent(violation -> reporter.report(Severity.LATENESS, subscriber + ": " + violation));
            findUntrueRow(history, subscriber)
                    .ifPresent(violation -> reporter.report(Severity.SAFETY, subscriber + ": " + violation));
        }
    }

    private static Optional<String> findUnreportedStall(History history, SubscriberHistory subscriber) {
        ReceiptCursor cursor = new ReceiptCursor(subscriber);
        Map<String, Set<String>> formerReplicas = new HashMap<>();
        Reachability reachability = new Reachability(history, subscriber);
        long startTime = Math.max(subscriber.getStartTime(), subscriber.getQueryStart());
        long lastAnyTime = startTime;
        long lastUnreachableTime = startTime;
        long lastActivationTime = Timestamps.BEGINNING;
        Map<String, Long> missingSinceTimes = new TreeMap<>();
        // No node can name a site that was created on the other side of a split.
        Set<String> unknownSources = new HashSet<>();
        // A fault begins up to one tick after the last sample without it.
        long boundNanos = subscriber.getQuery().maxDelayNanos() + InputData.TICK_NANOS;
        for (Map.Entry<Integer, ClusterSample> entry : history.samples().entrySet()) {
            long now = InputData.getTickStart(entry.getKey());
            QueryEntry query = entry.getValue()
                    .catalog()
                    .find(QueryEntry.KIND, subscriber.getQuery().name());
            if (query == null || now < startTime || now >= subscriber.getDropTime()) {
                continue;
            }
            Supply supply = new SupplySearch(
                            history, entry.getKey(), entry.getValue(), subscriber, query, formerReplicas)
                    .findStageSupply(query.stages().size() - 1);
            lastAnyTime = supply.any() ? now : lastAnyTime;
            // A restarted process is active from the second sample after its start, so this looks ahead.
            ClusterSample nextSample = history.samples().getOrDefault(entry.getKey() + 1, entry.getValue());
            if (!entry.getValue().activeProcesses().containsAll(nextSample.activeProcesses())
                    || !nextSample
                            .activeProcesses()
                            .containsAll(history.samples()
                                    .getOrDefault(entry.getKey() + 2, nextSample)
                                    .activeProcesses())
                    || (!nextSample.equals(entry.getValue())
                            && !nextSample
                                    .blockedLinks()
                                    .containsAll(entry.getValue().blockedLinks()))) {
                lastActivationTime = now;
            }
            lastUnreachableTime = reachability.isAnyReachable(entry.getKey()) ? lastUnreachableTime : now;
            missingSinceTimes.keySet().retainAll(supply.missing());
            unknownSources.retainAll(supply.missing());
            IntStream.range(0, history.sources().size())
                    .filter(site -> entry.getKey() < history.sources().get(site).getFirstTick())
                    .forEach(site -> unknownSources.add(Topology.getSourceName(site)));
            supply.missing().forEach(name -> missingSinceTimes.putIfAbsent(name, now - InputData.TICK_NANOS));
            // What a source sent before it was cut off may still arrive from the nodes that hold it.
            int dueTick = InputData.getTick(now - boundNanos);
            Set<String> arrivingSources = IntStream.range(0, history.sources().size())
                    .filter(site -> !reachability.isCutOff(site, dueTick, dueTick))
                    .mapToObj(Topology::getSourceName)
                    .collect(Collectors.toSet());
            cursor.advanceTo(now);
            QueryEvent.Status status = cursor.getStatus();
            // Input that a paused or cut-off node had buffered may end a stall that has been reported.
            if (lastActivationTime > lastAnyTime) {
                lastAnyTime = Math.max(lastAnyTime, cursor.getResumptionTime());
            }
            if (now - lastAnyTime >= boundNanos && status.state() != FeedState.STALLED) {
                return describe("no input", lastAnyTime, now, status);
            }
            // Input is named as missing by output that is computed without it, which takes other input.
            boolean requiresName = now - lastUnreachableTime >= boundNanos;
            for (Map.Entry<String, Long> missing : missingSinceTimes.entrySet()) {
                if (now - missing.getValue() >= boundNanos
                        && !arrivingSources.contains(missing.getKey())
                        && status.state() != FeedState.STALLED
                        && (status.state() == FeedState.STABLE
                                || (requiresName
                                        && !unknownSources.contains(missing.getKey())
                                        && !isNamed(missing.getKey(), status)))) {
                    return describe(
                            "only part of the input, without " + missing.getKey() + ",",
                            missing.getValue(),
                            now,
                            status);
                }
            }
        }
        return Optional.empty();
    }

    /** Returns whether {@code status} lists the source {@code name}, or a fragment, which hides what precedes it. */
    private static boolean isNamed(String name, QueryEvent.Status status) {
        return status.missing().stream()
                .anyMatch(missing -> !missing.fragment().isEmpty()
                        || missing.sites().stream()
                                .anyMatch(site -> Topology.getSourceName(Integer.parseInt(site))
                                        .equals(name)));
    }

    private static Optional<String> describe(String subject, long sinceTime, long now, QueryEvent.Status status) {
        return Optional.of(subject + " is reachable since " + Row.formatTime(sinceTime) + ", but at "
                + Row.formatTime(now) + " the status is " + status);
    }

    private static Optional<String> findUntrueRow(History history, SubscriberHistory subscriber) {
        List<Row> expectedRows = history.computeExpectedRows(subscriber);
        Map<Row, Long> expectedCounts = countRows(expectedRows);
        Predicate<List<Row>> containsOnlyExpectedRows = rows -> countRows(rows).entrySet().stream()
                .allMatch(entry -> entry.getValue() <= expectedCounts.getOrDefault(entry.getKey(), 0L));
        Predicate<List<Row>> containsOnlyTrueRows = switch (subscriber
                .getQuery()
                .template()
                .getShape()) {
            case MONOTONIC -> containsOnlyExpectedRows;
            case MASKED -> {
                Map<Row, Long> expectedMasks =
                        expectedRows.stream().collect(Collectors.toMap(Stall::getGroup, row -> getLong(row, 2)));
                yield rows -> rows.stream().map(Stall::getGroup).distinct().count() == rows.size()
                        && rows.stream()
                                .allMatch(row -> Long.bitCount(getLong(row, 2)) == getLong(row, 1)
                                        && (getLong(row, 2) & ~expectedMasks.getOrDefault(getGroup(row), 0L)) == 0);
            }
            case CONVEX, GENERAL ->
                rows -> !QueryTemplate.CHAINS.contains(subscriber.getQuery().template())
                        || rows.stream()
                                .allMatch(row -> getLong(row, row.values().size() - 1) == 0);
        };
        return subscriber.getReceipts().stream()
                .filter(receipt -> !receipt.listRowsByVersion().stream().allMatch(containsOnlyTrueRows)
                        || !streamCompleteVersions(receipt).allMatch(containsOnlyExpectedRows))
                .findFirst()
                .map(receipt -> receipt + " is not the result of any subset of the input: " + receipt.rows());
    }

    /** Returns the rows of each version that names no absent input. */
    private static Stream<List<Row>> streamCompleteVersions(SubscriberHistory.Receipt receipt) {
        if (!(receipt.event() instanceof QueryEvent.Tentative event)) {
            return Stream.empty();
        }
        return IntStream.range(0, event.versions().size())
                .filter(index -> event.versions().get(index).missing().stream()
                        .noneMatch(entry -> entry.cause() == MissingInput.Cause.ABSENT))
                .mapToObj(receipt.listRowsByVersion()::get);
    }

    private static Map<Row, Long> countRows(List<Row> rows) {
        return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    }

    static Row getGroup(Row row) {
        return new Row(row.time(), row.values().subList(0, 1));
    }

    static long getLong(Row row, int column) {
        return (Long) Objects.requireNonNull(row.values().get(column));
    }

    /** Overestimates the supply. An evicted replica may go on serving, so every former replica counts. */
    private record SupplySearch(
            History history,
            int tick,
            ClusterSample sample,
            SubscriberHistory subscriber,
            QueryEntry query,
            Map<String, Set<String>> formerReplicas) {
        Supply findStageSupply(int stage) {
            Supply inputs = Supply.NO_INPUTS;
            for (QueryPlan.StageInput input : query.plan().stages().get(stage).inputs()) {
                inputs = inputs.combine(
                        input.scan()
                                ? findScanSupply(
                                        query.plan().scans().get(input.index()).table())
                                : findStageSupply(input.index()));
            }
            Supply supply = Supply.NO_INPUTS;
            List<List<String>> fragments = query.stages().get(stage).replicasByPartition();
            for (int partition = 0; partition < fragments.size(); partition++) {
                String fragmentName = ClusterSampler.getFragmentName(query, stage, partition);
                Set<String> replicas = formerReplicas.computeIfAbsent(fragmentName, key -> new HashSet<>());
                replicas.addAll(fragments.get(partition));
                supply = supply.combine(
                        replicas.stream().anyMatch(this::isAvailable)
                                ? inputs
                                : new Supply(false, Set.of(fragmentName)));
            }
            return supply;
        }

        private Supply findScanSupply(String table) {
            Supply supply = Supply.NO_INPUTS;
            for (int site = 0; site < history.sources().size(); site++) {
                if (history.isSending(site, tick)
                        && InputData.listTables(site).contains(table)
                        && subscriber.getQuery().template().readsSite(site)) {
                    String source = Topology.getSourceName(site);
                    supply = supply.combine(
                            isAvailable(source) ? new Supply(true, Set.of()) : new Supply(false, Set.of(source)));
                }
            }
            return supply;
        }

        private boolean isAvailable(String process) {
            return sample.activeProcesses().contains(process)
                    && sample.isInSameComponent(process, subscriber.getProcessName());
        }
    }
}
