package org.australis.ingest.streams;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/**
 * The streams that one or more running queries read, by partition.
 *
 * @param streams the names of all of them
 * @param eventStreams without the versions of temporal joins, which can be dated far ahead
 */
record QueryInput(Map<PartitionId, Set<String>> streams, Map<PartitionId, Set<String>> eventStreams) {
    /** Returns the distinct inputs of the queries that read {@code partition}. It is pure and may be slow. */
    static List<QueryInput> listInputs(CatalogSnapshot snapshot, PartitionId partition) {
        return TableReaders.listQueries(snapshot, partition.table()).stream()
                .flatMap(query -> Stream.of(List.of(query), listVersionsFrom(snapshot, query))
                        .distinct())
                .map(versions -> findInput(snapshot, versions))
                .filter(input -> input.streams().containsKey(partition))
                .distinct()
                .toList();
    }

    /**
     * Returns how far the paused streams of {@code partition} must be filled so that the queries do not wait for them: to
     * the slowest active stream, or else past all rows and to the latest time of their other tables.
     *
     * @param minFillTime the streams are filled to it in any case, so no other partition is asked if a local stream is not beyond it
     * @param boundaries returns null for a partition that has not answered, and so may have the slowest stream
     */
    long findFillTime(
            PartitionId partition,
            long minFillTime,
            Function<PartitionId, StreamMethods.@Nullable Boundaries> boundaries,
            long clockTime) {
        long minBoundary = findMinBoundary(partition, Objects.requireNonNull(boundaries.apply(partition)));
        if (minBoundary <= minFillTime) {
            return minFillTime;
        }

        long inputEnd = Timestamps.BEGINNING;
        List<SiteTimes> latestTimes = new ArrayList<>();
        List<SiteTimes> otherTableTimes = new ArrayList<>();
        for (PartitionId id : eventStreams.keySet()) {
            StreamMethods.Boundaries known = boundaries.apply(id);
            if (known != null) {
                latestTimes.add(known.latest());
                if (!id.table().equals(partition.table())) {
                    otherTableTimes.add(known.latest());
                }
                minBoundary = Math.min(minBoundary, findMinBoundary(id, known));
                for (String name : eventStreams.getOrDefault(id, Set.of())) {
                    inputEnd = Math.max(inputEnd, known.rowsEnds().getOrDefault(name, Timestamps.BEGINNING));
                }
            }
        }
        if (latestTimes.size() < eventStreams.size()) {
            return minFillTime;
        }

        long time = minBoundary == Timestamps.END
                ? Math.max(inputEnd, SiteTimes.resolveLatest(otherTableTimes))
                : minBoundary;
        // Only a majority of the sites moves a paused stream beyond the clock.
        long limit = Math.max(clockTime, SiteTimes.resolveLatest(latestTimes));
        return SiteTimes.isImplausible(time, limit) ? Timestamps.BEGINNING : Math.min(time, limit);
    }

    /** Returns the boundary of the slowest active event stream in {@code partition}, or {@code Timestamps.END}. */
    private long findMinBoundary(PartitionId partition, StreamMethods.Boundaries boundaries) {
        return eventStreams.getOrDefault(partition, Set.of()).stream()
                .mapToLong(name -> boundaries.activeBoundaries().getOrDefault(name, Timestamps.END))
                .reduce(Timestamps.END, Math::min);
    }

    /** Returns {@code version} and its successors. Their output waits for it, so its paused streams follow their streams too. */
    private static List<QueryEntry> listVersionsFrom(CatalogSnapshot snapshot, QueryEntry version) {
        QueryEntry latest = version.span().to() == Timestamps.END
                ? null
                : snapshot.find(QueryEntry.KIND, version.resolveQueryName());
        return latest == null || version.isRepair()
                ? List.of(version)
                : latest.listVersions(snapshot).stream()
                        .dropWhile(other -> other.id() != version.id())
                        .toList();
    }

    private static QueryInput findInput(CatalogSnapshot snapshot, List<QueryEntry> versions) {
        QueryInput input = new QueryInput(new LinkedHashMap<>(), new LinkedHashMap<>());
        versions.forEach(version -> addStreams(input, snapshot, version));
        return input;
    }

    private static void addStreams(QueryInput input, CatalogSnapshot snapshot, QueryEntry query) {
        List<QueryStreams.Scan> scans = QueryStreams.find(snapshot, query).scans();
        for (int scan = 0; scan < scans.size(); scan++) {
            boolean hasVersions = query.plan().readsVersions(new QueryPlan.StageInput(true, scan));
            for (TableEntry.Stream stream : scans.get(scan).streams()) {
                PartitionId id = new PartitionId(query.plan().scans().get(scan).table(), stream.region());
                input.streams().computeIfAbsent(id, _ -> new HashSet<>()).add(stream.name());
                if (!hasVersions) {
                    input.eventStreams()
                            .computeIfAbsent(id, _ -> new HashSet<>())
                            .add(stream.name());
                }
            }
        }
    }
}
