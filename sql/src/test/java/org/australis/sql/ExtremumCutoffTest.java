package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.australis.engine.plan.Placement;
import org.australis.sql.explain.PlanDescriber;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExtremumCutoffTest {
    /** The values of x are the multiples of 0.25 from -2 to 9.75, and NULL. */
    @ParameterizedTest
    @CsvSource(delimiterString = "==>", textBlock = """
            MAX(x) > 8 ==> MIN(x), MAX(x) cutoff 8.0, COUNT(*)
            MAX(x) >= 8 ==> MIN(x), MAX(x) cutoff 8.0, COUNT(*)
            -1 < MAX(x) AND COUNT(*) > 1 ==> MIN(x), MAX(x) cutoff -1.0, COUNT(*)
            MIN(x) <= 0 AND MAX(x) BETWEEN 5 AND 9 ==> MIN(x) cutoff 0.0, MAX(x) cutoff 5.0, COUNT(*)
            MAX(x) < 8 AND MIN(x) > 0 ==> MIN(x), MAX(x), COUNT(*)
            MAX(x) > 8 OR COUNT(*) > 1 ==> MIN(x), MAX(x), COUNT(*)
            NOT (MAX(x) > 8) ==> MIN(x), MAX(x), COUNT(*)
            MAX(x) > MIN(x) ==> MIN(x), MAX(x), COUNT(*)
            """)
    void scanIgnoresOnlyValuesThatCannotPass(String condition, String expectedCalls) throws SQLException {
        String select = """
                SELECT window_end, k, site, MIN(x), MAX(x), COUNT(*)
                FROM TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' SECOND))
                GROUP BY window_start, window_end, k, site
                HAVING\s""" + condition;

        List<String> scanLines = PlanDescriber.describeScan(TestTables.planQuery(select, Placement.FUSED, 1), 0);

        assertThat(scanLines.get(1)).endsWith("aggregates: " + expectedCalls);
        try (QueryVerifier verifier = new QueryVerifier(1)) {
            assertThat(verifier.verifyQuery(select)).isPositive();
        }
    }
}
