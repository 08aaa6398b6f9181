package org.australis.sql.statement;

import org.australis.engine.plan.Placement;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.plan.UpsertLog;
import org.jspecify.annotations.Nullable;

/**
 * The options that shape a plan. The first two change neither its rows nor their result times.
 *
 * @param parallelism the partition count of each stage that has keys
 * @param stateTtl as in {@link QueryPlan}
 * @param emitInterval as in {@link UpsertLog} for a materialized view, and null for any other query
 */
public record PlannerOptions(
        Placement placement,
        int parallelism,
        @Nullable Long stateTtl,
        @Nullable Long emitInterval) {
    public static final PlannerOptions DEFAULT = new PlannerOptions(Placement.FUSED, 1);

    public PlannerOptions(Placement placement, int parallelism) {
        this(placement, parallelism, null, null);
    }

    /** Returns options with which the SQL of {@code plan} gives the same result. */
    public static PlannerOptions deriveFromPlan(QueryPlan plan, Placement placement, int parallelism) {
        UpsertLog log = plan.upsertLog();
        return new PlannerOptions(placement, parallelism, plan.stateTtl(), log == null ? null : log.emitInterval());
    }

    public boolean isMaterializedView() {
        return emitInterval != null;
    }
}
