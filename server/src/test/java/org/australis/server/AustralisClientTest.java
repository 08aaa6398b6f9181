package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.australis.client.AustralisClient;
import org.australis.client.RowBuffer;
import org.australis.client.Source;
import org.australis.client.SourceOptions;
import org.australis.client.StreamWriter;
import org.australis.client.Subscriber;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The blocking client against a real node. */
@Timeout(120)
class AustralisClientTest {
    private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");

    @TempDir
    Path directory;

    private TestCluster cluster;
    private AustralisClient client;

    @BeforeEach
    @Timeout(120)
    void startCluster() {
        cluster = new TestCluster(directory, 1);
        client = cluster.getClient();
        client.executeSql("""
                CREATE TABLE t (ts TIMESTAMP(6) NOT NULL, id BIGINT NOT NULL) WITH (time_column = 'ts');
                CREATE STREAM 's' INTO t WITH (region = 'r01');
                CREATE QUERY q WITH (replicas = 1) AS SELECT id FROM t;
                """);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** A node's HTTP and PostgreSQL streams read such a subscriber, whose event loop is that of the node. */
    @Test
    void largeEventIsSortedByTheThreadThatReadsIt() {
        int rowCount = 100_000;
        try (Source source = client.openSource("t")) {
            StreamWriter writer = source.openStream("s");
            LongStream.range(0, rowCount).forEach(row -> writer.appendRow(START, rowCount - 1 - row));
            writer.closeStream().join();
        }
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        try (Subscriber subscriber = client.subscribe("q", Timestamps.BEGINNING)) {
            while (true) {
                long startBytes = threads.getCurrentThreadAllocatedBytes();
                if (subscriber.next() instanceof QueryEvent.Stable stable
                        && !stable.rows().isEmpty()) {
                    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                            .isGreaterThan(stable.rows().estimateBytes());
                    assertThat(stable.rows().getLongs(0))
                            .isEqualTo(LongStream.range(0, rowCount).toArray());
                    return;
                }
            }
        }
    }

    @Test
    void aWriterAcceptsDisorderAndRefusesLateOrInvalidRows() {
        Source source = client.openSource("t");
        StreamWriter writer = source.openStream("s");
        writer.appendRow(START.plusSeconds(5), 3);
        writer.appendNamedValues(Map.of("ID", "1", "ts", "2027-01-01 00:00:01"));
        writer.sendBoundary(START.plusSeconds(2)).join();
        assertThatThrownBy(() -> writer.appendRow(START, 9))
                .hasMessageContainingAll("column 'ts'", "before the boundary");
        assertThatThrownBy(() -> writer.appendRow(START.plusSeconds(3), "x")).hasMessageContaining("column 'id'");
        assertThatThrownBy(() -> writer.sendBoundary(START)).hasMessageContaining("not after the last one");
        writer.appendRow(START.plusSeconds(2), 2);
        writer.closeStream().join();
        assertThatThrownBy(() -> writer.appendRow(START.plusSeconds(9), 9)).hasMessageContaining("closed");

        assertThat(readStableIds(client.subscribe("q", Timestamps.BEGINNING))).containsExactly(1L, 2L, 3L);
    }

    @Test
    void flushThrowsTheRefusalOfASegment() {
        Source source = client.openSource("t");
        CompletableFuture<Void> acknowledgement = source.openStream("absent").sendBoundary(START);
        assertThatThrownBy(source::flush).isInstanceOf(AustralisException.class).hasMessageContaining("absent");
        assertThat(acknowledgement).isCompletedExceptionally();
    }

    @Test
    void sendBlocksDuringAnOutageAndNothingIsLostAfterTheRestart() throws Exception {
        Source source = client.openSource("t", 1);
        StreamWriter writer = source.openStream("s");
        Subscriber subscriber = client.subscribe("q", Timestamps.BEGINNING);
        writer.appendRow(START, 1);
        writer.sendBoundary(START.plusSeconds(1)).join();
        cluster.stopNode("n0");

        writer.appendRow(START.plusSeconds(1), 2);
        CompletableFuture<Void> acknowledgement = writer.sendBoundary(START.plusSeconds(2));
        Thread sender = Thread.ofPlatform().start(() -> writer.closeStream().join());
        TestCluster.waitUntil(() -> sender.getState() == Thread.State.WAITING);
        assertThat(sender.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("send"));
        assertThat(acknowledgement).isNotDone();

        cluster.startNode("n0");
        sender.join();
        assertThat(readStableIds(subscriber)).containsExactly(1L, 2L);
    }

    @Test
    void aSpoolDirectoryCarriesSegmentsAndBoundariesToTheNextSource() {
        SourceOptions options = SourceOptions.createDurable(directory.resolve("spool"));
        try (Source source = client.openSource("t", options)) {
            assertThatThrownBy(() -> client.openSource("t", options)).hasMessageContaining("is in use");
            cluster.stopNode("n0");
            StreamWriter writer = source.openStream("s");
            writer.appendRow(START, 1);
            CompletableFuture<Void> acknowledgement = writer.sendBoundary(START.plusSeconds(1));
            source.sync();
            assertThat(acknowledgement).isNotDone();
        }
        cluster.startNode("n0");

        Source source = client.openSource("t", options);
        assertThat(source.getRecovery().segmentCount()).isEqualTo(1);
        StreamWriter writer = source.openStream("s");
        writer.appendRow(START.plusSeconds(1), 2);
        writer.closeStream().join();
        source.flush();
        assertThat(readStableIds(client.subscribe("q", Timestamps.BEGINNING))).containsExactly(1L, 2L);
    }

    @Test
    void aWriterDividesALargeSpanAndRefusesOneLargeTimestamp() {
        StreamWriter writer = openTextSource().openStream("s");
        for (int row = 0; row < 20; row++) {
            writer.appendRow(START.plusSeconds(row), createLargeText(row));
            writer.appendRow(START.plusSeconds(60), createLargeText(row));
        }

        assertThatThrownBy(writer::closeStream).hasMessageContainingAll("00:01:00", "the limit of one segment");
        writer.sendBoundary(START.plusSeconds(60)).join();

        assertThat(client.select("SELECT COUNT(*) FROM texts").next().getLongs(0)[0])
                .isEqualTo(20);
    }

    @Test
    void syncThrowsForASegmentThatIsNotInTheSpool() {
        Source source = openTextSource();
        RowBuffer rows = new RowBuffer(source.getDefinition());
        IntStream.range(0, 20).forEach(row -> rows.appendRow(START, createLargeText(row)));

        var _ = source.send(List.of("s"), Timestamps.BEGINNING, Timestamps.END, rows.takeRows());

        assertThatThrownBy(source::sync).hasMessageContaining("the limit is");
        source.sync();
    }

    private Source openTextSource() {
        client.executeSql("""
                CREATE TABLE texts (ts TIMESTAMP(6) NOT NULL, content VARCHAR) WITH (time_column = 'ts');
                CREATE STREAM 's' INTO texts WITH (region = 'r01')""");
        return client.openSource("texts", SourceOptions.createDurable(directory.resolve("spool")));
    }

    private static String createLargeText(int seed) {
        byte[] bytes = new byte[500_000];
        new Random(seed).nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    @Test
    void aSubscriberThatDoesNotReadDelaysNoOtherAndMissesNothing() {
        Subscriber idle = client.subscribe("q", Timestamps.BEGINNING);
        StreamWriter writer = client.openSource("t").openStream("s");
        int rowCount = 300_000;
        for (int row = 0; row < rowCount; row++) {
            writer.appendRow(START.plusMillis(row), row);
            if (row % 10_000 == 0) {
                writer.sendBoundary(START.plusMillis(row + 1)).join();
            }
        }
        writer.closeStream().join();

        List<Long> expectedIds = LongStream.range(0, rowCount).boxed().toList();
        assertThat(readStableIds(client.subscribe("q", Timestamps.BEGINNING))).isEqualTo(expectedIds);
        assertThat(readStableIds(idle)).isEqualTo(expectedIds);
    }

    @Test
    void aListenerCannotBlockTheLoop() throws Exception {
        CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
        client.subscribe("q", Timestamps.BEGINNING, new QueryListener() {
            @Override
            public void onEvent(QueryEvent event) {
                try {
                    client.getStatus();
                } catch (RuntimeException exception) {
                    failure.complete(exception);
                }
            }

            @Override
            public void onFailure(AustralisException error) {
                failure.completeExceptionally(error);
            }
        });
        assertThat(failure.get()).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void closingTheClientEndsItsSubscribersAndLaterCalls() {
        Subscriber subscriber = client.subscribe("q", Timestamps.BEGINNING);
        assertThat(subscriber.getQuery().name()).isEqualTo("q");
        client.close();
        assertThat(readStableIds(subscriber)).isEmpty();
        assertThatThrownBy(client::getStatus).hasMessageContaining("closed");
    }

    @Test
    void reportsAnUnknownQueryRegionOrToken() throws IOException {
        assertThatThrownBy(client.subscribe("absent", Timestamps.BEGINNING)::hasNext)
                .hasMessageContaining("absent");
        assertThatThrownBy(() -> AustralisClient.connect(cluster.getDirectory(), "r99"))
                .hasMessageContaining("no region 'r99'");

        Files.writeString(cluster.getDirectory().getTokenFile(), "wrong");
        try (AustralisClient other = AustralisClient.connect(cluster.getDirectory(), "r01")) {
            assertThatThrownBy(other::getStatus)
                    .isInstanceOfSatisfying(
                            AustralisException.class,
                            error -> assertThat(error.code()).isEqualTo(AustralisException.Code.UNAUTHORIZED));
        }
    }

    private static List<Long> readStableIds(Subscriber subscriber) {
        List<Long> ids = new ArrayList<>();
        subscriber.forEachRemaining(event -> {
            if (event instanceof QueryEvent.Stable stable && !stable.rows().isEmpty()) {
                Arrays.stream(stable.rows().getLongs(0), 0, stable.rows().rowCount())
                        .forEach(ids::add);
            }
        });
        return ids;
    }
}
