package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.io.Capacities;
import org.australis.ingest.IngestService;
import org.australis.ingest.replication.Member;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One ingest member has damage in its checkpoint and in a chunk that its fallback checkpoint covers. */
class DamagedCheckpointAndChunkTest {
    @ParameterizedTest
    @ValueSource(ints = {20, 35, 50, 70})
    void memberRepairsBothAndCommitsAgain(int positionPercent) {
        ScriptedCluster script = new ScriptedCluster(
                1,
                new Topology(5, 1, 1),
                Capacities.DEFAULT.withDiskSizes(512, Capacities.DEFAULT.spoolQuotaBytes()),
                "");
        script.createStream(ScriptedCluster.READINGS, 1);
        for (int second = 0; second < 60; second++) {
            script.commitSegment(1, second, second + 1, new ScriptedCluster.Reading(second, 0));
        }
        script.world.runFor(10 * SECOND);
        // An election would make the member write a new checkpoint.
        script.world.getNetwork().isolate("r1-n1");

        SimulatedProcess member = script.world.getProcess("r1-n1");
        member.powerOff();
        List<String> paths = member.getDisk().listFiles().stream()
                .filter(path -> path.matches("ingest/.*/(checkpoint|log/0*1\\.log)"))
                .toList();
        assertThat(paths).hasSize(2);
        paths.forEach(
                path -> member.getDisk().corruptFile(path, member.getDisk().getFileSize(path) * positionPercent / 100));
        member.restart();
        script.world.runFor(5 * SECOND);
        IngestService ingest = script.cluster.getNode("r1-n1").getIngestService();
        PartitionId id = new PartitionId(ScriptedCluster.READINGS, "r1");
        Member openedCopy = ingest.findMember(id);
        script.world.runFor(5 * SECOND);

        assertThat(ingest.findMember(id)).as("the copy stays open").isNotNull().isSameAs(openedCopy);
        script.world.getNetwork().heal();
        CompletableFuture<?> acknowledgement = script.sendSegment(1, 60, 61);
        script.world.runFor(60 * SECOND);

        assertThat(acknowledgement).isCompleted();
    }
}
