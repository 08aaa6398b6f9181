package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import org.australis.client.admin.AdminClient;
import org.australis.client.subscriber.QueryEvent;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site 2 is added during a split, while site 3 is silent. A version that omits a row of site 2 must declare that (N723). */
class SiteAddedInSplitTest {
    private static final int END_SECOND = 30;

    private final ScriptedCluster script = new ScriptedCluster(1, new Topology(3, 4, 1));

    @ParameterizedTest
    @CsvSource({"r1, r3, false", "r1, r3, true", "r3, r1, false", "r3, r1, true"})
    void everyVersionHasTheRowsOfTheAddedSiteOrDeclaresThemAbsent(
            String isolatedRegion, String siteRegion, boolean isStaged) {
        script.createStream(READINGS, 1);
        createSite(script.cluster.getAdmin(), 3, siteRegion);
        RecordReader reader = script.createQuery(
                "sites",
                "regions = 'r1,r3'" + (isStaged ? ", placement = 'staged', parallelism = 2" : ""),
                "SELECT stream_id, COUNT(*) AS row_count FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, stream_id");
        sendSeconds(0, 3, 1, 3);
        script.world.getNetwork().isolate(isolatedRegion);
        sendSeconds(3, 15, 1);
        // A replica whose syncs hang keeps its old copy of the catalog.
        List<SimulatedDisk> disks = script.cluster.listReplicas("sites", 0).stream()
                .map(node -> script.world.getProcess(node).getDisk())
                .toList();
        disks.forEach(SimulatedDisk::hangSyncs);
        createSite(new AdminClient(script.cluster.createClient("operator", "r2")), 2, siteRegion);
        sendSeconds(15, 17, 1);
        var _ = script.sendSegment(2, 0, 17);
        sendSeconds(17, 24, 1, 2);
        script.world.getNetwork().heal();
        disks.forEach(SimulatedDisk::releaseSyncs);
        sendSeconds(24, END_SECOND, 1, 2);
        script.commitSegment(3, 3, END_SECOND);
        script.waitUntilStable(reader, END_SECOND);

        List<Long> addedSiteTimes = listAddedSiteTimes(reader.getStableRows());
        int omissionCount = 0;
        for (QueryEvent.Tentative event : reader.getTentativeEvents()) {
            List<Long> expectedTimes = addedSiteTimes.stream()
                    .filter(time -> time >= event.from() && time < event.to())
                    .toList();
            for (QueryEvent.Version version : event.versions()) {
                if (!listAddedSiteTimes(Row.listRows(version.rows(), reader.getSchema()))
                        .containsAll(expectedTimes)) {
                    omissionCount++;
                    assertThat(version.missing())
                            .as("the label of a version from %s to %s", event.from(), event.to())
                            .anyMatch(input -> input.cause() == MissingInput.Cause.ABSENT
                                    && (input.includesUnknownSites()
                                            || input.sites().contains("2")));
                }
            }
        }
        assertThat(omissionCount).as("versions without a row of site 2").isPositive();
    }

    private void createSite(AdminClient admin, int site, String region) {
        script.cluster.await(admin.executeSql(
                "CREATE STREAM '%1$d' INTO readings WITH (region = '%2$s', site = '%1$d')".formatted(site, region)));
        script.startSource(READINGS, site);
    }

    private static List<Long> listAddedSiteTimes(List<Row> rows) {
        return rows.stream()
                .filter(row -> row.values().getFirst().equals(2))
                .map(Row::time)
                .toList();
    }

    private void sendSeconds(int fromSecond, int toSecond, int... streams) {
        for (int second = fromSecond; second < toSecond; second++) {
            for (int stream : streams) {
                script.sendSecond(stream, second);
            }
            script.world.runFor(SECOND);
        }
    }
}
