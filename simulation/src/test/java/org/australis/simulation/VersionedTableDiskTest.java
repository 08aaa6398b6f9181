package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.simulation.ScriptedCluster.Reading;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The disk space of a versioned table, and of a join that waits for it. */
class VersionedTableDiskTest {
    private static final int CATALOGUE_STREAM = 3;
    private static final int ROWS_PER_SECOND = 2000;

    private final QuotaFixture fixture = new QuotaFixture();
    private final ScriptedCluster script = fixture.script;

    @BeforeEach
    void createCatalogue() {
        script.cluster.executeSql("CREATE TABLE catalogue (ts TIMESTAMP(6), stream_id INT PRIMARY KEY, amount DOUBLE)");
        script.createStream("catalogue", CATALOGUE_STREAM);
    }

    @Test
    @ExpectedToFail(value = "K25", withExceptions = AssertionError.class)
    void versionsThatEndedBeforeTheDefaultRetentionAreTrimmed() {
        for (int second = 0; second < 20; second++) {
            script.commitSegment(
                    CATALOGUE_STREAM,
                    second,
                    second + 1L,
                    Collections.nCopies(ROWS_PER_SECOND, new Reading(second, 0)).toArray(Reading[]::new));
        }
        long peakBytes = countMaxDiskBytes("ingest/");

        for (long second = 20; second < 60 * 86_400; second += 86_400) {
            script.commitSegment(CATALOGUE_STREAM, second, second + 86_400, new Reading(second, 0));
            script.world.runFor(SECOND);
        }

        assertThat(countMaxDiskBytes("ingest/")).isLessThan(peakBytes / 2);
    }

    /** A head has no spool, since it reads the ingest log again. */
    @ParameterizedTest
    @ValueSource(strings = {"fused", "staged"})
    void joinWithASilentTableSpoolsNothing(String placement) {
        script.createQuery(
                "q",
                "max_delay = '3s', placement = '" + placement + "'",
                "SELECT r.ts, COUNT(*) AS row_count FROM (SELECT ts, SIN(amount) AS amount FROM readings) r JOIN catalogue FOR SYSTEM_TIME AS OF r.ts AS c ON r.amount > c.amount GROUP BY r.ts");
        script.commitSegment(CATALOGUE_STREAM, 0, 1, new Reading(0, 7));
        fixture.sendLiveRows(0, 150, ROWS_PER_SECOND, false);

        assertThat(countMaxDiskBytes("/spool/")).isZero();
    }

    @Test
    void blockedStageKeepsItsSpoolQuota() {
        // These columns fill the quota, which is at least twice a connection's credit, within 20 s.
        String columns = IntStream.range(1, 32)
                .mapToObj(index -> ", SIN(r.amount + " + index + " * c.amount) AS sine_" + index)
                .collect(Collectors.joining());
        script.createQuery(
                "q",
                "max_delay = '3s', placement = 'staged'",
                "SELECT *, MAX(amount) OVER (ORDER BY ts RANGE INTERVAL '1' SECOND PRECEDING) AS max_amount FROM (SELECT r.ts, SIN(r.amount + c.amount) AS amount"
                        + columns
                        + " FROM readings r JOIN catalogue FOR SYSTEM_TIME AS OF r.ts AS c ON r.amount > c.amount)");
        script.commitSegment(CATALOGUE_STREAM, 0, 1000, new Reading(0, -1));
        script.world.runFor(SECOND);
        script.cluster
                .listReplicas("q", -1)
                .forEach(node -> script.world.getProcess(node).setStepNanos(1000 * SECOND, 1000 * SECOND));
        fixture.sendLiveRows(0, 20, ROWS_PER_SECOND, false);
        long spoolBytes = countMaxDiskBytes("/spool/");

        fixture.sendLiveRows(20, 50, ROWS_PER_SECOND, false);

        assertThat(countMaxDiskBytes("/spool/")).isPositive().isLessThan(2 * spoolBytes);
    }

    private long countMaxDiskBytes(String pathPart) {
        return script.listNodeNames().stream()
                .map(node -> script.world.getProcess(node).getDisk())
                .mapToLong(disk -> disk.listFiles().stream()
                        .filter(path -> path.contains(pathPart))
                        .mapToLong(disk::getFileSize)
                        .sum())
                .max()
                .orElseThrow();
    }
}
