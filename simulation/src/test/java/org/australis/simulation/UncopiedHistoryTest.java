package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.io.Capacities;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

/** Input that no member of its partition has copied yet is not lost while a node of an earlier set holds it. */
class UncopiedHistoryTest {
    /** A member with this much disk space takes part in commits, but copies no history. */
    private static final long LOW_CAPACITY_BYTES = 200 << 20;

    private final ScriptedCluster script = new ScriptedCluster(
            1, new Topology(5, 3, 1), Capacities.DEFAULT.withDiskSizes(512, Capacities.DEFAULT.spoolQuotaBytes()), "");
    private int nextSecond;

    @Test
    void queryWithoutStateWaitsForTheOnlyHolderOfItsInput() {
        // Over a faster link, a new member copies the history before it first measures its disk space.
        script.world.getNetwork().setDefaultRoundTrips(SECOND / 20, SECOND / 20);
        script.createStream(READINGS, 1);
        RecordReader liveReader = script.createQuery("q", "regions = 'r4,r5'", "SELECT amount FROM readings");
        sendSeconds(20);
        script.waitUntilStable(liveReader, nextSecond);
        List<String> oldMembers = script.cluster.listMembers(READINGS, "r1");
        setDiskCapacities(LOW_CAPACITY_BYTES);
        for (String member : oldMembers.reversed()) {
            script.world.getProcess(member).powerOff();
            sendSeconds(15);
            assertThat(script.cluster.listMembers(READINGS, "r1")).doesNotContain(member);
        }
        for (String node : script.cluster.listReplicas("q", -1)) {
            SimulatedProcess process = script.world.getProcess(node);
            process.crash();
            process.eraseDisk();
            process.restart();
        }

        RecordReader newReader = script.subscribe("q", BEGINNING);
        sendSeconds(30);
        assertThat(newReader.getFailure()).isEmpty();
        assertThat(newReader.getStableRows()).isEmpty();

        script.world.getProcess(oldMembers.getFirst()).restart();
        setDiskCapacities(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        sendSeconds(5);
        for (RecordReader reader : List.of(liveReader, newReader)) {
            script.waitUntilStable(reader, nextSecond);
            assertThat(reader.formatStableValues())
                    .isEqualTo(IntStream.range(0, nextSecond)
                            .mapToObj(second -> "[" + (double) second + "]")
                            .toList());
        }
    }

    private void setDiskCapacities(long byteCount) {
        script.listNodeNames()
                .forEach(node -> script.world.getProcess(node).getDisk().setCapacity(byteCount));
    }

    private void sendSeconds(int count) {
        for (int index = 0; index < count; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(SECOND);
        }
    }
}
