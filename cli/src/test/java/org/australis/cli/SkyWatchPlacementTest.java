package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.placement.ScanStreams;
import org.australis.core.batch.BatchCodec;
import org.australis.core.selection.Selection;
import org.australis.engine.ScanSelections;
import org.australis.engine.plan.QueryPlan;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.lab.wan.WanProfile;
import org.australis.simulation.SimulatedCluster;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** Places the 200 Sky Watch queries on 36 nodes, and counts the encoded rows that their heads select from one second of traffic. */
class SkyWatchPlacementTest {
    private static final int REGION_COUNT = SkyWatchWorkload.FULL_REGION_COUNT;

    private record Session(String node, String region) {}

    private final SkyWatchTraffic traffic =
            new SkyWatchTraffic(1, 400_000, SkyWatchTraffic.FULL_SITE_COUNT, SkyWatchTraffic.DEFAULT_START_TIME);

    @Test
    void headsShareTheirSelections() {
        SimulatedCluster cluster = deployQueries(List.of());

        long wanByteCount = collectSelections(cluster.getCatalog()).entrySet().stream()
                .filter(entry -> !cluster.getConfig()
                        .findRegion(entry.getKey().node())
                        .equals(entry.getKey().region()))
                .mapToLong(entry -> countBytes(
                        Selection.uniteSelections(entry.getValue()),
                        cluster.getConfig().listRegions().indexOf(entry.getKey().region())))
                .sum();

        assertThat(collectSelections(cluster.getCatalog())).as("input sessions").hasSizeLessThanOrEqualTo(200);
        assertThat(wanByteCount).isBetween(20_000_000L, 54_000_000L);
        // Twenty of them have 56 MiB of state, which leaves a 256 MiB heap no room for a tentative lane.
        assertThat(cluster.getCatalog().list(QueryEntry.KIND).stream()
                        .filter(query -> query.name().startsWith("beam_health"))
                        .flatMap(query -> query.listOutputNodes().stream())
                        .collect(Collectors.groupingBy(node -> node, Collectors.counting()))
                        .values())
                .isNotEmpty()
                .allMatch(headCount -> headCount <= 12);
        List<String> homeMembers = cluster.getCatalog().list(PartitionEntry.KIND).stream()
                .filter(partition -> partition.id().table().equals(SkyWatchWorkload.DETECTIONS_TABLE))
                .flatMap(partition -> partition.members().stream()
                        .filter(member -> cluster.getConfig()
                                .findRegion(member)
                                .equals(partition.id().region())))
                .toList();
        assertThat(listNodes(cluster.getCatalog().list(QueryEntry.KIND), "(beam_health|sky_hotspot|brightest).*"))
                .as("the nodes of the unselective families")
                .doesNotContainAnyElementsOf(homeMembers);
    }

    @Test
    void queryRegionsKeepEachUnselectiveFamilyOnFewNodes() {
        List<QueryEntry> queries =
                deployQueries(List.of("r01", "r07")).getCatalog().list(QueryEntry.KIND);

        assertThat(listNodes(queries, "(sky_hotspot|brightest).*"))
                .hasSize(2)
                .doesNotContainAnyElementsOf(listNodes(queries, "beam_health.*"));
    }

    private SimulatedCluster deployQueries(List<String> queryRegions) {
        SimulatedCluster cluster = SimulatedSkyWatch.startCluster(
                new SimulatedWorld(1), new LocalClusterOptions(REGION_COUNT, 3, WanProfile.RING));
        cluster.executeSql(SkyWatchWorkload.formatSchemaSql(null));
        cluster.await(
                cluster.getAdmin().loadReferenceTable(SkyWatchWorkload.KNOWN_SOURCES_TABLE, traffic.getKnownSources()));
        IntStream.range(0, REGION_COUNT)
                .mapToObj(SkyWatchWorkload::formatStreamSql)
                .forEach(cluster::executeSql);
        cluster.executeSql(SkyWatchWorkload.listQueries(REGION_COUNT, Pattern.compile("")).stream()
                .map(query -> SkyWatchWorkload.placeChains(query, queryRegions).sql())
                .collect(Collectors.joining("\n")));

        return cluster;
    }

    private static List<String> listNodes(List<QueryEntry> queries, String namePattern) {
        return queries.stream()
                .filter(query -> query.name().matches(namePattern))
                .flatMap(query -> query.listOutputNodes().stream())
                .distinct()
                .toList();
    }

    private static Map<Session, List<Selection>> collectSelections(CatalogSnapshot catalog) {
        Map<Session, List<Selection>> selections = new HashMap<>();
        for (QueryEntry query : catalog.list(QueryEntry.KIND)) {
            for (QueryPlan.StageInput input : query.plan().stages().getFirst().inputs()) {
                QueryPlan.Scan scan = query.plan().scans().get(input.index());
                Selection selection = ScanSelections.deriveSelection(scan);
                if (scan.table().equals(SkyWatchWorkload.DETECTIONS_TABLE)) {
                    assertThat(selection.filter().listConstrainedColumns())
                            .as(query.name())
                            .isNotEmpty();
                    for (String region : ScanStreams.resolve(scan, catalog).regions()) {
                        query.listReplicas(0, 0)
                                .forEach(node -> selections
                                        .computeIfAbsent(new Session(node, region), _ -> new ArrayList<>())
                                        .add(selection));
                    }
                }
            }
        }
        return selections;
    }

    private long countBytes(Selection selection, int regionIndex) {
        long byteCount = 0;
        for (int site : SkyWatchWorkload.listSites(regionIndex)) {
            for (int tick = 0; tick < SkyWatchTraffic.TICKS_PER_SECOND; tick++) {
                byteCount +=
                        BatchCodec.encodeCompactly(selection.selectRows(traffic.generateDetections(site, tick))).length;
            }
        }
        return byteCount;
    }
}
