package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.QueryPlan;
import org.junit.jupiter.api.Test;

/** From its start plus {@link QueryPlan#startDuration} on, a plan has the output that it has with the earliest start. */
class StartDurationTest {
    private static final int QUERY_COUNT = Integer.getInteger("australis.sql.queryCount", 120);
    private static final int START_COUNT = 8;

    /** Each maps the columns ts, k and x of the relation {@code @}. {@code #} is a duration. A partition by ts keeps sessions and chains short. */
    private static final List<String> OPERATORS = List.of(
            "SELECT ts, k, x FROM TABLE(TUMBLE(TABLE @, DESCRIPTOR(ts), #))",
            "SELECT window_start AS ts, k, x FROM TABLE(HOP(TABLE @, DESCRIPTOR(ts), INTERVAL '200' MILLISECOND, #))",
            "SELECT window_end AS ts, k, x FROM TABLE(CUMULATE(TABLE @, DESCRIPTOR(ts), INTERVAL '200' MILLISECOND, #))",
            "SELECT window_start AS ts, k, SUM(x) AS x FROM TABLE(HOP(TABLE @, DESCRIPTOR(ts), INTERVAL '200' MILLISECOND, #)) GROUP BY window_start, window_end, k",
            "SELECT MIN(ts) AS ts, k, SUM(x) AS x FROM TABLE(CUMULATE(TABLE @, DESCRIPTOR(ts), INTERVAL '200' MILLISECOND, #)) GROUP BY window_start, window_end, k",
            "SELECT window_end AS ts, k, x FROM TABLE(SESSION(TABLE @ PARTITION BY ts, DESCRIPTOR(ts), #))",
            "SELECT ts, k, x FROM TABLE(CLUSTER(TABLE @ PARTITION BY ts, DESCRIPTOR(ts), #, DESCRIPTOR(x), 3, INTERVAL '600' MILLISECOND))",
            "SELECT ts, k, x FROM TABLE(THROTTLE(TABLE @ PARTITION BY ts, DESCRIPTOR(ts), #))",
            "SELECT ts, k, SUM(x) AS x FROM @ GROUP BY ts, k",
            "SELECT ts, k, x FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY ts ORDER BY x, k) AS row_rank FROM @) WHERE row_rank = 1",
            "SELECT ts, k, LAG(x) OVER (PARTITION BY ts ORDER BY x, k) AS x FROM @",
            "SELECT ts, k, SUM(x) OVER (ORDER BY ts RANGE # PRECEDING) AS x FROM @",
            "SELECT s.ts, l.k, s.x FROM @ l JOIN a s ON l.k = s.k AND s.ts BETWEEN l.ts - # AND l.ts + #",
            "SELECT l.ts, l.k, s.x FROM a l LEFT JOIN @ s ON l.k = s.k AND s.ts BETWEEN l.ts - INTERVAL '1' SECOND AND l.ts - #",
            "SELECT * FROM @ l WHERE NOT EXISTS (SELECT 1 FROM @ s WHERE l.k = s.k AND s.ts BETWEEN l.ts + # AND l.ts + INTERVAL '1' SECOND)",
            "SELECT l.ts, l.k, s.x FROM @ l JOIN c FOR SYSTEM_TIME AS OF l.ts - # AS s ON l.k = s.k",
            "SELECT l.ts, l.k, s.x FROM @ l JOIN c FOR SYSTEM_TIME AS OF l.ts + # AS s ON l.k = s.k");

    private static final List<String> TIME_EXPRESSIONS = List.of("ts", "ts - #", "ts + #", "FLOOR(ts TO SECOND)");

    @Test
    void chainsOfEveryOperatorOverShiftedTimes() {
        for (int seed = 0; seed < QUERY_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            StringJoiner relations = new StringJoiner(", ", "WITH ", "");
            String input = "a";
            for (int depth = random.nextInt(1, 4); depth > 0; depth--) {
                String time = TIME_EXPRESSIONS.get(random.nextInt(TIME_EXPRESSIONS.size()));
                String operator = OPERATORS.get(random.nextInt(OPERATORS.size()));
                relations.add("shifted" + depth + " AS (SELECT " + time + " AS ts, k, x FROM " + input + ")");
                input = "result" + depth;
                relations.add(input + " AS (" + operator.replace("@", "shifted" + depth) + ")");
            }
            String select = Pattern.compile("#")
                    .matcher(relations + " SELECT * FROM " + input)
                    .replaceAll(_ -> "INTERVAL '" + 200 * random.nextInt(1, 4) + "' MILLISECOND");
            verifyQuery(select, seed);
        }
    }

    @Test
    void joinWithATimeColumnThatIsAheadOfItsResultTime() {
        verifyQuery("""
                WITH shifted AS (SELECT ts + INTERVAL '1' SECOND AS ts FROM TABLE(THROTTLE(TABLE a PARTITION BY ts, DESCRIPTOR(ts), INTERVAL '1' MILLISECOND)))
                SELECT l.ts FROM a l JOIN shifted s ON s.ts BETWEEN l.ts - INTERVAL '200' MILLISECOND AND l.ts""", 0);
    }

    @Test
    void windowThatIsJoinedAsOfALaterTime() {
        verifyQuery("""
                WITH counts AS (SELECT window_end, k, COUNT(*) AS row_count
                    FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '200' MILLISECOND)) GROUP BY window_start, window_end, k)
                SELECT row_count FROM counts l JOIN c FOR SYSTEM_TIME AS OF l.window_end + INTERVAL '2' SECOND AS s ON l.k = s.k""", 0);
    }

    private static void verifyQuery(String select, int seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        QueryPlan plan = TestTables.planQuery(
                select, random.nextBoolean() ? Placement.FUSED : Placement.STAGED, random.nextInt(1, 3));
        Map<String, Batch> rowsByTable = TestTables.generateRows(seed);
        Batch fullResult = runFromStart(plan, rowsByTable, Timestamps.BEGINNING);
        for (int index = 0; index < START_COUNT; index++) {
            long start = TestTables.drawTime(random, 1);
            long boundary = start + plan.startDuration();
            assertThat(RowHash.computeDigest(
                            runFromStart(plan, rowsByTable, start).slice(boundary, Timestamps.END)))
                    .as("seed %d, start %d, boundary %d: %s", seed, start, boundary, select)
                    .isEqualTo(RowHash.computeDigest(fullResult.slice(boundary, Timestamps.END)));
        }
    }

    private static Batch runFromStart(QueryPlan plan, Map<String, Batch> rowsByTable, long start) {
        LocalQuery query = new LocalQuery(plan, new PipelineOptions(start, Map.of(), Long.MAX_VALUE));
        rowsByTable.forEach(query::accept);
        return query.advance(Timestamps.END);
    }
}
