package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.FailingQueryFixture.BURST_ROW_COUNT;
import static org.australis.simulation.FailingQueryFixture.PAIRS;
import static org.australis.simulation.FailingQueryFixture.SMALL_HEAP_BYTES;
import static org.australis.simulation.FailingQueryFixture.createCapacities;

import java.util.Objects;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.PartitionId;
import org.australis.ingest.PartitionView;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of two replicas has failed, and its region has no other node. */
class DegradedQueryTest {
    private final ScriptedCluster script =
            new ScriptedCluster(1, new Topology(5, 1, 1), createCapacities(SMALL_HEAP_BYTES), ", retention = '10s'");
    private final SimulatedProcess runningNode = script.world.getProcess("r4-n1");
    private final SimulatedProcess failedNode = script.world.getProcess("r5-n1");
    private int nextSecond = 1;

    @BeforeEach
    void failOneReplica() {
        runningNode.setCapacities(createCapacities(32 * SMALL_HEAP_BYTES));
        runningNode.restart();
        script.world.runFor(5 * SECOND);
        script.createStream(ScriptedCluster.READINGS, 1);
        script.createQuery("q", "regions = 'r4,r5'", PAIRS);
        script.commitSegment(
                1,
                0,
                1,
                IntStream.range(0, BURST_ROW_COUNT)
                        .mapToObj(row -> new Reading(0, row))
                        .toArray(Reading[]::new));
        sendSeconds(15);
        assertThat(script.showQueries().getFirst()).contains("degraded");
    }

    @Test
    void failedReplicaContinuesAfterTheLossOfItsPeer() {
        failedNode.crash();
        sendSeconds(50);
        runningNode.getEnvironment().storage().delete("fragments");
        runningNode.restart();
        failedNode.restart();
        script.world.runFor(30 * SECOND);

        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(30 * SECOND);

        assertThat(reader.getFrontier()).as(reader.getFailure()).isEqualTo(nextSecond * SECOND);
    }

    @Test
    void inputIsTrimmedWhileTheFailedReplicaCopiesItsPeer() {
        sendSeconds(60);
        long time = nextSecond * SECOND;

        sendSeconds(60);

        PartitionView view = script.cluster
                .getNode("r1-n1")
                .getIngestService()
                .findPartition(new PartitionId(ScriptedCluster.READINGS, "r1"));
        assertThat(Objects.requireNonNull(view).getRetainedFrom()).isGreaterThan(time);
    }

    private void sendSeconds(int count) {
        for (int index = 0; index < count; index++, nextSecond += 50) {
            script.commitSegment(
                    1,
                    nextSecond,
                    nextSecond + 50,
                    IntStream.range(nextSecond, nextSecond + 50)
                            .mapToObj(second -> new Reading(second, second))
                            .toArray(Reading[]::new));
            script.world.runFor(SECOND);
        }
    }
}
