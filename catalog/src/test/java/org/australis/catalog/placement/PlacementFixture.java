package org.australis.catalog.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.australis.catalog.InMemoryCatalog;
import org.australis.catalog.RingCluster;
import org.australis.catalog.metadata.RegionLatencyEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.plan.QueryPlan.StageInput;
import org.jspecify.annotations.Nullable;

/** A catalog with ring latencies and a table that has one site per region. Site n is in the region with index n. */
final class PlacementFixture {
    static final Schema SCHEMA = Schema.of(new Field("ts", DataType.TIMESTAMP), new Field("site", DataType.INT));

    private static final long DEFAULT_MAX_DELAY_MILLIS = 3000;

    final ClusterConfig config;
    final InMemoryCatalog catalog = new InMemoryCatalog();

    PlacementFixture(int regionCount, int nodesPerRegion) {
        this(regionCount, nodesPerRegion, UnaryOperator.identity());
    }

    PlacementFixture(int regionCount, int nodesPerRegion, UnaryOperator<ClusterConfig.Node> nodeMapper) {
        config = RingCluster.createConfig(regionCount, nodesPerRegion).mapNodes(nodeMapper);
        List<String> regions = config.listRegions();
        List<TableEntry.Stream> streams = new ArrayList<>();
        for (int first = 0; first < regionCount; first++) {
            Map<String, Long> roundTrips = new TreeMap<>();
            for (int second = 0; second < regionCount; second++) {
                roundTrips.put(regions.get(second), RingCluster.getRoundTripNanos(first, second, regionCount));
            }
            catalog.put(
                    RegionLatencyEntry.KIND,
                    regions.get(first),
                    new RegionLatencyEntry(regions.get(first), roundTrips));
            streams.add(new TableEntry.Stream("s" + first, Integer.toString(first), regions.get(first), 0, 0));
        }
        catalog.put(
                TableEntry.KIND,
                "t",
                new TableEntry(new TableDefinition("t", SCHEMA, false, 0, -1, 1, Map.of()), 0, streams));
    }

    /** Returns a scan followed by a line of stages. */
    static QueryPlan createPlan(int stageCount, int partitionCount, @Nullable Expression streamPredicate) {
        PlanNode root = new PlanNode.Input(0, SCHEMA);
        List<QueryPlan.Stage> stages = IntStream.range(0, stageCount)
                .mapToObj(index -> new QueryPlan.Stage(
                        List.of(new StageInput(index == 0, Math.max(0, index - 1))),
                        root,
                        index == stageCount - 1 ? 1 : partitionCount,
                        0,
                        List.of()))
                .toList();
        return new QueryPlan(
                SCHEMA, List.of(new QueryPlan.Scan("t", streamPredicate, root, 0, List.of())), stages, List.of(), 0, 0);
    }

    /** Returns options for two replicas in regions that the placer chooses. */
    static PlacementOptions createOptions(Placement placement, long maxDelayMillis) {
        return new PlacementOptions(maxDelayMillis * Timestamps.MILLISECOND, 2, List.of(), placement);
    }

    static PlacementOptions createOptions(Placement placement) {
        return createOptions(placement, DEFAULT_MAX_DELAY_MILLIS);
    }

    static PlacementOptions createOptions(int replicaCount, String... regions) {
        return new PlacementOptions(
                DEFAULT_MAX_DELAY_MILLIS * Timestamps.MILLISECOND, replicaCount, List.of(regions), Placement.FUSED);
    }

    QueryPlacer createPlacer(String... unreachableNodes) {
        return new QueryPlacer(config, catalog.getSnapshot(), Set.of(unreachableNodes));
    }

    QueryPlacer.Assignment placeQuery(QueryPlacer placer, QueryPlan plan, PlacementOptions options) {
        return placer.placeQuery(
                plan, options, List.of(ScanStreams.resolve(plan.scans().getFirst(), catalog.getSnapshot())));
    }
}
