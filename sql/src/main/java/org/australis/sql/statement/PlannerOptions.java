package org.australis.sql.statement;

import org.australis.engine.plan.Placement;

/**
 * The options that shape a plan. They change neither its rows nor their result times.
 *
 * @param parallelism the partition count of each stage that has keys
 */
public record PlannerOptions(Placement placement, int parallelism) {
    public static final PlannerOptions DEFAULT = new PlannerOptions(Placement.FUSED, 1);
}
