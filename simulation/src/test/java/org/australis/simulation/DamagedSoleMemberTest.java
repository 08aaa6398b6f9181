package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.concurrent.CompletableFuture;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster of one node, whose newest chunk is damaged in the segment of second 4. */
class DamagedSoleMemberTest {
    private final ScriptedCluster script = new ScriptedCluster(1, new Topology(1, 1, 1));

    @BeforeEach
    void damageNewestChunk() {
        script.createStream(ScriptedCluster.READINGS, 1);
        SimulatedDisk disk =
                script.world.getProcess(script.listNodeNames().getFirst()).getDisk();
        commitSeconds(0, 5);
        String path = disk.listFiles().stream()
                .filter(name -> name.startsWith("ingest/") && name.contains("/log/"))
                .toList()
                .getLast();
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

    @Test
    @ExpectedToFail(value = "U10", withExceptions = AssertionError.class)
    void identicalResendRepairsTheEntry() {
        createQuery();
        script.world.runFor(60 * SECOND);

        CompletableFuture<?> resend = script.sendSegment(1, 4, 5, new ScriptedCluster.Reading(4, 4));
        script.world.runFor(10 * SECOND);

        assertThat(resend).isCompleted();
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
