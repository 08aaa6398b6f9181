package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.australis.core.schema.Field;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.time.DefaultKeyAnalysis;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefaultKeyAnalysisTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT ts, beam, x FROM a WHERE x > 9                                                        | ts,beam,x
            SELECT window_start, beam, MAX(x) AS m FROM $TUMBLE GROUP BY window_start, window_end, beam    | window_start,beam
            SELECT window_end, COUNT(*) * 2 AS n FROM $HOP GROUP BY window_start, window_end HAVING COUNT(*) > 1 | window_end
            SELECT window_end, COUNT(DISTINCT beam) AS n FROM $TUMBLE GROUP BY window_start, window_end      | window_end
            SELECT window_end, MAX(x) AS m FROM $TUMBLE GROUP BY window_start, window_end, beam            | window_end,m
            SELECT beam, MAX(x) AS m FROM $TUMBLE GROUP BY window_start, window_end, beam                  | beam,m
            SELECT ts, beam, COUNT(*) OVER (PARTITION BY beam ORDER BY ts RANGE INTERVAL '1' SECOND PRECEDING) AS n FROM a | ts,beam
            SELECT ts, COUNT(*) OVER (PARTITION BY beam ORDER BY ts RANGE INTERVAL '1' SECOND PRECEDING) AS n FROM a | ts,n
            """)
    void omitsTheAggregatesOfAnIdentifiedGroup(String select, String expectedKey) {
        String text = select.replace("$TUMBLE", "TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND))")
                .replace("$HOP", "TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '4' SECOND))");
        for (Placement placement : Placement.values()) {
            QueryPlan plan = TestTables.planQuery(text, placement, 1);
            assertThat(plan.schema()
                            .select(DefaultKeyAnalysis.deriveKeyColumns(plan))
                            .fields())
                    .extracting(Field::name)
                    .containsExactly(expectedKey.split(","));
        }
    }
}
