package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.sql.TestTables.planQuery;

import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.explain.PlanDescriber;
import org.australis.sql.statement.StatementParser;
import org.australis.sql.syntax.SqlText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanShapeTest {
    private static final String NEARBY = "s.ts BETWEEN l.ts - INTERVAL '1' SECOND AND l.ts";
    private static final String CASCADE = """
            WITH counts AS (SELECT window_start AS ts, site, k, COUNT(*) AS n
                            FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                            GROUP BY window_start, site, k),
                 peaks AS (SELECT window_end, k, MAX(n) AS n
                           FROM TABLE(TUMBLE(TABLE counts, DESCRIPTOR(ts), INTERVAL '5' SECOND)) GROUP BY window_end, k)
            SELECT * FROM peaks QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY n) = 1""";

    @Test
    void aggregatesPanesInScan() {
        QueryPlan plan = planQuery("""
                SELECT k, total FROM (
                  SELECT site, k, SUM(x) AS total, MAX(tag) AS unused
                  FROM TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '2' SECOND, INTERVAL '5' SECOND))
                  WHERE x > 1 GROUP BY window_start, window_end, site, k)
                WHERE site = 3 AND total > 2""", Placement.FUSED, 4);
        assertThat(String.join("\n", PlanDescriber.describePlan(plan))).isEqualTo("""
                scan 1: streams where site = 3; lookback: 999999999ns; output keys: site, k
                  WindowAggregate PARTIAL; time: ts; size: 5s; slide: 2s; delay: -1ns; keys: site, k; aggregates: SUM(x)
                    Calc select: ts, site, k, x; where: x > 1.0 AND site = 3
                      Input table a; selection: ts, site, k, x of rows where site = 3 AND x > 1.0
                stage 1: partitions: 4; lookback: 4s
                  Calc select: k, SUM(x); where: SUM(x) > 2.0
                    WindowAggregate FINAL; time: pane_start; size: 5s; slide: 2s; delay: -1ns; keys: site, k; aggregates: SUM(x)
                      Input scan 1
                stage 2: partitions: 1; lookback: 0s
                  Input stage 1""");
    }

    @Test
    void ranksInScan() {
        QueryPlan plan = planQuery("""
                SELECT k FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY x) < 4""");
        assertThat(plan.scans().getFirst().root()).isInstanceOfSatisfying(PlanNode.TopN.class, topN -> {
            assertThat(topN.limit()).isEqualTo(3);
            assertThat(topN.emitRank()).isFalse();
        });
    }

    @Test
    void readsSelfJoinThroughOnePort() {
        QueryPlan plan = planQuery(
                "WITH v AS (SELECT * FROM a WHERE x > 1) SELECT l.tag FROM v l JOIN v s ON l.k = s.k AND " + NEARBY,
                Placement.STAGED,
                3);
        assertThat(plan.scans()).singleElement().satisfies(scan -> {
            assertThat(scan.root().schema().fields()).extracting(Field::name).containsExactly("ts", "k", "tag");
            assertThat(scan.outputKeys()).containsExactly(1);
        });
        assertThat(plan.stages().getFirst().inputs()).hasSize(1);
    }

    @Test
    void readsSelfJoinTwiceOnlyIfPartitionKeysDiffer() {
        String select = "SELECT l.tag FROM a l JOIN a s ON l.k = s.site AND " + NEARBY;
        assertThat(planQuery(select, Placement.FUSED, 1).scans()).hasSize(1);
        assertThat(planQuery(select, Placement.FUSED, 3).scans()).hasSize(2);
    }

    @Test
    void castsJoinKeysToOneType() {
        QueryPlan plan = planQuery("SELECT l.x FROM a l JOIN b s ON l.k = s.k AND " + NEARBY, Placement.FUSED, 3);
        assertThat(plan.scans())
                .hasSize(2)
                .extracting(scan -> scan.root()
                        .schema()
                        .getType(scan.outputKeys().getFirst())
                        .kind())
                .containsOnly(DataType.Kind.BIGINT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FUSED  | 1 | [1]
            FUSED  | 3 | [3, 1]
            STAGED | 1 | [1, 1, 1]
            STAGED | 3 | [3, 3, 1]
            """)
    void dividesOperatorsIntoStages(Placement placement, int parallelism, String partitionCounts) {
        assertThat(planQuery(CASCADE, placement, parallelism).stages().stream()
                        .map(QueryPlan.Stage::partitionCount)
                        .toList())
                .hasToString(partitionCounts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            SELECT x FROM a WHERE site IN (1, 2) AND x > 0 | streams where site IN (1, 2)
            SELECT x FROM a WHERE site = '4' | streams where site = 4
            SELECT x FROM a WHERE (site = 1 AND x > 0) OR beam = 7 | streams where site = 1 OR beam = 7
            SELECT x FROM a WHERE site = 1 OR x > 0 | all streams
            SELECT x FROM a WHERE NOT (site = 1 AND x > 0) | all streams
            SELECT x FROM a WHERE site = k | all streams
            SELECT l.x FROM a l JOIN a s ON l.site = s.site AND l.ts = s.ts WHERE l.site = 2 | streams where site = 2
            SELECT l.x FROM a l JOIN a s ON l.ts = s.ts WHERE l.site = 2 | all streams
            SELECT l.x FROM a l LEFT JOIN a s ON l.ts = s.ts AND s.site = 2 | all streams
            """)
    void prunesStreams(String select, String streams) {
        assertThat(PlanDescriber.describeScan(planQuery(select), 0).getFirst()).startsWith("scan 1: " + streams + ";");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            b.ts BETWEEN a.ts - INTERVAL '0.000250' SECOND AND a.ts | -250000 | 0
            ABS(a.ts - b.ts) < INTERVAL '1' MICROSECOND | -999 | 999
            a.ts > b.ts AND TIMESTAMPADD(MICROSECOND, 3, b.ts) >= a.ts | -3000 | -1
            a.ts + 2 * INTERVAL '5' NANOSECOND = b.ts | 10 | 10
            """)
    void derivesJoinInterval(String condition, long lower, long upper) {
        PlanNode projection = planQuery("SELECT a.k FROM a JOIN b ON " + condition)
                .stages()
                .getFirst()
                .root();
        assertThat(projection.inputs().getFirst()).isInstanceOfSatisfying(PlanNode.IntervalJoin.class, join -> {
            assertThat(List.of(join.lower(), join.upper())).containsExactly(lower, upper);
            assertThat(join.condition()).isNull();
        });
    }

    @Test
    void namesResultColumns() {
        QueryPlan plan =
                planQuery("select A.K, b.k, a.x + 1, b.AMOUNT as Total, 1 AS k0 from A left join B on a.TS = b.ts");
        assertThat(plan.schema().fields()).extracting(Field::name).containsExactly("k", "k1", "EXPR$2", "Total", "k0");
    }

    @Test
    void describesView() {
        MemoryCatalog catalog = MemoryCatalog.fromStatements(
                StatementParser.parseScript(TestTables.DEFINITIONS + "CREATE VIEW v AS SELECT * FROM a"));
        ViewDescription view =
                QueryPlanner.validateView(SqlText.of("SELECT r.k FROM V LEFT JOIN r USING (tag)"), catalog);
        assertThat(view.dependencies()).containsExactly("v", "a", "r");
        assertThat(view.schema()).isEqualTo(Schema.of(new Field("k", DataType.INT.withNullable(true))));
    }
}
