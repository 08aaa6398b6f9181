package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.RemoteScript;
import org.junit.jupiter.api.Test;

/** {@code DROP QUERY} must stop the query that it names, and no later one. */
class DropQueryTest extends FailingQueryFixture {
    private static final String SELECT = "SELECT amount FROM readings";

    @Test
    void purgeThatWaitedAtAPausedNodeKeepsANewerQuery() {
        createQuery(SELECT);
        String pausedNode = script.listNodeNames().getLast();
        Endpoint client = script.cluster.createClient("old-client", "r3");
        script.cluster.await(RemoteScript.execute(client, pausedNode, AdminMethods.EXECUTE_SQL, "SHOW QUERIES"));
        script.world.getProcess(pausedNode).pause();
        var _ = RemoteScript.execute(client, pausedNode, AdminMethods.EXECUTE_SQL, "DROP QUERY q PURGE");
        script.world.runFor(45 * SECOND);
        script.cluster.executeSql("DROP QUERY q PURGE; CREATE QUERY q AS " + SELECT);
        script.world.getProcess(pausedNode).resume();
        script.world.runFor(30 * SECOND);

        assertThat(script.cluster.getCatalog().find(QueryEntry.KIND, "q")).isNotNull();
    }

    @Test
    void dropStopsAQueryWhoseReplacementStartsLater() {
        RecordReader reader = createQuery(SELECT);
        sendSeconds(3);
        String start = Timestamps.format(86_400 * SECOND);
        script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (start = '" + start + "') AS " + SELECT);
        script.cluster.executeSql("DROP QUERY q");
        sendSeconds(20);
        int expectedRowCount = reader.getStableRows().size();
        sendSeconds(20);

        assertThat(reader.getStableRows()).hasSize(expectedRowCount);
    }
}
