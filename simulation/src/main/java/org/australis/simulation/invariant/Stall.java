package org.australis.simulation.invariant;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.FeedState;
import org.australis.simulation.history.ClusterSample;
import org.australis.simulation.history.ClusterSampler;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;

/** A subscriber learns within {@code max_delay} that input is missing or that none reaches it. */
final class Stall implements Invariant {
    private static final long RECOVERY_NANOS = ClusterSampler.RECOVERY_TICKS * InputData.TICK_NANOS;

    /** The sources whose input can reach the subscriber, and the sources and fragments from which no new input can. */
    private record Supply(Set<String> arriving, Set<String> missing) {
        static final Supply NO_INPUTS = new Supply(Set.of(), Set.of());

        Supply combine(Supply other) {
            return new Supply(uniteSets(arriving, other.arriving), uniteSets(missing, other.missing));
        }

        private static Set<String> uniteSets(Set<String> first, Set<String> second) {
            Set<String> union = new TreeSet<>(first);
            union.addAll(second);
            return union;
        }
    }

    @Override
    public void check(History history, Reporter reporter) {
        for (SubscriberHistory subscriber : history.subscribers()) {
            findUnreportedStalls(history, subscriber)
                    .forEach((severity, violation) -> reporter.report(severity, subscriber + ": " + violation));
        }
    }

    /** Returns the first violation of each severity. */
    private static Map<Severity, String> findUnreportedStalls(History history, SubscriberHistory subscriber) {
        Map<Severity, String> violations = new EnumMap<>(Severity.class);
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
        // What these have sent in a split arrives at healing, even if they are silent by then.
        Set<String> undeliveredSources = new HashSet<>();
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
            Set<String> activeProcesses = listActiveProcesses(history, entry.getKey(), subscriber);
            IntStream.range(0, history.sources().size())
                    .filter(site -> history.isSending(site, entry.getKey()))
                    .mapToObj(Topology::getSourceName)
                    .filter(activeProcesses::contains)
                    .forEach(undeliveredSources::add);
            undeliveredSources.addAll(entry.getValue().delayedSources());
            cursor.advanceTo(now);
            SupplySearch search = new SupplySearch(
                    history,
                    entry.getKey(),
                    entry.getValue(),
                    activeProcesses,
                    subscriber,
                    query,
                    formerReplicas,
                    undeliveredSources);
            Supply supply = search.findStageSupply(query.stages().size() - 1);
            // FallbackHeads checks that a head may serve. It reads the scans itself.
            if (cursor.getLastFallbackTime() > now - InputData.TICK_NANOS) {
                supply = query.plan().scans().stream()
                        .map(scan -> search.findScanSupply(scan.table()))
                        .reduce(supply, Supply::combine);
            }
            undeliveredSources.removeAll(supply.arriving());
            lastAnyTime = supply.arriving().isEmpty() ? lastAnyTime : now;
            // A restarted process is active from the second sample after its start, so this looks ahead.
            ClusterSample nextSample = history.samples().getOrDefault(entry.getKey() + 1, entry.getValue());
            ClusterSample laterSample = history.samples().getOrDefault(entry.getKey() + 2, nextSample);
            if (canReleaseInput(entry.getValue(), nextSample, subscriber)
                    || canReleaseInput(nextSample, laterSample, subscriber)) {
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
            QueryEvent.Status status = cursor.getStatus();
            // Input that a paused or cut-off node had buffered may end a stall that has been reported.
            if (lastActivationTime > lastAnyTime
                    && cursor.getResumptionTime() <= lastActivationTime + RECOVERY_NANOS + boundNanos) {
                lastAnyTime = Math.max(lastAnyTime, cursor.getResumptionTime());
            }
            if (now - lastAnyTime >= boundNanos && status.state() != FeedState.STALLED) {
                violations.putIfAbsent(getSeverity(status), describe("no input", lastAnyTime, now, status));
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
                    violations.putIfAbsent(
                            getSeverity(status),
                            describe(
                                    "only part of the input, without " + missing.getKey() + ",",
                                    missing.getValue(),
                                    now,
                                    status));
                }
            }
        }
        return violations;
    }

    /** Includes a process that has started since the previous sample, since its input can have arrived already. */
    private static Set<String> listActiveProcesses(History history, int tick, SubscriberHistory subscriber) {
        ClusterSample sample = Objects.requireNonNull(history.samples().get(tick));
        ClusterSample previousSample = history.samples().getOrDefault(tick - 1, sample);
        Set<String> processes = new HashSet<>(sample.activeProcesses());
        history.samples().getOrDefault(tick + 1, sample).activeProcesses().stream()
                .filter(process -> sample.isInSameComponent(process, subscriber.getProcessName())
                        && !previousSample.isInSameComponent(process, subscriber.getProcessName()))
                .forEach(processes::add);
        return processes;
    }

    private static Severity getSeverity(QueryEvent.Status wrongStatus) {
        return wrongStatus.state() == FeedState.STABLE ? Severity.FALSE_STABLE : Severity.WRONG_STATUS;
    }

    /** Returns whether a process that can hold input, or a link, has recovered in the subscriber's part of the network. */
    private static boolean canReleaseInput(
            ClusterSample sample, ClusterSample nextSample, SubscriberHistory subscriber) {
        return !sample.equals(nextSample)
                && Stream.concat(
                                nextSample.activeProcesses().stream()
                                        .filter(process ->
                                                !sample.activeProcesses().contains(process)),
                                sample.blockedLinks().stream()
                                        .filter(link -> !nextSample
                                                        .blockedLinks()
                                                        .contains(link)
                                                && nextSample.activeProcesses().containsAll(link))
                                        .map(List::getFirst))
                        .anyMatch(process -> nextSample.isInSameComponent(process, subscriber.getProcessName()));
    }

    /** Returns whether {@code status} lists the source {@code name}, or a fragment, which hides what precedes it. */
    private static boolean isNamed(String name, QueryEvent.Status status) {
        return status.missing().stream()
                .anyMatch(missing -> !missing.fragment().isEmpty()
                        || missing.sites().stream()
                                .anyMatch(site -> Topology.getSourceName(Integer.parseInt(site))
                                        .equals(name)));
    }

    private static String describe(String subject, long sinceTime, long now, QueryEvent.Status status) {
        return subject + " is reachable since " + Row.formatTime(sinceTime) + ", but at " + Row.formatTime(now)
                + " the status is " + status;
    }

    /** Overestimates the supply. An evicted replica may go on serving, so every former replica counts. */
    private record SupplySearch(
            History history,
            int tick,
            ClusterSample sample,
            Set<String> activeProcesses,
            SubscriberHistory subscriber,
            QueryEntry query,
            Map<String, Set<String>> formerReplicas,
            Set<String> undeliveredSources) {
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
                                : new Supply(Set.of(), Set.of(fragmentName)));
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
                    boolean isArriving = undeliveredSources.contains(source)
                            && sample.isInSameComponent(source, subscriber.getProcessName());
                    supply = supply.combine(new Supply(
                            isArriving ? Set.of(source) : Set.of(), isAvailable(source) ? Set.of() : Set.of(source)));
                }
            }
            return supply;
        }

        private boolean isAvailable(String process) {
            return activeProcesses.contains(process) && sample.isInSameComponent(process, subscriber.getProcessName());
        }
    }
}
