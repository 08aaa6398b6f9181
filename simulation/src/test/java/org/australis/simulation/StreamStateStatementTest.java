package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.client.admin.AdminClient;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.ClusterStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replies of ALTER STREAM and ALTER SITE are true. */
class StreamStateStatementTest {
    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 0);

    @Test
    void pauseReportsAClosedStreamAsClosed() {
        createStream(1);
        createStream(2);

        assertThat(script.cluster.executeSql("""
                ALTER STREAM '1' INTO readings CLOSE; ALTER STREAM '1' INTO readings PAUSE; ALTER STREAM '2' INTO readings PAUSE;
                ALTER SITE 'a' PAUSE; ALTER SITE 'a' CLOSE; ALTER SITE 'a' PAUSE""").results())
                .extracting(AdminMethods.StatementResult::message)
                .containsExactly(
                        "stream '1' is closed",
                        "stream '1' is closed",
                        "stream '2' is paused",
                        "site 'a' is paused; streams: 1",
                        "site 'a' is closed; streams: 2",
                        "site 'a' is closed; streams: 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"STREAM '2' INTO readings", "SITE 'a'", "SITE 'b'"})
    void cutOffNodeReportsThatItsCatalogMayBeStale(String target) {
        AdminClient admin = createStreamBehindSplit();

        assertThatThrownBy(() -> script.cluster.await(admin.executeSql("ALTER " + target + " PAUSE")))
                .hasMessageContaining("may be stale");
    }

    @Test
    void siteStatementIncludesTheStreamsThatItsNodeLearnsOfAfterHealing() {
        var statement = createStreamBehindSplit().executeSql("ALTER SITE 'a' PAUSE");
        script.world.runFor(3 * SECOND);
        script.world.getNetwork().heal();
        script.cluster.await(statement);
        script.world.runFor(SECOND);

        assertThat(script.cluster.await(script.cluster.getAdmin().getStatus("")).streams())
                .filteredOn(stream -> stream.site().equals("a"))
                .extracting(ClusterStatus.StreamStatus::state)
                .containsExactly("paused", "paused");
    }

    /** Returns a client of r3, which is cut off and knows neither stream 2 of site a nor site b. */
    private AdminClient createStreamBehindSplit() {
        createStream(1);
        AdminClient admin = new AdminClient(script.cluster.createClient("cut-off-operator", "r3"));
        script.world.runFor(SECOND);
        script.world.getNetwork().isolate("r3");
        script.world.runFor(10 * SECOND);
        createStream(2);
        script.cluster.executeSql("CREATE STREAM '3' INTO readings WITH (region = 'r1', site = 'b')");
        return admin;
    }

    private void createStream(int stream) {
        script.cluster.executeSql("CREATE STREAM '" + stream + "' INTO readings WITH (region = 'r1', site = 'a')");
    }
}
