package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.io.Capacities;
import org.australis.dataflow.step.WorkMeter;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

/** A checkpoint has no scan, so a restarted replica reads its open window again. That takes about 30 s here, beside a current peer. */
class OpenWindowRestartTest {
    private static final int HISTORY_SECONDS = 3000;
    private static final String HOURLY_COUNT =
            "SELECT COUNT(*) AS row_count FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' HOUR)) GROUP BY window_start, window_end";

    private final ScriptedCluster script = new ScriptedCluster(
            1, new Topology(3, 2, 1), new Capacities(16, 4 << 20, 256, 32 << 20, 96 << 20, 1L << 30), "");
    private int nextSecond = HISTORY_SECONDS;

    @Test
    void restartedReplicaReadsItsOpenWindowOnceAndIsCurrentOnlyThen() {
        script.createStream(ScriptedCluster.READINGS, 1);
        RecordReader reader = script.createQuery("hourly", "regions = 'r2,r3'", HOURLY_COUNT);
        script.commitSegment(
                1,
                0,
                HISTORY_SECONDS,
                IntStream.range(0, HISTORY_SECONDS)
                        .mapToObj(second -> new Reading(second, 0))
                        .toArray(Reading[]::new));
        sendLiveRows(15);
        String node = script.cluster.listReplicas("hourly", -1).getFirst();

        script.world.getProcess(node).kill();
        script.world.getProcess(node).restart();
        script.world.getProcess(node).setMaxStepNanos(SECOND / 10);
        sendLiveRows(2);
        long restoredFrontier = getStableFrontier(node);
        sendLiveRows(16);
        assertThat(getStableFrontier(node)).isEqualTo(restoredFrontier);

        sendLiveRows(60);
        assertThat(getStableFrontier(node)).isGreaterThan((nextSecond - 3) * SECOND);
        assertThat(reader.getFailure()).isEmpty();
    }

    @Test
    void backfillLeavesItsOpenWindowToTheLaneInsteadOfOneJobAfterAnother() {
        script.createStream(ScriptedCluster.READINGS, 1);
        nextSecond = 3600 + HISTORY_SECONDS;
        script.commitSegment(
                1,
                0,
                nextSecond,
                IntStream.concat(IntStream.range(0, 1000), IntStream.range(3600, nextSecond))
                        .mapToObj(second -> new Reading(second, 0))
                        .toArray(Reading[]::new));
        script.listNodeNames().forEach(node -> script.world.getProcess(node).setMaxStepNanos(SECOND / 10));
        sendLiveRows(10);
        script.createQuery("hourly", "start = '1970-01-01 00:00:00'", HOURLY_COUNT);
        sendLiveRows(150);
        List<WorkMeter.Step> jobSteps = new ArrayList<>();
        script.listNodeNames()
                .forEach(node -> script.cluster.getNode(node).setStepListener(step -> {
                    if (step.purpose() == WorkMeter.Purpose.RECOMPUTATION) {
                        jobSteps.add(step);
                    }
                }));

        sendLiveRows(20);

        assertThat(jobSteps.size()).isZero();
        assertThat(script.cluster.listReplicas("hourly", -1))
                .allMatch(node -> getStableFrontier(node) > (nextSecond - 3) * SECOND);
    }

    private long getStableFrontier(String node) {
        return script.cluster.getNode(node).listFragmentStatuses().getFirst().stableFrontier();
    }

    private void sendLiveRows(int secondCount) {
        for (int index = 0; index < secondCount; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(SECOND);
        }
    }
}
