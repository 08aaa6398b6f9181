package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineOptions;
import org.australis.engine.ScanPartitioner;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.explain.PlanDescriber;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanSelectionTest {
    private static final PipelineOptions OPTIONS = new PipelineOptions(Timestamps.BEGINNING, Map.of(), Long.MAX_VALUE);

    private final SplittableRandom random = new SplittableRandom(1);
    private final InlineTables tables = new InlineTables(
                    "CREATE TABLE t (ts TIMESTAMP(3) NOT NULL, i INT, n BIGINT, x DOUBLE, r REAL, d DECIMAL(6, 2), s VARCHAR) WITH (time_column = 'ts')")
            .setRows("t", Stream.generate(this::generateRow).limit(2000).toArray(String[]::new));

    private String drawWord(String words) {
        List<String> choices = List.of(words.split(" "));
        return choices.get(random.nextInt(choices.size()));
    }

    private String generateRow() {
        return Stream.of(
                        "2026-01-01T00:00:00Z 2026-01-01T00:00:01Z",
                        "null -2147483648 -1 0 1 2 3 2147483647",
                        "null -9223372036854775808 0 2 9007199254740993 9223372036854775807",
                        "null NaN -Infinity -0.0 0.0 4.9E-324 0.1 2 2.5 Infinity",
                        "null NaN -1 0 0.1 2.5",
                        "null -1.00 0.00 0.10 2.00 2.49 2.50",
                        "null a b ab 1")
                .map(this::drawWord)
                .collect(Collectors.joining(","));
    }

    private String generatePredicate(int depth) {
        String column = drawWord("i n x r d");
        String operator = drawWord("< <= = <> >= >");
        String numbers = "-1 0 -0e0 0.1 2 2.5 2.495 25e-1 9007199254740992e0 9223372036854775807";
        return switch (random.nextInt(depth == 0 ? 7 : 20)) {
            case 0, 1 -> column + " " + operator + " " + drawWord(numbers);
            case 2 -> drawWord(numbers) + " " + operator + " " + column;
            case 3 -> "%s IN (%s, %s)".formatted(column, drawWord(numbers), drawWord(numbers + " NULL"));
            case 4 -> "%s %s CAST('%s' AS DOUBLE)".formatted(column, operator, drawWord("NaN Infinity -Infinity"));
            case 5 -> "s " + drawWord("='a' IN('ab','b') >'a'");
            case 6 -> drawWord("6/i n+1 SQRT(x) LN(r)") + " " + operator + " 2";
            case 7 -> "NOT (" + generatePredicate(depth - 1) + ")";
            default ->
                "(%s %s %s)"
                        .formatted(generatePredicate(depth - 1), drawWord("AND AND OR"), generatePredicate(depth - 1));
        };
    }

    private long verifySelection(QueryPlan plan, String select) {
        return QueryVerifier.verifySelection(plan.scans().getFirst(), tables.getRows("t"), OPTIONS, select);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT i FROM t                                  | i of all rows
            SELECT i FROM t WHERE x > 6.5 AND 20 >= r        | i, x, r of rows where x > 6.5 AND r <= 20.0
            SELECT x FROM t WHERE x BETWEEN 0 AND 2          | x of rows where x >= 0.0 AND x <= 2.0
            SELECT i FROM t WHERE i IN (1, 3, 2, 7)          | i of rows where (i >= 1 AND i <= 3) OR i = 7
            SELECT i FROM t WHERE i > 25e-1                  | i of rows where i >= 3
            SELECT i FROM t WHERE i > 2.5                    | i of rows where i >= 3
            SELECT d FROM t WHERE d < 2.495                  | d of rows where d <= 2.49
            SELECT s FROM t WHERE s = 'a' OR x < 0           | x, s of rows where x < 0.0 OR s = 'a'
            SELECT i FROM t WHERE i > 2 AND i < 2            | i of no rows
            SELECT i FROM t WHERE i > 2 OR i IS NULL         | i of all rows
            SELECT i FROM t WHERE 6 / i > 1 AND x > 2        | i, x of rows where x > 2.0
            SELECT i FROM t WHERE (6 / i > 1 AND x > 2) OR x < 0 | i, x of all rows
            SELECT SUM(n) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND)) WHERE x < 2 GROUP BY window_start, window_end, s | ts, n, x, s of rows where x < 2.0
            SELECT window_end FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND)) WHERE i = 1 AND window_end > TIMESTAMP '2026-01-01 00:00:01' | ts, i of rows where i = 1
            """)
    void explainShowsTheSelection(String select, String expected) {
        QueryPlan plan = tables.planQuery(select);

        assertThat(PlanDescriber.describeScan(plan, 0).getLast()).endsWith("Input table t; selection: " + expected);
        verifySelection(plan, select);
    }

    @Test
    void selectionsOfRandomPredicatesKeepOutputAndErrorCount() {
        long errorCount = 0;
        for (int index = 0; index < 400; index++) {
            String select = "SELECT ts, 6 / i AS quotient FROM t WHERE " + generatePredicate(random.nextInt(4));
            errorCount += verifySelection(tables.planQuery(select), select);
        }
        assertThat(errorCount).isPositive();
    }

    @Test
    void scanOfAPartitionsRowsEmitsThatPartitionOfItsOutput() {
        int partitionedCount = 0;
        for (int index = 0; index < 150; index++) {
            String keys = drawWord("i n x r d s x,s s,i,r");
            String select =
                    "SELECT %s, COUNT(*) AS row_count, SUM(n) AS total, COUNT(DISTINCT s) AS text_count FROM TABLE(HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' SECOND)) WHERE %s GROUP BY window_start, window_end, %s %s"
                            .formatted(
                                    keys,
                                    generatePredicate(random.nextInt(3)),
                                    keys,
                                    random.nextBoolean() ? "" : "HAVING COUNT(*) > 20");
            int partitionCount = random.nextInt(2, 6);
            QueryPlan plan = tables.planQuery(select, partitionCount);
            Pipeline wholeScan = PipelineCompiler.compileScan(plan, 0, OPTIONS).create();
            wholeScan.accept(0, tables.getRows("t"));
            List<Batch> expected = RowHash.partition(
                    wholeScan.advance(Timestamps.END), plan.scans().getFirst().outputKeys(), partitionCount);
            for (int partition = 0; partition < partitionCount; partition++) {
                ScanPartitioner partitioner =
                        ScanPartitioner.tryCreate(plan.scans().getFirst(), partitionCount, partition);
                if (partitioner != null) {
                    Pipeline scan =
                            PipelineCompiler.compileScan(plan, 0, OPTIONS).create();
                    scan.accept(0, partitioner.selectRows(tables.getRows("t")));
                    assertThat(RowHash.computeDigest(scan.advance(Timestamps.END)))
                            .as(select)
                            .isEqualTo(RowHash.computeDigest(expected.get(partition)));
                    assertThat(wholeScan.getErrorCount()).as(select).isZero();
                    partitionedCount++;
                }
            }
        }
        assertThat(partitionedCount).isGreaterThan(200);
    }
}
