package org.australis.dataflow;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.Catalog;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.LocalPartitions;
import org.australis.ingest.PartitionView;
import org.australis.protocol.RpcMethod;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells each local ingest partition what the queries still need. A consumer reports its checkpoints only to the member
 * that it reads from, so the members of a partition pass the reports on to each other.
 */
final class IngestFloors {

    private static final Logger LOG = LoggerFactory.getLogger(IngestFloors.class);
    private static final RpcMethod<Reports, Boolean> SHARE_CHECKPOINTS =
            new RpcMethod<>("share_checkpoints", Reports.class, Boolean.class);

    /** The request of {@link #SHARE_CHECKPOINTS}. */
    record Reports(List<ConsumerCheckpoints.Report> reports) {}

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final LocalPartitions partitions;
    private final ConsumerCheckpoints checkpoints;

    /** The start of each list of streams in each region, which takes a pass over them. Scans with equal streams share their list. */
    private final IdentityHashMap<List<TableEntry.Stream>, Map<String, Long>> startsByStreams = new IdentityHashMap<>();

    private final Map<PartitionId, Long> floors = new HashMap<>();

    IngestFloors(Endpoint endpoint, Catalog catalog, LocalPartitions partitions, ConsumerCheckpoints checkpoints) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.partitions = partitions;
        this.checkpoints = checkpoints;
        endpoint.rpc().register(SHARE_CHECKPOINTS, request -> {
            request.reports().forEach(checkpoints::record);
            return CompletableFuture.completedFuture(true);
        });
    }

    void updateFloors(Map<Long, DeployedQuery> queries) {
        floors.clear();
        Set<List<TableEntry.Stream>> usedStreams = setFloors(List.of(), queries);
        startsByStreams.keySet().retainAll(usedStreams);
    }

    /** Makes the floors cover {@code changedQueries}. What those no longer need is released by the next {@link #updateFloors}. */
    void lowerFloors(Collection<DeployedQuery> changedQueries, Map<Long, DeployedQuery> queries) {
        setFloors(changedQueries, queries);
    }

    /** Returns the lists of streams that it has used. */
    private Set<List<TableEntry.Stream>> setFloors(
            Collection<DeployedQuery> changedQueries, Map<Long, DeployedQuery> queries) {
        Set<List<TableEntry.Stream>> usedStreams = Collections.newSetFromMap(new IdentityHashMap<>());
        for (PartitionEntry partition : catalog.getSnapshot().list(PartitionEntry.KIND)) {
            PartitionView view = partitions.findStoredPartition(partition.id());
            Long knownFloor = floors.remove(partition.id());
            if (view != null) {
                long floor = Objects.requireNonNullElse(knownFloor, Timestamps.END);
                for (DeployedQuery query : knownFloor == null ? queries.values() : changedQueries) {
                    long queryFloor = findFloor(query, partition.id(), usedStreams);
                    if (queryFloor < floor) {
                        floor = queryFloor;
                        view.setFloorHolder(query.getEntry().resolveQueryName());
                    }
                }
                floors.put(partition.id(), floor);
                view.setConsumerFloor(floor);
            }
        }
        return usedStreams;
    }

    void shareReports() {
        Set<String> members = new TreeSet<>();
        for (PartitionEntry partition : catalog.getSnapshot().list(PartitionEntry.KIND)) {
            if (partition.members().contains(endpoint.name())) {
                members.addAll(partition.members());
            }
        }
        members.remove(endpoint.name());
        Reports reports = new Reports(checkpoints.listReports());
        if (!reports.reports().isEmpty()) {
            for (String member : members) {
                Futures.addCallbacks(
                        endpoint.rpc()
                                .call(
                                        member,
                                        SHARE_CHECKPOINTS,
                                        reports,
                                        endpoint.timeouts().sessionTimeoutNanos()),
                        _ -> {},
                        error -> LOG.debug("Cannot share checkpoints with {}: {}", member, error.getMessage()));
            }
        }
    }

    private long findFloor(DeployedQuery query, PartitionId partition, Set<List<TableEntry.Stream>> usedStreams) {
        long floor = Timestamps.END;
        if (query.getEntry().settings().owner() != null) {
            // Only the table's retention keeps the input of a query with an owner.
            return floor;
        }
        for (int scan = 0; scan < query.getEntry().scans().size() && query.holdsInput(); scan++) {
            if (query.getScan(scan).table().equals(partition.table())) {
                // The catalog lists a new stream before the log has it.
                QueryStreams.Scan streams = query.getStreams().scans().get(scan);
                usedStreams.add(streams.streams());
                long streamStart = startsByStreams
                        .computeIfAbsent(streams.streams(), _ -> new HashMap<>())
                        .computeIfAbsent(partition.region(), streams::findStart);
                QueryPlan.StageInput step = new QueryPlan.StageInput(true, scan);
                int stage = query.findConsumerStage(step);
                long scanStart = query.getEntry().computeInputStart(step);
                for (int index = 0; index < query.getStage(stage).partitionCount(); index++) {
                    long neededFrom = Timestamps.subtract(
                            Math.max(scanStart, checkpoints.findOldest(query, stage, index)),
                            query.getScan(scan).lookback());
                    floor = Math.min(floor, Math.max(streamStart, neededFrom));
                }
            }
        }
        return floor;
    }
}
