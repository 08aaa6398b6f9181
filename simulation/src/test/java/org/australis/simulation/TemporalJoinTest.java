package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.core.io.Capacities;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.feed.FeedState;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

/** A catalogue, stream 2, that changes rarely, and is joined to the readings of stream 1. */
class TemporalJoinTest {
    private static final String QUERY = "matches";
    private static final String SELECT =
            "SELECT c.amount FROM readings r LEFT JOIN catalogue FOR SYSTEM_TIME AS OF r.ts AS c ON TRUE";
    private static final long HOUR_SECONDS = 3600;
    private static final long MONTH_SECONDS = 30 * 24 * HOUR_SECONDS;

    @Test
    void catalogueThatIsSentAnHourAheadCausesNoTentativeOutput() {
        ScriptedCluster script = startCluster(1);
        RecordReader reader = script.createQuery(QUERY, "max_delay = '3s'", SELECT);
        script.commitSegment(2, 0, HOUR_SECONDS, new Reading(0, 7));
        script.world.getProcess(Topology.getSourceName(2)).crash();

        for (int second = 0; second < 20; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
            assertThat(reader.formatStableValues()).hasSize(second + 1).containsOnly("[7.0]");
        }
        assertThat(script.listFragments(QUERY))
                .extracting(ClusterStatus.FragmentStatus::state)
                .containsOnly(FeedState.STABLE);
    }

    @Test
    void silentCatalogueGivesFreshTentativeRowsThatItsNextSegmentCorrects() {
        ScriptedCluster script = startCluster(2);
        RecordReader reader = script.createQuery(QUERY, "max_delay = '3s'", SELECT);
        script.commitSegment(2, 0, 1, new Reading(0, 7));

        for (int minute = 0; minute < 60; minute++) {
            script.commitSegment(1, 60L * minute, 60L * minute + 60, new Reading(60L * minute + 30, 0));
            script.world.runFor(5 * SECOND / 2);
            assertThat(reader.getTentativeRows())
                    .hasSize(minute + 1)
                    .extracting(Row::values)
                    .containsOnly(List.of(7.0));
        }
        assertThat(reader.getStableRows()).isEmpty();
        script.commitSegment(2, 1, HOUR_SECONDS, new Reading(HOUR_SECONDS - 60, 8));

        script.waitUntilStable(reader, HOUR_SECONDS);
        assertThat(reader.formatStableValues())
                .hasSize(60)
                .endsWith("[7.0]", "[8.0]")
                .containsOnlyOnce("[8.0]");
        assertThat(reader.getTentativeRows()).isEmpty();
    }

    @Test
    void queryThatStartsWhileTheCatalogueIsBehindWaitsForTheVersionsBeforeItsStart() {
        ScriptedCluster script = startCluster(3);
        script.commitSegment(2, 0, 10, new Reading(1, 7));
        script.commitSegment(1, 0, 1000, new Reading(5, 0));
        RecordReader reader = script.createQuery(QUERY, "start = '1970-01-01 00:16:40'", SELECT);

        script.sendSecond(1, 1000);
        script.world.runFor(3 * SECOND);
        assertThat(reader.getTentativeRows()).extracting(Row::values).containsExactly(List.of(7.0));
        script.world.runFor(20 * SECOND);
        script.restartNodes();
        script.commitSegment(2, 10, 2000, new Reading(500, 8));

        script.waitUntilStable(reader, 1001);
        assertThat(reader.formatStableValues()).containsExactly("[8.0]");
    }

    @Test
    void versionThatIsOlderThanTheRetainedReadingsSurvivesEmptyDisks() {
        // Each entry has its own chunk, so the first reading is trimmed alone.
        ScriptedCluster script =
                startCluster(4, Capacities.DEFAULT.withDiskSizes(1, Capacities.DEFAULT.spoolQuotaBytes()));
        script.commitSegment(2, 0, 2 * MONTH_SECONDS + 1, new Reading(1, 7), new Reading(2 * MONTH_SECONDS, 8));
        // This version would expire the earlier ones if the table had a retention.
        script.commitSegment(
                2, 2 * MONTH_SECONDS + 1, 3 * MONTH_SECONDS, new Reading(3 * MONTH_SECONDS - 4 * 24 * 3600, 9));
        script.commitSegment(1, 0, 10, new Reading(5, 0));
        script.world.runFor(60 * SECOND);
        // A boundary alone expires nothing, so a reading lies in the older half of the 7 days that are retained.
        script.commitSegment(1, 10, MONTH_SECONDS, new Reading(MONTH_SECONDS - 4 * 24 * 3600, 0));
        RecordReader reader = script.createQuery(QUERY, "start = 'latest'", SELECT);

        long second = MONTH_SECONDS;
        for (String node : script.listNodeNames()) {
            script.world.getProcess(node).eraseDisk();
            script.world.getProcess(node).restart();
            script.sendSecond(1, second++);
            script.world.runFor(30 * SECOND);
        }
        script.commitSegment(1, second, 3 * MONTH_SECONDS, new Reading(2 * MONTH_SECONDS, 0));

        script.waitUntilStable(reader, 3 * MONTH_SECONDS);
        assertThat(reader.formatStableValues())
                .containsExactly("[7.0]", "[7.0]", "[7.0]", "[7.0]", "[7.0]", "[7.0]", "[8.0]");
        assertThat(TrimLimitEntry.findLimit(script.cluster.getCatalog(), ScriptedCluster.READINGS))
                .isGreaterThan(SECOND);
        assertThat(TrimLimitEntry.findLimit(script.cluster.getCatalog(), "catalogue"))
                .isEqualTo(Timestamps.BEGINNING);
    }

    private static ScriptedCluster startCluster(long seed) {
        return startCluster(seed, Capacities.DEFAULT);
    }

    private static ScriptedCluster startCluster(long seed, Capacities capacities) {
        ScriptedCluster script = new ScriptedCluster(seed, new Topology(3, 2, 1), capacities, "");
        script.createStream(ScriptedCluster.READINGS, 1);
        script.cluster.executeSql("CREATE TABLE catalogue (ts TIMESTAMP(6), stream_id INT PRIMARY KEY, amount DOUBLE)");
        script.createStream("catalogue", 2);
        return script;
    }
}
