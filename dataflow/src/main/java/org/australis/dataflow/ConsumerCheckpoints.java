package org.australis.dataflow;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.engine.plan.QueryPlan;

/** The durable checkpoints that consumer replicas have reported. Input below all of them may be trimmed. */
final class ConsumerCheckpoints {
    /** One replica of a fragment. */
    record Replica(FragmentId fragment, String node) {}

    /** A replica's checkpoint. */
    record Report(Replica replica, long time) {}

    private final Map<Replica, Long> timesByReplica = new LinkedHashMap<>();

    void record(Report report) {
        timesByReplica.merge(report.replica(), report.time(), Math::max);
    }

    List<Report> listReports() {
        return timesByReplica.entrySet().stream()
                .map(entry -> new Report(entry.getKey(), entry.getValue()))
                .toList();
    }

    void retainQueries(Set<Long> queryIds) {
        timesByReplica
                .keySet()
                .removeIf(replica -> !queryIds.contains(replica.fragment().queryId()));
    }

    /**
     * Returns the oldest checkpoint of a fragment's replicas. One that has not reported needs everything. One that has
     * failed needs nothing while it can copy a running peer.
     */
    long findOldest(DeployedQuery query, int stage, int partition) {
        FragmentId fragment = new FragmentId(query.getEntry().id(), stage, partition);
        long oldest = Timestamps.END;
        List<String> runningReplicas = query.getFailures().listRunningReplicas(stage, partition);
        for (String node : runningReplicas.isEmpty() ? query.getReplicas(stage, partition) : runningReplicas) {
            oldest = Math.min(
                    oldest,
                    timesByReplica.getOrDefault(
                            new Replica(fragment, node),
                            query.getEntry().computeInputStart(new QueryPlan.StageInput(false, stage))));
        }
        return oldest;
    }
}
