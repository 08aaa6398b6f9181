package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.sql.TestTables.planQuery;

import java.sql.SQLException;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.explain.PlanDescriber;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The plans of queries that read one table along several paths. */
class ForkPlanTest {
    private static final String VIEWS = """
            WITH w AS (SELECT * FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND))),
            by_k AS (SELECT window_start AS ts, k, COUNT(*) AS n FROM w GROUP BY window_start, k),
            by_parity AS (SELECT window_start AS ts, k % 2 AS p, COUNT(*) AS n FROM w GROUP BY window_start, k % 2),
            by_tag AS (SELECT window_start AS ts, tag, COUNT(*) AS n FROM w GROUP BY window_start, tag),
            hopping AS (SELECT window_start AS ts, k, site, SUM(x) AS total, COUNT(DISTINCT tag) AS n
                        FROM TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '0.4' SECOND, INTERVAL '2' SECOND))
                        GROUP BY window_start, k, site),
            pairs AS (SELECT l.ts, l.k FROM a l JOIN a s ON l.k = s.site AND l.ts = s.ts)
            """;
    private static final String FORK_LINE = "  fork: all paths from scan 1 run in this stage, whatever the placement;"
            + " parallelism applies only to a key that they share";

    private static QueryVerifier verifier;

    @BeforeAll
    static void openVerifier() throws SQLException {
        verifier = new QueryVerifier(1);
    }

    @AfterAll
    static void closeVerifier() throws SQLException {
        verifier.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            # A monotonic self-join, and unions whose rows are not combined, need no common scan.
            SELECT * FROM pairs | 2 | [3, 1]
            SELECT n FROM by_k UNION ALL SELECT n FROM by_tag | 2 | [3, 3, 1]
            SELECT b.x FROM (SELECT ts, n FROM by_k UNION ALL SELECT ts, n FROM by_tag) u JOIN b ON b.ts = u.ts | 3 | [3, 3, 1]
            # A fork after an aggregate leaves that aggregate in its own stage.
            SELECT l.n FROM by_k l JOIN by_k s ON l.ts = s.ts AND l.k = s.k + 1 | 1 | [3, 1]
            # A rejoin is partitioned only on a key of all paths.
            SELECT l.n, s.total FROM by_k l JOIN hopping s ON l.ts = s.ts AND l.k = s.k | 1 | [3, 1]
            SELECT l.n, s.total FROM by_k l JOIN hopping s ON l.ts = s.ts AND l.k = s.site | 1 | [1]
            SELECT l.n FROM by_k l JOIN by_tag s ON l.ts = s.ts AND l.n = s.n | 1 | [1]
            SELECT ts, k, COUNT(*) FROM pairs GROUP BY ts, k | 1 | [1, 3, 1]
            SELECT ts, SUM(n) FROM (SELECT ts, n FROM by_k UNION ALL SELECT ts, n FROM by_tag) GROUP BY ts | 1 | [1]
            SELECT l.x FROM w l ANTI JOIN by_k s ON s.ts = l.window_start AND s.k = l.k AND s.n > 3 | 1 | [3, 1]
            SELECT l.n FROM by_parity l JOIN (SELECT window_start AS ts, k % 2 AS p FROM w GROUP BY window_start, k % 2, tag) s USING (ts, p) | 1 | [3, 1]
            SELECT l.x FROM a l ANTI JOIN a s ON s.ts = l.ts AND s.k % 2 = l.k % 2 AND s.x > l.x | 1 | [3, 1]
            """)
    void stagedPlanHasTheExpectedSteps(String select, int scanCount, String partitionCounts) throws SQLException {
        QueryPlan plan = planQuery(VIEWS + select, Placement.STAGED, 3);

        assertThat(plan.scans()).hasSize(scanCount);
        assertThat(plan.stages().stream().map(QueryPlan.Stage::partitionCount).toList())
                .hasToString(partitionCounts);
        assertThat(PlanDescriber.describePlan(plan).stream().anyMatch(line -> line.startsWith("  fork:")))
                .isEqualTo(scanCount == 1);
        assertThat(verifier.verifyQuery(VIEWS + select)).isPositive();
    }

    /** A row of table a affects one value of k, but any value of n, and pairs with two values of k. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            SELECT ts, n, COUNT(*) FROM by_k GROUP BY ts, n | [3, 3, 1]
            SELECT ts, COUNT(*) FROM (SELECT DISTINCT ts, n FROM by_k) GROUP BY ts | [3, 1, 1]
            SELECT ts, COUNT(*) FROM (SELECT DISTINCT ts, k % 2, n FROM by_k) GROUP BY ts | [3, 3, 1]
            SELECT ts, COUNT(*) FROM (SELECT DISTINCT ts, k FROM pairs) GROUP BY ts | [1, 1, 1]
            """)
    void stageWhosePartitionsAreCombinedHasOnlyKeysThatSeparateTableRows(String select, String partitionCounts)
            throws SQLException {
        QueryPlan plan = planQuery(VIEWS + select, Placement.STAGED, 3);

        assertThat(plan.stages().stream().map(QueryPlan.Stage::partitionCount).toList())
                .hasToString(partitionCounts);
        assertThat(verifier.verifyQuery(VIEWS + select)).isPositive();
    }

