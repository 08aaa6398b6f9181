package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.simulation.workload.Row;
import org.junit.jupiter.api.Test;

/** A query fails at second 3, and is replaced with a later start. */
class SkippedFailureTest extends FailingQueryFixture {
    private static final String SKIPPING_REPLACEMENT =
            REPLACEMENT.replace("q AS", "q WITH (start = '1970-01-01 00:00:05') AS");

    @Test
    void versionThatFailsAgainReleasesItsInput() {
        List<Row> rows = failQuery();

        script.cluster.executeSql(SKIPPING_REPLACEMENT);
        outlastRetention();

        assertThat(TrimLimitEntry.findLimit(script.cluster.getCatalog(), READINGS))
                .isGreaterThan(600 * SECOND);
        assertThat(script.cluster
                        .await(script.cluster.getAdmin().getStatus("q"))
                        .queries()
                        .getFirst()
                        .stableFrontier())
                .isEqualTo(nextSecond * SECOND);
        assertRecordEndsAfter(rows, "stopped before 1970-01-01T00:00:05Z");
        RecordReader reader = script.subscribe("q", 5 * SECOND);
        script.waitUntilStable(reader, nextSecond);
        assertThat(reader.getStableRows()).hasSize(nextSecond - 5);
    }

    @Test
    void resumeFillsTheGapWhileItsInputIsRetained() {
        failQuery();
        script.cluster.executeSql(SKIPPING_REPLACEMENT);
        sendSeconds(20);

        script.listNodeNames().forEach(node -> setHeap(node, 1L << 30));
        sendSeconds(10);
        script.cluster.executeSql("ALTER QUERY q RESUME");
        sendSeconds(10);

        assertThat(readCompleteRecord().size()).isEqualTo(nextSecond - 1 + BURST_ROW_COUNT * BURST_ROW_COUNT);
    }

    @Test
    void boundaryInTheFutureCanBeCancelledAlthoughItsStartIsPast() {
        failQuery();
        script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (start = '1970-01-01 00:00:05') AS"
                + " SELECT MIN(amount) AS first_amount, MAX(amount) AS second_amount"
                + ScriptedCluster.TUMBLING_WINDOWS.replace("SECOND", "MINUTE"));
        sendSeconds(20);

        script.cluster.executeSql(REPLACEMENT);
        sendSeconds(10);

        assertThat(readCompleteRecord()).hasSize(nextSecond - 1 + BURST_ROW_COUNT);
    }

    @Test
    void startInTheFutureCanBeCancelled() {
        failQuery();
        script.cluster.executeSql(SKIPPING_REPLACEMENT.replace("00:00:05", "12:00:00"));
        sendSeconds(20);

        script.cluster.executeSql(REPLACEMENT);
        sendSeconds(10);

        assertThat(readCompleteRecord()).hasSize(nextSecond - 1 + BURST_ROW_COUNT);
    }
}
