package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.RowHash;
import org.australis.engine.PipelineOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each query needs 2,000 rows or keys of 1 kB, and gets 8,000. */
class ExpiredStateTest {
    private static final int NEEDED_ROW_COUNT = 2_000;
    private static final int STEP_ROW_COUNT = 25;
    private static final long QUOTA_BYTES = 2_600_000;

    private record Result(long digest, long maxStateBytes) {}

    static Stream<String> listQueries() {
        return Stream.of(
                "SELECT LAG(tag) OVER (PARTITION BY k ORDER BY ts) FROM a",
                "SELECT tag, SUM(x) OVER (PARTITION BY MOD(k, 20) ORDER BY ts ROWS 100 PRECEDING) FROM a",
                "SELECT tag, SUM(x) OVER (PARTITION BY k ORDER BY ts RANGE INTERVAL '2000' SECOND PRECEDING) FROM a",
                "SELECT tag FROM TABLE(THROTTLE(TABLE a PARTITION BY tag, DESCRIPTOR(ts), INTERVAL '2000' SECOND))",
                "SELECT c.tag FROM a JOIN c ON a.k = c.k AND c.ts BETWEEN a.ts - INTERVAL '2000' SECOND AND a.ts",
                "SELECT s.tag FROM a JOIN c FOR SYSTEM_TIME AS OF a.ts AS s ON s.k = a.k");
    }

    @ParameterizedTest
    @MethodSource("listQueries")
    void expiredRowsFailNoQueryWhoseNeededRowsFit(String select) {
        Result unlimited = runQuery(select, Long.MAX_VALUE, false);
        assertThat(unlimited.maxStateBytes()).isGreaterThan(QUOTA_BYTES);

        assertThat(runQuery(select, QUOTA_BYTES, false).digest()).isEqualTo(unlimited.digest());

        Result scarce = runQuery(select, Long.MAX_VALUE, true);
        assertThat(scarce.digest()).isEqualTo(unlimited.digest());
        assertThat(scarce.maxStateBytes()).isLessThan(QUOTA_BYTES);
    }

    private static Result runQuery(String select, long quotaBytes, boolean isStateScarce) {
        ChunkedQuery query = new ChunkedQuery(
                TestTables.planQuery(select),
                new PipelineOptions(BEGINNING, Map.of(), quotaBytes, () -> isStateScarce));
        List<Batch> outputs = new ArrayList<>();
        LongSummaryStatistics stateBytes = new LongSummaryStatistics();
        for (int first = 0; first < 4 * NEEDED_ROW_COUNT; first += STEP_ROW_COUNT) {
            query.runToBoundary(
                    Map.of("a", createRows("a", first), "c", createRows("c", first)),
                    (first + STEP_ROW_COUNT) * SECOND,
                    outputs::add);
            stateBytes.accept(query.estimateStateBytes());
        }
        return new Result(RowHash.computeDigest(Batch.concatenate(outputs)), stateBytes.getMax());
    }

    private static Batch createRows(String table, int firstRow) {
        var schema = TestTables.CATALOG.findTable(table).schema();
        BatchBuilder builder = new BatchBuilder(schema, STEP_ROW_COUNT);
        for (int row = firstRow; row < firstRow + STEP_ROW_COUNT; row++) {
            for (int column = 0; column < schema.size(); column++) {
                switch (schema.getField(column).name()) {
                    case "ts" -> builder.getColumn(column).appendLong(row * SECOND);
                    case "k" -> builder.getColumn(column).appendInt(row % NEEDED_ROW_COUNT);
                    case "x" -> builder.getColumn(column).appendDouble(row / 3.0);
                    case "tag" -> builder.getColumn(column).appendString("%1000d".formatted(row));
                    default -> builder.getColumn(column).appendInt(1);
                }
            }
            builder.endRow(0);
        }
        return builder.buildWithTimeColumn(0);
    }
}
