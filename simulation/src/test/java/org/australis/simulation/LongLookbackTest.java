package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.simulation.HistoryScenario.MARKERS;
import static org.australis.simulation.HistoryScenario.SILENT_READINGS;
import static org.australis.simulation.HistoryScenario.VERSIONS;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.australis.dataflow.step.WorkMeter;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.workload.Row;
import org.australis.testkit.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Fresh rows have the reachable input of a long lookback beside lagging sources, silent sources and lost replicas. The random simulation
 * requires no row whose lookback contains input of a lagging source, and has no long window in a later stage.
 */
class LongLookbackTest {
    private static final String TEMPORAL_JOIN =
            "SELECT c.amount FROM readings r LEFT JOIN catalogue FOR SYSTEM_TIME AS OF r.ts AS c ON c.stream_id = r.stream_id + 3 WHERE r.stream_id + r.amount * 0 = 1";
    private static final String LAG =
            "SELECT amount - LAG(amount, 40) OVER (PARTITION BY stream_id ORDER BY ts) AS age FROM (SELECT * FROM readings UNION ALL SELECT * FROM markers)";
    private static final String ONE_CHAIN = "placement = 'staged', parallelism = 2, replicas = 1";
    private static final String COUNT =
            "SELECT COUNT(*) AS row_count FROM TABLE(TUMBLE(TABLE %s, DESCRIPTOR(ts), INTERVAL '%d' SECOND)) GROUP BY window_start, window_end";
    private static final String SHORT_AND_LONG_WINDOW = COUNT.formatted(ScriptedCluster.READINGS, 1) + " UNION ALL "
            + COUNT.formatted(ScriptedCluster.MARKERS, 3600);

    /** The number of markers and readings in the last 100 s, by an optional partition, after a stage that counts each second. */
    private static final String LONG_FRAME = """
            WITH input AS (SELECT ts, stream_id FROM readings UNION ALL SELECT ts, stream_id FROM markers),
            counts AS (
              SELECT window_time AS ts, stream_id, COUNT(*) AS row_count
              FROM TABLE(TUMBLE(TABLE input, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_time, stream_id)
            SELECT stream_id, SUM(row_count) OVER (%s ORDER BY ts RANGE INTERVAL '99' SECOND PRECEDING) AS total
            FROM counts""";

