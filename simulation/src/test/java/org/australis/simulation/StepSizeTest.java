package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.TUMBLING_WINDOWS;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query that runs on live input also runs on the long steps of a correction or a replay. */
class StepSizeTest {
    private final QuotaFixture fixture = new QuotaFixture();
    private final ScriptedCluster script = fixture.script;

    @Test
    void textOfABacklogMayExceedAnyBatch() {
        RecordReader reader = runCorrection(
                "SELECT CHAR_LENGTH(MAX(LPAD(CAST(amount AS VARCHAR), 100000, 'x'))) AS text_length" + TUMBLING_WINDOWS,
                100);

        assertThat(reader.formatStableValues()).containsExactly("[100000]", "[100000]");
    }

    @Test
    void textOutputOfABacklogMayExceedTheQuota() {
        RecordReader reader =
                runCorrection("SELECT LPAD(CAST(amount AS VARCHAR), 10000, 'x') AS label FROM readings", 50);

        assertThat(Set.copyOf(reader.getStableRows()).size()).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ROWS 99 PRECEDING", "RANGE INTERVAL '3' SECOND PRECEDING"})
    void arraysOfABacklogMayExceedTheLimitOfOneArray(String frame) {
        RecordReader reader = runCorrection(
                "SELECT labels FROM (SELECT amount, ARRAY_AGG(LPAD(CAST(amount AS VARCHAR), 1000, 'x')) OVER (ORDER BY ts "
                        + frame + ") AS labels FROM readings) WHERE amount = 499",
                25);

        assertThat(reader.formatStableValues())
                .singleElement()
                .satisfies(row -> assertThat(row.split(",").length).isEqualTo(100));
    }

    @Test
    void tablesOfTheTimestampsOfABacklogMayExceedTheQuota() {
        fixture.sendRows(0, 30_000, 1);
        script.commitSegment(2, 0, 30_000);

        RecordReader reader = script.createQuery(
                "q",
                "start = 'earliest'",
                "SELECT ts, amount FROM readings QUALIFY ROW_NUMBER() OVER (PARTITION BY ts ORDER BY amount) = 1");
        script.waitUntilStable(reader, 30_000);

        assertThat(reader.getStableRows().size()).isEqualTo(30_000);
    }

    @Test
    void windowCopiesOfABacklogMayExceedTheQuota() {
        fixture.sendRows(0, 600, 5);
        script.commitSegment(2, 0, 600);

        RecordReader reader = script.createQuery("q", "start = 'earliest'", """
                SELECT window_end, amount FROM (
                    SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, amount ORDER BY ts) AS row_rank
                    FROM TABLE(HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND)))
                WHERE row_rank <= 1 AND ts < TIMESTAMP '1970-01-01 00:00:01'""");
        script.waitUntilStable(reader, 600);

        assertThat(reader.getStableRows().size()).isEqualTo(300);
    }

    @Test
    void scanThatFailsInItsBacklogFailsItsQuery() {
        fixture.sendRows(0, 10, 1000);
        script.commitSegment(2, 0, 10);
        fixture.sendLiveRows(10, 40, 1, false);

        RecordReader reader = script.createQuery(
                "q",
                "start = 'earliest'",
                "SELECT COUNT(DISTINCT LPAD(CAST(amount AS VARCHAR), 1000, 'x')) AS text_count" + TUMBLING_WINDOWS);
        fixture.sendLiveRows(40, 55, 1, false);

        assertThat(script.showQueries().getFirst()).contains("failed");
        assertThat(reader.getFailure()).contains("memory quota");
    }

    /** Sends 20 s of one stream, whose other stream is late. */
    private RecordReader runCorrection(String select, int rowsPerSecond) {
        RecordReader reader = script.createQuery("q", "start = 'earliest'", select);
        fixture.sendRows(0, 20, rowsPerSecond);
        script.world.runFor(20 * SECOND);
        script.commitSegment(2, 0, 20);
        script.waitUntilStable(reader, 20);
        return reader;
    }
}
