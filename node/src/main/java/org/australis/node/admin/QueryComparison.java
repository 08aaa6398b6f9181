package org.australis.node.admin;

import java.util.List;
import java.util.Set;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryIdentityEntry;
import org.australis.catalog.placement.PlacementOptions;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.QueryPlanner;
import org.australis.sql.statement.QueryOptions;
import org.australis.sql.statement.Statement;

/** Compares a CREATE QUERY with the latest version of its query. It ignores the options start and boundary. */
record QueryComparison(Statement.CreateQuery statement, QueryEntry query, CatalogDraft draft) {
    /** Compares all but the options regions and replicas. It runs the planner, and returns false if that refuses the statement. */
    boolean hasSameComputation() {
        QueryOptions options = statement.options();
        QueryPlan plan;
        try {
            plan = QueryPlanner.plan(
                    statement.select(), new PlannedCatalog(draft, query.plan()), options.plannerOptions());
        } catch (AustralisException _) {
            return false;
        }
        CatalogSnapshot snapshot = draft.getSnapshot();
        PlacementOptions stored = snapshot.find(PlacementOptions.KIND, query.name());
        return PlanComparison.arePlansEqual(query.plan(), plan)
                && PlanCheckEntry.findProblem(snapshot, query).isEmpty()
                && query.maxDelayNanos() == options.maxDelayNanos()
                && query.retentionNanos() == options.retentionNanos()
                && query.keyColumns().equals(options.resolveKeyColumns(plan.schema()))
                && QueryIdentityEntry.resolveIdentity(snapshot, query)
                        .keyTolerances()
                        .equals(options.resolveKeyTolerances(plan.schema()))
                && (stored == null
                        || stored.placement() == options.plannerOptions().placement());
    }

    /** Compares the options regions and replicas. Releases up to 8c515bd9 stored neither, so the replicas stand for them. */
    boolean hasSameChains(ClusterConfig config) {
        QueryOptions options = statement.options();
        PlacementOptions stored = draft.getSnapshot().find(PlacementOptions.KIND, query.name());
        if (stored != null) {
            return Set.copyOf(stored.regions()).equals(Set.copyOf(options.regions()))
                    && (options.hasAllRegions() || stored.replicaCount() == options.replicaCount());
        }
        List<String> regions =
                query.listReplicas(0, 0).stream().map(config::findRegion).toList();
        return regions.size() == Math.min(options.replicaCount(), config.nodes().size())
                && regions.containsAll(options.regions());
    }
}
