package org.australis.catalog.placement;

import java.util.List;
import org.australis.engine.plan.Placement;

/**
 * The options of a query that determine its nodes and deadlines.
 *
 * @param regions the regions that each get a whole chain, or empty if the cluster chooses
 */
public record PlacementOptions(long maxDelayNanos, int replicaCount, List<String> regions, Placement placement) {}
