package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.client.Subscriber;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.io.Futures;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both sides of each limit of rows, text, columns and state, live and in a replay, on a node with a heap of 256 MiB. */
@Timeout(180)
class DataLimitTest {
    private static final int MEBIBYTE = 1 << 20;
    private static final AtomicInteger TABLE_COUNT = new AtomicInteger();

    /** A query, and the check that is called with its name. */
    private record QueryCheck(String select, Consumer<String> verifier) {}

    private static NodeProcess node;

    private final AustralisClient client = node.client;
    private final String table = "t" + TABLE_COUNT.incrementAndGet();
    private final String window = " FROM TABLE(TUMBLE(TABLE " + table
            + ", DESCRIPTOR(ts), INTERVAL '1' HOUR)) GROUP BY window_start, window_end";
    private final List<String> queries = new ArrayList<>();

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

    @AfterEach
    void purgeQueries() {
        queries.forEach(query -> client.executeSql("DROP QUERY " + query + " PURGE"));
        queries.clear();
    }

    @Test
    void segmentAndRowHaveAtMost16Mebibytes() {
        createTable(", body VARCHAR");
        int length = 17 * MEBIBYTE - BatchCodec.encode(createTextRow(MEBIBYTE)).length;
        assertThat(BatchCodec.encode(createTextRow(length)).length).isEqualTo(16 * MEBIBYTE);

        assertLimitExceeded(() -> sendRows(createTextRow(length + 1)), "the limit is 16777216");
        verifyQueries(
                createTextRow(length),
                expectValues("SELECT CAST(CHAR_LENGTH(body) AS BIGINT) FROM " + table, length),
                new QueryCheck(
                        "SELECT ts, body FROM " + table,
                        query -> assertThat(Arrays.mismatch(
                                        BatchCodec.encode(readRecord(query)), BatchCodec.encode(createTextRow(length))))
                                .isEqualTo(-1)));
    }

    @ParameterizedTest
    @CsvSource({"4194304, 2", "8388, 1000"})
    void segmentHasALimitedNumberOfRowsAndValues(int rowCount, int columnCount) {
        createTable(joinItems(", c%d BIGINT", columnCount - 1, ""));

        assertLimitExceeded(() -> sendRows(createRows(rowCount + 1, columnCount)), "rows or 8388608 values");
        verifyQueries(createRows(rowCount, columnCount), expectValues("SELECT COUNT(*)" + window, rowCount));
    }

    @Test
    void unevenlySpacedRowsAtTheLimitAreReadInSteps() {
        int rowCount = BatchCodec.MAX_ROW_COUNT - 100;
        createTable(", c0 BIGINT");
        verifyQueries(
                createRowsAt(createColumn(rowCount, row -> row == rowCount - 1 ? Integer.MAX_VALUE : row / 128)),
                expectValues("SELECT COUNT(*)" + window, rowCount));
    }

    /** A row of two columns counts as 24 bytes. */
    @ParameterizedTest
    @CsvSource({"1398101, true", "1398102, false"})
    void inputOfOneTimestampHasAtMostAnEighthOfTheHeap(int rowCount, boolean isAccepted) {
        createTable(", c0 BIGINT");
        String select = "SELECT COUNT(*)" + window;
        verifyQueries(
                createRowsAt(Column.Longs.repeatValue(0, rowCount)),
                isAccepted ? expectValues(select, rowCount) : expectFailure(select, "memory quota of 33554432"));
    }

    @Test
    void tableHasAtMost1000ColumnsAndAResult8192() {
        assertLimitExceeded(() -> createTable(joinItems(", c%d BIGINT", 1000, "")), "1000 columns");
        createTable(joinItems(", c%d BIGINT", 999, ""));
        String items = IntStream.range(0, 8192)
                .mapToObj(index -> "c" + index % 999 + " AS r" + index)
                .collect(Collectors.joining(","));

        assertLimitExceeded(() -> createQuery("refused", "SELECT ts, " + items + " FROM " + table), "8192 columns");
        verifyQueries(
                createRows(1, 1000),
                expectValues(
                        "SELECT " + items + " FROM " + table,
                        LongStream.range(0, 8192).map(index -> index % 999 + 1).toArray()));
    }

    @Test
    void computedTextOfOverOneMebibyteIsNull() {
        createTable(", body VARCHAR");
        String template = "SELECT CAST(COALESCE(CHAR_LENGTH(%s), -1) AS BIGINT),"
                + " CAST(COALESCE(CHAR_LENGTH(%s), -1) AS BIGINT) FROM " + table;

        verifyQueries(
                createTextRow(MEBIBYTE / 2),
                expectValues(template.formatted("body || body", "body || body || 'x'"), MEBIBYTE, -1),
                expectValues(template.formatted("CONCAT(body, body)", "CONCAT(body, body, 'x')"), MEBIBYTE, -1),
                expectValues(template.formatted("REPEAT(body, 2)", "REPEAT(body || 'x', 2)"), MEBIBYTE, -1),
                expectValues(template.formatted("LPAD(body, 1048576, 'y')", "LPAD(body, 1048577, 'y')"), MEBIBYTE, -1),
                expectValues(template.formatted("RPAD(body, 786432, 'é')", "RPAD(body, 786433, 'é')"), 786_432, -1),
                expectValues(
                        template.formatted("REPLACE(body, 'x', 'yy')", "REPLACE(body || 'z', 'x', 'yy')"),
                        MEBIBYTE,
                        -1),
                expectValues(
                        template.formatted("REGEXP_REPLACE('ab', '[ab]', body)", "REGEXP_REPLACE('abc', '[ab]', body)"),
                        MEBIBYTE,
                        -1));
    }

