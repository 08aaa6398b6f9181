package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.schema.AlertTiming;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.junit.jupiter.api.Test;

/** The key of each query is its first column. {@link QueryVerifier} checks the bounds against the rows of all test queries. */
class AlertTimingTest {
    private static final long MINUTE = 60 * SECOND;
    private static final String WINDOWS =
            " FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY k, window_start, window_end";
    private static final String SESSIONS =
            " FROM TABLE(SESSION(TABLE a PARTITION BY k, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY k, window_start, window_end";
    private static final String NEXT_MINUTE = " b.k = a.k AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '1' MINUTE";

    @Test
    void keyThatFixesTheResultTimeNeedsNoDelay() {
        assertThat(Stream.of("SELECT ts FROM a", "SELECT window_start" + WINDOWS, "SELECT window_end" + SESSIONS))
                .map(AlertTimingTest::deriveTiming)
                .containsOnly(new AlertTiming(0, 0));
    }

    @Test
    void boundedKeyColumnGivesTheRangeOfItsOffset() {
        assertThat(deriveTiming("SELECT a.ts FROM a JOIN b ON" + NEXT_MINUTE))
                .isEqualTo(new AlertTiming(MINUTE, MINUTE));
        assertThat(deriveTiming("SELECT MIN(ts), SUM(x)" + WINDOWS)).isEqualTo(new AlertTiming(MINUTE - 1, MINUTE - 1));
    }

    @Test
    void toleranceOfTheTimeIsAdded() {
        List<KeyTolerance> tolerances = List.of(new KeyTolerance(List.of(0), BigDecimal.valueOf(MINUTE)));

        assertThat(TestTables.deriveAlertTiming(List.of(TestTables.planQuery("SELECT ts FROM a")), 0, tolerances))
                .isEqualTo(new AlertTiming(MINUTE, MINUTE));
    }

    @Test
    void keyWithoutATimeIsNeverForgottenAndWaitsForItsOperators() {
        assertThat(deriveTiming("SELECT k FROM a")).isEqualTo(new AlertTiming(0, END));
        assertThat(deriveTiming("SELECT k" + WINDOWS)).isEqualTo(new AlertTiming(MINUTE - 1, END));
        assertThat(deriveTiming("SELECT a.k FROM a JOIN b ON" + NEXT_MINUTE)).isEqualTo(new AlertTiming(MINUTE, END));
    }

    @Test
    void sessionCanMoveWithoutLimit() {
        assertThat(deriveTiming("SELECT k" + SESSIONS)).isEqualTo(AlertTiming.UNBOUNDED);
        assertThat(deriveTiming("SELECT window_start" + SESSIONS)).isEqualTo(AlertTiming.UNBOUNDED);
    }

    @Test
    void timingCoversTheRowsOfAllVersions() {
        String vetoed = "SELECT ts FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE" + NEXT_MINUTE + ")";

        assertThat(deriveTiming(vetoed)).isEqualTo(new AlertTiming(0, 0));
        assertThat(deriveTiming("SELECT ts FROM a", vetoed)).isEqualTo(new AlertTiming(MINUTE, MINUTE));
    }

    private static AlertTiming deriveTiming(String... versions) {
        return TestTables.deriveAlertTiming(
                Stream.of(versions).map(TestTables::planQuery).toList(), 0, List.of());
    }

    @Test
    void extremumOfSharedPanesStaysATimeColumn() {
        QueryPlan plan = TestTables.planQuery("""
        WITH peaks AS (SELECT MAX(ts) AS ts, k FROM TABLE(TUMBLE(TABLE b, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                       GROUP BY window_start, window_end, k)
        SELECT l.ts FROM peaks l WHERE l.k < 3 AND NOT EXISTS (
          SELECT 1 FROM peaks s WHERE s.k = 4 AND s.ts BETWEEN l.ts AND l.ts + INTERVAL '1' SECOND)""");
        assertThat(plan.scans()).hasSize(1);
        assertThat(TestTables.deriveAlertTiming(List.of(plan), 0, List.of()).idRetentionNanos())
                .isLessThan(2 * Timestamps.SECOND);
    }
}
