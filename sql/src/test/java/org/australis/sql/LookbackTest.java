package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.statement.PlannerOptions;
import org.junit.jupiter.api.Test;

/**
 * Stable output depends on the planned lookback of each scan and stage, and on the division of steps into chunks. The
 * properties {@code australis.sql.queryCount} and {@code australis.sql.firstSeed} configure a longer run.
 */
class LookbackTest {
    private static final int QUERY_COUNT = Integer.getInteger("australis.sql.queryCount", 80);
    private static final int FIRST_SEED = Integer.getInteger("australis.sql.firstSeed", 0);
    private static final int MUTATION_QUERY_COUNT = 20;
    private static final int CLUSTER_SEED_COUNT = 6;

    /** Neither the grammar nor the scripts have CLUSTER, for which DuckDB has no equivalent. */
    private static final String CLUSTER_SELECT = """
            SELECT * FROM TABLE(CLUSTER(TABLE a PARTITION BY k, DESCRIPTOR(ts), INTERVAL '300' MILLISECOND,
                                        DESCRIPTOR(x), 3, INTERVAL '1' SECOND))
            """;

    /** The grammar has no form that needs an option. */
    private static final Map<String, PlannerOptions> RUNNING_SELECTS = Map.of(
            "SELECT k, COUNT(DISTINCT tag), SUM(x) FROM a GROUP BY k",
                    new PlannerOptions(Placement.FUSED, 1, Timestamps.SECOND, Timestamps.SECOND),
            "SELECT k, x, ROW_NUMBER() OVER (PARTITION BY k ORDER BY x) AS n FROM a QUALIFY n < 4",
                    new PlannerOptions(Placement.FUSED, 1, null, 0L),
            "SELECT a.ts, SUM(c.x) OVER (PARTITION BY a.k ORDER BY a.ts) FROM a JOIN c ON a.k = c.k",
                    new PlannerOptions(Placement.FUSED, 1, Timestamps.SECOND, null));

    private final QueryGrammar grammar = new QueryGrammar();
    private final Set<Class<?>> operatorClasses = new HashSet<>();
    private final List<String> failures = new ArrayList<>();
    private int skippedCount;
    private long nonEmptyCutCount;
    private long dividedStepCount;
    private long diskRunCount;

    LookbackTest() throws IOException {}

    @Test
    void warmUpsAndChunksGiveTheRowsOfAFullRun() throws IOException {
        QueryResultTest.listQueries()
                .forEach(query -> verifyQuery(
                        query.getPayload(), FIRST_SEED + query.getName().hashCode(), LongUnaryOperator.identity()));
        for (int seed = FIRST_SEED; seed < FIRST_SEED + QUERY_COUNT; seed++) {
            verifyQuery(grammar.generateQuery(seed).select(), seed, LongUnaryOperator.identity());
        }
        for (int seed = FIRST_SEED; seed < FIRST_SEED + CLUSTER_SEED_COUNT; seed++) {
            verifyQuery(CLUSTER_SELECT, seed, LongUnaryOperator.identity());
            for (String select : RUNNING_SELECTS.keySet()) {
                verifyQuery(select, seed, LongUnaryOperator.identity());
            }
        }
        System.out.printf(
                "%d random queries and the listed ones: %d failed, %d skipped, %d cuts with rows, %d divided steps, %d runs with files%n",
                QUERY_COUNT, failures.size(), skippedCount, nonEmptyCutCount, dividedStepCount, diskRunCount);
        assertThat(failures).isEmpty();
        assertThat(skippedCount).isLessThanOrEqualTo(1 + QUERY_COUNT / 100);
        assertThat(nonEmptyCutCount).isGreaterThan(10L * QUERY_COUNT);
        assertThat(dividedStepCount).isGreaterThan(QUERY_COUNT);
        assertThat(diskRunCount).isGreaterThan(QUERY_COUNT / 4);
        assertThat(operatorClasses).containsExactlyInAnyOrder(PlanNode.class.getPermittedSubclasses());
    }

    @Test
    void lookbackThatIsOneNanosecondTooShortIsDetected() {
        for (int seed = 0; seed < MUTATION_QUERY_COUNT && failures.isEmpty(); seed++) {
            verifyQuery(grammar.generateQuery(seed).select(), seed, lookback -> Math.max(0, lookback - 1));
        }
        assertThat(failures).singleElement().asString().contains("after a warm-up to");
    }

    /** Each seed selects one placement, parallelism and query start, so that a run covers more queries. */
    private void verifyQuery(String select, int seed, LongUnaryOperator lookbackMapper) {
        SplittableRandom random = new SplittableRandom(~seed);
        TestTables.Shape shape = TestTables.Shape.selectShape(seed & Integer.MAX_VALUE);
        Map<String, Batch> rowsByTable = TestTables.generateRows(seed, shape);
        Placement placement = Placement.values()[random.nextInt(Placement.values().length)];
        int parallelism = random.nextInt(1, 4);
        long queryStart = random.nextBoolean() ? Timestamps.BEGINNING : shape.drawTime(random, 1);
        try {
            PlannerOptions base = RUNNING_SELECTS.getOrDefault(select, PlannerOptions.DEFAULT);
            QueryPlan plan = TestTables.planQuery(
                    select, new PlannerOptions(placement, parallelism, base.stateTtl(), base.emitInterval()));
            RestartVerifier verifier =
                    new RestartVerifier(plan, rowsByTable, shape, queryStart, random, lookbackMapper);
            verifier.verifyPlan();
            nonEmptyCutCount += verifier.getNonEmptyCutCount();
            dividedStepCount += verifier.getDividedStepCount();
            diskRunCount += verifier.getDiskRunCount();
            plan.scans().forEach(scan -> recordOperators(scan.root()));
            plan.stages().forEach(stage -> recordOperators(stage.root()));
        } catch (AssertionError | RuntimeException failure) {
            if (RandomQueryTest.isExpectedRefusal(failure) || RestartVerifier.isOverQuota(failure)) {
                skippedCount++;
            } else {
                failures.add("%nSeed %d, %s, parallelism %d:%n%s%n%s%n"
                        .formatted(seed, placement, parallelism, select, failure));
            }
        }
    }

    private void recordOperators(PlanNode node) {
        operatorClasses.add(node.getClass());
        node.inputs().forEach(this::recordOperators);
    }
}
