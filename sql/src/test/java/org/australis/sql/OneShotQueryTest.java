package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.Field;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.PipelineOptions;
import org.australis.engine.state.BatchChunks;
import org.australis.sql.catalog.RecordTable;
import org.australis.sql.catalog.SqlCatalog;
import org.australis.sql.logical.Literals;
import org.australis.sql.oneshot.Execution;
import org.australis.sql.oneshot.OneShotQuery;
import org.australis.sql.syntax.SqlText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OneShotQueryTest {
    private static final String COUNTS =
            "SELECT window_start, window_end, k, COUNT(*) AS n FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, k";
    private static final long CURRENT_TIME = 3 * Timestamps.SECOND;

    private final Map<String, Batch> rowsByTable = TestTables.generateRows(1);
    private final MemoryInput input = new MemoryInput(rowsByTable);
    private Execution execution = new Execution(input, 1 << 20, _ -> {});
    private final SqlCatalog catalog = new SqlCatalog() {
        @Override
        public TableDefinition findTable(String name) {
            return TestTables.CATALOG.findTable(name);
        }

        @Override
        public String findViewText(String name) {
            return name.equals("live_counts") ? COUNTS : null;
        }

        @Override
        public RecordTable findRecord(String name) {
            return name.equals("counts")
                    ? RecordTable.describeRecord(name, List.of(TestTables.planQuery(COUNTS)), this)
                    : null;
        }
    };

    OneShotQueryTest() {
        Batch record = runCounts(Timestamps.BEGINNING, Timestamps.END);
        rowsByTable.put(
                "records.counts", BatchChunks.extendRows(record, List.of(new Column.Longs(record.times(), null)), 0));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '"', textBlock = """
        SELECT * FROM a WHERE ts >= '1970-01-01 00:00:01' AND ts < NOW() ==> a [1000, 3000)
        SELECT * FROM live_counts WHERE window_start = TIMESTAMP '1970-01-01 00:00:02' ==> a [2000, 3000)
        SELECT SUM(n) FROM counts WHERE window_end > NOW() AND result_time < '1970-01-01 00:00:05' ==> records.counts [3000, 5000)
        SELECT a.* FROM (SELECT NOW() AS ts) t JOIN a ON a.ts >= t.ts - INTERVAL '1' SECOND AND a.ts < t.ts ==> a [2000, 3000)
        SELECT * FROM a WHERE ts >= (SELECT NOW() - INTERVAL '2' SECOND) AND ts < CURRENT_TIMESTAMP ==> a [1000, 3000)
        """)
    void readsOnlyTheSpanThatTheConditionsImply(String select, String expectedRead) {
        assertThat(runSelect(select)).isNotEmpty();
        assertThat(input.requests)
                .map(request -> "%s [%d, %d)"
                        .formatted(
                                request.table().name(),
                                request.span().from() / Timestamps.MILLISECOND,
                                request.span().to() / Timestamps.MILLISECOND))
                .containsExactly(expectedRead);
    }

    @Test
    void timeOfOneJoinInputLimitsTheOther() {
        assertThat(
                        runSelect(
                                "SELECT b.* FROM counts c JOIN b ON b.ts >= c.window_start AND b.ts < c.window_end WHERE c.window_end = NOW()"))
                .isNotEmpty();
        assertThat(input.requests)
                .hasSize(2)
                .allMatch(request -> request.span().from() >= 2 * Timestamps.SECOND
                        && request.span().to() <= 4 * Timestamps.SECOND);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ORDER BY ts", "ORDER BY ts DESC"})
    void limitInTimeOrderReadsFewRows(String order) {
        assertThat(runSelect("SELECT * FROM a " + order + " LIMIT 3")).hasSize(3);
        assertThat(input.readRowCount).isLessThan(rowsByTable.get("a").rowCount() / 3);
        assertThat(input.openReaderCount).isZero();
    }

    @Test
    void omitsWindowsThatTheFrontierOrTheRetentionDivides() {
        input.retainedFrom = -1500 * Timestamps.MILLISECOND;
        input.frontier = 2500 * Timestamps.MILLISECOND;
        assertThat(runSelect(COUNTS))
                .isNotEmpty()
                .isEqualTo(DuckDbOracle.formatInOrder(
                        TestTables.planQuery(COUNTS).schema(), runCounts(-Timestamps.SECOND, 2 * Timestamps.SECOND)));
        assertThat(execution.describeCompleteness())
                .isEqualTo("table a was complete from 1969-12-31T23:59:58.500Z up to 1970-01-01T00:00:02.500Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"k, x, 2, 3", "2, 3, k, x"})
    void coneSearchReadsOnlyItsBandOfDeclinations(String positions) {
        String select = "SELECT * FROM a WHERE ANGULAR_SEPARATION(" + positions + ")";
        List<String> rows = runSelect(select + " <= 3600.0 / 3600");
        assertThat(input.readRowCount).isLessThan(rowsByTable.get("a").rowCount() / 2);
        assertThat(rows).isNotEmpty().isEqualTo(runSelect(select + " + 0 <= 1"));
    }

    @Test
    void refusesASpanThatIsTrimmed() {
        input.retainedFrom = Timestamps.SECOND;
        assertThatThrownBy(() -> runSelect("SELECT COUNT(*) FROM a WHERE ts >= '1970-01-01'"))
                .hasMessage(
                        "the SELECT needs rows from 1970-01-01T00:00:00Z, but table a is trimmed before 1970-01-01T00:00:01Z");
        assertThat(runSelect("SELECT * FROM a ORDER BY ts DESC"))
                .hasSize(rowsByTable
                        .get("a")
                        .slice(Timestamps.SECOND, Timestamps.END)
                        .rowCount());
    }

    @Test
    void starOmitsTheResultTimeOfARecord() {
        assertThat(runSelect("SELECT * FROM counts"))
                .isEqualTo(runSelect("SELECT c.* FROM records.counts c"))
                .isEqualTo(runSelect(COUNTS));
        assertThat(runSelect("SELECT DISTINCT c.window_end - c.result_time FROM public.counts c"))
                .containsExactly("[PT0.000000001S]");
    }

    @Test
    void crossJoinStreamsUnlessItIsSorted() {
        long rowCount = Math.powExact((long) rowsByTable.get("a").rowCount(), 3);
        assertThat(runSelect("SELECT COUNT(*) = " + rowCount + " FROM a, a b, a c"))
                .containsExactly("[true]");
        assertThatThrownBy(() -> runSelect("SELECT * FROM a, a b, a c ORDER BY c.x"))
                .hasMessageContaining("exceeds its memory quota of 1048576 bytes");
        assertThat(input.openReaderCount).isZero();
    }

    @Test
    @Timeout(60)
    void cancellationEndsAJoinWithoutOutput() {
        AustralisException cause = AustralisException.invalid("cancelled");
        CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS).execute(() -> execution.cancel(cause));
        assertThatThrownBy(() -> runSelect(
                        "SELECT 1 FROM a, a b, a c, a d, a e, a f WHERE a.x + b.x + c.x + d.x + e.x + f.x > 1000"))
                .isSameAs(cause);
        assertThat(input.openReaderCount).isZero();
    }

    @Test
    void readsOfOneDefinitionBreakTiesAlike() {
        assertThat(
                        runSelect(
                                "WITH w AS (SELECT * FROM a ORDER BY site LIMIT 1) SELECT COUNT(*) > 0 FROM a JOIN (SELECT ts FROM w) l USING (ts) JOIN (SELECT x FROM w) s ON a.x IS NOT DISTINCT FROM s.x"))
                .containsExactly("[true]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT x, x, x, x, x, x, x, x, x, x, x, x FROM (SELECT REPEAT('x', 100000) AS x LIMIT 1)",
                "WITH w AS (SELECT (SELECT REPEAT('x', 100000)) IS NULL) SELECT * FROM w a, w b, w c, w d, w e, w f"
            })
    void repeatedColumnsAndResultsOfSubqueriesCountAgainstTheQuota(String select) {
        assertThatThrownBy(() -> runSelect(select)).hasMessageContaining("exceeds its memory quota");
    }

    @Test
    void repeatedColumnOfManyRowsIsDivided() {
        execution = new Execution(input, 8 << 20, _ -> {});
        assertThat(runSelect("SELECT " + "x, ".repeat(99) + "x FROM (SELECT REPEAT('x', 1000) AS x FROM a LIMIT 100)"))
                .hasSize(100);
    }

    @Test
    void bufferedInputOfManyReadersCountsAgainstTheQuota() {
        input.bufferedBytesPerReader = 800 << 10;
        assertThat(runSelect("SELECT COUNT(*) FROM a")).hasSize(1);
        assertThatThrownBy(() -> runSelect("SELECT ts FROM a UNION ALL SELECT ts FROM b UNION ALL SELECT ts FROM c"))
                .hasMessageContaining("exceeds its memory quota");
        assertThat(input.openReaderCount).isZero();
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void repeatedNamesAreNumberedInLinearTime() {
        SqlText select = SqlText.of("SELECT k, K, x AS k1, " + "k, ".repeat(8188) + "x AS k0 FROM a");
        assertThat(new OneShotQuery(select, catalog, List.of(), 0).getSchema().fields())
                .map(Field::name)
                .startsWith("k", "k2", "k1", "k3")
                .endsWith("k8190", "k0");
    }

    @Test
    void currentTimeIsASelectItem() {
        assertThat(runSelect("SELECT CURRENT_TIMESTAMP, current_date"))
                .isEqualTo(runSelect("SELECT NOW(), FLOOR(NOW() TO DAY)"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"BIGINT", "DOUBLE", "REAL", "DECIMAL(12, 2)", "DECIMAL(30, 5)"})
    void subqueryOfInHasThousandsOfValuesOfAnotherNumericType(String type) {
        String select =
                "SELECT COUNT(*) FROM a WHERE CAST(k AS %s) NOT IN (SELECT CAST(2 + ROW_NUMBER() OVER (ORDER BY a.ts) AS %s) FROM a, r, n)";
        execution = new Execution(input, 8 << 20, _ -> {});
        List<String> expectedRows = runSelect("SELECT COUNT(*) FROM a WHERE k < 3");
        assertThat(runSelect(select.formatted("INT", type))).isEqualTo(expectedRows);
        assertThat(runSelect(select.formatted(type, "INT"))).isEqualTo(expectedRows);
    }

    @Test
    void parametersAreValues() {
        assertThat(runSelect("SELECT $1, $2::INT + 1, -$2::BIGINT FROM r LIMIT $2", "'; DROP TABLE a --", "1"))
                .containsExactly("['; DROP TABLE a --, 2.0, -1.0]");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '"', textBlock = """
        SELECT * FROM absent ==> column 15: table, view or query 'absent' does not exist
        SELECT $1 ==> column 8: parameter $1 has no value
        SELECT (SELECT k FROM a) ==> has more than one row
        SELECT k, COUNT(*) FROM a ==> column 'k' must be in GROUP BY
        SELECT DISTINCT k FROM a ORDER BY x ==> each term of ORDER BY must be a select item
        SELECT k FROM a ORDER BY 2 ==> is not the index of a select item
        SELECT k FROM a EXCEPT ALL SELECT k FROM b ==> EXCEPT ALL is not supported
        SELECT * FROM TABLE(TUMBLE((SELECT MAX(ts) AS ts FROM a WHERE k > 99), DESCRIPTOR(ts), INTERVAL '1' SECOND)) ==> the time column is NULL
        """)
    void namesTheCauseOfARefusal(String select, String expectedMessage) {
        assertThatThrownBy(() -> runSelect(select))
                .isInstanceOf(AustralisException.class)
                .hasMessageContaining(expectedMessage);
    }

    private List<String> runSelect(String select, String... parameters) {
        OneShotQuery query = new OneShotQuery(
                SqlText.of(select),
                catalog,
                Stream.of(parameters).map(Literals::createText).toList(),
                CURRENT_TIME);
        List<String> rows = new ArrayList<>();
        query.execute(execution, batch -> rows.addAll(DuckDbOracle.formatInOrder(query.getSchema(), batch)));
        return rows;
    }

    private Batch runCounts(long start, long boundary) {
        LocalQuery query =
                new LocalQuery(TestTables.planQuery(COUNTS), new PipelineOptions(start, Map.of(), Long.MAX_VALUE));
        query.accept("a", rowsByTable.get("a").slice(start, boundary));
        return query.advance(boundary);
    }
}
