package org.australis.simulation.invariant;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.history.ClusterSample;
import org.australis.simulation.history.ClusterSampler;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.InputData;

/** Decides which input a fragment that a version names as absent can hide: only the tables that flow through it. */
final class AbsentFragments {
    private final Map<String, List<String>> tablesByFragment = new HashMap<>();
    private final Map<String, BitSet> unreachableTicksByFragment = new HashMap<>();

    /** A fragment hides nothing unless some consumer could reach none of its replicas. */
    AbsentFragments(History history, SubscriberHistory subscriber) {
        history.samples().forEach((tick, sample) -> {
            QueryEntry query =
                    sample.catalog().find(QueryEntry.KIND, subscriber.getQuery().name());
            if (query != null) {
                addStage(tick, sample, query, query.stages().size() - 1, List.of());
            }
        });
    }

    List<String> listHiddenTables(TentativeVersion version, String fragment) {
        int firstTick = InputData.getTick(Math.max(version.stableFrontier(), InputData.getTickStart(0)));
        int faultTick =
                unreachableTicksByFragment.getOrDefault(fragment, new BitSet()).nextSetBit(firstTick);
        return faultTick >= 0
                        && faultTick <= InputData.getTick(version.receipt().time())
                ? tablesByFragment.getOrDefault(fragment, List.of())
                : List.of();
    }

    private void addStage(int tick, ClusterSample sample, QueryEntry query, int stage, List<String> consumers) {
        List<List<String>> partitions = query.stages().get(stage).replicasByPartition();
        for (int partition = 0; partition < partitions.size(); partition++) {
            String name = MissingInput.ofFragment(MissingInput.Cause.ABSENT, query.name(), stage, partition, 0)
                    .fragment();
            String role = ClusterSampler.getFragmentName(query, stage, partition);
            List<String> replicas = partitions.get(partition).stream()
                    .filter(node -> !sample.newAssignments().contains(List.of(role, node)))
                    .toList();
            tablesByFragment.computeIfAbsent(
                    name, _ -> streamTables(query.plan(), stage).toList());
            if (consumers.stream()
                    .anyMatch(consumer -> replicas.stream().noneMatch(node -> sample.isLinked(consumer, node)))) {
                unreachableTicksByFragment
                        .computeIfAbsent(name, _ -> new BitSet())
                        .set(tick);
            }
        }
        List<String> nodes = partitions.stream().flatMap(List::stream).toList();
        query.plan().stages().get(stage).inputs().stream()
                .filter(input -> !input.scan())
                .forEach(input -> addStage(tick, sample, query, input.index(), nodes));
    }

    private static Stream<String> streamTables(QueryPlan plan, int stage) {
        return plan.stages().get(stage).inputs().stream()
                .flatMap(input -> input.scan()
                        ? Stream.of(plan.scans().get(input.index()).table())
                        : streamTables(plan, input.index()));
    }
}
