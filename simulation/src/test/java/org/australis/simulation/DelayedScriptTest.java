package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.protocol.admin.AdminMethods;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.RemoteScript;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pauses the coordinator at different steps of a script, and resumes it after a later script has created another query. */
class DelayedScriptTest {
    private static final String NEWER_SELECT = "SELECT 2 * amount AS amount FROM readings";

    /** Each round formats the prefix with another number. Without a use of it, the later replacement can be an unchanged one. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP QUERY IF EXISTS q PURGE; CREATE QUERY q WITH (regions = 'r2,r3')",
                "CREATE OR REPLACE QUERY q",
                "CREATE OR REPLACE QUERY q WITH (max_delay = '%dms')"
            })
    void resumedCoordinatorDoesNotChangeANewerQuery(String prefixFormat) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 0);
        script.createStream(ScriptedCluster.READINGS, 3);
        script.cluster.executeSql(prefixFormat.formatted(3000) + " AS " + NEWER_SELECT);
        String coordinator = script.cluster.getConfig().catalogVoters().getFirst();
        Endpoint oldClient = script.cluster.createClient("old-client", "r1");
        Endpoint newClient = script.cluster.createClient("new-client", "r3");
        for (long delayNanos = 10 * MILLISECOND; delayNanos < SECOND; delayNanos *= 2) {
            String scriptPrefix = prefixFormat.formatted(3000 + delayNanos / MILLISECOND);
            CompletableFuture<?> oldScript = RemoteScript.execute(
                    oldClient, coordinator, AdminMethods.EXECUTE_SQL, scriptPrefix + " AS SELECT amount FROM readings");
            script.world.runFor(delayNanos);
            script.world.getProcess(coordinator).pause();
            script.world.runFor(45 * SECOND);
            assertThat(oldScript).isDone();
            script.cluster.await(RemoteScript.execute(
                    newClient,
                    script.listNodeNames().getLast(),
                    AdminMethods.EXECUTE_SQL,
                    scriptPrefix + " AS " + NEWER_SELECT));
            script.world.getProcess(coordinator).resume();
            script.world.runFor(30 * SECOND);

            assertThat(script.cluster.getCatalog().get(QueryEntry.KIND, "q").sql())
                    .as("pause after %d ns", delayNanos)
                    .contains(NEWER_SELECT);
        }
    }

    @Test
    void resumedNodeDoesNotPauseAStreamAfterALaterResume() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        String node = script.listNodeNames().getLast();
        Endpoint client = script.cluster.createClient("old-client", "r3");
        for (long delayNanos = 0; delayNanos < SECOND; delayNanos = 2 * delayNanos + 5 * MILLISECOND) {
            script.cluster.await(RemoteScript.execute(client, node, AdminMethods.EXECUTE_SQL, "SHOW TABLES"));
            CompletableFuture<?> oldScript = RemoteScript.execute(
                    client, node, AdminMethods.EXECUTE_SQL, "ALTER STREAM '1' INTO readings PAUSE");
            script.world.runFor(delayNanos);
            script.world.getProcess(node).pause();
            script.world.runFor(45 * SECOND);
            assertThat(oldScript).isDone();
            script.cluster.executeSql("ALTER STREAM '1' INTO readings RESUME");

            script.world.getProcess(node).resume();
            script.world.runFor(30 * SECOND);

            assertThat(script.cluster
                            .await(script.cluster.getAdmin().getStatus(""))
                            .streams()
                            .getFirst()
                            .state())
                    .as("pause after %d ns", delayNanos)
                    .isEqualTo("active");
        }
    }

    @Test
    void scriptOfAWaitingClientOutlastsALostConnection() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        String node = script.listNodeNames().getLast();
        Endpoint client = script.cluster.createClient("waiting-client", "r3");
        CompletableFuture<AdminMethods.SqlResponse> response =
                RemoteScript.execute(client, node, AdminMethods.EXECUTE_SQL, "CREATE VIEW v AS SELECT * FROM readings");
        script.world.runFor(20 * MILLISECOND);
        script.world.getProcess("waiting-client").pause();
        script.world.runFor(5 * SECOND);
        script.world.getProcess("waiting-client").resume();

        assertThat(script.cluster.await(response).results()).hasSize(1);
    }

    @Test
    void queuedStatementsOfACutOffNodeFailWithinOneTimeout() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        Endpoint client = script.cluster.createClient("minority-client", "r3");
        script.world.getNetwork().isolate("r3");
        List<CompletableFuture<AdminMethods.SqlResponse>> responses = IntStream.range(0, 6)
                .mapToObj(index -> RemoteScript.execute(
                        client,
                        script.listNodeNames().getLast(),
                        AdminMethods.EXECUTE_SQL,
                        "CREATE VIEW v" + index + " AS SELECT * FROM readings"))
                .toList();
        script.world.runFor(20 * SECOND);

        assertThat(responses).allMatch(CompletableFuture::isCompletedExceptionally);
    }
}
