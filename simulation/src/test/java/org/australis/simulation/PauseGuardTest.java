package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.client.admin.AdminClient;
import org.australis.node.admin.PauseGuard;
import org.australis.testkit.SimulatedProcess;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.CallerCheck;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node reads a statement just after a pause, on a connection that is still open. */
class PauseGuardTest {
    private static final String CREATE_QUERY = "CREATE QUERY q AS SELECT amount FROM readings";
    private static final String PURGE_QUERY = "DROP QUERY q PURGE";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
    private final SimulatedProcess node = script.world.getProcess("r3-n2");
    private final PauseGuard guard = script.cluster.getNode(node.getName()).createPauseGuard();
    private final Endpoint client = script.cluster.createClient("operator", "r3");

    @BeforeEach
    void createQueryAndPauseNode() {
        script.cluster.executeSql(CREATE_QUERY);
        script.world.runFor(2 * SECOND);
        node.pause();
        script.world.runFor(10 * SECOND);
    }

    @Test
    void purgeKeepsAQueryThatWasCreatedDuringThePause() {
        script.cluster.executeSql(PURGE_QUERY + "; " + CREATE_QUERY);
        node.resume();

        assertThatThrownBy(this::purgeQuery).hasMessageContaining("paused");
        assertThat(script.showQueries()).hasSize(1);

        script.world.runFor(3 * SECOND);
        purgeQuery();
        assertThat(script.showQueries()).isEmpty();
    }

    @Test
    void purgeRunsIfNothingChangedDuringThePause() {
        node.resume();

        purgeQuery();

        assertThat(script.showQueries()).isEmpty();
    }

    private void purgeQuery() {
        script.cluster.await(new AdminClient(client, "", guard.guardCheck(CallerCheck.LOCAL)).executeSql(PURGE_QUERY));
    }
}
