package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.io.Capacities;
import org.australis.core.time.Timestamps;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When every replica of a stage loses its disk, the record is recomputed from the retained input, or ends with an error. */
class RecordLossTest {
    /** Two stages. The row of second n has the total min(n + 1, 5). */
    private static final String ROLLING_COUNT = """
            WITH counts AS (SELECT window_start AS ts, COUNT(*) AS row_count
              FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end)
            SELECT SUM(row_count) OVER (ORDER BY ts RANGE BETWEEN INTERVAL '4' SECOND PRECEDING AND CURRENT ROW) AS total
            FROM counts""";

    private static final String THROTTLED =
            "SELECT amount FROM TABLE(THROTTLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '7' SECOND))";

    private ScriptedCluster script;
    private int nextSecond;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void recordIsRecomputedFromRetainedInput(int erasedStage) {
        RecordReader liveReader = startQuery("7d", ROLLING_COUNT);
        eraseStageUnderLoad(erasedStage);
        RecordReader newReader = script.subscribe("q", BEGINNING);
        for (RecordReader reader : List.of(liveReader, newReader)) {
            script.waitUntilStable(reader, nextSecond);
            assertThat(reader.formatStableValues()).isEqualTo(listTotals(0));
        }
    }

    @Test
    void survivingRecordContinuesAlthoughItsEarlyInputIsTrimmed() {
        RecordReader liveReader = startQuery("40s", ROLLING_COUNT);
        eraseStageUnderLoad(0);
        for (RecordReader reader : List.of(liveReader, script.subscribe("q", BEGINNING))) {
            script.waitUntilStable(reader, nextSecond);
            assertThat(reader.formatStableValues()).isEqualTo(listTotals(0));
        }
    }

    @Test
    void partOfTheRecordWhoseInputIsTrimmedIsAnError() {
        RecordReader liveReader = startQuery("40s", ROLLING_COUNT);
        eraseStageUnderLoad(1);
        script.waitUntilStable(liveReader, nextSecond);
        assertThat(liveReader.formatStableValues()).isEqualTo(listTotals(0));

        RecordReader wholeReader = script.subscribe("q", BEGINNING);
        script.world.runFor(5 * SECOND);
        long gapEnd = script.cluster.getCatalog().get(QueryEntry.KIND, "q").computeRecordStart();
        assertThat(wholeReader.getFailure()).contains("gap", Timestamps.format(gapEnd));
        RecordReader restReader = script.subscribe("q", gapEnd);
        script.waitUntilStable(restReader, nextSecond);
        assertThat(restReader.formatStableValues()).isEqualTo(listTotals((int) (gapEnd / SECOND)));
    }

    @Test
    void unboundedLookbackOverTrimmedInputIsAnErrorUntilTheQueryIsReplaced() {
        RecordReader liveReader = startQuery("40s", THROTTLED);
        eraseStageUnderLoad(-1);
        assertThat(liveReader.getFailure()).contains("cannot be recomputed", "CREATE OR REPLACE");

        script.cluster.executeSql("CREATE OR REPLACE QUERY q AS " + THROTTLED);
        long boundary = script.cluster.getCatalog().get(QueryEntry.KIND, "q").computeRecordStart();
        assertThat(boundary).isGreaterThanOrEqualTo(liveReader.getFrontier());
        RecordReader restReader = script.subscribe("q", boundary);
        sendSeconds(20);
        script.waitUntilStable(restReader, nextSecond);
        assertThat(restReader.getStableRows()).hasSizeGreaterThanOrEqualTo(2);
    }

    private RecordReader startQuery(String retention, String select) {
        script = new ScriptedCluster(
                1,
                new Topology(3, 4, 1),
                Capacities.DEFAULT.withDiskSizes(512, Capacities.DEFAULT.spoolQuotaBytes()),
                ", retention = '" + retention + "'");
        script.createStream(READINGS, 1);
        return script.createQuery("q", "placement = 'staged', regions = 'r2,r3'", select);
    }

    private void eraseStageUnderLoad(int stage) {
        sendSeconds(120);
        for (String node : script.cluster.listReplicas("q", stage)) {
            SimulatedProcess process = script.world.getProcess(node);
            process.crash();
            process.eraseDisk();
            process.restart();
        }
        sendSeconds(15);
    }

    private void sendSeconds(int count) {
        for (int index = 0; index < count; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(SECOND);
        }
    }

    private List<String> listTotals(int fromSecond) {
        return IntStream.range(fromSecond, nextSecond)
                .mapToObj(second -> "[" + Math.min(second + 1, 5) + "]")
                .toList();
    }
}
