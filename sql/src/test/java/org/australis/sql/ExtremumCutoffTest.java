package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.RowOrder;
import org.australis.core.time.Timestamps;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.explain.PlanDescriber;
import org.junit.jupiter.api.Test;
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
            assertThat(verifier.verifyQuery(select.replace("HOP", "TUMBLE").replace("INTERVAL '1' SECOND, ", "")))
                    .isPositive();
        }
    }

    /** Each scan sends a state of every key, and only the last scan has values beyond the cutoff. */
    @Test
    void stageMergesTheStatesOfAllScansForAKeyThatPasses() {
        QueryPlan plan = TestTables.planQuery("""
        SELECT k, COUNT(*), MAX(x) FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND))
        GROUP BY window_end, k HAVING MAX(x) > 8""", Placement.FUSED, 1);
        PipelineOptions options = new PipelineOptions(Timestamps.BEGINNING, Map.of(), Long.MAX_VALUE);
        Pipeline stage = PipelineCompiler.compile(plan.stages().getFirst().root(), options)
                .create();
        int keyCount = 20_000;
        for (int scanIndex = 0; scanIndex < 3; scanIndex++) {
            BatchBuilder builder = new BatchBuilder(
                    Objects.requireNonNull(TestTables.CATALOG.findTable("a")).schema(), keyCount);
            for (int key = 0; key < keyCount; key++) {
                builder.getColumn(0).appendLong(0);
                IntStream.of(1, 2).forEach(column -> builder.getColumn(column).appendInt(0));
                builder.getColumn(3).appendInt(key);
                builder.getColumn(4).appendDouble(scanIndex == 2 && key % 4 == 0 ? 9 : 1);
                builder.getColumn(5).appendNull();
                builder.endRow(0);
            }
            Pipeline scan = PipelineCompiler.compile(plan.scans().getFirst().root(), options)
                    .create();
            scan.accept(0, builder.buildWithTimeColumn(0));
            stage.accept(0, BatchCodec.decode(BatchCodec.encodeCompactly(scan.advance(Timestamps.END))));
        }

        Batch result = RowOrder.sort(stage.advance(Timestamps.END));

        assertThat(result.getInts(0))
                .isEqualTo(
                        IntStream.range(0, keyCount / 4).map(index -> 4 * index).toArray());
        assertThat(result.getLongs(1)).containsOnly(3);
        assertThat(result.getDoubles(2)).containsOnly(9);
    }
}
