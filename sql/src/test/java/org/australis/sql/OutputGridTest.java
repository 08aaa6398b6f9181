package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.OutputGrid;
import org.australis.engine.plan.Placement;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OutputGridTest {
    private static final String DELAYED_WINDOWS = """
            WITH isolated AS (
              SELECT * FROM a WHERE NOT EXISTS (
                SELECT 1 FROM b WHERE b.k = a.k AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '0.05' SECOND)),
            counts AS (
              SELECT window_start, window_end, k, COUNT(*) AS row_count
              FROM TABLE(TUMBLE(TABLE isolated, DESCRIPTOR(ts), INTERVAL '0.5' SECOND)) GROUP BY window_start, window_end, k)
            """;

    @ParameterizedTest
    @EnumSource
    void lastWindowDeterminesTheGridAndEarlierDelaysItsPhase(Placement placement) {
        for (String select : List.of("SELECT k FROM counts", """
                SELECT k FROM (
                  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY row_count) AS row_rank FROM counts)
                WHERE row_rank <= 2""")) {
            assertThat(OutputGrid.find(TestTables.planQuery(DELAYED_WINDOWS + select, placement, 2)))
                    .isEqualTo(new TimeGrid(500 * Timestamps.MILLISECOND, 50 * Timestamps.MILLISECOND));
        }
    }

    @ParameterizedTest
    @EnumSource
    void joinAfterTheWindowsNeedsEveryBoundary(Placement placement) {
        String select =
                "SELECT b.k FROM counts c JOIN b ON b.ts BETWEEN c.window_end AND c.window_end + INTERVAL '1' SECOND";
        assertThat(OutputGrid.find(TestTables.planQuery(DELAYED_WINDOWS + select, placement, 1)))
                .isEqualTo(TimeGrid.FINEST);
    }
}
