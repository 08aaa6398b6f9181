package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;
import static org.australis.simulation.ScriptedCluster.TUMBLING_WINDOWS;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.simulation.ScriptedCluster.Reading;
import org.junit.jupiter.api.Test;

/** What a node holds outside the lanes of its fragments fits its heap too. */
class NodeMemoryTest {
    /** The old generation of a node's heap. */
    private static final long MAX_HELD_BYTES = QuotaFixture.HEAP_BYTES * 9 / 16;

    private final QuotaFixture fixture = new QuotaFixture();
    private final ScriptedCluster script = fixture.script;

    @Test
    void replaysOfLargeWindowsTakeTurns() {
        for (int second = 0; second < 10; second++) {
            fixture.sendRows(second, second + 1, 20_000);
        }
        script.commitSegment(2, 0, 10);
        fixture.sendLiveRows(10, 40, 1, false);

        script.cluster.executeSql(IntStream.range(0, 16)
                .mapToObj(index -> "CREATE QUERY q" + index + " WITH (start = 'earliest', regions = 'r2,r3') AS"
                        + " SELECT COUNT(DISTINCT CASE WHEN amount < 3500 THEN LPAD(CAST(amount AS VARCHAR), 1000, 'x') END) AS text_count"
                        + TUMBLING_WINDOWS)
                .collect(Collectors.joining(";")));
        List<RecordReader> readers = IntStream.range(0, 16)
                .mapToObj(index -> script.subscribe("q" + index, BEGINNING))
                .toList();

        for (int sample = 0; sample < 100; sample++) {
            script.world.runFor(10 * MILLISECOND);

            assertThat(fixture.estimateMaxHeapBytes(
                            script.cluster.listMembers(READINGS, "r1").subList(0, 2)))
                    .isLessThan(MAX_HELD_BYTES);
        }
        for (RecordReader reader : readers) {
            script.waitUntilStable(reader, 10);
            assertThat(reader.formatStableValues()).startsWith("[3500]");
        }
    }

    @Test
    void stagesThatReleaseLargeInputWhileWaitingLoseNoRow() {
        List<RecordReader> readers = IntStream.range(0, 4)
                .mapToObj(index -> script.createQuery(
                        "q" + index,
                        "regions = 'r2,r3'",
                        "SELECT amount, CHAR_LENGTH(MAX(LPAD(CAST(amount AS VARCHAR), 5000, 'x'))) AS text_length"
                                + TUMBLING_WINDOWS + ", amount"))
                .toList();

        fixture.sendLiveRows(0, 10, 100, false);
        fixture.sendLiveRows(10, 12, 1, false);

        for (RecordReader reader : readers) {
            script.waitUntilStable(reader, 11);
            assertThat(reader.formatStableValues()).hasSize(1000).allMatch(row -> row.endsWith(" 5000]"));
        }
    }

    @Test
    void failedScansReleaseTheirState() {
        List<RecordReader> readers = IntStream.range(0, 2)
                .mapToObj(index -> script.createQuery(
                        "q" + index,
                        "regions = 'r2,r3'",
                        "SELECT COUNT(DISTINCT LPAD(CAST(amount AS VARCHAR), 20000, 'x')) AS text_count"
                                + TUMBLING_WINDOWS))
                .toList();

        fixture.sendLiveRows(0, 2, 1, false);
        fixture.sendRows(2, 3, 600);
        script.commitSegment(2, 2, 3);

        for (int sample = 0; sample < 10; sample++) {
            script.world.runFor(10 * MILLISECOND);

            assertThat(fixture.estimateMaxHeapBytes()).isLessThan(QuotaFixture.HEAP_BYTES / 8);
        }
        fixture.sendLiveRows(3, 6, 1, false);
        assertThat(readers).allSatisfy(reader -> assertThat(reader.getFailure()).contains("memory quota"));
    }

    @Test
    void idleTablesReleaseTheirCaches() {
        for (int stream = 3; stream < 6; stream++) {
            script.cluster.executeSql("CREATE TABLE t" + stream + " (ts TIMESTAMP(6), stream_id INT, amount DOUBLE);"
                    + "CREATE STREAM '" + stream + "' INTO t" + stream + " WITH (region = 'r1')");
            script.startSource("t" + stream, stream);
            script.commitSegment(
                    stream,
                    0,
                    1,
                    Collections.nCopies(200_000, new Reading(0, 0)).toArray(Reading[]::new));
            script.world.runFor(4 * SECOND);
        }

        // The rows of one segment take 4 MB.
        assertThat(fixture.estimateMaxHeapBytes()).isLessThan(4_000_000);
    }

    @Test
    void queriesOfOneReferenceTableFitTheHeapTogether() {
        script.cluster.executeSql("CREATE REFERENCE TABLE amounts (amount DOUBLE NOT NULL)");
        double[] amounts = IntStream.range(0, 200_000).asDoubleStream().toArray();
        script.cluster.await(script.cluster
                .getAdmin()
                .loadReferenceTable("amounts", new Batch(amounts.length, new long[amounts.length], new Column[] {
                    new Column.Doubles(amounts, null)
                })));
        for (int index = 0; index < 24; index++) {
            script.createQuery(
                    "q" + index,
                    "regions = 'r2,r3'",
                    "SELECT r.ts FROM readings r JOIN amounts a ON r.amount = a.amount");
        }

        fixture.sendLiveRows(0, 2, 1, false);

        assertThat(fixture.estimateMaxHeapBytes()).isLessThan(MAX_HELD_BYTES);
    }
}