    @Test
    void rowWithOver32MebibytesOfComputedTextFailsItsQuery() {
        createTable(", body VARCHAR");
        String item = "RPAD(body || '%d', 1048576, body)";

        verifyQueries(
                createTextRow(1000),
                expectFailure("SELECT " + joinItems(item, 33, ",") + " FROM " + table, "33554432"),
                expectTextBytes("SELECT " + joinItems(item, 24, ",") + " FROM " + table, 24 * MEBIBYTE));
    }

    @Test
    void arrayOfOver32MebibytesFailsItsQuery() {
        createTable(", c0 BIGINT");
        String template = "SELECT ARRAY_AGG('€' || LPAD(CAST(c0 AS VARCHAR), %d, '%s'))" + window;
        String element = "\"€" + "x".repeat(24 * 1024 - 1) + "1\"";
        String expectedArray = "[" + (element + ",").repeat(1023) + element + "]";

        verifyQueries(
                createRows(1024, 2),
                expectFailure(template.formatted(32 * 1024, "x"), "33554432"),
                expectFailure(template.formatted(30 * 1024, "\1"), "33554432"),
                expectHttpText(template.formatted(24 * 1024, "x"), expectedArray));
    }

    @Test
    void arraysThatExceed32MebibytesTogetherFailTheirQuery() {
        createTable(", c0 BIGINT");
        String call = "ARRAY_AGG(LPAD(CAST(c0 + %d AS VARCHAR), 28000, 'x'))";

        verifyQueries(createRows(1024, 2), expectFailure("SELECT " + joinItems(call, 12, ",") + window, "33554432"));
    }

    @Test
    void stateBeyondAnEighthOfTheHeapFailsItsQuery() {
        createTable(", c0 BIGINT");
        String template = "SELECT COUNT(DISTINCT LPAD(CAST(c0 AS VARCHAR), 1000, 'x')) FILTER (WHERE c0 < %d)" + window;
        Column.Longs values = createColumn(34_000, row -> row);

        verifyQueries(
                new Batch(34_000, values.values(), new Column[] {values, values}),
                expectFailure(template.formatted(34_000), "memory quota"),
                expectValues(template.formatted(15_000), 15_000));
    }

    @Test
    void referenceTablesAreLimitedInEncodedSizeAndInMemory() {
        createTable(", c0 BIGINT");
        client.executeSql("CREATE REFERENCE TABLE r (id BIGINT); CREATE REFERENCE TABLE r2 (id BIGINT)");
        String template = "SELECT c0 FROM " + table + " JOIN %s ON id = c0";

        assertLimitExceeded(() -> loadReferenceTable("r", 1_048_570, Integer.MAX_VALUE), "take 4194305 bytes");
        assertLimitExceeded(() -> loadReferenceTable("r", 4_194_000, 256), "a quarter of the node's heap");
        loadReferenceTable("r", 1_048_569, Integer.MAX_VALUE);
        verifyQueries(createRows(1, 2), expectValues(template.formatted("r"), 1));
        assertLimitExceeded(
                () -> createQuery(
                        "refused",
                        "SELECT c0 FROM " + table + ", LATERAL (SELECT id FROM r WHERE id = c0 ORDER BY id LIMIT 1)"),
                "a quarter of the node's heap");
        loadReferenceTable("r2", 100_000, Integer.MAX_VALUE);
        assertLimitExceeded(() -> createQuery("refused", template.formatted("r2")), "a quarter of the node's heap");
        purgeQueries();
        createQuery("accepted", template.formatted("r2"));
        assertThat(readRecord("accepted").getLongs(0)).containsExactly(1);
    }

    /** Each table takes 16 MB when decoded. */
    @Test
    void purgedQueriesReleaseTheirReferenceTables() {
        createTable(", c0 BIGINT");
        sendRows(createRows(1, 2));
        for (int index = 0; index < 14; index++) {
            client.executeSql("CREATE REFERENCE TABLE purged" + index + " (id BIGINT)");
            loadReferenceTable("purged" + index, 1_000_000, 1);
            createQuery("unmatched", "SELECT c0 FROM " + table + " JOIN purged" + index + " ON id = c0");
            assertThat(readRecord("unmatched").rowCount()).isZero();
            purgeQueries();
        }
    }

