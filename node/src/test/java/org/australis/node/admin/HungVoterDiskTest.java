package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.catalog.RingCluster.SECOND;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HungVoterDiskTest {
    private final AdminFixture cluster = new AdminFixture(3, 3);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void statementsSucceedWhileTheFsyncsOfOneVoterHang(int voterIndex) {
        cluster.executeSql(
                AdminFixture.CREATE_TABLE + "CREATE STREAM '1' INTO events WITH (region = 'r03', site = '1')");
        cluster.world.runFor(5 * SECOND);
        cluster.world
                .getProcess(cluster.ring.config.catalogVoters().get(voterIndex))
                .getDisk()
                .hangSyncs();

        cluster.executeSql("CREATE TABLE a (ts TIMESTAMP(6) NOT NULL)");
        cluster.executeSql("CREATE TABLE b (ts TIMESTAMP(6) NOT NULL)");
        cluster.executeSql("DROP TABLE a");
        cluster.executeSql("CREATE QUERY q AS SELECT * FROM events");
        cluster.executeSql("CREATE STREAM '2' INTO events WITH (region = 'r03', site = '1')");
        cluster.executeSql("CREATE STREAM '1' INTO b WITH (region = 'r02')");

        assertThat(cluster.listFirstColumn("SHOW TABLES")).containsExactly("b", "events");
        assertThat(cluster.listFirstColumn("SHOW QUERIES")).containsExactly("q");
    }
}
