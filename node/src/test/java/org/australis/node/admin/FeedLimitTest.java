package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FeedLimitTest {
    private static final String CREATE_VIEW = """
            CREATE VIEW cells AS SELECT window_time AS ts, site, MAX(stream_id) AS max_id
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end, window_time, site""";

    private final AdminFixture cluster = new AdminFixture(1, 3);

    @BeforeEach
    void createSchema() {
        cluster.executeSql(AdminFixture.CREATE_TABLE + CREATE_VIEW);
    }

    @Test
    void queryWithTooManyPairsOfPartitionsIsRefused() {
        assertThatThrownBy(() -> cluster.executeSql(formatQuery("wide", 48)))
                .hasMessageContaining("feeds between stages")
                .hasMessageContaining("lower the option parallelism");
        assertThat(cluster.listFirstColumn("SHOW QUERIES")).isEmpty();
    }

    @Test
    void feedsOfAllQueriesOfANodeCount() {
        cluster.executeSql(formatQuery("q1", 30));

        assertThatThrownBy(() -> cluster.executeSql(formatQuery("q2", 30)))
                .hasMessageContaining("feeds between stages");
        assertThat(cluster.listFirstColumn("SHOW QUERIES")).containsExactly("q1");
    }

    @Test
    void queryNearTheLimitCanBeReplaced() {
        cluster.executeSql(formatQuery("q", 30));

        cluster.executeSql(formatQuery("q", 29).replace("CREATE", "CREATE OR REPLACE"));

        assertThat(cluster.listFirstColumn("SHOW QUERIES")).hasSize(2).contains("q");
    }

    private static String formatQuery(String name, int parallelism) {
        return "CREATE QUERY " + name + " WITH (parallelism = " + parallelism + ") AS SELECT window_end, max_id,"
                + " COUNT(*) AS cell_count FROM TABLE(TUMBLE(TABLE cells, DESCRIPTOR(ts), INTERVAL '2' SECOND))"
                + " GROUP BY window_start, window_end, max_id;";
    }
}
