package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Writer;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Times each input path into a local cluster, and checks a query over every row. See docs/input-files.md. */
@Timeout(1800)
@SuppressWarnings("FutureReturnValueIgnored") // The query's result shows a record that Kafka has not taken.
class InputBenchmark {
    private static final int RATE = 400_000;
    private static final int STREAM_COUNT = 3000;
    private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
    private static final String END = START.plusSeconds(3600).toString();
    private static final List<String> NAMES =
            List.of("ts", "stream_id", "site", "sky_cell", "ra", "decl", "dm", "snr", "width_ms");

    @TempDir
    Path directory;

    private KafkaBroker broker;
    private Path clusterDirectory;

    @Test
    void measurePaths() throws Exception {
        try (KafkaBroker started = new KafkaBroker(directory.resolve("kafka"))) {
            broker = started;
            int runCount = 0;
            for (String path : System.getProperty("input.paths", "csv,jsonl,set,parquet,tcp,udp,http,kafka,paced_kafka")
                    .split(",", -1)) {
                clusterDirectory = directory.resolve(path + runCount);
                runCommand("cluster", "up", "--regions=2", "--nodes-per-region=2");
                try {
                    for (String rowCount :
                            System.getProperty("input.rows", "1000,4000000").split(",", -1)) {
                        measurePath(path, path + runCount++, Integer.parseInt(rowCount));
                    }
                } finally {
                    runCommand("cluster", "down");
                    Directories.deleteRecursively(clusterDirectory);
                }
            }
        }
    }

    private void measurePath(String path, String table, int rowCount) throws Exception {
        runCommand(
                "sql",
                "-e",
                "CREATE TABLE " + table + " (ts TIMESTAMP(6), stream_id INT, site INT, sky_cell INT, ra DOUBLE,"
                        + " decl DOUBLE, dm DOUBLE, snr DOUBLE, width_ms DOUBLE) WITH (stream_column = 'stream_id');"
                        + IntStream.range(0, STREAM_COUNT)
                                .mapToObj(id -> "CREATE STREAM '" + id + "' INTO " + table + " WITH (region = 'r01');")
                                .collect(Collectors.joining())
                        + "CREATE QUERY " + table
                        + "_sum AS SELECT COUNT(*) AS n, SUM(CAST(sky_cell AS BIGINT)) AS total FROM"
                        + " TABLE(TUMBLE(TABLE " + table
                        + ", DESCRIPTOR(ts), INTERVAL '1' HOUR)) GROUP BY window_start, window_end");
        List<Object> arguments =
                new ArrayList<>(List.of("ingest", table, "--cluster", clusterDirectory, "--all-streams"));
        arguments.addAll(prepareInput(path, table, rowCount));
        long startNanos = System.nanoTime();
        try (CommandProcess ingest = path.equals("http")
                ? null
                : new CommandProcess(directory, List.of(), Main.class, arguments.toArray())) {
            CompletableFuture<String> result = CompletableFuture.supplyAsync(
                    () -> runCommand("subscribe", table + "_sum", "--stable-only", "--format=csv", "--until", END));
            sendInput(path, table, rowCount, ingest);
            long sentNanos = System.nanoTime();
            Duration cpuTime = Duration.ZERO;
            while (!result.isDone()) {
                if (ingest != null) {
                    cpuTime = ingest.findCpuTime().orElse(cpuTime);
                    ingest.requireNoFailure();
                }
                Thread.sleep(10);
            }
            assertThat(result.join()).isEqualTo("n,total\n" + rowCount + "," + (rowCount - 1L) * rowCount / 2 + "\n");
            System.out.printf(
                    "%-12s %9d rows: %6.2f s, %6.2f s after the last was written; CPU of ingest %6.2f s%n",
                    path,
                    rowCount,
                    (System.nanoTime() - startNanos) / 1e9,
                    (System.nanoTime() - sentNanos) / 1e9,
                    cpuTime.toMillis() / 1e3);
        }
    }

    /** Returns the options of ingest. */
    private List<Object> prepareInput(String path, String table, int rowCount) throws Exception {
        if (path.endsWith("kafka")) {
            broker.createTopic(table, 6);
            if (path.equals("kafka")) {
                produceRecords(table, rowCount, false);
            }
            return List.of(
                    "--topic",
                    table,
                    "--group",
                    table,
                    "--kafka-config",
                    broker.getConfigFile(),
                    "--marker=#end",
                    "--max-disorder=100ms");
        }
        if (List.of("tcp", "udp", "http").contains(path)) {
            return List.of(
                    "--listen=" + path + "://0",
                    "--allow-unauthenticated",
                    "--marker=#end",
                    "--max-disorder=100ms",
                    "--columns",
                    String.join(",", NAMES));
        }
        Path file = directory.resolve("input");
        try (Writer writer = Files.newBufferedWriter(file)) {
            writer.write(path.equals("jsonl") ? "" : String.join(",", NAMES) + "\n");
            for (int row = 0; row < rowCount; row++) {
                writer.write(
                        (path.equals("jsonl") ? formatJson(row) : String.join(",", listFields(row, path.equals("set"))))
                                + "\n");
            }
        }
        if (path.equals("parquet")) {
            DuckDb.executeSql("COPY (FROM read_csv('" + file + "')) TO '" + file + ".parquet'");
        }
        return path.equals("set")
                ? List.of(file, "--until", END, "--set=ts=FROM_MJD(ts), ra=HMS_TO_DEG(ra), decl=DMS_TO_DEG(decl)")
                : List.of(file + (path.equals("parquet") ? ".parquet" : ""), "--until", END);
    }

