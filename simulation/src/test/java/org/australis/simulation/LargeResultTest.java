package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.HOPPING_WINDOWS;
import static org.australis.simulation.ScriptedCluster.TUMBLING_WINDOWS;

import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.simulation.ScriptedCluster.Reading;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A result within its memory quota is stored, sent and read, whatever its number of bytes, values and columns. */
@Execution(ExecutionMode.SAME_THREAD)
class LargeResultTest {
    private static final int SEGMENT_ROW_COUNT = 10_000;

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);

    @Test
    void scanOutputOfOneWindowMayExceedTheMessageLimit() {
        RecordReader reader = createQuery(
                "SELECT COUNT(DISTINCT LPAD(CAST(amount AS VARCHAR), 1000, 'x')) AS text_count" + TUMBLING_WINDOWS);

        sendWindow(7, SEGMENT_ROW_COUNT);
        script.waitUntilStable(reader, 10);

        assertThat(reader.formatStableValues()).containsExactly("[70000]");
    }

    @Test
    void recordOfOneWindowMayExceedTheMessageLimit() {
        RecordReader liveReader =
                createQuery("SELECT amount, LPAD(CAST(amount + COUNT(*) AS VARCHAR), 1000, 'x') AS label"
                        + TUMBLING_WINDOWS + ", amount");
        sendWindow(7, SEGMENT_ROW_COUNT);
        script.waitUntilStable(liveReader, 10);
        script.world.runFor(15 * SECOND);

        script.restartNodes();
        RecordReader laterReader = script.subscribe("q", BEGINNING);
        script.waitUntilStable(laterReader, 10);

        assertThat(liveReader.getStableRows().size()).isEqualTo(70_000);
        assertThat(laterReader.getStableRows().equals(liveReader.getStableRows()))
                .isTrue();
    }

    @Test
    void paneMayExceedTheValueLimitOfABatch() {
        RecordReader reader = createQuery("SELECT amount, " + listCalls("STDDEV_POP(amount + %1$d) AS c%1$d", 12)
                + TUMBLING_WINDOWS + ", amount HAVING MAX(amount) < 3");

        sendWindow(8, SEGMENT_ROW_COUNT);
        script.waitUntilStable(reader, 10);

        assertThat(reader.getStableRows())
                .extracting(row -> row.values().getFirst())
                .containsExactly(0.0, 1.0, 2.0);
    }

    @Test
    void resultMayHaveMoreColumnsThanATable() {
        RecordReader reader = createQuery("SELECT " + listCalls("amount + %1$d AS c%1$d", 1202) + " FROM readings");

        sendWindow(1, 1);
        script.waitUntilStable(reader, 10);

        assertThat(reader.formatStableValues())
                .containsExactly(IntStream.range(0, 1202)
                        .asDoubleStream()
                        .boxed()
                        .toList()
                        .toString());
    }

    @Test
    void partialAggregateMayHaveMoreColumnsThanATableAlsoInACheckpoint() {
        RecordReader reader =
                createQuery("SELECT " + listCalls("STDDEV_POP(amount + %1$d) AS c%1$d", 128) + HOPPING_WINDOWS);
        script.commitSegment(1, 0, 5, new Reading(1, 0), new Reading(2, 4));
        script.world.runFor(15 * SECOND);

        script.restartNodes();
        script.commitSegment(1, 5, 10);
        script.waitUntilStable(reader, 10);

        assertThat(reader.formatStableValues())
                .isEqualTo(Collections.nCopies(2, Collections.nCopies(128, 2.0).toString()));
    }

    private RecordReader createQuery(String select) {
        return script.createQuery("q", "start = 'earliest'", select);
    }

    /** Sends distinct amounts, and ends the first window. */
    private void sendWindow(int secondCount, int rowsPerSecond) {
        for (int second = 0; second < secondCount; second++) {
            script.commitSegment(
                    1,
                    second,
                    second + 1L,
                    IntStream.range(second * rowsPerSecond, (second + 1) * rowsPerSecond)
                            .mapToObj(row -> new Reading(row / rowsPerSecond, row))
                            .toArray(Reading[]::new));
            script.world.runFor(SECOND);
        }
        script.commitSegment(1, secondCount, 10);
    }

    private static String listCalls(String template, int callCount) {
        return IntStream.range(0, callCount).mapToObj(template::formatted).collect(Collectors.joining(", "));
    }
}
