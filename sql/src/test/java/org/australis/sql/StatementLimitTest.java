package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.time.Timestamps;
import org.australis.sql.statement.StatementParser;
import org.australis.testkit.QueryLimit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement at a limit of docs/sql.md gives the exact result, and one that exceeds it by 1 is refused. */
class StatementLimitTest {
    static Stream<Arguments> listScriptLimits() {
        return Stream.of(
                createCase("statements", 50_000, 50_000, "SHOW TABLES;"::repeat),
                createCase("characters", 16 << 20, 1, length -> "SHOW TABLES" + " ".repeat(length - 11)),
                createCase("stream name", 256, 1, length -> "CREATE STREAM '" + "s".repeat(length) + "' INTO t"),
                createCase("site name", 256, 1, length -> "ALTER SITE '" + "s".repeat(length) + "' PAUSE"));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("org.australis.testkit.QueryLimit#listLimits")
    void queryRunsAtItsLimitAndIsRefusedAbove(QueryLimit limit) {
        verifyQuery(limit.name(), limit.formatter().apply(limit.limit()), limit.expectedSum());
        assertThatThrownBy(() -> LargeBatchTest.createQuery(limit.formatter().apply(limit.limit() + 1)), limit.name())
                .isInstanceOf(AustralisException.class)
                .hasMessageContaining(String.valueOf(limit.limit()));
    }

    @ParameterizedTest
    @ValueSource(ints = {100_000, 100_001})
    void rankingIsExactOnBothSidesOfTheLargestTopN(int rankLimit) {
        verifyQuery(
                "top-N", "SELECT id FROM t QUALIFY ROW_NUMBER() OVER (PARTITION BY ts ORDER BY id) <= " + rankLimit, 3);
    }

    private static void verifyQuery(String name, String select, int expectedSum) {
        LocalQuery live = LargeBatchTest.createQuery(select);
        LocalQuery replay = LargeBatchTest.createQuery(select);
        long liveSum = 0;
        for (int id = 1; id <= 2; id++) {
            live.accept("t", createRow(id));
            liveSum += sumFirstColumn(live.advance(id + 1L));
            replay.accept("t", createRow(id));
        }

        assertThat(liveSum + sumFirstColumn(live.advance(Timestamps.END)))
                .as(name)
                .isEqualTo(expectedSum);
        assertThat(sumFirstColumn(replay.advance(Timestamps.END))).as(name).isEqualTo(expectedSum);
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listScriptLimits")
    void scriptIsParsedAtItsLimitAndRefusedAbove(
            String name, int limit, int expectedCount, IntFunction<String> formatter) {
        assertThat(StatementParser.parseScript(formatter.apply(limit)).size())
                .as(name)
                .isEqualTo(expectedCount);
        assertThatThrownBy(() -> StatementParser.parseScript(formatter.apply(limit + 1)), name)
                .isInstanceOf(AustralisException.class)
                .hasMessageContaining(String.valueOf(limit));
    }

    private static Arguments createCase(String name, int limit, int expectedValue, IntFunction<String> formatter) {
        return Arguments.of(name, limit, expectedValue, formatter);
    }

    /** Returns a row whose time in nanoseconds is {@code id}. */
    private static Batch createRow(int id) {
        BatchBuilder builder = LargeBatchTest.createBuilder(1);
        builder.getColumn(0).appendLong(id);
        builder.getColumn(1).appendInt(0);
        builder.getColumn(2).appendLong(id);
        builder.getColumn(3).appendDouble(0);
        builder.getColumn(4).appendString("x");
        builder.endRow(id);
        return builder.buildWithTimeColumn(0);
    }

    private static long sumFirstColumn(Batch rows) {
        return rows.isEmpty()
                ? 0
                : Arrays.stream(rows.getLongs(0), 0, rows.rowCount()).sum();
    }
}
