package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.australis.client.Source;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node with a heap of 256 MiB serves the largest number of streams, and refuses one more. */
@Timeout(180)
class StreamLimitTest {
    private static final int STREAM_COUNT = 65_536;
    private static final int SCRIPT_STREAM_COUNT = 16_384;

    @Test
    void clusterHasAtMost65536Streams(@TempDir Path path) throws IOException {
        try (NodeProcess node = new NodeProcess(path)) {
            node.waitUntilReady();
            node.client.executeSql("CREATE TABLE t (ts TIMESTAMP(9), id BIGINT) WITH (stream_column = 'id')");
            List<String> streams =
                    IntStream.range(0, STREAM_COUNT).mapToObj(String::valueOf).toList();
            for (int first = 0; first < STREAM_COUNT; first += SCRIPT_STREAM_COUNT) {
                node.client.executeSql(streams.subList(first, first + SCRIPT_STREAM_COUNT).stream()
                        .map("CREATE STREAM '%s' INTO t;"::formatted)
                        .collect(Collectors.joining()));
            }
            assertThatThrownBy(() -> node.client.executeSql("CREATE STREAM '65536' INTO t"))
                    .hasMessageContaining("65536 streams");
            String query = "CREATE QUERY %s WITH (replicas = 1, start = 'earliest') AS SELECT id FROM t";
            node.client.executeSql(query.formatted("live"));
            long[] ids = LongStream.range(0, STREAM_COUNT).toArray();
            try (Source source = node.client.openSource("t")) {
                Column column = new Column.Longs(ids, null);
                source.send(streams, Timestamps.BEGINNING, Timestamps.END, new Batch(STREAM_COUNT, ids, new Column[] {
                            column, column
                        }))
                        .join();
            }
            node.client.executeSql(query.formatted("replay"));

            assertThat(DataLimitTest.readRecord(node.client, "live").getLongs(0))
                    .startsWith(ids);
            assertThat(DataLimitTest.readRecord(node.client, "replay").rowCount())
                    .isEqualTo(STREAM_COUNT);
            assertThat(node.client.getStatus().streams()).hasSize(STREAM_COUNT);
        }
    }
}
