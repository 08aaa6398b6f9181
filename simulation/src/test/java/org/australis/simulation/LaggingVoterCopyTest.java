package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.simulation.ScriptedCluster.READINGS;

import org.australis.client.admin.AdminClient;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The voter that runs the statements has read a new partition from the leader, but cannot store it in its own copy. */
class LaggingVoterCopyTest {
    @ParameterizedTest
    @CsvSource({"q, replaced query q", "other, created query other"})
    void statementReachesAPartitionThatTheCopyLacks(String name, String expectedMessage) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.createQuery("q", "replicas = 2", "SELECT amount FROM " + READINGS);
        script.commitSegment(1, 0, 1);
        script.world.getProcess("r1-n1").getDisk().hangSyncs();
        script.world.runFor(10 * Timestamps.SECOND);
        AdminClient remoteAdmin = new AdminClient(script.cluster.createClient("operator", "r3"));
        script.cluster.await(remoteAdmin
                .executeSql("CREATE STREAM '3' INTO readings WITH (region = 'r3')")
                .handle((_, _) -> true));
        assertThat(script.cluster.listMembers(READINGS, "r3")).isNotEmpty();

        assertThat(script.cluster
                        .executeSql("CREATE OR REPLACE QUERY " + name
                                + " WITH (max_delay = '3001ms') AS SELECT amount FROM " + READINGS)
                        .results()
                        .getFirst()
                        .message())
                .startsWith(expectedMessage);
    }
}
