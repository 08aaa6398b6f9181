package org.australis.catalog.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.feed.MissingInput;

/** A hosted fragment and its replicas, according to the catalog. */
public record PlacedFragment(QueryEntry query, int stage, int partition) {
    public static List<PlacedFragment> listFragments(CatalogSnapshot snapshot) {
        List<PlacedFragment> fragments = new ArrayList<>();
        for (QueryEntry query : snapshot.list(QueryEntry.KIND)) {
            for (int stage = query.findFirstHostedStage();
                    stage < query.stages().size();
                    stage++) {
                for (int partition = 0;
                        partition < query.plan().stages().get(stage).partitionCount();
                        partition++) {
                    fragments.add(new PlacedFragment(query, stage, partition));
                }
            }
        }
        return fragments;
    }

    public List<String> listReplicas() {
        return query.listReplicas(stage, partition);
    }

    /** Returns the fragments whose output this one reads. */
    public List<PlacedFragment> listProducers() {
        return query.plan().stages().get(stage).inputs().stream()
                .filter(input -> !input.scan())
                .flatMap(input -> IntStream.range(
                                0, query.plan().stages().get(input.index()).partitionCount())
                        .mapToObj(index -> new PlacedFragment(query, input.index(), index)))
                .toList();
    }

    /** Returns the longest lookback of the scans that this fragment reads. */
    public Map<String, Long> getLookbacksByTable() {
        return query.plan().stages().get(stage).inputs().stream()
                .filter(QueryPlan.StageInput::scan)
                .map(input -> query.plan().scans().get(input.index()))
                .collect(Collectors.toMap(QueryPlan.Scan::table, QueryPlan.Scan::lookback, Math::max));
    }

    /**
     * Returns a time from which a checkpoint finds all of its input.
     *
     * @param tableStarts the time from which a table has all rows
     * @param statusFinder the statuses of the replicas of a producer that have answered
     */
    public long computeInputStart(
            ToLongFunction<String> tableStarts,
            Function<PlacedFragment, List<ClusterStatus.FragmentStatus>> statusFinder) {
        LongStream scanStarts = getLookbacksByTable().entrySet().stream()
                .mapToLong(scan -> Timestamps.add(tableStarts.applyAsLong(scan.getKey()), scan.getValue()));
        // A released version has no producers, and needs no input.
        LongStream producerStarts = listProducers().stream()
                .mapToLong(producer -> statusFinder.apply(producer).stream()
                        .mapToLong(ClusterStatus.FragmentStatus::retainedFrom)
                        .max()
                        .orElse(query.holdsInput() ? Timestamps.END : Timestamps.BEGINNING));
        return LongStream.concat(scanStarts, producerStarts).reduce(Timestamps.BEGINNING, Math::max);
    }

    /** Returns whether the replica with {@code status} has all output that a silent one may have, or can compute it again. */
    public boolean canReplaceSilentReplica(ClusterStatus.FragmentStatus status, long inputStart) {
        if (query.holdsInput()) {
            return status.frontierFinal() || status.checkpointTime() >= inputStart;
        }
        VersionState.Ended recordEnd = query.findRecordEnd();
        return recordEnd == null
                ? status.frontierFinal()
                : Math.max(status.stableFrontier(), query.computeRecordStart()) >= recordEnd.end();
    }

    public boolean matchesStatus(ClusterStatus.FragmentStatus status) {
        return status.queryId() == query.id() && status.stage() == stage && status.partition() == partition;
    }

    public String formatName() {
        return "fragment "
                + MissingInput.ofFragment(MissingInput.Cause.ABSENT, query.name(), stage, partition, query.start())
                        .fragment();
    }
}
