package org.australis.catalog.placement;

import java.util.List;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.engine.plan.Placement;

/**
 * The options of a query that determine its nodes and deadlines. Those of its latest version are stored under its name.
 *
 * @param regions the regions that each get a whole chain, or {@link #ALL_REGIONS}, or empty if the cluster chooses
 */
public record PlacementOptions(long maxDelayNanos, int replicaCount, List<String> regions, Placement placement) {
    public static final CatalogKind<PlacementOptions> KIND = new CatalogKind<>("placement", PlacementOptions.class);

    static final List<String> ALL_REGIONS = List.of("all");

    /** Releases up to 8c515bd9 stored no options, so theirs are inferred from the plan and the replicas. */
    public static PlacementOptions resolveOptions(CatalogSnapshot snapshot, QueryEntry query) {
        PlacementOptions stored = snapshot.find(KIND, query.name());
        if (stored != null) {
            return stored;
        }
        boolean isStaged = query.stages().size() > 1
                && query.plan().stages().stream().allMatch(stage -> stage.partitionCount() == 1);
        return new PlacementOptions(
                query.maxDelayNanos(),
                query.listOutputNodes().size(),
                List.of(),
                isStaged ? Placement.STAGED : Placement.FUSED);
    }
}
