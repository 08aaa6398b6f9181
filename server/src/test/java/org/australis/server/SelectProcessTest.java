package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.australis.client.RowBuffer;
import org.australis.client.Source;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One-shot SELECTs whose outcome depends on the memory quotas, on a node with a heap of 256 MiB. */
@Timeout(180)
class SelectProcessTest {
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

    @Test
    void gapBeforeTheRunningVersionIsRefused() {
        String select = "SELECT window_start, id, CHAR_LENGTH(MAX(REPEAT('x', %s))) AS n"
                + " FROM TABLE(TUMBLE(TABLE repeats, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, id";
        node.client.executeSql(
                "CREATE TABLE repeats (ts TIMESTAMP(6) NOT NULL, id INT, repeat_count INT) WITH (retention = 'unlimited');"
                        + "CREATE STREAM 's' INTO repeats WITH (start = 'earliest');"
                        + "CREATE QUERY lengths WITH (start = 'earliest', replicas = 1) AS "
                        + select.formatted("repeat_count"));
        sendRepeats(0, 10, 1, 1);
        TestCluster.waitUntil(() -> selectRows("SELECT id FROM lengths").size() == 1);
        sendRepeats(10, 30, 60, 900_000);
        TestCluster.waitUntil(() -> node.client.executeSql("SHOW QUERIES").getFirst().rows().stream()
                .anyMatch(row -> row.contains("lengths") && row.contains("failed")));
        node.client.executeSql("CREATE OR REPLACE QUERY lengths WITH (start = '1970-01-01 00:00:20', replicas = 1) AS "
                + select.formatted("1 + 0 * repeat_count"));
        sendRepeats(30, 40, 2, 1);
        TestCluster.waitUntil(() -> selectRows("SELECT id FROM lengths WHERE result_time >= '1970-01-01 00:00:30'")
                        .size()
                == 2);
        assertThatThrownBy(() -> selectRows("SELECT id FROM lengths ORDER BY result_time DESC LIMIT 1"))
                .hasMessageContainingAll("the record of lengths has the gap", "1970-01-01T00:00:20.999999999Z)");
        assertThat(selectRows("SELECT id FROM lengths WHERE result_time < '1970-01-01 00:00:05'"))
                .hasSize(1);
    }

    /** Sends a segment whose rows are in its first second. */
    private static void sendRepeats(int fromSecond, int toSecond, int rowCount, int repeatCount) {
        try (Source source = node.client.openSource("repeats")) {
            RowBuffer rows = new RowBuffer(source.getDefinition());
            for (int id = 0; id < rowCount; id++) {
                rows.appendRow(Instant.ofEpochSecond(fromSecond).plusMillis(id), id, repeatCount);
            }
            long from = fromSecond == 0 ? Timestamps.BEGINNING : fromSecond * Timestamps.SECOND;
            source.send(List.of("s"), from, toSecond * Timestamps.SECOND, rows.takeRows())
                    .join();
        }
    }

    private static List<String> selectRows(String sql) {
        return SelectFixture.selectRows(node.client, sql);
    }
}