    private void sendInput(String path, String table, int rowCount, CommandProcess ingest) throws Exception {
        switch (path) {
            case "tcp", "udp" ->
                sendLines(
                        path.equals("udp"),
                        Integer.parseInt(ingest.waitForOutput("listening on \\S+:(\\d+)\n")
                                .group(1)),
                        rowCount);
            case "http" -> postSegments(table, rowCount);
            case "paced_kafka" -> produceRecords(table, rowCount, true);
            default -> {}
        }
    }

    /** UDP has no flow control, so it is paced. */
    private static void sendLines(boolean usesUdp, int port, int rowCount) throws Exception {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
        try (ByteChannel channel = usesUdp ? DatagramChannel.open().connect(address) : SocketChannel.open(address)) {
            long startNanos = System.nanoTime();
            for (int first = 0; first < rowCount; first += 100) {
                TimeUnit.NANOSECONDS.sleep(
                        usesUdp ? startNanos + first * Timestamps.SECOND / RATE - System.nanoTime() : 0);
                channel.write(ByteBuffer.wrap(IntStream.range(first, Math.min(first + 100, rowCount))
                        .mapToObj(row -> String.join(",", listFields(row, false)) + "\n")
                        .collect(Collectors.joining())
                        .getBytes(StandardCharsets.UTF_8)));
            }
            channel.write(StandardCharsets.UTF_8.encode("#end " + END + "\n"));
        }
    }

    private void produceRecords(String topic, int rowCount, boolean isPaced) throws InterruptedException {
        try (KafkaProducer<String, String> producer =
                broker.createProducer(Map.of("batch.size", "262144", "linger.ms", "20"))) {
            long startNanos = System.nanoTime();
            for (int row = 0; row < rowCount; row++) {
                if (isPaced && row % 1000 == 0) {
                    TimeUnit.NANOSECONDS.sleep(startNanos + row * Timestamps.SECOND / RATE - System.nanoTime());
                }
                producer.send(new ProducerRecord<>(topic, row % 6, null, formatJson(row)));
            }
            IntStream.range(0, 6)
                    .forEach(partition -> producer.send(new ProducerRecord<>(topic, partition, null, "#end " + END)));
        }
    }

    /** Each request has the whole of 10 streams, and four are in progress at a time. */
    private void postSegments(String table, int rowCount) throws Exception {
        ClusterDirectory cluster = new ClusterDirectory(clusterDirectory);
        URI url = URI.create(cluster.readConfig().nodes().getFirst().url() + "/v1/tables/" + table + "/segments");
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            List<Integer> statusCodes = IntStream.range(0, STREAM_COUNT)
                    .boxed()
                    .gather(Gatherers.windowFixed(10))
                    .gather(Gatherers.mapConcurrent(4, streams -> {
                        String body = streams.stream()
                                .map(stream -> IntStream.iterate(
                                                stream, row -> row < rowCount, row -> row + STREAM_COUNT)
                                        .mapToObj(InputBenchmark::formatJson)
                                        .collect(Collectors.joining(
                                                ",",
                                                "{\"stream\":\"" + stream + "\",\"from\":null,\"to\":\"" + END
                                                        + "\",\"rows\":[",
                                                "]}")))
                                .collect(Collectors.joining(",", "{\"segments\":[", "]}"));
                        HttpRequest request = HttpRequest.newBuilder(url)
                                .header("Authorization", "Bearer " + cluster.readToken())
                                .POST(HttpRequest.BodyPublishers.ofString(body))
                                .build();
                        return client.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                                .join()
                                .statusCode();
                    }))
                    .toList();
            assertThat(statusCodes).containsOnly(200);
        }
    }

    /** Returns a row of SkyWatch's shape. {@code sky_cell} is the row's index. */
    private static List<String> listFields(int row, boolean usesMjd) {
        long bits = RowHash.mix(row) >>> 1;
        long micros = row * 1_000_000L / RATE;
        String angle =
                bits % 23 + (usesMjd ? ":" + bits % 59 + ":" + bits % 53 + "." + bits % 100 : "." + bits % 100_000);
        return List.of(
                usesMjd
                        ? BigDecimal.valueOf(61_406_00000000000L + micros * 1000 / 864, 11)
                                .toString()
                        : START.plus(micros, ChronoUnit.MICROS).toString(),
                String.valueOf(row % STREAM_COUNT),
                String.valueOf(row % STREAM_COUNT / 50),
                String.valueOf(row),
                angle,
                "-" + angle,
                bits % 1999 + "." + bits % 97,
                bits % 19 + "." + bits % 89,
                bits % 29 + "." + bits % 997);
    }

    private static String formatJson(int row) {
        List<String> fields = listFields(row, false);
        StringBuilder text = new StringBuilder(200)
                .append("{\"ts\":\"")
                .append(fields.getFirst())
                .append('"');
        for (int index = 1; index < fields.size(); index++) {
            text.append(",\"").append(NAMES.get(index)).append("\":").append(fields.get(index));
        }
        return text.append('}').toString();
    }

    private String runCommand(Object... arguments) {
        return CommandResult.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + clusterDirectory))
                        .toArray())
                .assertSuccess()
                .output();
    }
}
