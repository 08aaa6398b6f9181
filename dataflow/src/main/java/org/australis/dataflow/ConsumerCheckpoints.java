package org.australis.dataflow;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/** The durable checkpoints that consumer replicas have reported. Input below all of them may be trimmed. */
final class ConsumerCheckpoints {
    /** One replica of a fragment. */
    record Replica(FragmentId fragment, String node) {}

    /** A replica's checkpoint. {@code epoch} rises whenever its time decreases, as after the loss of a disk. */
    record Report(Replica replica, long epoch, long time) {}

    private static final Comparator<Report> REPORT_ORDER =
            Comparator.comparingLong(Report::epoch).thenComparingLong(Report::time);

    private final Map<Replica, Report> reportsByReplica = new LinkedHashMap<>();
    private final Map<FragmentId, Long> localCheckpoints = new HashMap<>();

    void recordLocalCheckpoint(FragmentId id, long time) {
        localCheckpoints.put(id, time);
    }

    /** Returns the durable checkpoint of this node's replica. */
    @Nullable
    Long findLocalCheckpoint(FragmentId id) {
        return localCheckpoints.get(id);
    }

    /** Merges a report that another node has passed on, and which may be outdated. */
    void record(Report report) {
        reportsByReplica.merge(report.replica(), report, BinaryOperator.maxBy(REPORT_ORDER));
    }

    /** Records what {@code replica} itself reports, also if that is earlier than before. */
    void recordDirectReport(Replica replica, long time) {
        reportsByReplica.merge(
                replica,
                new Report(replica, 0, time),
                (known, _) -> new Report(replica, time < known.time() ? known.epoch() + 1 : known.epoch(), time));
    }

    List<Report> listReports() {
        return List.copyOf(reportsByReplica.values());
    }

    void retainQueries(Set<Long> queryIds) {
        localCheckpoints.keySet().removeIf(id -> !queryIds.contains(id.queryId()));
        reportsByReplica
                .keySet()
                .removeIf(replica -> !queryIds.contains(replica.fragment().queryId()));
    }

    /**
     * Returns the oldest checkpoint of a fragment's replicas. One that has not reported needs everything. One that has
     * failed counts too, since its peers may be lost.
     */
    long findOldest(DeployedQuery query, int stage, int partition) {
        FragmentId fragment = new FragmentId(query.getEntry().id(), stage, partition);
        long oldest = Timestamps.END;

        for (String node : query.getReplicas(stage, partition)) {
            Report report = reportsByReplica.get(new Replica(fragment, node));
            oldest = Math.min(
                    oldest,
                    report != null
                            ? report.time()
                            : query.getEntry().computeInputStart(new QueryPlan.StageInput(false, stage)));
        }
        return oldest;
    }
}
