package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EmptyVersionTest extends FailingQueryFixture {
    @Test
    void versionWithoutOutputFinishesWhileAReplicaIsDown() {
        createQuery(PAIRS);
        script.world.getProcess(listReplicas().getLast()).crash();

        script.cluster.executeSql(REPLACEMENT);
        sendSeconds(15);

        assertThat(script.showQueries()).extracting(row -> row.get(1)).containsExactly("running", "replaced");
        assertThat(readCompleteRecord()).hasSize(nextSecond);
    }

    @Test
    void versionWithoutOutputDoesNotBlockTheDrainOfADeadNode() {
        String select =
                "SELECT SUM(amount) OVER (ORDER BY ts RANGE INTERVAL '10' SECOND PRECEDING) AS amount_sum FROM readings";
        script.createQuery("q", "regions = 'r2,r3', start = '1970-01-02 00:00:00'", select);
        String node = listReplicas().getLast();
        script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (regions = 'r1') AS " + select);
        sendSeconds(20);
        String firstVersion = script.formatFirstVersionName("q");
        script.world.getProcess(node).crash();
        script.cluster.listReplicas(firstVersion, -1).stream()
                .filter(peer -> !peer.equals(node))
                .forEach(peer -> script.world.getProcess(peer).restart());

        drainNode(node);
        sendSeconds(120);

        assertThat(script.cluster.listReplicas(firstVersion, -1)).doesNotContain(node);
    }
}
