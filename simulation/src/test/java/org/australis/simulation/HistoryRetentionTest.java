package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.stream.IntStream;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.core.io.Capacities;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.FileLoss;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay of old data, one row per second, into a table with small chunks. */
class HistoryRetentionTest {
    private static final long WRONG_SECOND = 7L * 365 * 24 * 3600;
    private static final String SELECT = "SELECT amount FROM readings";

    private final ScriptedCluster script = new ScriptedCluster(
            1,
            new Topology(3, 2, 1),
            Capacities.DEFAULT.withDiskSizes(512, Capacities.DEFAULT.spoolQuotaBytes()),
            ", retention = '200s'");

    @BeforeEach
    void createStream() {
        script.createStream(ScriptedCluster.READINGS, 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 1_000_000})
    void wrongYearExpiresNothingBeforeTheRetentionHasPassed(long secondsAfterWrongRow) {
        script.cluster.executeSql("CREATE QUERY copied WITH (retention = '200s') AS " + SELECT);
        replaySeconds(60);
        script.commitSegment(1, 60, WRONG_SECOND + secondsAfterWrongRow, new ScriptedCluster.Reading(WRONG_SECOND, 0));
        script.world.runFor(40 * SECOND);
        script.restartNodes();
        script.world.runFor(40 * SECOND);

        assertThat(readRecord("copied").getStableRows()).hasSize(61);
        script.createQuery("history", "start = 'earliest'", SELECT);
        assertThat(readRecord("history").getStableRows()).hasSize(61);

        script.world.runFor(200 * SECOND);
        assertThat(getTrimLimit()).isGreaterThan(40 * SECOND);
    }

    @Test
    void denseReplayIsTrimmedAsItArrives() {
        script.cluster.executeSql("CREATE QUERY copied WITH (retention = '200s') AS " + SELECT);
        // A node that has just started keeps its records for readers that have yet to renew their leases.
        script.world.runFor(60 * SECOND);
        replaySeconds(600);
        script.world.runFor(30 * SECOND);

        assertThat(getTrimLimit()).isBetween(380 * SECOND, 400 * SECOND);
        assertThat(readRecord("copied").getStableRows()).hasSizeBetween(200, 205);
    }

    @Test
    void retentionCountsFromTheSlowestStreamOfAnyRegion() {
        script.createStream(ScriptedCluster.READINGS, 2);
        script.commitSegment(2, 0, 10, new ScriptedCluster.Reading(5, 5));
        replaySeconds(600);
        script.world.runFor(40 * SECOND);
        assertThat(getTrimLimit()).isEqualTo(BEGINNING);

        script.commitSegment(2, 10, 300);
        script.world.runFor(40 * SECOND);
        assertThat(getTrimLimit()).isBetween(80 * SECOND, 100 * SECOND);

        script.cluster.executeSql("ALTER STREAM '2' INTO readings CLOSE");
        script.world.runFor(40 * SECOND);
        assertThat(getTrimLimit()).isBetween(380 * SECOND, 400 * SECOND);
    }

    @Test
    void queryReadsTheRowsBeforeALostChunk() {
        replaySeconds(60);
        script.world.runFor(5 * SECOND);
        for (String member : script.cluster.listMembers(ScriptedCluster.READINGS, "r1")) {
            SimulatedProcess process = script.world.getProcess(member);
            String path = process.getDisk().listFiles().stream()
                    .filter(name -> name.startsWith("ingest/") && name.contains("/log/"))
                    .toList()
                    .get(3);
            FileLoss.TRUNCATED_TO_0_BYTES.applyTo(process.getEnvironment().storage(), path);
            process.restart();
        }
        script.world.runFor(10 * SECOND);
        script.createQuery("history", "start = 'earliest'", SELECT);
        script.world.runFor(30 * SECOND);

        RecordReader reader = readRecord("history");
        assertThat(reader.formatStableValues())
                .hasSizeBetween(15, 40)
                .isEqualTo(IntStream.range(0, reader.getStableRows().size())
                        .mapToObj(second -> "[" + (double) second + "]")
                        .toList());
        assertThat(reader.getFailure()).contains("gap");
    }

    private void replaySeconds(int count) {
        IntStream.range(0, count).forEach(second -> script.sendSecond(1, second));
        script.world.runFor(2 * SECOND);
    }

    private RecordReader readRecord(String query) {
        RecordReader reader = script.subscribe(query, BEGINNING);
        script.world.runFor(5 * SECOND);
        return reader;
    }

    private long getTrimLimit() {
        return TrimLimitEntry.findLimit(script.cluster.getCatalog(), ScriptedCluster.READINGS);
    }
}
