package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.client.RowBuffer;
import org.australis.client.Source;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One-shot SELECTs whose outcome depends on the memory quotas or the slots, on a node with a heap of 256 MiB. */
@Timeout(180)
class SelectProcessTest {
    private static final int NUMBER_COUNT = 200_000;

    private static NodeProcess node;

    @BeforeAll
    @Timeout(180)
    static void startNode(@TempDir Path path) throws IOException {
        node = new NodeProcess(path);
        node.waitUntilReady();
        node.client.executeSql("CREATE TABLE numbers (ts TIMESTAMP(6) NOT NULL, id INT) WITH (retention = 'unlimited');"
                + "CREATE STREAM 's' INTO numbers WITH (start = 'earliest')");
        for (int firstId = 0; firstId < NUMBER_COUNT; firstId += 10_000) {
            sendNumbers("numbers", firstId, firstId + 10_000);
        }
        node.client.executeSql("CREATE REFERENCE TABLE weights (id INT NOT NULL, weight DOUBLE NOT NULL)");
        int rowCount = 300_000;
        node.client.loadReferenceTable("weights", new Batch(rowCount, new long[rowCount], new Column[] {
            new Column.Ints(IntStream.range(0, rowCount).toArray(), null),
            new Column.Doubles(new double[rowCount], null)
        }));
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

    @Test
    void concurrentConstantsStayWithinTheBudget() {
        String select = IntStream.range(0, 12)
                .mapToObj(index -> "REPEAT('x', " + (1_000_000 - index) + ")")
                .collect(Collectors.joining(", ", "SELECT ", ""));
        assertThat(runConcurrently(
                        40, () -> node.sendRequest("POST", "/v1/sql", select).statusCode()))
                .contains(200)
                .isSubsetOf(200, 503);
    }

    @Test
    void longStepWithoutStoredInputDelaysNoOtherStatement() throws SQLException {
        // The one step of the join would take hours.
        String select = """
                WITH digits AS (SELECT * FROM (VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)) t (n)),
                thousand AS (SELECT 100 * a.n + 10 * b.n + c.n AS n FROM digits a, digits b, digits c)
                SELECT a.n FROM thousand a JOIN thousand b ON REPLACE(REPEAT('x', 900000 + a.n + b.n), 'x', 'y') = ''""";
        try (Connection connection = connectJdbc();
                Statement statement = connection.createStatement()) {
            CompletableFuture<String> outcome = CompletableFuture.supplyAsync(
                    () -> {
                        try {
                            return String.valueOf(statement.execute(select));
                        } catch (SQLException error) {
                            return error.getMessage();
                        }
                    },
                    Thread::startVirtualThread);
            try {
                for (int round = 0; round < 20; round++) {
                    assertThat(selectRows("SELECT 1")).containsExactly("1");
                    LockSupport.parkNanos(100 * Timestamps.MILLISECOND);
                }
            } finally {
                statement.cancel();
            }
            assertThat(outcome.join()).contains("cancel");
        }
    }

    @Test
    void rowWhoseTextExceedsTheHeapIsStreamed() throws Exception {
        String select = "SELECT " + "x, ".repeat(23) + "x FROM (SELECT REPEAT('\u0001', 1000000) AS x LIMIT 1)";
        HttpRequest request = HttpRequest.newBuilder(URI.create(getUrl() + "/v1/sql"))
                .header("Authorization", "Bearer " + node.directory.readToken())
                .POST(HttpRequest.BodyPublishers.ofString(select))
                .build();
        try (HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .proxy(HttpClient.Builder.NO_PROXY)
                        .build();
                InputStream body = http.send(request, HttpResponse.BodyHandlers.ofInputStream())
                        .body()) {
            assertThat(body.transferTo(OutputStream.nullOutputStream())).isGreaterThan(24 * 6_000_000);
        }
    }

    @Test
    void largeArraysOverPostgresStayWithinTheBudget() {
        Supplier<String> select = () -> {
            try (Connection connection = connectJdbc();
                    ResultSet result = connection
                            .createStatement()
                            .executeQuery("SELECT ARRAY_AGG(ts) FROM numbers, (VALUES (1), (2), (3), (4)) t (n)")) {
                return result.next() && result.getBytes(1).length > 20_000_000 ? "row" : "no row";
            } catch (SQLException error) {
                return error.getSQLState();
            }
        };
        assertThat(runConcurrently(2, select)).isSubsetOf("row", "58000");
        assertThat(select.get()).isEqualTo("row");
    }

    @Test
    void idleCursorsYieldTheirSlotsAndContinueLater() throws SQLException {
        node.client.executeSql(
                "CREATE QUERY copied_numbers WITH (start = 'earliest', replicas = 1) AS SELECT * FROM numbers");
        TestCluster.waitUntil(
                () -> selectRows("SELECT COUNT(*) FROM copied_numbers").contains(String.valueOf(NUMBER_COUNT)));
        try (Connection first = connectJdbc();
                Connection second = connectJdbc()) {
            List<ResultSet> results = List.of(
                    openCursor(first, "SELECT id FROM numbers"),
                    openCursor(second, "SELECT id FROM copied_numbers"),
                    openCursor(first, "SELECT id FROM numbers"),
                    openCursor(second, "SELECT id FROM copied_numbers"));
            assertThat(selectRows("SELECT id FROM numbers LIMIT 1")).containsExactly("0");
            for (ResultSet result : results) {
                assertThat(readIds(result))
                        .isEqualTo(IntStream.range(0, NUMBER_COUNT).boxed().toList());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT n.id FROM numbers n JOIN weights w ON n.id = w.id",
                "SELECT id, MAX(LPAD(CAST(id AS VARCHAR), 50, 'x')) FROM TABLE(TUMBLE(TABLE numbers, DESCRIPTOR(ts), INTERVAL '150' SECOND)) GROUP BY window_start, window_end, id"
            })
    void idleCursorsWithLargeStepsFailInsteadOfTheNode(String select) throws SQLException {
        List<ResultSet> results = new ArrayList<>();
        try (Connection connection = connectJdbc()) {
            for (int index = 0; index < 18; index++) {
                results.add(openCursor(connection, select));
            }

            assertThat(readIds(results.getLast())).hasSizeGreaterThanOrEqualTo(150_000);
            // A portal keeps no rows of its failed SELECT beyond the 1,000 that the client has fetched.
            ResultSet failedResult = results.get(8);
            for (int row = 0; row < 1_000; row++) {
                assertThat(failedResult.next()).isTrue();
            }
            assertThatThrownBy(failedResult::next).hasMessageContaining("whose clients do not read");
        }
    }

    @Test
    void manyReferenceTablesFailTheSelectInsteadOfTheNode() {
        int tableCount = 24;
        int rowCount = 400_000;
        Column[] columns = {new Column.Longs(new long[rowCount], null)};
        for (int index = 0; index < tableCount; index++) {
            node.client.executeSql("CREATE REFERENCE TABLE zeros" + index + " (id BIGINT NOT NULL)");
            node.client.loadReferenceTable("zeros" + index, new Batch(rowCount, new long[rowCount], columns));
        }
        IntFunction<String> formatSelect = count -> IntStream.range(0, count)
                .mapToObj(index -> " LEFT JOIN zeros" + index + " z" + index + " ON z" + index + ".id = n.id + 1")
                .collect(Collectors.joining("", "SELECT COUNT(*) FROM numbers n", ""));

        assertThatThrownBy(() -> selectRows(formatSelect.apply(tableCount)))
                .hasMessageContaining("the reference tables of the SELECT and their indexes");
        assertThat(selectRows(formatSelect.apply(2))).containsExactly(String.valueOf(NUMBER_COUNT));
        IntStream.range(0, tableCount).forEach(index -> node.client.executeSql("DROP TABLE zeros" + index));
    }

    @Test
    @Timeout(600)
    void openCursorsKeepNoDroppedReferenceTable() throws SQLException {
        int rowCount = 500_000;
        Batch rows = new Batch(rowCount, new long[rowCount], new Column[] {
            new Column.Doubles(new SplittableRandom(1).doubles(rowCount).toArray(), null)
        });
        try (Connection connection = connectJdbc()) {
            connection.setAutoCommit(false);
            List<ResultSet> results = new ArrayList<>();
            for (int index = 0; index < 60; index++) {
                node.client.executeSql("CREATE REFERENCE TABLE refreshed (x DOUBLE NOT NULL)");
                node.client.loadReferenceTable("refreshed", rows);
                Statement statement = connection.createStatement();
                statement.setFetchSize(1);
                results.add(statement.executeQuery("SELECT n FROM (VALUES (1), (2), (3)) t (n) ORDER BY n"));
                node.client.executeSql("DROP TABLE refreshed");
            }
            for (ResultSet result : results) {
                assertThat(readIds(result)).containsExactly(1, 2, 3);
            }
        }
    }

    @Test
    void finishedPortalsKeepNoReferenceTable() throws SQLException {
        List<Connection> connections = new ArrayList<>();
        try {
            for (int id = 0; id < 60; id++) {
                connections.add(connectJdbc());
                assertThat(readIds(openCursor(connections.getLast(), "SELECT id FROM weights WHERE id = " + id)))
                        .containsExactly(id);
            }
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }

    @Test
    void finishedPortalsOfALargeViewKeepNoPlan() throws SQLException {
        node.client.executeSql("CREATE TABLE spectra (ts TIMESTAMP(6) NOT NULL"
                + IntStream.range(0, 900)
                        .mapToObj(index -> ", c" + index + " DOUBLE")
                        .collect(Collectors.joining())
                + "); CREATE VIEW flagged AS "
                + IntStream.range(0, 60)
                        .mapToObj(index -> "SELECT * FROM spectra WHERE c" + index + " > 1")
                        .collect(Collectors.joining(" UNION ALL ")));
        List<Connection> connections = new ArrayList<>();
        try {
            for (int index = 0; index < 45; index++) {
                connections.add(connectJdbc());
                connections.getLast().setAutoCommit(false);
                Statement statement = connections.getLast().createStatement();
                // The driver then uses the unnamed portal, which it does not close.
                statement.setFetchSize(0);

                assertThat(readIds(statement.executeQuery("SELECT COUNT(*) FROM flagged")))
                        .containsExactly(0);
            }
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }

    @Test
    void cursorReadsEveryTableAsOfItsStart() throws SQLException {
        node.client.executeSql(
                "CREATE TABLE later (ts TIMESTAMP(6) NOT NULL, id INT); CREATE STREAM 's' INTO later WITH (start = 'earliest')");
        sendNumbers("later", 0, 1);
        try (Connection connection = connectJdbc()) {
            ResultSet result = openCursor(
                    connection, "(SELECT id FROM numbers LIMIT 50000) UNION ALL (SELECT id FROM later LIMIT 5)");
            sendNumbers("later", 1, 2);
            assertThat(readIds(result)).hasSize(50_001);
        }
    }

    @Test
    void retentionDoesNotOvertakeAnOpenCursor() throws SQLException {
        node.client.executeSql(
                "CREATE TABLE expiring (ts TIMESTAMP(6) NOT NULL, id INT) WITH (retention = 'unlimited');"
                        + "CREATE STREAM 's' INTO expiring WITH (start = 'earliest');"
                        + "CREATE QUERY selected WITH (start = 'earliest', replicas = 1, retention = '100s') AS SELECT * FROM expiring;"
                        + "CREATE QUERY unselected WITH (start = 'earliest', replicas = 1, retention = '100s') AS SELECT * FROM expiring");
        sendNumbers("expiring", 0, 50_000);
        TestCluster.waitUntil(() -> selectRows("SELECT COUNT(*) FROM selected").contains("50000"));
        try (Connection connection = connectJdbc()) {
            ResultSet result = openCursor(
                    connection,
                    "(SELECT id FROM selected LIMIT 50000) UNION ALL (SELECT id FROM selected LIMIT 50000)");
            AtomicInteger endId = new AtomicInteger(50_000);
            TestCluster.waitUntil(() -> {
                sendNumbers("expiring", endId.get(), endId.addAndGet(1000));
                return getRecordStatus("unselected").retainedFrom() > 0
                        && getRecordStatus("selected").checkpointTime()
                                >= getRecordStatus("unselected").checkpointTime();
            });
            assertThat(readIds(result)).hasSize(100_000);
        }
    }

    private static FragmentStatus getRecordStatus(String query) {
        return node.client.getStatus(query).queries().getFirst().fragments().getLast();
    }

    private static <T> List<T> runConcurrently(int count, Supplier<T> task) {
        return IntStream.range(0, count)
                .mapToObj(_ -> CompletableFuture.supplyAsync(task, Thread::startVirtualThread))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private static String getUrl() {
        return node.directory.readConfig().getNode("n0").url();
    }

    private static Connection connectJdbc() throws SQLException {
        return DriverManager.getConnection(
                getUrl().replace("http:", "jdbc:postgresql:")
                        + "/australis?sslmode=disable&defaultRowFetchSize=1000&socketTimeout=120",
                "australis",
                node.directory.readToken());
    }

    /** Returns a result of which only the first rows are fetched. */
    private static ResultSet openCursor(Connection connection, String select) throws SQLException {
        connection.setAutoCommit(false);
        return connection.createStatement().executeQuery(select);
    }

    private static List<Integer> readIds(ResultSet result) throws SQLException {
        List<Integer> ids = new ArrayList<>();
        while (result.next()) {
            ids.add(result.getInt(1));
        }
        return ids;
    }

    /** Sends one row per millisecond since 1970, whose id is that millisecond. */
    private static void sendNumbers(String table, int firstId, int endId) {
        try (Source source = node.client.openSource(table)) {
            RowBuffer rows = new RowBuffer(source.getDefinition());
            IntStream.range(firstId, endId).forEach(id -> rows.appendRow(Instant.ofEpochMilli(id), id));
            long from = firstId == 0 ? Timestamps.BEGINNING : firstId * Timestamps.MILLISECOND;
            source.send(List.of("s"), from, endId * Timestamps.MILLISECOND, rows.takeRows())
                    .join();
        }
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
