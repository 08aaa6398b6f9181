package org.australis.lab.cluster;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.client.StreamWriter;
import org.australis.client.Subscriber;
import org.australis.core.time.Timestamps;

/** Makes the nodes of a cluster with the regions r01 to r03 load the classes of ingest and of each kind of operator. */
final class TrainingWorkload {
    private static final List<String> REGIONS = List.of("r01", "r02", "r03");
    private static final int BOUNDARY_COUNT = 100;
    private static final int ROWS_PER_BOUNDARY = 40;
    private static final Duration BOUNDARY_INTERVAL = Duration.ofMillis(100);

    private static final List<String> QUERIES = List.of("""
            SELECT sensor, COUNT(*) AS row_count, COUNT(DISTINCT label) AS label_count, AVG(level) AS mean, MAX(level) AS peak
            FROM TABLE(HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' SECOND))
            WHERE level > 2 GROUP BY window_start, window_end, sensor""", """
            SELECT a.sensor, SQRT(a.level + b.level) AS level FROM readings a JOIN readings b
            ON a.sensor = b.sensor AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '0.01' SECOND AND ABS(a.level - b.level) < 1""", """
            SELECT sensor, level FROM (
              SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY level DESC) AS row_rank
              FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)))
            WHERE row_rank <= 3""", """
            SELECT sensor, COUNT(*) AS row_count
            FROM TABLE(SESSION(TABLE readings PARTITION BY sensor, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
            GROUP BY window_start, window_end, sensor""", """
            SELECT SUM(level) OVER (PARTITION BY sensor ORDER BY ts RANGE BETWEEN INTERVAL '1' SECOND PRECEDING AND CURRENT ROW) AS total
            FROM readings WHERE sensor IN (1, 2, 3)""");

    private TrainingWorkload() {}

    static void createQueries(AustralisClient client) {
        StringBuilder sql = new StringBuilder(
                "CREATE TABLE readings (ts TIMESTAMP(6) NOT NULL, sensor INT, label VARCHAR, level DOUBLE) WITH (time_column = 'ts');");
        for (String region : REGIONS) {
            sql.append("CREATE STREAM '%s' INTO readings WITH (region = '%s');".formatted(region, region));
        }
        for (int index = 0; index < QUERIES.size(); index++) {
            sql.append("CREATE QUERY query_%d WITH (replicas = 3) AS %s;".formatted(index, QUERIES.get(index)));
        }
        client.executeSql(sql.toString());
    }

    /** Sends rows, closes the streams and reads each query's output to its end. */
    static void runQueries(AustralisClient client) {
        Source source = client.openSource("readings");
        List<StreamWriter> writers = REGIONS.stream().map(source::openStream).toList();
        Instant time = Instant.parse("2027-01-01T00:00:00Z");
        for (int boundary = 0; boundary < BOUNDARY_COUNT; boundary++) {
            for (StreamWriter writer : writers) {
                for (int row = 0; row < ROWS_PER_BOUNDARY; row++) {
                    writer.appendRow(time.plusMillis(row), row, "label-" + row % 3, row * 0.3);
                }
                var _ = writer.sendBoundary(time.plus(BOUNDARY_INTERVAL));
            }
            time = time.plus(BOUNDARY_INTERVAL);
        }
        for (StreamWriter writer : writers) {
            var _ = writer.closeStream();
        }
        source.flush();
        for (int index = 0; index < QUERIES.size(); index++) {
            try (Subscriber subscriber = client.subscribe("query_" + index, Timestamps.BEGINNING)) {
                while (subscriber.hasNext()) {
                    subscriber.next();
                }
            }
        }
        client.getStatus();
    }
}
