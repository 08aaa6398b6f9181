package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;

class ListedCostTest {
    @Test
    void listingHasTheCostOfOneChainWhileAReplicaAnswers() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.createQuery("q", "regions = 'r2,r3'", "SELECT amount FROM readings");
        for (int second = 0; second < 20; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
        }
        List<String> replicas = script.cluster.listReplicas("q", -1);
        assertThat(listCost(script).getFirst()).isEqualTo("20");

        script.world.getProcess(replicas.getFirst()).pause();
        assertThat(listCost(script)).startsWith("20").doesNotContain("");
        script.world.getProcess(replicas.getLast()).pause();
        assertThat(listCost(script)).containsOnly("");
    }

    private static List<String> listCost(ScriptedCluster script) {
        List<String> row = script.showQueries().getFirst();
        return row.subList(row.size() - 4, row.size());
    }
}
