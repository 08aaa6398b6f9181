package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.io.Capacities;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the stored record of a query whose input has been trimmed, so that nothing can be recomputed. */
class DamagedRecordTest {
    private final ScriptedCluster script = new ScriptedCluster(
            1,
            new Topology(3, 2, 1),
            Capacities.DEFAULT.withDiskSizes(512, Capacities.DEFAULT.spoolQuotaBytes()),
            ", retention = '20s'");
    private List<SimulatedProcess> replicas = List.of();
    private int nextSecond;

    @BeforeEach
    void writeRecord() {
        script.createStream(READINGS, 1);
        script.createQuery("q", "regions = 'r2,r3'", """
                SELECT window_start AS ts, COUNT(*) AS row_count
                FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end""");
        sendSeconds(120);
        replicas = script.cluster.listReplicas("q", -1).stream()
                .map(script.world::getProcess)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void differentDamagedBlocksInTwoReplicasLoseNothing(boolean restart) {
        damageRecord(replicas.get(0), 0.1, 0.5);
        damageRecord(replicas.get(1), 0.3, 0.7);
        if (restart) {
            replicas.forEach(SimulatedProcess::restart);
        }

        assertRecordIsComplete();
    }

    @Test
    void damagedCheckpointKeepsTheBlockThatThePeerLacks() {
        SimulatedDisk disk = replicas.get(0).getDisk();
        replicas.forEach(SimulatedProcess::crash);
        disk.corruptFile(findFile(disk, "/checkpoint"));
        damageRecord(replicas.get(1), 0.3);
        replicas.forEach(SimulatedProcess::restart);

        assertRecordIsComplete();
    }

    @Test
    void scrubRepairsABlockThatNobodyReadsBeforeItsOtherCopyIsLost() {
        damageRecord(replicas.get(0), 0.3);
        sendSeconds(30);
        replicas.forEach(SimulatedProcess::powerOff);
        replicas.get(1).eraseDisk();
        replicas.forEach(SimulatedProcess::restart);

        assertRecordIsComplete();
    }

    @Test
    void blockWithoutAnIntactCopyIsAnErrorAndTheRestOfTheRecordSurvives() {
        replicas.forEach(SimulatedProcess::crash);
        damageRecord(replicas.get(0), 0.3);
        replicas.get(1).eraseDisk();
        replicas.forEach(SimulatedProcess::restart);
        sendSeconds(20);

        RecordReader wholeReader = script.subscribe("q", BEGINNING);
        sendSeconds(10);
        assertThat(wholeReader.getStableRows()).hasSizeBetween(20, 50);
        assertThat(wholeReader.getFailure()).contains("is retained from");
        replicas.get(0).crash();
        RecordReader restReader = script.subscribe("q", 60 * SECOND);
        script.waitUntilStable(restReader, nextSecond);
        assertThat(restReader.getStableRows()).hasSize(nextSecond - 60);
    }

    private void assertRecordIsComplete() {
        RecordReader reader = script.subscribe("q", BEGINNING);
        sendSeconds(10);
        script.waitUntilStable(reader, nextSecond);
        assertThat(reader.formatStableValues())
                .isEqualTo(IntStream.range(0, nextSecond)
                        .mapToObj(second -> "[" + Instant.ofEpochSecond(second) + ", 1]")
                        .toList());
    }

    /** Flips one bit at each of {@code fractions} of the record's first file. */
    private static void damageRecord(SimulatedProcess replica, double... fractions) {
        SimulatedDisk disk = replica.getDisk();
        String path = findFile(disk, "/output-0/stable/");
        for (double fraction : fractions) {
            disk.corruptFile(path, (long) (fraction * disk.getFileSize(path)));
        }
    }

    private static String findFile(SimulatedDisk disk, String pathPart) {
        return disk.listFiles().stream()
                .filter(path -> path.startsWith("fragments/") && path.contains(pathPart))
                .findFirst()
                .orElseThrow();
    }

    private void sendSeconds(int count) {
        for (int index = 0; index < count; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(SECOND);
        }
    }
}
