package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.catalog.RingCluster.SECOND;
import static org.australis.node.admin.AdminFixture.CREATE_TABLE;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.protocol.admin.ClusterStatus;
import org.junit.jupiter.api.Test;

class QueryStatementsTest {
    private static final String SELECT =
            "SELECT site, COUNT(*) AS row_count FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))"
                    + " WHERE site = 4 GROUP BY window_start, window_end, site";

    private final AdminFixture cluster = new AdminFixture(12, 3);

    @Test
    void scriptOfThousandsOfStatementsTakesFewRoundTrips() {
        cluster.world.runFor(5 * SECOND);
        StringBuilder script = new StringBuilder(createSchema(250));
        for (int index = 0; index < 40; index++) {
            script.append("CREATE VIEW v%d AS SELECT * FROM events WHERE snr > %d;\n".formatted(index, index));
            script.append("CREATE QUERY q%d AS SELECT * FROM v%d;\n".formatted(index, index));
        }
        assertThat(cluster.world
                        .await(cluster.client.executeSql(script.toString()), 10 * SECOND)
                        .results())
                .hasSize(1 + 3000 + 80);
        AdminMethods.TableDescription table =
                cluster.await(cluster.startClient("r06").describeTable("events"));
        assertThat(table.streams()).hasSize(3000);
        assertThat(table.membersByRegion()).hasSize(12);
        assertThat(cluster.listFirstColumn("SHOW QUERIES")).hasSize(40);
    }

    @Test
    void explainShowsPrunedStreamsNodesAndBudgets() {
        cluster.executeSql(createSchema(2) + "CREATE QUERY local WITH (max_delay = '1s', key = 'site') AS " + SELECT);
        QueryDescription query = cluster.await(cluster.client.describeQuery("local"));
        assertThat(query.outputNodes().getFirst()).startsWith("r05");
        assertThat(query.keyColumns()).containsExactly(0);
        assertThat(query.start()).isEqualTo(Timestamps.BEGINNING);
        assertThat(cluster.listFirstColumn("EXPLAIN local"))
                .contains(
                        "  reads 2 of 24 streams (22 pruned) in r05",
                        "  nodes: " + String.join(", ", query.outputNodes()))
                .filteredOn(line -> line.startsWith("  budget:"))
                .hasSize(2);
        assertThat(cluster.listFirstColumn("EXPLAIN " + SELECT)).contains("max_delay: 3s; stages: 1");
        assertThatThrownBy(() -> cluster.executeSql("CREATE QUERY fast WITH (max_delay = '200ms') AS " + SELECT))
                .hasMessageStartingWith("line 1, column 1:")
                .hasMessageContaining("the smallest max_delay");
        assertThat(cluster.listFirstColumn("SHOW QUERIES")).containsExactly("local");
    }

    @Test
    void theDefaultKeyOmitsTheAggregatesOfAnIdentifiedGroup() {
        cluster.executeSql(
                createSchema(1) + "CREATE QUERY q AS " + SELECT.replace("SELECT site", "SELECT window_end, site"));
        assertThat(cluster.await(cluster.client.describeQuery("q")).keyColumns())
                .containsExactly(0, 1);
    }

    @Test
    void dropKeepsTheRecordUntilPurgeAndIdsAreNotReused() {
        String createQuery = "CREATE QUERY q AS " + SELECT;
        cluster.executeSql(createSchema(1) + createQuery);
        long firstId = cluster.await(cluster.client.describeQuery("q")).id();
        assertThat(cluster.executeSql("DROP QUERY q; SHOW QUERIES")
                        .getLast()
                        .rows()
                        .getFirst())
                .startsWith("q", "dropped");
        assertThat(cluster.await(cluster.client.describeQuery("q")).id()).isEqualTo(firstId);
        assertThatThrownBy(() -> cluster.executeSql(createQuery)).hasMessageContaining("PURGE");
        cluster.executeSql("DROP QUERY q PURGE; " + createQuery);
        assertThat(cluster.await(cluster.client.describeQuery("q")).id()).isGreaterThan(firstId);
    }

    @Test
    void dependenciesAreEnforced() {
        String createQuery = "CREATE QUERY q AS SELECT e.ts FROM bright e JOIN known k ON e.site = k.site";
        cluster.executeSql(CREATE_TABLE
                + "CREATE REFERENCE TABLE known (site INT); CREATE VIEW bright AS SELECT * FROM events WHERE snr > 9");
        assertThatThrownBy(() -> cluster.executeSql(createQuery)).hasMessageContaining("'known' is not loaded");
        cluster.await(cluster.client.loadReferenceTable("known", Batch.EMPTY));
        cluster.executeSql(createQuery);
        assertThatThrownBy(() -> cluster.executeSql("DROP TABLE known"))
                .hasMessageContaining("query 'q' reads 'known'");
        assertThatThrownBy(() -> cluster.executeSql("DROP TABLE events"))
                .hasMessageContaining("view 'bright' reads 'events'");
    }

    @Test
    void streamStatementsChangeTheStatus() {
        cluster.executeSql(
                createSchema(2) + "CREATE STREAM '100' INTO events WITH (site = '4'); CREATE QUERY q AS " + SELECT);
        cluster.executeSql("ALTER SITE '4' PAUSE; ALTER STREAM '0' INTO events CLOSE");
        cluster.world.runFor(SECOND);
        ClusterStatus status = cluster.await(cluster.client.getStatus("q"));
        assertThat(status.streams().stream()
                        .filter(stream -> !stream.state().equals("active"))
                        .map(stream -> stream.name() + " " + stream.region() + " " + stream.state()))
                .containsExactlyInAnyOrder("0 r01 closed", "8 r05 paused", "9 r05 paused", "100 r05 paused");
        assertThat(status.queries().getFirst().fragments()).hasSize(2);
        assertThatThrownBy(() -> cluster.executeSql("CREATE STREAM '101' INTO events"))
                .hasMessageContaining("option region is required");
        assertThatThrownBy(() -> cluster.executeSql("CREATE STREAM '100' INTO events WITH (site = '4')"))
                .hasMessageStartingWith("line 1, column 1:");
    }

    /** Site n is in the region with index n. */
    private static String createSchema(int streamsPerSite) {
        return CREATE_TABLE
                + IntStream.range(0, 12 * streamsPerSite)
                        .mapToObj(stream -> "CREATE STREAM '%d' INTO events WITH (region = 'r%02d', site = '%d');\n"
                                .formatted(stream, stream / streamsPerSite + 1, stream / streamsPerSite))
                        .collect(Collectors.joining());
    }
}
