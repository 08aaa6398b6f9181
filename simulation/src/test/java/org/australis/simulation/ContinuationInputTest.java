package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import java.util.function.Consumer;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

/** A continuation releases no input that the record of its failed version still needs. */
class ContinuationInputTest extends FailingQueryFixture {
    @Test
    void recordThatIsBehindTheFailedStageGetsNoGap() {
        assertRecordHasNoGap(SimulatedProcess::crash);
    }

    @Test
    void recordThatIsNotSyncedGetsNoGap() {
        assertRecordHasNoGap(node -> node.getDisk().hangSyncs());
    }

    @Test
    void statementWaitsForTheSyncThatFollowsTheFailure() {
        createQuery(PAIRS);
        List<SimulatedDisk> disks = listReplicas().stream()
                .map(node -> script.world.getProcess(node).getDisk())
                .toList();
        script.cluster.executeSql(REPLACEMENT.replace("q AS", "q WITH (start = '1970-01-01 00:01:00') AS"));
        disks.forEach(disk -> disk.setSyncLatency(SECOND / 3));
        sendSeconds(3);
        commitBurst();
        script.world.runUntil(
                () -> !QueryFailures.listFailedReaders(script.cluster.getCatalog(), READINGS)
                        .isEmpty(),
                10 * SECOND);

        script.cluster.executeSql(REPLACEMENT);

        assertThat(readCompleteRecord()).hasSize(3 + BURST_ROW_COUNT);
    }

    private void assertRecordHasNoGap(Consumer<SimulatedProcess> recordFault) {
        script.createStream(READINGS, 2);
        script.createQuery(
                "q",
                "regions = 'r2', replicas = 1, parallelism = 4",
                PAIRS
                        + " AND EXTRACT(SECOND FROM a.ts) + SIGN(a.amount + 1) = EXTRACT(SECOND FROM b.ts) + SIGN(b.amount + 1)");
        List<String> recordNodes = listReplicas();
        script.commitSegment(2, 0, 2);
        // The burst at second 21 belongs to a partition that is not on the node of the record.
        sendSeconds(21);
        commitBurst();
        script.cluster.executeSql(
                REPLACEMENT.replace(" AS SELECT", " WITH (regions = 'r3', start = '1970-01-01 00:01:00') AS SELECT"));
        outlastRetention();
        recordNodes.forEach(node -> recordFault.accept(script.world.getProcess(node)));
        script.commitSegment(2, 2, 10_000);
        sendSeconds(20);
        assertThat(script.showQueries()).anyMatch(row -> row.contains("failed"));

        Throwable refusal = catchThrowable(() -> script.cluster.executeSql(REPLACEMENT));
        for (String name : recordNodes) {
            SimulatedProcess node = script.world.getProcess(name);
            node.powerOff();
            node.getDisk().releaseSyncs();
            node.restart();
        }
        sendSeconds(20);
        script.cluster.executeSql(REPLACEMENT);
        sendSeconds(20);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(30 * SECOND);

        assertThat(reader.getFailure()).isEmpty();
        assertThat(reader.getStableRows().size()).isEqualTo(nextSecond + BURST_ROW_COUNT - 1);
        assertThat(refusal).hasMessageContaining("no replica that answers has the record");
    }
}
