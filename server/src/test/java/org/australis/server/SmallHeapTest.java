package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node with a heap of 64 MiB may refuse a request within the limits of docs/http.md, but must keep running. */
@Timeout(300)
class SmallHeapTest {
    private static final int SEGMENT_COUNT = 40;
    private static final int ROW_COUNT = 2000;

    @Test
    @ExpectedToFail(value = "N3262", withExceptions = AssertionError.class)
    void largeSegmentsDoNotEndTheNode(@TempDir Path path) throws IOException {
        List<String> jvmOptions = List.of("-Xms64m", "-Xmx64m", "-Xmn18m");
        try (NodeProcess node =
                new NodeProcess(path, TestCluster.createDirectory(path, 1), "n0", NodeMain.class, jvmOptions)) {
            node.waitUntilReady();
            node.client.executeSql("CREATE TABLE t (ts TIMESTAMP(6) NOT NULL, payload VARCHAR);"
                    + "CREATE STREAM 's' INTO t WITH (start = '1970-01-01');"
                    + "CREATE QUERY q WITH (start = 'earliest', replicas = 1) AS SELECT * FROM t");
            try {
                for (int second = 0; second < SEGMENT_COUNT; second++) {
                    node.sendRequest("POST", "/v1/tables/t/segments", formatBody(second));
                }
            } catch (CompletionException _) {
                // The connection has ended, and the log has the cause.
            }

            assertThat(Files.readString(path.resolve("n0.log"))).doesNotContain("OutOfMemoryError");
        }
    }

    /** Returns about 7.7 MB of rows that do not compress. */
    private static String formatBody(int second) {
        Random random = new Random(second);
        Instant from = Instant.ofEpochSecond(second);
        StringJoiner rows = new StringJoiner(",");
        for (int index = 0; index < ROW_COUNT; index++) {
            byte[] payload = new byte[2850];
            random.nextBytes(payload);
            rows.add("{\"ts\":\"" + from.plusNanos(index * 1000L) + "\",\"payload\":\""
                    + Base64.getEncoder().encodeToString(payload) + "\"}");
        }
        return "{\"segments\":[{\"stream\":\"s\",\"from\":\"" + from + "\",\"to\":\"" + from.plusSeconds(1)
                + "\",\"rows\":[" + rows + "]}]}";
    }
}
