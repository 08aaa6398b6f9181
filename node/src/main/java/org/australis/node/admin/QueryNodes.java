package org.australis.node.admin;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;

/** All fragments on the nodes of {@code query} that have answered, also those of other queries. */
record QueryNodes(QueryEntry query, List<FragmentStatus> fragments) {
    /** About 1% of the quota of the smallest heap. */
    private static final long MAX_DUPLICATE_BYTES = 1 << 20;

    static CompletableFuture<QueryNodes> fetchFragments(
            QueryEntry query, Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
        return Futures.collectAll(listReplicaNodes(query).stream()
                        .distinct()
                        .map(node -> statusFetcher.apply(node).exceptionally(_ -> List.of()))
                        .toList())
                .thenApply(statuses -> new QueryNodes(
                        query, statuses.stream().flatMap(List::stream).toList()));
    }

    boolean haveAllReplicasAnswered() {
        return streamOwnFragments().count() >= listReplicaNodes(query).size();
    }

    /** Returns the earliest checkpoint of the query's replicas, or {@code Timestamps.BEGINNING} if one has not answered. */
    long findMinCheckpointTime() {
        return haveAllReplicasAnswered()
                ? streamOwnFragments()
                        .mapToLong(FragmentStatus::checkpointTime)
                        .min()
                        .orElse(Timestamps.BEGINNING)
                : Timestamps.BEGINNING;
    }

    /** Returns whether a stage has ended before the query. An earlier release let it, and it then ignores new streams. */
    boolean hasEndedStage() {
        List<Integer> endedStages = streamOwnFragments()
                .filter(fragment -> fragment.stableFrontier() == Timestamps.END)
                .map(FragmentStatus::stage)
                .toList();
        // Once all input has ended, the later stages are about to end too.
        return !endedStages.isEmpty()
                && !endedStages.contains(query.stages().size() - 1)
                && IntStream.range(0, query.stages().size())
                        .anyMatch(stage -> !endedStages.contains(stage)
                                && query.plan().stages().get(stage).inputs().stream()
                                        .anyMatch(QueryPlan.StageInput::scan));
    }

    /** Returns whether these nodes already hold considerable state twice, for replaced versions that have not finished. */
    boolean hasDuplicateState(CatalogSnapshot snapshot) {
        Set<Long> finishingIds = snapshot.list(QueryEntry.KIND).stream()
                .filter(version -> !version.dropped() && version.span().to() != Timestamps.END)
                .map(QueryEntry::id)
                .collect(Collectors.toSet());
        return fragments.stream()
                        .filter(fragment -> finishingIds.contains(fragment.queryId()))
                        .mapToLong(FragmentStatus::stateBytes)
                        .sum()
                > MAX_DUPLICATE_BYTES;
    }

    private Stream<FragmentStatus> streamOwnFragments() {
        return fragments.stream().filter(fragment -> fragment.queryId() == query.id());
    }

    private static List<String> listReplicaNodes(QueryEntry query) {
        return query.stages().stream()
                .flatMap(stage -> stage.replicasByPartition().stream())
                .flatMap(List::stream)
                .toList();
    }
}