    /** Reading the window takes about 30 s, by when its end is no longer live input. A lag of 0 stands for silence. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 30})
    void laterStageHasALargeOpenWindow(int lagSeconds) {
        HistoryScenario scenario = new HistoryScenario(1, "placement = 'staged'", SHORT_AND_LONG_WINDOW, 3450);
        scenario.runSeconds(35);
        scenario.setStepNanos(40 * MILLISECOND);
        scenario.setLag(SILENT_READINGS, lagSeconds == 0 ? 1000 : lagSeconds);

        scenario.runSeconds(102);

        assertThat(scenario.reader.getTentativeRows().stream()
                        .map(row -> row.getLong(0))
                        .filter(count -> count > 2))
                .containsExactly(3600L);
    }

    /** Either fault can come first. A silence at second 1000 never begins. */
    @ParameterizedTest
    @CsvSource({
        "1, 5, 1000",
        "2, 5, 1000",
        "1, 20, 1000",
        "2, 20, 1000",
        "1, 5, 0",
        "2, 5, 0",
        "1, 5, 20",
        "2, 5, 20",
        "1, 5, 50",
        "2, 5, 50",
        "1, 20, 50",
        "2, 20, 50"
    })
    void versionsOfFreshRowsFollowALaggingSource(int parallelism, int lagSeconds, int silenceSecond) {
        HistoryScenario scenario = new HistoryScenario(1, "parallelism = " + parallelism, TEMPORAL_JOIN, 0);
        for (int second = 0; second < 140; second++) {
            if (second == silenceSecond) {
                scenario.silenceSource(SILENT_READINGS);
            }
            scenario.setLag(VERSIONS, second < 20 ? 0 : lagSeconds);
            scenario.runSeconds(1);
            if (second >= 25) {
                assertFreshVersion(scenario, 3 * lagSeconds + 10);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"placement = 'fused'", "parallelism = 2", "placement = 'scattered', parallelism = 3"})
    void freshRowsHaveVersionsWhileTheirLagGrows(String options) {
        HistoryScenario scenario = new HistoryScenario(1, options, TEMPORAL_JOIN, 0);
        scenario.growLag(VERSIONS, 6);
        for (int second = 0; second < 25; second++) {
            scenario.runSeconds(1);
            assertFreshVersion(scenario, 28);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void restartedHeadReadsTheHistoryOfStreamsWhoseSessionsOpenLater(int parallelism) {
        HistoryScenario scenario =
                new HistoryScenario(1, "replicas = 1, parallelism = " + parallelism, TEMPORAL_JOIN, 0);
        scenario.silenceSource(SILENT_READINGS);
        scenario.runSeconds(40);
        String head = scenario.getQuery().listReplicas(0, 0).getFirst();
        List<String> members = scenario.listMembers("catalogue");
        SimulatedNetwork.Split split = scenario.script.world.getNetwork().isolate(members.toArray(String[]::new));
        scenario.script.world.getProcess(head).restart();
        scenario.runSeconds(4);
        scenario.script.world.getNetwork().heal(split);

        scenario.runSeconds(20);

        assertThat(listAbsentSites(scenario)).containsExactly(String.valueOf(SILENT_READINGS));
    }

    @ParameterizedTest
    @CsvSource({"fused, false", "staged, false", "fused, true", "staged, true"})
    void longFrameFollowsALaggingSource(String placement, boolean hasSilentSource) {
        HistoryScenario scenario =
                new HistoryScenario(1, "placement = '" + placement + "'", LONG_FRAME.formatted(""), 100);
        scenario.setLag(MARKERS, 5);
        scenario.runSeconds(10);
        if (hasSilentSource) {
            scenario.silenceSource(SILENT_READINGS);
        }
        scenario.runSeconds(60);

        // The silent source has sent 44 of the 100 seconds, and the lagging one at least 80.
        int minTotal = 100 + (hasSilentSource ? 44 : 100) + 80;
        assertThat(scenario.listDueRows()).isNotEmpty().allMatch(row -> row.getLong(1) >= minTotal);
    }

    /** The markers are silent for 35 s, and a source of readings begins to lag meanwhile. */
    @ParameterizedTest
    @ValueSource(strings = {"placement = 'fused'", "placement = 'staged'", "placement = 'scattered', parallelism = 2"})
    void freshRowsGetTheBacklogOfOneSourceWhileAnotherLags(String options) {
        HistoryScenario scenario = new HistoryScenario(1, options, LONG_FRAME.formatted(""), 100);
        scenario.silenceSource(MARKERS);
        scenario.runSeconds(10);
        scenario.setLag(SILENT_READINGS, 5);
        scenario.runSeconds(25);
        scenario.setLag(MARKERS, 0);

        scenario.runSeconds(20);

        for (int second = 0; second < 30; second++) {
            scenario.runSeconds(1);
            assertThat(scenario.listDueRows()).isNotEmpty().allMatch(row -> row.getLong(1) >= 100 + 100 + 70);
        }
    }

    /** Each restart comes after the previous replica has had the time to read the history again. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void rollingRestartKeepsTheVersions(boolean hasSilentSource, boolean hasLag) {
        HistoryScenario scenario = new HistoryScenario(1, "placement = 'scattered', parallelism = 2", TEMPORAL_JOIN, 0);
        scenario.setLag(VERSIONS, hasLag ? 5 : 0);
        if (hasSilentSource) {
            scenario.silenceSource(SILENT_READINGS);
        }
        scenario.runSeconds(25);
        for (String node : scenario.script.listNodeNames()) {
            scenario.script.world.getProcess(node).restart();
            for (int second = 0; second < 10; second++) {
                scenario.runSeconds(1);
                assertFreshVersion(scenario, 30);
            }
        }
    }

    @Test
    void otherPartitionsGetTheirHistoryWhileAFragmentIsUnreachable() {
        HistoryScenario scenario = new HistoryScenario(
                1, "placement = 'scattered', parallelism = 2", LONG_FRAME.formatted("PARTITION BY stream_id"), 100);
        scenario.getQuery()
                .listReplicas(0, 0)
                .forEach(node -> scenario.script.world.getProcess(node).kill());

        scenario.runSeconds(15);

        assertThat(scenario.listDueRows()).isNotEmpty().allMatch(row -> row.getLong(1) == 100);
        assertThat(listAbsentSites(scenario)).isEmpty();
    }

    @Test
    void otherPartitionsGetAnUnboundedHistoryWhileAFragmentIsUnreachable() {
        HistoryScenario scenario =
                new HistoryScenario(1, "placement = 'scattered', parallelism = 2", TEMPORAL_JOIN, 100);
        scenario.getQuery()
                .listReplicas(0, 1)
                .forEach(node -> scenario.script.world.getProcess(node).kill());

        scenario.runSeconds(15);

        assertThat(listAbsentSites(scenario)).isEmpty();
    }

    /** A query omits the windows that begin before its start, so its start needs none of their input. */
    @Test
    void otherPartitionsGetTheOpenWindowsOfATemporalJoinWhileAFragmentIsUnreachable() {
        HistoryScenario scenario = new HistoryScenario(1, "placement = 'scattered', parallelism = 2", """
                WITH input AS (SELECT ts, stream_id FROM readings UNION ALL SELECT ts, stream_id FROM markers),
                joined AS (
                  SELECT r.ts, r.stream_id FROM input r
                  LEFT JOIN catalogue FOR SYSTEM_TIME AS OF r.ts AS c ON c.stream_id = r.stream_id + 3 WHERE COALESCE(c.amount, 0) >= 0)
                SELECT stream_id, COUNT(*) AS row_count FROM TABLE(HOP(TABLE joined, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND))
                GROUP BY window_start, window_end, stream_id""", 100);
        scenario.getQuery()
                .listReplicas(0, 0)
                .forEach(node -> scenario.script.world.getProcess(node).kill());

        scenario.runSeconds(15);

        assertThat(scenario.listDueRows()).isNotEmpty().allMatch(row -> row.getLong(1) == 60);
    }

    /** The early readings are trimmed, and affect no row. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void otherPartitionsGetAllVersionsWhileAFragmentIsUnreachable(int partition) {
        HistoryScenario scenario = new HistoryScenario(
                1, "placement = 'scattered', parallelism = 2", TEMPORAL_JOIN, 0, ", retention = '20s'");
        scenario.runSeconds(100);
        scenario.getQuery()
                .listReplicas(0, partition)
                .forEach(node -> scenario.script.world.getProcess(node).kill());

        scenario.runSeconds(15);

        assertThat(scenario.reader.getLastLabel())
                .anyMatch(input -> !input.fragment().isEmpty());
        assertThat(listAbsentSites(scenario)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", retention = '60s'"})
    void otherPartitionsGetTheRetainedRowsOfALagWhileAFragmentIsUnreachable(String tableOptions) {
        HistoryScenario scenario =
                new HistoryScenario(1, "placement = 'scattered', parallelism = 2", LAG, 0, tableOptions);
        scenario.runSeconds(150);
        scenario.getQuery()
                .listReplicas(0, 0)
                .forEach(node -> scenario.script.world.getProcess(node).kill());

        scenario.runSeconds(15);

        assertThat(scenario.listDueRows())
                .isNotEmpty()
                .allSatisfy(row -> assertThat(row.values().getFirst()).isEqualTo(40.0));
        assertThat(listAbsentSites(scenario).isEmpty()).isEqualTo(tableOptions.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 600})
    void headStartsATreeAfterASlowdownDuringWhichASourceBeginsToLag(int stepMillis) {
        HistoryScenario scenario =
                new HistoryScenario(1, ONE_CHAIN, COUNT.formatted(ScriptedCluster.READINGS, 1) + ", stream_id", 0);
        scenario.setStepNanos(stepMillis * MILLISECOND);
        scenario.runSeconds(10);
        scenario.growLag(SILENT_READINGS, 8);
        scenario.setStepNanos(0);

        scenario.runSeconds(10);

        assertFreshRows(scenario);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 600})
    void headStartsATreeAfterASlowdownWhileASourceSendsAtHalfSpeed(int stepMillis) {
        HistoryScenario scenario =
                new HistoryScenario(1, ONE_CHAIN, COUNT.formatted(ScriptedCluster.READINGS, 1) + ", stream_id", 0);
        scenario.setStepNanos(stepMillis * MILLISECOND);
        scenario.runSeconds(10);
        scenario.growLag(SILENT_READINGS, 8);
        scenario.setStepNanos(0);

        scenario.growLag(SILENT_READINGS, 15);

        assertFreshRows(scenario);
    }

    @Test
    void replicasComputeTheirOwnOutputWhileASourceLags() {
        HistoryScenario scenario =
                new HistoryScenario(1, "placement = 'fused'", COUNT.formatted(ScriptedCluster.READINGS, 1), 0);
        scenario.setLag(SILENT_READINGS, 20);
        scenario.runSeconds(35);
        Map<String, Integer> rowCountsByNode = new TreeMap<>();
        for (String node : scenario.script.listNodeNames()) {
            scenario.script.cluster.getNode(node).setStepListener(step -> {
                if (step.purpose() == WorkMeter.Purpose.STABLE || step.purpose() == WorkMeter.Purpose.RECOMPUTATION) {
                    rowCountsByNode.merge(node, step.rowCount(), Integer::sum);
                }
            });
        }

        scenario.runSeconds(20);

        assertThat(rowCountsByNode.keySet())
                .hasSameElementsAs(scenario.getQuery().listReplicas(0, 0));
        assertThat(rowCountsByNode.values()).containsOnly(2 * 20);
    }

    private static List<String> listAbsentSites(HistoryScenario scenario) {
        return scenario.reader.getLastLabel().stream()
                .filter(input -> input.cause() == MissingInput.Cause.ABSENT)
                .flatMap(input -> input.sites().stream())
                .toList();
    }

    private static void assertFreshRows(HistoryScenario scenario) {
        assertThat(scenario.listDueRows())
                .as("the rows in second %d", scenario.getSecond())
                .isNotEmpty();
    }

    private static void assertFreshVersion(HistoryScenario scenario, int maxAgeSeconds) {
        assertFreshRows(scenario);
        for (Row row : scenario.listDueRows()) {
            assertThat(Objects.requireNonNullElse((Double) row.values().getFirst(), -1000.0))
                    .as("the version of %s in second %d", scenario.listDueRows(), scenario.getSecond())
                    .isGreaterThan((double) scenario.getSecond() - maxAgeSeconds);
        }
    }
}
