package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.australis.client.Source;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.australis.testkit.QueryLimit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A node with a heap of 256 MiB runs a query at a limit of docs/sql.md, live and in a replay, and refuses one that exceeds it by 1. */
@Timeout(180)
class QueryLimitTest {
    private static NodeProcess node;

    @BeforeAll
    @Timeout(180)
    static void startNode(@TempDir Path path) throws IOException {
        node = new NodeProcess(path);
        node.waitUntilReady();
    }

    @AfterAll
    static void stopNode() throws IOException {
        node.close();
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("org.australis.testkit.QueryLimit#listLimits")
    void queryRunsAtItsLimitAndIsRefusedAbove(QueryLimit limit) {
        node.client.executeSql("DROP QUERY IF EXISTS live PURGE; DROP QUERY IF EXISTS replay PURGE");
        String table = "t" + Integer.toHexString(limit.name().hashCode());
        node.client.executeSql("CREATE TABLE " + table
                + " (ts TIMESTAMP(9), k INT, id BIGINT, x DOUBLE, name VARCHAR); CREATE STREAM 's' INTO " + table
                + " WITH (start = 'earliest')");
        assertThatThrownBy(() -> createQuery("live", table, limit, 1))
                .hasMessageContaining(String.valueOf(limit.limit()));

        createQuery("live", table, limit, 0);
        try (Source source = node.client.openSource(table)) {
            long[] ids = {1, 2};
            Column[] columns = {
                new Column.Longs(ids, null),
                new Column.Ints(new int[2], null),
                new Column.Longs(ids, null),
                new Column.Doubles(new double[2], null),
                new Column.Bytes(new int[] {0, 1, 2}, new byte[] {'x', 'x'}, null)
            };
            source.send(List.of("s"), Timestamps.BEGINNING, Timestamps.END, new Batch(2, ids, columns))
                    .join();
        }
        createQuery("replay", table, limit, 0);

        for (String query : List.of("live", "replay")) {
            Batch rows = DataLimitTest.readRecord(node.client, query);
            assertThat(Arrays.stream(rows.getLongs(0), 0, rows.rowCount()).sum())
                    .as(query)
                    .isEqualTo(limit.expectedSum());
        }
    }

    private static void createQuery(String name, String table, QueryLimit limit, int excess) {
        node.client.executeSql("CREATE QUERY " + name + " WITH (replicas = 1, start = 'earliest') AS "
                + limit.formatter().apply(limit.limit() + excess).replaceAll("\\bt\\b", table));
    }
}
