package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster of one node, whose newest chunk is damaged in the segment of second 4. */
class DamagedSoleMemberTest {
    private final ScriptedCluster script = new ScriptedCluster(1, new Topology(1, 1, 1));

    @BeforeEach
    void damageNewestChunk() {
        script.createStream(ScriptedCluster.READINGS, 1);
        SimulatedDisk disk =
                script.world.getProcess(script.listNodeNames().getFirst()).getDisk();
        commitSeconds(0, 5);
        String path = findNewestChunk(disk);
        long position = disk.getFileSize(path) - 1;
        commitSeconds(5, 10);
        script.world.runFor(10 * SECOND);
        disk.corruptFile(path, position);
    }

    @Test
    void queryReportsTheGapAndContinuesAfterIt() {
        RecordReader reader = createQuery();
        script.world.runFor(60 * SECOND);
        assertThat(reader.getFailure()).contains("gap");

        RecordReader laterReader = script.subscribe("amounts", 5 * SECOND);
        commitSeconds(10, 11);
        script.waitUntilStable(laterReader, 11);
        assertThat(laterReader.getStableRows()).hasSize(6);
    }

    @Test
    void statusNamesTheDamageThatARestartHasFound() {
        script.restartNodes();
        script.world.runFor(10 * SECOND);
        createQuery();
        script.world.runFor(10 * SECOND);
        assertThat(script.cluster
                        .await(script.cluster.getAdmin().getStatus("amounts"))
                        .queries()
                        .getFirst()
                        .blockers())
                .anyMatch(blocker -> blocker.detail().contains("ALTER TABLE readings FORCE RECOVERY IN REGION 'r1'"));
    }

    @ParameterizedTest
    @CsvSource({"4, 5, false", "2, 8, true"})
    void identicalResendRepairsTheEntry(int fromSecond, int toSecond, boolean restarts) {
        createQuery();
        script.world.runFor(60 * SECOND);
        if (restarts) {
            script.restartNodes();
            script.world.runFor(10 * SECOND);
        }

        CompletableFuture<?> resend = script.sendSegment(
                1,
                fromSecond,
                toSecond,
                IntStream.range(fromSecond, toSecond)
                        .mapToObj(second -> new ScriptedCluster.Reading(second, second))
                        .toArray(ScriptedCluster.Reading[]::new));
        script.world.runFor(10 * SECOND);

        assertThat(resend).isCompleted();
        script.restartNodes();
        script.cluster.executeSql("ALTER QUERY amounts RESUME");
        script.world.runFor(60 * SECOND);
        RecordReader reader = script.subscribe("amounts", 0);
        script.waitUntilStable(reader, 10);
        assertThat(reader.formatStableValues())
                .isEqualTo(IntStream.range(0, 10)
                        .mapToObj(second -> "[" + (double) second + "]")
                        .toList());
    }

    @Test
    void resendOfIntactRowsBeforeTheDamageIsCompared() {
        createQuery();
        script.world.runFor(60 * SECOND);

        script.commitSegment(1, 2, 3, new ScriptedCluster.Reading(2, 2));

        assertThatThrownBy(() -> script.commitSegment(1, 2, 3, new ScriptedCluster.Reading(2, 7)))
                .hasMessageContaining("other rows are already committed");
    }

    @Test
    void resendThatRepairsTheFirstOfTwoGapsIsAcknowledged() {
        commitSeconds(10, 11);
        SimulatedDisk disk =
                script.world.getProcess(script.listNodeNames().getFirst()).getDisk();
        String path = findNewestChunk(disk);
        long position = disk.getFileSize(path) - 1;
        commitSeconds(11, 15);
        script.world.runFor(10 * SECOND);
        disk.corruptFile(path, position);
        createQuery();
        script.world.runFor(60 * SECOND);

        commitSeconds(4, 5);

        assertThatThrownBy(() -> script.commitSegment(1, 10, 11)).hasMessageContaining("trimmed or damaged");
    }

    @Test
    void resendWithOtherRowsRepairsNothing() {
        createQuery();
        script.world.runFor(60 * SECOND);

        CompletableFuture<?> resend = script.sendSegment(1, 4, 5, new ScriptedCluster.Reading(4, 7));
        script.world.runFor(60 * SECOND);

        assertThat(resend).isCompletedExceptionally();
        RecordReader reader = script.subscribe("amounts", 0);
        script.world.runFor(60 * SECOND);
        assertThat(reader.getFailure()).contains("gap");
    }

    private static String findNewestChunk(SimulatedDisk disk) {
        return disk.listFiles().stream()
                .filter(name -> name.startsWith("ingest/") && name.contains("/log/"))
                .toList()
                .getLast();
    }

    private RecordReader createQuery() {
        return script.createQuery("amounts", "replicas = 1, start = 'earliest'", "SELECT amount FROM readings");
    }

    private void commitSeconds(int fromSecond, int toSecond) {
        for (int second = fromSecond; second < toSecond; second++) {
            script.commitSegment(1, second, second + 1L, new ScriptedCluster.Reading(second, second));
        }
    }
}
