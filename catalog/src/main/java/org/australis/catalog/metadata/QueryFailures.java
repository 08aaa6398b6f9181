package org.australis.catalog.metadata;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.australis.catalog.CatalogSnapshot;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * The recorded failures of one version of a query. The version has failed if every replica of one of its fragments has.
 * It then computes no new output, but keeps its input.
 *
 * @param entries also those of nodes that have since been evicted from their fragment
 */
public record QueryFailures(QueryEntry query, List<FailureEntry> entries) {
    public static QueryFailures read(CatalogSnapshot snapshot, QueryEntry query) {
        return new QueryFailures(
                query,
                snapshot.list(FailureEntry.KIND).stream()
                        .filter(entry -> entry.queryId() == query.id() && !query.dropped())
                        .toList());
    }

    /** Returns the failed versions without an owner that read {@code table}. Its retention is suspended while there is one. */
    public static List<QueryEntry> listFailedReaders(CatalogSnapshot snapshot, String table) {
        return snapshot.list(QueryEntry.KIND).stream()
                .filter(query -> query.plan().scans().stream()
                                .anyMatch(scan -> scan.table().equals(table))
                        && query.settings().owner() == null
                        && read(snapshot, query).findQueryFailure() != null)
                .toList();
    }

    public @Nullable FailureEntry findReplicaFailure(int stage, int partition, String node) {
        for (FailureEntry entry : entries) {
            if (entry.isOfFragment(stage, partition) && entry.node().equals(node)) {
                return entry;
            }
        }
        return null;
    }

    /** Returns the failures of the nodes that are still replicas. */
    public List<FailureEntry> listReplicaFailures() {
        return entries.stream()
                .filter(entry ->
                        query.listReplicas(entry.stage(), entry.partition()).contains(entry.node()))
                .toList();
    }

    /** Returns a failure of a fragment that has no running replica, or null if the version has not failed. */
    public @Nullable FailureEntry findQueryFailure() {
        return entries.isEmpty()
                ? null
                : listReplicaFailures().stream()
                        .filter(entry -> listRunningReplicas(entry.stage(), entry.partition())
                                .isEmpty())
                        .min(Comparator.comparing(FailureEntry::cause))
                        .orElse(null);
    }

    /**
     * Returns a time beyond which the failed version has delivered no stable output. Returns {@code Timestamps.END} if the
     * version has not failed, or no failed fragment can rule out later output.
     */
    public long findRecordEnd() {
        return Math.max(
                query.computeRecordStart(),
                findEarliestFragmentEnd(entry -> entry.cause() == FailureEntry.Cause.ERROR && entry.isFrontierFinal()
                        ? entry.stableFrontier()
                        : Timestamps.END));
    }

    /** Returns the time that every failed fragment has reached, or {@code Timestamps.END} if the version has not failed. */
    public long findFailedFrontier() {
        return findEarliestFragmentEnd(FailureEntry::stableFrontier);
    }

    private long findEarliestFragmentEnd(ToLongFunction<FailureEntry> replicaEnd) {
        return listReplicaFailures().stream()
                .filter(failure -> listRunningReplicas(failure.stage(), failure.partition())
                        .isEmpty())
                .mapToLong(failure -> entries.stream()
                        .filter(entry -> entry.isOfFragment(failure.stage(), failure.partition()))
                        .mapToLong(replicaEnd)
                        .reduce(Timestamps.BEGINNING, Math::max))
                .reduce(Timestamps.END, Math::min);
    }

    public List<String> listRunningReplicas(int stage, int partition) {
        return query.listReplicas(stage, partition).stream()
                .filter(node -> findReplicaFailure(stage, partition, node) == null)
                .toList();
    }
}
