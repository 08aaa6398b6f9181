package org.australis.server;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.client.AustralisClient;
import org.australis.client.RowBuffer;
import org.australis.client.SelectResult;
import org.australis.client.Source;
import org.australis.core.config.ClusterConfig;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.runtime.ClusterDirectory;
import org.australis.testkit.LoopbackPorts;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three regions of one node each, with TLS. Each has one stream of the table {@code detections}, whose boundary is 10 s after {@link #START}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
abstract class SelectFixture {
    static final Instant START = Instant.parse("2020-01-01T00:00:00Z");
    static final int ROWS_PER_STREAM = 10_000;
    static final int ROW_COUNT = 3 * ROWS_PER_STREAM;
    static final String ENDLESS_SELECT =
            "SELECT COUNT(*) FROM detections a, detections b, detections c WHERE a.snr + b.snr + c.snr < 0";

    Path clusterPath;
    TestCluster cluster;
    AustralisClient admin;

    @BeforeAll
    @Timeout(120)
    void startCluster(@TempDir Path path) {
        Iterator<Integer> ports = LoopbackPorts.findFreePorts(6).iterator();
        ClusterDirectory directory = new ClusterDirectory(path);
        directory.write(new ClusterConfig(
                IntStream.rangeClosed(1, 3)
                        .mapToObj(index -> new ClusterConfig.Node(
                                "n" + index,
                                "r0" + index,
                                "127.0.0.1",
                                ports.next(),
                                "https://127.0.0.1:" + ports.next()))
                        .toList(),
                List.of("n1", "n2", "n3"),
                Map.of()));
        clusterPath = path;
        cluster = new TestCluster(directory);
        admin = cluster.getClient();
        admin.executeSql("""
        CREATE TABLE detections (ts TIMESTAMP(6) NOT NULL, beam INT NOT NULL, snr DOUBLE, label VARCHAR)
          WITH (stream_column = 'beam', retention = 'unlimited');
        CREATE STREAM '1' INTO detections WITH (region = 'r01');
        CREATE STREAM '2' INTO detections WITH (region = 'r02');
        CREATE STREAM '3' INTO detections WITH (region = 'r03');
        CREATE VIEW bright AS SELECT ts, beam, snr FROM detections WHERE snr > 98;
        CREATE QUERY alerts WITH (regions = 'r01,r03') AS SELECT * FROM bright""");
        try (Source source = admin.openSource("detections")) {
            for (int beam = 1; beam <= 3; beam++) {
                RowBuffer rows = new RowBuffer(source.getDefinition());
                for (int index = 0; index < ROWS_PER_STREAM; index++) {
                    rows.appendRow(START.plusMillis(index), beam, index % 100, "row " + index);
                }
                var _ = source.send(
                        List.of(String.valueOf(beam)),
                        Timestamps.BEGINNING,
                        Timestamps.fromInstant(START.plusSeconds(10)),
                        rows.takeRows());
            }
            source.flush();
        }
        TestCluster.waitUntil(() -> admin.getStatus("alerts").queries().getFirst().fragments().stream()
                        .filter(replica -> replica.stableFrontier() == Timestamps.fromInstant(START.plusSeconds(10)))
                        .count()
                == 2);
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    void waitForSelectCount(int expectedCount) {
        TestCluster.waitUntil(() -> Stream.of("n1", "n2", "n3")
                        .mapToInt(
                                name -> cluster.getNode(name).getSelectService().countRunningSelects())
                        .sum()
                == expectedCount);
    }

    static List<String> selectRows(AustralisClient client, String sql) {
        try (SelectResult result = client.select(sql)) {
            Schema schema = result.getSchema();
            List<String> lines = new ArrayList<>();
            result.forEachRemaining(rows -> IntStream.range(0, rows.rowCount())
                    .forEach(row -> lines.add(IntStream.range(0, schema.size())
                            .mapToObj(column -> Values.formatText(rows.getColumn(column), row, schema.getType(column)))
                            .collect(Collectors.joining(",")))));
            return lines;
        }
    }
}
