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
}
