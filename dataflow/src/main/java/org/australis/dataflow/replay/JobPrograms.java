package org.australis.dataflow.replay;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.engine.PipelineFactory;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.MissingInput;

/** The queries that a worker knows, and the compiled operators that its jobs share. */
final class JobPrograms {
    private record Key(DeployedQuery query, QueryPlan.StageInput step) {}

    private final Map<Long, DeployedQuery> queries;
    private final Map<Key, PipelineFactory> factories = new ConcurrentHashMap<>();

    /** {@code queries} is the host's live map. */
    JobPrograms(Map<Long, DeployedQuery> queries) {
        this.queries = queries;
    }

    /** Returns whether this node's catalog has the query and all streams of {@code task}. */
    boolean canRunTask(ReplayTask task) {
        DeployedQuery query = queries.get(task.queryId());
        return query != null
                && query.isRunning()
                && task.scans().stream()
                        .allMatch(scan -> query.getTable(scan.index()).membershipVersion() >= scan.membershipVersion());
    }

    DeployedQuery getQuery(ReplayTask task) {
        return Objects.requireNonNull(queries.get(task.queryId()));
    }

    /** Compiles {@code step} at its first use. Any thread may call it. */
    PipelineFactory getFactory(DeployedQuery query, QueryPlan.StageInput step, MissingInput identity) {
        return factories.computeIfAbsent(
                new Key(query, step), _ -> query.compile(step, identity).factory());
    }

    void clearFactories() {
        factories.clear();
    }
}
