package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

class SubscriberRelayTest {
    @Test
    void subscriberWhoseReplicasAreInOneRemoteRegionNeedsNoSearchInAPartialSplit() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 0);
        script.world.getNetwork().setRoundTrip("r1", "r2", 250 * MILLISECOND);
        script.world.getNetwork().setRoundTrip("r1", "r3", 250 * MILLISECOND);
        script.world.getNetwork().setRoundTrip("r2", "r3", 100 * MILLISECOND);
        script.world.runFor(10 * SECOND);
        script.createStream(ScriptedCluster.READINGS, 2);
        RecordReader reader = script.createQuery("q", "regions = 'r3', replicas = 1", "SELECT amount FROM readings");
        for (int second = 0; second < 5; second++) {
            script.sendSecond(2, second);
            script.world.runFor(SECOND);
        }

        script.world.getNetwork().split("r1", "r3");
        script.sendSecond(2, 5);
        script.world.runFor(1500 * MILLISECOND);

        assertThat(reader.getStableRows().size() + reader.getTentativeRows().size())
                .isEqualTo(6);
    }

    @Test
    void subscriberThatLosesItsLinksToBothReplicasMeetsItsBound() {
        ScriptedCluster script = new ScriptedCluster(1, new Topology(4, 2, 1));
        for (int first = 1; first <= 4; first++) {
            for (int second = first + 1; second <= 4; second++) {
                script.world
                        .getNetwork()
                        .setRoundTrip("r" + first, "r" + second, (first == 1 ? 250 : 100) * MILLISECOND);
            }
        }
        script.world.runFor(10 * SECOND);
        script.createStream(ScriptedCluster.READINGS, 2);
        RecordReader reader = script.createQuery("q", "regions = 'r2,r3'", "SELECT amount FROM readings");
        for (int second = 0; second < 5; second++) {
            script.sendSecond(2, second);
            script.world.runFor(SECOND);
        }
        script.world.getNetwork().split("r1", "r2");
        script.world.getNetwork().split("r1", "r3");
        script.sendSecond(2, 5);
        script.world.runFor(3 * SECOND);
        assertThat(reader.getStableRows().size() + reader.getTentativeRows().size())
                .isEqualTo(6);
    }
}
