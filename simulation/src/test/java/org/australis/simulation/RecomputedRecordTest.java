package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.time.Instant;
import java.util.stream.IntStream;
import org.australis.core.io.Capacities;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damages the same block in every replica of a record whose input is retained. */
class RecomputedRecordTest {
    private final ScriptedCluster script = new ScriptedCluster(
            1,
            new Topology(3, 2, 1),
            Capacities.DEFAULT.withDiskSizes(512, Capacities.DEFAULT.spoolQuotaBytes()),
            ", retention = '100s'");
    private int nextSecond;

    @ParameterizedTest
    @CsvSource({"1, 0.0", "1, 0.5", "2, 0.5"})
    void readOfALostBlockGetsItsRecomputedRows(int replicaCount, double fraction) {
        createQuery(replicaCount);
        RecordReader liveReader = script.subscribe("q", BEGINNING);
        sendSeconds(60);
        damageRecord(fraction);

        assertRecordIsComplete(script.subscribe("q", BEGINNING));
        assertRecordIsComplete(liveReader);
    }

    @Test
    void scrubStartsTheRecomputationBeforeTheInputIsTrimmed() {
        createQuery(1);
        sendSeconds(60);
        damageRecord(0.5);
        sendSeconds(150);

        assertRecordIsComplete(script.subscribe("q", BEGINNING));
    }

    private void createQuery(int replicaCount) {
        script.createStream(READINGS, 1);
        script.createQuery("q", "replicas = " + replicaCount, """
                SELECT window_start AS ts, COUNT(*) AS row_count
                FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '2' SECOND)) GROUP BY window_start, window_end""");
    }

    /** Flips one bit at {@code fraction} of the first file of each replica, after its first 64 bytes. */
    private void damageRecord(double fraction) {
        for (String node : script.cluster.listReplicas("q", -1)) {
            SimulatedDisk disk = script.world.getProcess(node).getDisk();
            String path = disk.listFiles().stream()
                    .filter(name -> name.startsWith("fragments/") && name.contains("/output-0/stable/"))
                    .findFirst()
                    .orElseThrow();
            disk.corruptFile(path, Math.max(64, (long) (fraction * disk.getFileSize(path))));
            script.world.getProcess(node).restart();
        }
    }

    private void assertRecordIsComplete(RecordReader reader) {
        sendSeconds(10);
        script.waitUntilStable(reader, nextSecond);
        assertThat(reader.formatStableValues())
                .isEqualTo(IntStream.range(0, nextSecond / 2)
                        .mapToObj(window -> "[" + Instant.ofEpochSecond(2L * window) + ", 2]")
                        .toList());
    }

    private void sendSeconds(int count) {
        for (int index = 0; index < count; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(SECOND);
        }
    }
}
