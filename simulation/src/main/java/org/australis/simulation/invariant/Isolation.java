package org.australis.simulation.invariant;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.simulation.history.ClusterSample;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;

/**
 * A fault of a part that a query does not need postpones no correction, and interrupts stable output for at most 5 s. The query needs its
 * subscriber, the sources and ingest members of the partitions that it reads, one replica of each fragment, and the links between them.
 */
final class Isolation implements Invariant {
    private static final long MAX_INTERRUPTION_NANOS = 5 * Timestamps.SECOND;

    @Override
    public void check(History history, Reporter reporter) {
        for (SubscriberHistory subscriber : history.subscribers()) {
            findLongInterruption(history, subscriber)
                    .ifPresent(violation -> reporter.report(Severity.LATENESS, subscriber + ": " + violation));
        }
    }

    private static Optional<String> findLongInterruption(History history, SubscriberHistory subscriber) {
        ReceiptCursor cursor = new ReceiptCursor(subscriber);
        Map<String, Long> usableSinceTimes = new HashMap<>();
        long lastAcceptedTime = Timestamps.BEGINNING;
        for (Map.Entry<Integer, ClusterSample> entry : history.samples().entrySet()) {
            long now = InputData.getTickStart(entry.getKey());
            cursor.advanceTo(now);
            QueryEntry query = entry.getValue()
                    .catalog()
                    .find(QueryEntry.KIND, subscriber.getQuery().name());
            if (query == null || now < subscriber.getStartTime() || now >= subscriber.getDropTime()) {
                continue;
            }
            List<List<String>> fragments = query.stages().stream()
                    .flatMap(stage -> stage.replicasByPartition().stream())
                    .toList();
            Set<String> usableReplicas = findRequiredProcesses(
                            history, entry.getKey(), entry.getValue(), subscriber, query)
                    .map(processes -> findUsableReplicas(entry.getValue(), processes, fragments))
                    .orElse(Set.of());
            usableSinceTimes.keySet().retainAll(usableReplicas);
            usableReplicas.forEach(node -> usableSinceTimes.putIfAbsent(node, now));
            boolean isCorrectionDue = fragments.stream()
                    .allMatch(replicas -> replicas.stream()
                            .anyMatch(node -> now - usableSinceTimes.getOrDefault(node, now) > Correction.BOUND_NANOS));
            if (!isCorrectionDue
                    || cursor.isStableUpTo(now - subscriber.getQuery().maxDelayNanos())) {
                lastAcceptedTime = now;
            } else if (now - lastAcceptedTime > MAX_INTERRUPTION_NANOS) {
                return Optional.of("at " + Row.formatTime(now) + " the frontier is "
                        + Row.formatTime(cursor.getStableFrontier()) + " with " + cursor.getStatus()
                        + ", but the query reads nothing from a failed part");
            }
        }
        return Optional.empty();
    }

    /** Returns the subscriber, the sources and the ingest members, or nothing while a site that the query reads is not sending. */
    private static Optional<Set<String>> findRequiredProcesses(
            History history, int tick, ClusterSample sample, SubscriberHistory subscriber, QueryEntry query) {
        Set<String> processes = new HashSet<>(Set.of(subscriber.getProcessName()));
        for (int site = 0; site < history.sources().size(); site++) {
            for (QueryPlan.Scan scan : query.plan().scans()) {
                if (subscriber.getQuery().template().readsSite(site)
                        && InputData.listTables(site).contains(scan.table())) {
                    PartitionId id =
                            new PartitionId(scan.table(), history.topology().getRegionOfSite(site));
                    PartitionEntry partition = sample.catalog().find(PartitionEntry.KIND, id.toString());
                    if (partition == null || !history.isSending(site, tick)) {
                        return Optional.empty();
                    }
                    processes.add(Topology.getSourceName(site));
                    processes.addAll(partition.members());
                }
            }
        }
        return Optional.of(processes);
    }

    /** Returns replicas that are linked to each other and to {@code processes}, or none unless those are linked to each other. */
    private static Set<String> findUsableReplicas(
            ClusterSample sample, Set<String> processes, List<List<String>> fragments) {
        if (!processes.stream().allMatch(process -> isLinkedToAll(sample, process, processes))) {
            return Set.of();
        }
        Set<String> candidates = fragments.stream()
                .flatMap(List::stream)
                .filter(node -> isLinkedToAll(sample, node, processes))
                // A new replica can need the state of one that is unreachable.
                .filter(node -> sample.newAssignments().stream()
                        .noneMatch(assignment -> assignment.getLast().equals(node)))
                .collect(Collectors.toSet());
        return candidates.stream()
                .filter(node -> isLinkedToAll(sample, node, candidates))
                .collect(Collectors.toSet());
    }

    private static boolean isLinkedToAll(ClusterSample sample, String process, Set<String> others) {
        return others.stream().allMatch(other -> sample.isLinked(process, other));
    }
}
