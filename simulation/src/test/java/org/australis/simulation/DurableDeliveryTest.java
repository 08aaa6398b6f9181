package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stable output waits for the fsync of its frontier, and tentative output does not. Only the replicas' disks are slow here. */
class DurableDeliveryTest extends FailingQueryFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void stalledDisksDeliverEachRowAsTentativeWithinMaxDelay(int maxDelaySeconds) {
        RecordReader reader = startQuery(maxDelaySeconds);
        long durableFrontier = reader.getFrontier();
        listReplicaDisks().forEach(SimulatedDisk::hangSyncs);

        for (int rowCount = 1; rowCount <= 5; rowCount++) {
            long dueNanos = script.world.getTime() + maxDelaySeconds * SECOND;
            script.sendSecond(1, nextSecond++);
            script.world.runFor(dueNanos - script.world.getTime());
            assertThat(reader.getTentativeRows()).hasSize(rowCount);
        }
        RecordReader lateReader = script.subscribe("q", BEGINNING);
        sendSeconds(5);
        script.world.runFor(maxDelaySeconds * SECOND);
        assertThat(List.of(reader, lateReader)).allSatisfy(subscriber -> {
            assertThat(subscriber.getFrontier()).isEqualTo(durableFrontier);
            assertThat(subscriber.getTentativeRows()).hasSize(10);
        });

        listReplicaDisks().getFirst().releaseSyncs();
        script.world.runFor(2 * SECOND);
        assertThat(List.of(reader, lateReader)).allSatisfy(subscriber -> {
            assertThat(subscriber.getStableRows()).hasSize(nextSecond);
            assertThat(subscriber.getTentativeRows()).isEmpty();
        });
    }

    @ParameterizedTest
    @CsvSource({"1, 100", "3, 700"})
    void fsyncJitterCausesNoTentativeOutput(int maxDelaySeconds, int maxSyncMillis) {
        RecordReader reader = startQuery(maxDelaySeconds);
        listReplicaDisks().forEach(disk -> disk.setSyncLatency(maxSyncMillis * MILLISECOND));

        assertOnlyStableOutput(reader);
    }

    @Test
    void oneStalledDiskCausesNoTentativeOutput() {
        RecordReader reader = startQuery(1);
        listReplicaDisks().getFirst().hangSyncs();

        assertOnlyStableOutput(reader);
    }

    @Test
    void failureIsAnnouncedAfterTheStableRowsThatWaitForTheirSync() {
        RecordReader reader = startQuery(3);
        listReplicaDisks().forEach(SimulatedDisk::hangSyncs);
        int rowCount = nextSecond + 3;
        sendBurst();
        assertThat(reader.getFailure()).isEmpty();

        listReplicaDisks().forEach(SimulatedDisk::releaseSyncs);
        script.world.runFor(10 * SECOND);

        assertThat(reader.getStableRows()).hasSize(rowCount);
        assertThat(reader.getFailure()).contains("memory quota");
    }

    private void assertOnlyStableOutput(RecordReader reader) {
        for (int index = 0; index < 100; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(100 * MILLISECOND);
        }
        script.waitUntilStable(reader, nextSecond);
        assertThat(reader.getTentativeEventCount()).isZero();
    }

    private RecordReader startQuery(int maxDelaySeconds) {
        RecordReader reader =
                script.createQuery("q", "regions = 'r2,r3', max_delay = '" + maxDelaySeconds + "s'", PAIRS);
        assertThat(listReplicas()).doesNotContainAnyElementsOf(script.cluster.listMembers(READINGS, "r1"));
        sendSeconds(3);
        return reader;
    }

    private List<SimulatedDisk> listReplicaDisks() {
        return listReplicas().stream()
                .map(node -> script.world.getProcess(node).getDisk())
                .toList();
    }
}
