package org.australis.lab.skywatch.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.QueryPlan;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.sql.LocalQuery;
import org.australis.sql.QueryPlanner;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks the stages and the result times of the Sky Watch queries. */
class SkyWatchPlanTest {
    private static final int TICK_COUNT = (int) (8 * Timestamps.SECOND / SkyWatchTraffic.TICK_DURATION);
    private static final SkyWatchTraffic TRAFFIC = new SkyWatchTraffic(7, 20_000, 60, 0);

    @ParameterizedTest
    @EnumSource
    void emitsRowsWhenDueWithExpectedStageCount(QueryFamily family) {
        Batch detections = TRAFFIC.generateAllDetections(0, TICK_COUNT);
        List<Long> delays = new ArrayList<>();
        for (SkyWatchQuery query : SkyWatchWorkload.listQueries(
                SkyWatchWorkload.FULL_REGION_COUNT, Pattern.compile(family.formatName()))) {
            List<Statement> statements =
                    StatementParser.parseScript(SkyWatchWorkload.formatSchemaSql(null) + query.sql());
            Statement.CreateQuery statement = (Statement.CreateQuery) statements.getLast();
            QueryPlan plan = QueryPlanner.plan(
                    statement.select(),
                    MemoryCatalog.fromStatements(statements),
                    statement.options().plannerOptions());
            assertThat(plan.stages())
                    .as("stages of %s", query.name())
                    .hasSize(family == QueryFamily.TRANSIENT_ALERT ? 8 : 1);

            Batch rows = runPlan(plan, detections);
            int dueColumn = plan.schema().indexOf(QueryFamily.DUE_COLUMN);
            for (int row = 0; row < rows.rowCount(); row++) {
                delays.add(rows.times()[row] - rows.getLongs(dueColumn)[row]);
            }
        }
        // A window is complete after its last nanosecond, and a join or a session after its due time itself.
        long expectedDelay = switch (family) {
            case SITE_CLUSTER, BEAM_HEALTH, SKY_HOTSPOT, BRIGHTEST, TRANSIENT_ALERT -> -1;
            case PAIR_COINCIDENCE, CONE_COINCIDENCE, RFI_VETO, COUNTERPART, BURST_SESSION -> 0;
        };
        assertThat(new TreeSet<>(delays)).containsExactly(expectedDelay);
    }

    private static Batch runPlan(QueryPlan plan, Batch detections) {
        Map<String, Batch> referenceTables = Map.of(SkyWatchWorkload.KNOWN_SOURCES_TABLE, TRAFFIC.getKnownSources());
        LocalQuery query =
                new LocalQuery(plan, new PipelineOptions(Timestamps.BEGINNING, referenceTables, Long.MAX_VALUE));
        query.accept(SkyWatchWorkload.DETECTIONS_TABLE, detections);
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            query.accept(SkyWatchWorkload.NOTICES_TABLE, TRAFFIC.generateNotices(tick));
        }
        return query.advance(Timestamps.END);
    }
}
