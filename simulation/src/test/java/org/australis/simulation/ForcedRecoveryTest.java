package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.PartitionEntry;
import org.junit.jupiter.api.Test;

/** The operator's override of the trust rule, through SQL. */
class ForcedRecoveryTest {
    private static final String STATEMENT = "ALTER TABLE readings FORCE RECOVERY IN REGION 'r1'";

    @Test
    void statementRestartsAPartitionThatWaitsForALostMember() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        RecordReader reader = script.createQuery("amounts", "replicas = 2", "SELECT amount FROM readings");
        script.commitSegment(1, 0, 1, new ScriptedCluster.Reading(0, 1));
        assertThatThrownBy(() -> script.cluster.executeSql(STATEMENT)).hasMessageContaining("needs no recovery");
        assertThatThrownBy(() -> script.cluster.executeSql(STATEMENT.replace("r1", "r9")))
                .hasMessageContaining("r9");

        List<String> members =
                script.cluster.getCatalog().list(PartitionEntry.KIND).getFirst().members();
        script.world.getProcess(members.getFirst()).eraseDisk();
        members.subList(1, 3).forEach(member -> script.world.getProcess(member).restart());
        CompletableFuture<?> acknowledgement = script.sendSegment(1, 1, 2, new ScriptedCluster.Reading(1, 2));
        script.world.runFor(20 * SECOND);
        assertThat(acknowledgement).isNotDone();

        script.cluster.executeSql(STATEMENT);

        script.cluster.await(acknowledgement);
        script.waitUntilStable(reader, 2);
    }
}
