package org.australis.dataflow;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.catalog.placement.MeasuredLoad;
import org.australis.core.io.Clock;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.protocol.feed.MissingInputs;

/** Sums the time that this node's lanes spend on live input. */
final class LoadMeter {
    private final Clock clock;
    private long startNanos;

    LoadMeter(Clock clock) {
        this.clock = clock;
        startNanos = clock.monotonicNanos();
    }

    /** Returns the load since the last call. */
    MeasuredLoad takeLoad(Map<FragmentId, StageReplica> replicas, Map<Long, DeployedQuery> queries) {
        double elapsedNanos = (double) Math.max(1, clock.monotonicNanos() - startNanos);
        startNanos = clock.monotonicNanos();
        double total = 0;
        List<MeasuredLoad.Replica> movableReplicas = new ArrayList<>();
        for (Map.Entry<FragmentId, StageReplica> entry : replicas.entrySet()) {
            FragmentId id = entry.getKey();
            double load = entry.getValue().takeBusyNanos() / elapsedNanos;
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