    @Test
    void aggregatesWithNestedKeysShareThePanesOfOneScan() {
        QueryPlan plan = planQuery(
                VIEWS + "SELECT l.n, s.total FROM by_k l JOIN hopping s ON l.ts = s.ts AND l.k = s.k",
                Placement.STAGED,
                3);

        assertThat(String.join("\n", PlanDescriber.describeScan(plan, 0))).isEqualTo("""
                scan 1: all streams; lookback: 199999999ns; output keys: k
                  WindowAggregate PARTIAL; time: ts; size: 200ms; delay: -1ns; keys: k, site; aggregates: COUNT(*), SUM(x)
                    Calc select: ts, k, site, x
                      Input table a; selection: ts, site, k, x of all rows""");
        assertThat(PlanDescriber.describeStage(plan, 0)).contains(FORK_LINE);
    }

    /** Keys of a filtered path would otherwise be computed for the rows of the others too. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            k      | x > 2 | k, site | TRUE        | true
            k      | x > 2 | k       | tag = 'low' | true
            k      | x > 2 | k, site | tag = 'low' | false
            k, tag | TRUE  | k, site | TRUE        | false
            """)
    void filteredAggregatesSharePanesUnlessThatMultipliesTheirGroups(
            String firstKeys, String firstFilter, String secondKeys, String secondFilter, boolean sharesPanes)
            throws SQLException {
        String select = VIEWS + """
                SELECT l.*, s.* FROM (
                  SELECT window_start, k, COUNT(*), COUNT(DISTINCT site), SUM(x), MIN(tag), STDDEV_POP(beam) > 1.1
                  FROM w WHERE %s GROUP BY window_start, %s) l
                JOIN (SELECT window_start, k, COUNT(*), SUM(x) FROM w WHERE %s GROUP BY window_start, %s) s USING (window_start, k)
                """.formatted(firstFilter, firstKeys, secondFilter, secondKeys);

        assertThat(planQuery(select).scans())
                .singleElement()
                .matches(scan -> scan.root() instanceof PlanNode.WindowAggregate == sharesPanes);
        assertThat(verifier.verifyQuery(select)).isPositive();
    }

    @Test
    void commonScanHasOnlyTheStreamsRowsAndColumnsOfSomePath() {
        QueryPlan plan = planQuery(VIEWS + """
                SELECT s.n FROM w l JOIN hopping s ON s.ts = l.window_start
                WHERE l.site = 1 AND l.k > 0 AND s.site = 2 AND s.k > 0""");

        assertThat(plan.scans()).hasSize(1);
        assertThat(String.join("\n", PlanDescriber.describeScan(plan, 0))).isEqualTo("""
                scan 1: streams where site = 1 OR site = 2; lookback: 0s
                  Calc select: ts, site, k, tag; where: k > 0 AND (site = 1 OR site = 2)
                    Input table a; selection: ts, site, k, tag of rows where site >= 1 AND site <= 2 AND k >= 1""");
    }

    @Test
    void scanOfRowsAndTheirVersionsStartsAtTheBeginningAndSetsDeadlines() {
        QueryPlan plan = planQuery("SELECT s.x FROM c l LEFT JOIN c FOR SYSTEM_TIME AS OF l.ts AS s ON s.k = l.k");
        QueryPlan.StageInput scan = new QueryPlan.StageInput(true, 0);

        assertThat(plan.scans()).hasSize(1);
        assertThat(plan.computeInputStart(scan, 0)).isEqualTo(Timestamps.BEGINNING);
        assertThat(plan.readsVersions(scan)).isFalse();
    }

    @Test
    void temporalJoinsToOneTableShareItsVersions() {
        QueryPlan plan = planQuery("""
                SELECT s.x, t.x FROM a l JOIN c FOR SYSTEM_TIME AS OF l.ts AS s ON s.k = l.k
                JOIN c FOR SYSTEM_TIME AS OF l.ts - INTERVAL '1' SECOND AS t ON t.k = l.k""", Placement.STAGED, 1);

        assertThat(plan.scans()).extracting(QueryPlan.Scan::table).containsExactly("a", "c");
        assertThat(plan.readsVersions(new QueryPlan.StageInput(true, 0))).isFalse();
        assertThat(plan.readsVersions(new QueryPlan.StageInput(true, 1))).isTrue();
    }
}
