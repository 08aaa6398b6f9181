package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.protocol.admin.ClusterStatus.QueryStatus;
import org.junit.jupiter.api.Test;

class AddedReplicaFrontierTest extends FailingQueryFixture {
    @Test
    void frontierOfAnAddedReplicaIsALowerBoundUntilItHasCaughtUp() {
        createQuery(PAIRS);
        sendSeconds(20);
        List<String> replicas = listReplicas();
        replicas.forEach(node -> script.world.getProcess(node).crash());
        script.world.runUntil(() -> listReplicas().size() > replicas.size(), 120 * SECOND);
        listReplicas().stream()
                .filter(node -> !replicas.contains(node))
                .forEach(node -> script.world.getProcess(node).delayBackground(10 * SECOND));
        script.world.runFor(SECOND);

        assertThat(fetchStatus().stableFrontier()).isLessThan(20 * SECOND);
        assertThat(fetchStatus().recordReachable()).isFalse();
        sendSeconds(15);
        assertThat(fetchStatus().recordReachable()).isTrue();
    }

    private QueryStatus fetchStatus() {
        return script.cluster
                .await(script.cluster.getAdmin().getStatus("q"))
                .queries()
                .getFirst();
    }
}
