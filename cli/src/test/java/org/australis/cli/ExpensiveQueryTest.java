package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.CommandResult.runCommand;
import static org.australis.core.time.Timestamps.BEGINNING;

import java.nio.file.Path;
import java.time.Instant;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.client.StreamWriter;
import org.australis.client.Subscriber;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.FeedState;
import org.australis.runtime.ClusterDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Queries whose steps take many minutes share a real node with a cheap query and the catalog. */
@Timeout(90)
class ExpensiveQueryTest {
    /** More than a node has worker slots. */
    private static final int EXPENSIVE_QUERY_COUNT = 3;

    @TempDir
    Path directory;

    @AfterEach
    void stopCluster() {
        runCommand("cluster", "down", "--cluster", directory);
    }

    @Test
    void cheapQueryCompletesAndExpensiveOnesCanBeDropped() {
        runCommand("cluster", "up", "--regions", 1, "--nodes-per-region", 1, "--wan", "off", "--cluster", directory)
                .assertSuccess();
        try (AustralisClient client = AustralisClient.connect(new ClusterDirectory(directory), "r01")) {
            client.executeSql("""
                    CREATE TABLE hits (ts TIMESTAMP(6) NOT NULL, v DOUBLE) WITH (time_column = 'ts');
                    CREATE STREAM 's' INTO hits WITH (region = 'r01');
                    CREATE QUERY cheap WITH (replicas = 1) AS SELECT v FROM hits WHERE v < 10""");
            for (int index = 0; index < EXPENSIVE_QUERY_COUNT; index++) {
                client.executeSql(
                        "CREATE QUERY expensive" + index + " WITH (replicas = 1) AS SELECT a.v FROM hits a JOIN hits b"
                                + " ON a.ts = b.ts AND SQRT(a.v * b.v) + SIN(a.v + b.v) < -2");
            }
            try (Source source = client.openSource("hits")) {
                StreamWriter writer = source.openStream("s");
                for (int row = 0; row < 100_000; row++) {
                    writer.appendRow(Instant.EPOCH, 10.0 + row);
                }
                writer.sendBoundary(Instant.ofEpochSecond(1)).join();
                try (Subscriber subscriber = client.subscribe("cheap", BEGINNING)) {
                    // Each round trip ends after the joins have had more time to start.
                    for (int second = 1; second <= 20; second++) {
                        writer.appendRow(Instant.ofEpochSecond(second), 1.0);
                        writer.sendBoundary(Instant.ofEpochSecond(second + 1L)).join();
                        assertThat(readNextRows(subscriber).times()).containsExactly(second * Timestamps.SECOND);
                    }
                }
            }
            for (int index = 0; index < EXPENSIVE_QUERY_COUNT; index++) {
                try (Subscriber subscriber = client.subscribe("expensive" + index, BEGINNING)) {
                    waitForStall(subscriber, "expensive" + index + "/stage-1");
                }
                client.executeSql("DROP QUERY expensive" + index + " PURGE");
            }
        }
    }

    /** The step is still running and the source has ended, so the status may name either. */
    private static void waitForStall(Subscriber subscriber, String fragmentName) {
        while (true) {
            QueryEvent event = subscriber.next();
            if (event instanceof QueryEvent.Stable stable) {
                assertThat(stable.to()).isLessThanOrEqualTo(0);
            } else if (event instanceof QueryEvent.Status status && status.state() == FeedState.STALLED) {
                assertThat(status.missing())
                        .anyMatch(input -> input.fragment().equals(fragmentName)
                                || input.sites().contains("s"));
                return;
            }
        }
    }

    private static Batch readNextRows(Subscriber subscriber) {
        while (true) {
            if (subscriber.next() instanceof QueryEvent.Stable stable
                    && !stable.rows().isEmpty()) {
                return stable.rows();
            }
        }
    }
}