    private void loadReferenceTable(String name, int rowCount, int keyCount) {
        client.loadReferenceTable(name, new Batch(rowCount, new long[rowCount], new Column[] {
            createColumn(rowCount, row -> row % keyCount)
        }));
    }

    /** Runs each query while {@code rows} arrive, and then again over the log. */
    private void verifyQueries(Batch rows, QueryCheck... checks) {
        for (String prefix : List.of(table + "_live", table + "_replay")) {
            for (int index = 0; index < checks.length; index++) {
                createQuery(prefix + index, checks[index].select());
            }
            if (prefix.endsWith("live")) {
                sendRows(rows);
            }
            for (int index = 0; index < checks.length; index++) {
                checks[index].verifier().accept(prefix + index);
            }
        }
    }

    private QueryCheck expectValues(String select, long... expectedValues) {
        return new QueryCheck(select, query -> {
            Batch rows = readRecord(query);
            assertThat(rows.rowCount()).as(query).isEqualTo(1);
            assertThat(IntStream.range(0, rows.columns().length)
                            .mapToLong(column -> rows.getLongs(column)[0])
                            .toArray())
                    .as(query)
                    .isEqualTo(expectedValues);
        });
    }

    private QueryCheck expectTextBytes(String select, int expectedBytes) {
        return new QueryCheck(select, query -> {
            Batch rows = readRecord(query);
            assertThat(rows.rowCount()).as(query).isEqualTo(1);
            assertThat(Arrays.stream(rows.columns())
                            .mapToInt(column -> ((Column.Bytes) column).getLength(0))
                            .sum())
                    .as(query)
                    .isEqualTo(expectedBytes);
        });
    }

    private static QueryCheck expectHttpText(String select, String expectedText) {
        return new QueryCheck(select, query -> {
            String events = node.sendRequest("GET", "/v1/queries/" + query + "/events", "")
                    .body();
            assertThat(events.contains(expectedText))
                    .as("%s", events.substring(Math.max(0, events.length() - 500)))
                    .isTrue();
        });
    }

    private QueryCheck expectFailure(String select, String expectedCause) {
        return new QueryCheck(
                select,
                query -> assertThatThrownBy(() -> readRecord(query)).hasMessageContainingAll(query, expectedCause));
    }

    private void createTable(String moreColumns) {
        client.executeSql("CREATE TABLE " + table + " (ts TIMESTAMP(9)" + moreColumns + ");" + "CREATE STREAM 's' INTO "
                + table + " WITH (region = 'r01', start = 'earliest')");
    }

    private void createQuery(String name, String select) {
        client.executeSql("CREATE QUERY " + name + " WITH (replicas = 1, start = 'earliest') AS " + select);
        queries.add(name);
    }

    private void sendRows(Batch rows) {
        try (Source source = client.openSource(table)) {
            source.send(List.of("s"), BEGINNING, END, rows).join();
        }
    }

    private Batch readRecord(String query) {
        return readRecord(client, query);
    }

    static Batch readRecord(AustralisClient client, String query) {
        List<Batch> batches = new ArrayList<>();
        try (Subscriber subscriber = client.subscribe(query, BEGINNING)) {
            subscriber.forEachRemaining(event -> {
                if (event instanceof QueryEvent.Stable stable) {
                    batches.add(stable.rows());
                }
            });
        }
        return Batch.concatenate(batches);
    }

    static Batch createTextRow(int length) {
        byte[] text = new byte[length];
        Arrays.fill(text, (byte) 'x');
        long[] times = {0};
        return new Batch(1, times, new Column[] {
            new Column.Longs(times, null), new Column.Bytes(new int[] {0, length}, text, null)
        });
    }

    /** Returns 128 rows per timestamp. Each further column holds its index, and so takes no bytes per encoded row. */
    static Batch createRows(int rowCount, int columnCount) {
        Column.Longs times = createColumn(rowCount, row -> row / 128);
        Column[] columns = new Column[columnCount];
        Arrays.setAll(columns, index -> index == 0 ? times : Column.Longs.repeatValue(index, rowCount));
        return new Batch(rowCount, times.values(), columns);
    }

    private static Batch createRowsAt(Column.Longs times) {
        int rowCount = times.values().length;
        return new Batch(rowCount, times.values(), new Column[] {times, Column.Longs.repeatValue(1, rowCount)});
    }

    private static Column.Longs createColumn(int rowCount, LongUnaryOperator generator) {
        return new Column.Longs(LongStream.range(0, rowCount).map(generator).toArray(), null);
    }

    private static String joinItems(String template, int itemCount, String separator) {
        return IntStream.range(0, itemCount).mapToObj(template::formatted).collect(Collectors.joining(separator));
    }

    private static void assertLimitExceeded(ThrowingCallable request, String expectedCause) {
        assertThatThrownBy(request)
                .hasMessageContaining(expectedCause)
                .satisfies(error -> assertThat(Futures.unwrapError(error).code())
                        .isEqualTo(AustralisException.Code.LIMIT_EXCEEDED));
    }
}
