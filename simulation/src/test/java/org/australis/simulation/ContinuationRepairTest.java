package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import java.util.stream.Stream;
import org.australis.simulation.workload.Row;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A span that no replica of a continuation has is recomputed with the continuation's plan. */
class ContinuationRepairTest extends FailingQueryFixture {
    /** Leaves a version that has failed at second 3, and whose boundary is second 20. */
    @BeforeEach
    void failReplacedVersion() {
        script.createStream(READINGS, 2);
        createQuery(PAIRS);
        script.commitSegment(1, 0, 3);
        script.cluster.executeSql(REPLACEMENT.replace(" AS SELECT", " WITH (start = '1970-01-01 00:00:20') AS SELECT"));
        nextSecond = 3;
        commitBurst();
        script.commitSegment(1, 4, 20);
        nextSecond = 20;
        script.commitSegment(2, 0, 100);
        sendSeconds(5);
        assertThat(script.showQueries()).anyMatch(row -> row.contains("failed"));
    }

    @Test
    void lostSpanOfAFinishedContinuationIsRecomputed() {
        script.cluster.executeSql(REPLACEMENT);
        sendSeconds(30);
        List<Row> expectedRows = readCompleteRecord();

        listRecordNodes().forEach(this::eraseFragments);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(60 * SECOND);

        assertThat(reader.getFailure()).isEmpty();
        assertThat(reader.getStableRows()).hasSizeGreaterThan(BURST_ROW_COUNT).isEqualTo(expectedRows);
        assertThat(listRepairNames()).hasSize(1);
    }

    @Test
    void resumeCompletesTheFailedContinuationOfADroppedQuery() {
        script.cluster.executeSql("CREATE OR REPLACE QUERY q AS " + PAIRS);
        sendSeconds(10);
        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(30 * SECOND);
        RecordReader failedReader = script.subscribe("q", BEGINNING);
        listRecordNodes().forEach(node -> setHeap(node, 1L << 30));
        script.world.runFor(30 * SECOND);
        assertThat(failedReader.getFailure()).isNotEmpty();
        assertThat(failedReader.getStableRows().size()).isZero();

        script.cluster.executeSql("ALTER QUERY q RESUME");
        script.world.runFor(30 * SECOND);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(30 * SECOND);

        assertThat(reader.getStableRows().size()).isEqualTo(BURST_ROW_COUNT * BURST_ROW_COUNT + nextSecond - 20);
    }

    private List<String> listRepairNames() {
        return script.showQueries().stream()
                .map(List::getFirst)
                .filter(name -> name.contains("@repair-"))
                .toList();
    }

    private List<String> listRecordNodes() {
        return Stream.concat(Stream.of(script.formatFirstVersionName("q")), listRepairNames().stream())
                .flatMap(name -> script.cluster.listReplicas(name, -1).stream())
                .distinct()
                .toList();
    }
}
