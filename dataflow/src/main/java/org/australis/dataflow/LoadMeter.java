package org.australis.dataflow;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.australis.catalog.placement.MeasuredLoad;
import org.australis.core.io.Clock;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.step.CpuShares;
import org.australis.protocol.feed.MissingInputs;

/** Sums the time that this node's lanes spend on live input, on the event loop and on workers. */
final class LoadMeter {
    private final Clock clock;
    private final CpuShares shares;

    /** The cores that count as much as the event loop. A node is then as busy with its workers as with half as much use of its loop. */
    private final double workerCapacity;

    private long startNanos;

    LoadMeter(Clock clock, CpuShares shares, int coreCount) {
        this.shares = shares;
        workerCapacity = 2.0 * coreCount;
        this.clock = clock;
        startNanos = clock.monotonicNanos();
    }

    /** Returns the load since the last call. */
    MeasuredLoad takeLoad(Map<FragmentId, StageReplica> replicas, Map<Long, DeployedQuery> queries) {
        double elapsedNanos = (double) Math.max(1, clock.monotonicNanos() - startNanos);
        startNanos = clock.monotonicNanos();
        Map<Long, Long> replicaCounts =
                replicas.keySet().stream().collect(Collectors.groupingBy(FragmentId::queryId, Collectors.counting()));
        double total = 0;
        List<MeasuredLoad.Replica> movableReplicas = new ArrayList<>();
        for (Map.Entry<FragmentId, StageReplica> entry : replicas.entrySet()) {
            FragmentId id = entry.getKey();
            double queryCores = shares.computeCores(
                    Objects.requireNonNull(queries.get(id.queryId())).getLoad());
            double load = Math.max(
                    entry.getValue().takeBusyNanos() / elapsedNanos,
                    queryCores / Objects.requireNonNull(replicaCounts.get(id.queryId())) / workerCapacity);
            total += load;
            // A new replica cannot catch up while input is absent.
            if (load > 0
                    && !MissingInputs.hasAbsentInput(
                            entry.getValue().getStatus().missing())) {
                String query = Objects.requireNonNull(queries.get(id.queryId()))
                        .getEntry()
                        .name();
                movableReplicas.add(new MeasuredLoad.Replica(query, id.stage(), id.partition(), load));
            }
        }
        return new MeasuredLoad(total, movableReplicas);
    }
}
