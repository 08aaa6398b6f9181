package org.australis.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadBalancerTest {
    private final LoadBalancer balancer = new LoadBalancer();
    private final List<String> moves = new ArrayList<>();

    @Test
    void hotReplicaMovesToTheLeastLoadedNodeAfterThreeBusyRounds() {
        Map<String, MeasuredLoad> loads =
                Map.of("a", createLoad(0, 0.02, 0.7, 0.03), "b", createLoad(0.02), "c", createLoad(0));
        runRounds(2, loads);
        assertThat(moves).isEmpty();
        runRounds(1, loads);
        assertThat(moves).containsExactly("q1 a c");
    }

    @Test
    void burstsMoveNothing() {
        for (int burst = 0; burst < 3; burst++) {
            runRounds(2, Map.of("a", createLoad(0, 0.5, 0.4), "b", createLoad(0)));
            runRounds(1, Map.of("a", createLoad(0, 0.1, 0.1), "b", createLoad(0)));
        }
        assertThat(moves).isEmpty();
    }

    @Test
    void hotReplicaStaysIfItIsAloneOrWouldDelayAsMuchElsewhere() {
        runRounds(5, Map.of("a", createLoad(0, 0.9), "b", createLoad(0)));
        runRounds(5, Map.of("a", createLoad(0, 0.7, 0.005), "b", createLoad(0.005)));
        assertThat(moves).isEmpty();
    }

    @Test
    void replicasLeaveANodeWhoseScansAreBusy() {
        runRounds(3, Map.of("a", createLoad(0.6, 0.05, 0.04), "b", createLoad(0.01), "c", createLoad(0.02)));
        assertThat(moves).containsExactly("q0 a b", "q1 a c");
    }

    private void runRounds(int roundCount, Map<String, MeasuredLoad> loads) {
        for (int round = 0; round < roundCount; round++) {
            balancer.balanceLoads(
                    new TreeMap<>(loads),
                    (replica, oldNode, newNode) -> moves.add(replica.query() + " " + oldNode + " " + newNode));
        }
    }

    private static MeasuredLoad createLoad(double scanLoad, double... replicaLoads) {
        return new MeasuredLoad(
                scanLoad + Arrays.stream(replicaLoads).sum(),
                IntStream.range(0, replicaLoads.length)
                        .mapToObj(index -> new MeasuredLoad.Replica("q" + index, 0, 0, replicaLoads[index]))
                        .toList());
    }
}
