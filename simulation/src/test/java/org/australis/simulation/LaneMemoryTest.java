package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.simulation.ScriptedCluster.TUMBLING_WINDOWS;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The copies that lanes make of state within its quota fit the heap. */
class LaneMemoryTest {
    private static final String LAG_OF_TEXT = "SELECT CHAR_LENGTH(LAG(LPAD(CAST(amount AS VARCHAR), 1000, 'x'))"
            + " OVER (PARTITION BY amount ORDER BY ts)) AS previous_length FROM readings";

    private static final String THROTTLE_OF_TEXT = """
            WITH named AS (SELECT ts, LPAD(CAST(amount AS VARCHAR) || CAST(ts AS VARCHAR), 1000, 'x') AS name FROM readings),
            throttled AS (SELECT * FROM TABLE(THROTTLE(TABLE named PARTITION BY name, DESCRIPTOR(ts), INTERVAL '1' HOUR)))
            SELECT COUNT(*) AS row_count FROM TABLE(TUMBLE(TABLE throttled, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end""";

    /** About 7 MB of state. */
    private static final int KEYS_PER_SECOND = 650;

    private final QuotaFixture fixture = new QuotaFixture();
    private final ScriptedCluster script = fixture.script;

    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void lanesOfStatesNearTheirQuotasFitTheHeap(int queryCount) {
        List<RecordReader> readers = IntStream.range(0, queryCount)
                .mapToObj(index -> script.createQuery("q" + index, "regions = 'r2,r3'", LAG_OF_TEXT))
                .toList();
        fixture.sendLiveRows(0, 10, KEYS_PER_SECOND, false);
        List<RecordReader> runningReaders =
                readers.stream().filter(reader -> reader.getFailure().isEmpty()).toList();

        fixture.sendLiveRows(10, 24, 1, true);

        assertThat(fixture.estimateMaxHeapBytes()).isLessThan(QuotaFixture.HEAP_BYTES * 9 / 16);
        assertThat(runningReaders).anyMatch(reader -> !reader.getTentativeRows().isEmpty());
        script.commitSegment(2, 10, 24);
        for (RecordReader reader : runningReaders) {
            script.waitUntilStable(reader, 24);
            assertThat(reader.formatStableValues()).filteredOn("[1000]"::equals).hasSize(14);
        }
    }

    @Test
    void snapshotsOfLaterStagesFitTheHeapWithoutEndingTheirOutput() {
        List<RecordReader> readers = IntStream.range(0, 6)
                .mapToObj(index ->
                        script.createQuery("q" + index, "regions = 'r2,r3', placement = 'staged'", THROTTLE_OF_TEXT))
                .toList();
        fixture.sendLiveRows(0, 10, KEYS_PER_SECOND / 2, false);

        fixture.sendLiveRows(10, 30, 1, true);

        assertThat(fixture.estimateMaxHeapBytes()).isLessThan(QuotaFixture.HEAP_BYTES * 9 / 16);
        assertThat(readers)
                .allSatisfy(reader -> assertThat(reader.getTentativeRows()).hasSizeGreaterThanOrEqualTo(17));
    }

    @Test
    void scansWithinTheirQuotasFitTheHeapTogether() {
        for (int index = 0; index < 16; index++) {
            script.createQuery(
                    "q" + index,
                    "regions = 'r2,r3'",
                    "SELECT amount, MAX(LPAD(CAST(amount AS VARCHAR), 1000, 'x')) AS label" + TUMBLING_WINDOWS
                            + ", amount");
        }
        RecordReader counter =
                script.createQuery("counter", "regions = 'r2,r3'", "SELECT COUNT(*) AS row_count" + TUMBLING_WINDOWS);

        fixture.sendLiveRows(0, 9, KEYS_PER_SECOND, false);

        assertThat(fixture.estimateMaxHeapBytes()).isLessThan(QuotaFixture.HEAP_BYTES * 9 / 16);
        fixture.sendLiveRows(9, 10, 1, false);
        script.waitUntilStable(counter, 10);
        assertThat(counter.formatStableValues()).containsExactly("[" + (9 * KEYS_PER_SECOND + 1) + "]");
    }
}
