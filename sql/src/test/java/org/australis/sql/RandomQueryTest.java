package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.junit.jupiter.api.Test;

/**
 * Composes operators at random, each using a derived column as the next time column, so that time analysis, pushdown and
 * partitioning are checked on combinations that nobody listed. The properties {@code australis.sql.queryCount},
 * {@code australis.sql.firstDataSet} and {@code australis.sql.threadCount} configure a longer run.
 */
class RandomQueryTest {
    private static final int QUERIES_PER_DATA_SET = 20;
    private static final int DATA_SET_COUNT =
            Math.ceilDiv(Integer.getInteger("australis.sql.queryCount", 220), QUERIES_PER_DATA_SET);
    private static final int FIRST_DATA_SET = Integer.getInteger("australis.sql.firstDataSet", 0);
    private static final int THREAD_COUNT = Integer.getInteger("australis.sql.threadCount", 2);

    private final AtomicInteger nonEmptyCount = new AtomicInteger();
    private final AtomicInteger refusedCount = new AtomicInteger();
    private final AtomicInteger overQuotaCount = new AtomicInteger();
    private final AtomicInteger optimizerErrorCount = new AtomicInteger();
    private final AtomicLong totalRowCount = new AtomicLong();
    private final List<String> failures = Collections.synchronizedList(new ArrayList<>());

    @Test
    void randomQueriesMatchDuckDb() throws Exception {
        verifyQueries(new QueryGrammar()::generateQuery);
    }

    @Test
    void queriesThatReadOneTableSeveralTimesMatchDuckDb() throws Exception {
        QueryGrammar grammar = new QueryGrammar();
        grammar.addRules("repeated-reads.grammar");
        verifyQueries(seed -> grammar.generateQuery("repeatedRead", seed));
    }

    private void verifyQueries(LongFunction<QueryGrammar.Query> generator) throws Exception {
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            List<Future<Object>> runs = IntStream.range(FIRST_DATA_SET, FIRST_DATA_SET + DATA_SET_COUNT)
                    .mapToObj(dataSet -> executor.submit(() -> {
                        verifyDataSet(generator, dataSet);
                        return null;
                    }))
                    .toList();
            for (Future<Object> run : runs) {
                run.get();
            }
        }
        int queryCount = DATA_SET_COUNT * QUERIES_PER_DATA_SET;
        System.out.printf(
                "%d queries: %d failed, %s refused, %s over the quota, %s DuckDB optimizer errors, %s with rows, %s rows%n",
                queryCount,
                failures.size(),
                refusedCount,
                overQuotaCount,
                optimizerErrorCount,
                nonEmptyCount,
                totalRowCount);
        assertThat(failures).isEmpty();
        assertThat(refusedCount.get()).isLessThanOrEqualTo(1 + queryCount / 100);
        // Chained joins can produce tens of millions of intermediate rows. Both limits are 0 at the default queryCount.
        assertThat(overQuotaCount.get()).isLessThanOrEqualTo(queryCount / 5000);
        assertThat(optimizerErrorCount.get()).isLessThanOrEqualTo(queryCount / 1000);
        assertThat(nonEmptyCount.get()).isGreaterThan(queryCount * 3 / 4);
    }

    private int verifyQuery(QueryVerifier verifier, QueryGrammar.Query query) throws SQLException {
        List<String> expected = verifier.getOracle().evaluateQuery(query.oracleSelect());
        try {
            return verifier.verifyRows(query.select(), expected);
        } catch (AssertionError failure) {
            List<String> unoptimized = verifier.getOracle().evaluateWithoutOptimizer(query.oracleSelect());
            if (unoptimized.equals(expected)) {
                throw failure;
            }
            optimizerErrorCount.incrementAndGet();
            return verifier.verifyRows(query.select(), unoptimized);
        }
    }

    /** Two window grids can leave no instant between a join's bounds, and nested grouping sets can exceed the size limit. */
    static boolean isExpectedRefusal(Throwable failure) {
        return failure instanceof AustralisException
                && Stream.of("no pair of rows can satisfy", "more than 300 SELECTs")
                        .anyMatch(failure.getMessage()::contains);
    }

    private void verifyDataSet(LongFunction<QueryGrammar.Query> generator, int dataSet) throws SQLException {
        try (QueryVerifier verifier = new QueryVerifier(dataSet, TestTables.Shape.selectShape(dataSet))) {
            for (int index = 0; index < QUERIES_PER_DATA_SET; index++) {
                QueryGrammar.Query query = generator.apply((long) dataSet * QUERIES_PER_DATA_SET + index);
                try {
                    int rowCount = verifyQuery(verifier, query);
                    nonEmptyCount.addAndGet(Integer.signum(rowCount));
                    totalRowCount.addAndGet(rowCount);
                } catch (AssertionError | OutOfMemoryError | RuntimeException | SQLException failure) {
                    if (isExpectedRefusal(failure)) {
                        refusedCount.incrementAndGet();
                    } else {
                        String report = "%nData set %d, query %d:%n%s%n%.20000s%n"
                                .formatted(dataSet, index, query.select(), failure);
                        System.out.print(report);
                        if (failure instanceof AustralisException
                                && failure.getMessage().contains("exceeds its memory quota")) {
                            overQuotaCount.incrementAndGet();
                        } else {
                            failures.add(report);
                        }
                    }
                }
            }
        }
    }
}
