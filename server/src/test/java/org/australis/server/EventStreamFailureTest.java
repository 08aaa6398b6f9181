package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.australis.client.StreamWriter;
import org.australis.core.time.Timestamps;
import org.australis.runtime.ClusterDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An event stream that its node cannot continue fails so that its client uses another node. */
@Timeout(120)
class EventStreamFailureTest {
    private static final String UNAVAILABLE_CODE = "\"code\":\"unavailable\"";

    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private TestCluster cluster;

    @BeforeEach
    @Timeout(120)
    void startCluster(@TempDir Path directory) {
        cluster = new TestCluster(directory, 1);
        cluster.getClient().executeSql("""
                CREATE TABLE t (ts TIMESTAMP(6) NOT NULL, id BIGINT NOT NULL) WITH (time_column = 'ts');
                CREATE STREAM 's' INTO t WITH (region = 'r01');
                CREATE QUERY q WITH (replicas = 1) AS SELECT id FROM t""");
    }

    @AfterEach
    void stopCluster() {
        http.shutdownNow();
        cluster.close();
    }

    @Test
    void stoppingNodeEndsNoStreamAsComplete() throws Exception {
        Stream<String> lines = openEventStream();

        // This is the first step of stopping a node.
        cluster.getNode("n0").getClient().close();

        assertThat(lines.toList().getLast()).contains(UNAVAILABLE_CODE);
    }

    @Test
    void failureOfTheSpoolIsUnavailable() throws Exception {
        StreamWriter writer = cluster.getClient().openSource("t").openStream("s");
        Instant start = Instant.parse("2027-01-01T00:00:00Z");
        for (long row = 0; row < 400_000; row++) {
            writer.appendRow(start.plusMillis(row), row * row * row);
        }
        writer.closeStream().join();
        cluster.getClient().subscribe("q", Timestamps.BEGINNING).forEachRemaining(_ -> {});
        // The node cannot create the directory of its spools.
        Files.createFile(cluster.getDirectory().getDataDirectory("n0").resolve("subscriptions"));

        assertThat(openEventStream().toList().getLast()).contains(UNAVAILABLE_CODE, "output of query q");
    }

    @Test
    void nodeServesMoreEventStreamsThanOtherConnections() throws Exception {
        List<Stream<String>> streams = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            while (streams.size() < 1_100) {
                for (Future<Stream<String>> stream :
                        threads.invokeAll(Collections.<Callable<Stream<String>>>nCopies(100, this::openEventStream))) {
                    streams.add(stream.get());
                }
            }
        }
        StreamWriter writer = cluster.getClient().openSource("t").openStream("s");
        writer.appendRow(Instant.parse("2027-01-01T00:00:00Z"), 4711L);
        writer.closeStream().join();
        assertThat(streams)
                .allSatisfy(lines -> assertThat(
                                lines.filter(line -> line.contains("\"stable\"") && line.contains("\"id\":4711")))
                        .hasSize(1));
    }

    private Stream<String> openEventStream() throws Exception {
        ClusterDirectory directory = cluster.getDirectory();
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(directory.readConfig().getNode("n0").url() + "/v1/queries/q/events"))
                .header("Authorization", "Bearer " + directory.readToken())
                .build();
        return http.send(request, HttpResponse.BodyHandlers.ofLines()).body();
    }
}
