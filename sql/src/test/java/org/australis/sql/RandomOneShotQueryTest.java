package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.sql.oneshot.Execution;
import org.australis.sql.oneshot.OneShotQuery;
import org.australis.sql.syntax.SqlText;
import org.junit.jupiter.api.Test;

/** Compares random one-shot queries with DuckDB. The property {@code australis.sql.queryCount} configures a longer run. */
class RandomOneShotQueryTest {
    private static final int QUERIES_PER_DATA_SET = 25;
    private static final int QUERY_COUNT = Integer.getInteger("australis.sql.queryCount", 200);
    private static final int FIRST_DATA_SET = Integer.getInteger("australis.sql.firstDataSet", 0);
    private static final Pattern ORDERED_RESULT = Pattern.compile("FROM t\\d[^\\n]* ORDER BY [^\\n]*$");

    @Test
    void randomQueriesMatchDuckDb() throws Exception {
        compareQueries(new Span(Timestamps.BEGINNING, Timestamps.END));
    }

    /** No row is near the ends of this span, so none may be omitted as incomplete. */
    @Test
    void randomQueriesOfOpenAndTrimmedInputMatchDuckDb() throws Exception {
        compareQueries(new Span(Timestamps.MIN_ROW_TIME, Timestamps.MAX_ROW_TIME));
    }

    private static void compareQueries(Span extent) throws Exception {
        QueryGrammar grammar = new QueryGrammar();
        grammar.addRules("one-shot-queries.grammar");
        List<String> failures = new ArrayList<>();
        int nonEmptyCount = 0;
        int refusedCount = 0;
        for (int dataSet = FIRST_DATA_SET; dataSet < FIRST_DATA_SET + QUERY_COUNT / QUERIES_PER_DATA_SET; dataSet++) {
            Map<String, Batch> rowsByTable = TestTables.generateRows(dataSet, TestTables.Shape.selectShape(dataSet));
            try (DuckDbOracle oracle = new DuckDbOracle(rowsByTable)) {
                for (int index = 0; index < QUERIES_PER_DATA_SET; index++) {
                    QueryGrammar.Query query = grammar.generateQuery((long) dataSet * QUERIES_PER_DATA_SET + index);
                    try {
                        nonEmptyCount += Integer.signum(verifyQuery(query, rowsByTable, extent, oracle));
                    } catch (AssertionError | RuntimeException | SQLException failure) {
                        if (String.valueOf(failure.getMessage()).contains("more than 300 SELECTs")) {
                            refusedCount++;
                        } else {
                            failures.add("%nData set %d, query %d:%n%s%n%.600s%n"
                                    .formatted(dataSet, index, query.select(), failure));
                        }
                    }
                }
            }
        }
        System.out.printf(
                "%d queries: %d failed, %d refused, %d with rows%n",
                QUERY_COUNT, failures.size(), refusedCount, nonEmptyCount);
        assertThat(failures).isEmpty();
        assertThat(refusedCount).isLessThanOrEqualTo(1 + QUERY_COUNT / 100);
        assertThat(nonEmptyCount).isGreaterThan(QUERY_COUNT * 2 / 3);
    }

    private static int verifyQuery(
            QueryGrammar.Query query, Map<String, Batch> rowsByTable, Span extent, DuckDbOracle oracle)
            throws SQLException {
        MemoryInput input = new MemoryInput(rowsByTable);
        input.retainedFrom = extent.from();
        input.frontier = extent.to();
        OneShotQuery select = new OneShotQuery(SqlText.of(query.select()), TestTables.CATALOG, List.of(), 0);
        List<String> rows = new ArrayList<>();
        select.execute(
                new Execution(input, 1L << 30, _ -> {}),
                batch -> rows.addAll(DuckDbOracle.formatInOrder(select.getSchema(), batch)));
        assertThat(input.openReaderCount).isZero();
        UnaryOperator<List<String>> normalizer =
                ORDERED_RESULT.matcher(query.select()).find()
                        ? lines -> lines
                        : lines -> lines.stream().sorted().toList();
        if (!normalizer.apply(rows).equals(normalizer.apply(oracle.evaluateInOrder(query.oracleSelect())))) {
            assertThat(normalizer.apply(rows))
                    .isEqualTo(normalizer.apply(oracle.evaluateInOrderWithoutOptimizer(query.oracleSelect())));
        }
        return rows.size();
    }
}
