package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.simulation.HistoryScenario.SILENT_READINGS;

import java.util.List;
import org.australis.simulation.workload.Row;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each tentative version of a query that has two scans of one table has the same rows of that table in both. */
class RepeatedTableTest {
    private static final String WINDOWS = " FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '120' SECOND))";
    private static final String ROLLUP = "SELECT stream_id, COUNT(*) AS row_count" + WINDOWS
            + " GROUP BY window_start, window_end, ROLLUP (stream_id)";

    private static final String TWO_WINDOWS = """
            WITH counts AS (
              SELECT window_time AS ts, stream_id, COUNT(*) AS row_count
              FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_time, stream_id)
            SELECT stream_id, SUM(row_count) AS row_count FROM TABLE(TUMBLE(TABLE counts, DESCRIPTOR(ts), INTERVAL '120' SECOND))
            GROUP BY window_start, window_end, stream_id
            UNION ALL SELECT CAST(NULL AS INT), COUNT(*)""" + WINDOWS + " GROUP BY window_start, window_end";

    /** The window ends at second 120. */
    @ParameterizedTest
    @CsvSource({
        "staged, 100, true",
        "staged, 100, false",
        "staged, 119, true",
        "staged, 119, false",
        "scattered, 100, true",
        "scattered, 119, true",
        "scattered, 119, false",
        "fused, 119, true"
    })
    void totalIsTheSumOfTheGroups(String placement, int faultSecond, boolean isRegionCutOff) {
        HistoryScenario scenario =
                new HistoryScenario(1, "regions = 'r1,r3', placement = '" + placement + "'", ROLLUP, 0);
        runUntilFault(scenario, faultSecond, isRegionCutOff);

        scenario.runSeconds(130 - faultSecond);

        verifyVersions(scenario);
    }

    /** The checkpoint has the counts of each second in the stage, and the scan of the long window must read its rows again. */
    @ParameterizedTest
    @CsvSource({"fused, 100, true", "fused, 117, true", "fused, 117, false", "staged, 100, true", "staged, 117, false"})
    void totalIsTheSumOfTheGroupsAfterARestart(String placement, int faultSecond, boolean isRegionCutOff) {
        HistoryScenario scenario =
                new HistoryScenario(1, "regions = 'r3', replicas = 1, placement = '" + placement + "'", TWO_WINDOWS, 0);
        runUntilFault(scenario, faultSecond, isRegionCutOff);
        scenario.script
                .world
                .getProcess(scenario.getQuery().listReplicas(0, 0).getFirst())
                .restart();

        scenario.runSeconds(130 - faultSecond);

        verifyVersions(scenario);
    }

    private static void runUntilFault(HistoryScenario scenario, int faultSecond, boolean isRegionCutOff) {
        scenario.runSeconds(faultSecond - scenario.getSecond());
        if (isRegionCutOff) {
            List<String> members = scenario.script.listNodeNames().stream()
                    .filter(node -> node.startsWith("r2")
                            || scenario.listMembers("readings", "r2").contains(node))
                    .toList();
            scenario.script.world.getNetwork().isolate(members.toArray(String[]::new));
        }
        scenario.silenceSource(SILENT_READINGS);
    }

    private static void verifyVersions(HistoryScenario scenario) {
        List<List<Row>> versions = scenario.reader.getTentativeEvents().stream()
                .flatMap(event -> event.versions().stream())
                .map(version -> Row.listRows(version.rows(), scenario.reader.getSchema()))
                .filter(rows -> !rows.isEmpty())
                .toList();
        assertThat(versions)
                .isNotEmpty()
                .allSatisfy(rows -> assertThat(sumCounts(rows, true))
                        .as("the total of %s", rows)
                        .isEqualTo(sumCounts(rows, false)));
        assertThat(versions.getLast()).anyMatch(row -> row.values().toString().equals("[1, 120]"));
    }

    private static long sumCounts(List<Row> rows, boolean isTotal) {
        return rows.stream()
                .filter(row -> (row.values().getFirst() == null) == isTotal)
                .mapToLong(row -> row.getLong(1))
                .sum();
    }
}
