package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.protocol.admin.ClusterStatus.QueryStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A failed version that other SQL continues is unfinished until that has reached the boundary. */
class ContinuedVersionTest extends FailingQueryFixture {
    private static final int LAGGING_FRONTIER_SECOND = 10;

    private List<String> failedReplicas = List.of();

    /** Leaves a version that has failed at second 3, and whose boundary is second 20. */
    @BeforeEach
    void failReplacedVersion() {
        script.createStream(READINGS, 2);
        createQuery(PAIRS);
        failedReplicas = listReplicas();
        script.commitSegment(1, 0, 3);
        script.cluster.executeSql(REPLACEMENT.replace(" AS SELECT", " WITH (start = '1970-01-01 00:00:20') AS SELECT"));
        nextSecond = 3;
        commitBurst();
        script.commitSegment(1, 4, 20);
        nextSecond = 20;
        script.commitSegment(2, 0, LAGGING_FRONTIER_SECOND);
        sendSeconds(5);
        assertThat(script.showQueries()).anyMatch(row -> row.contains("failed"));
    }

    @Test
    void statusHasTheFrontierAndMissingInputOfTheContinuation() {
        script.cluster.executeSql(REPLACEMENT);
        sendSeconds(30);

        QueryStatus status = script.cluster
                .await(script.cluster.getAdmin().getStatus("q"))
                .queries()
                .getFirst();

        assertThat(status.stableFrontier()).isEqualTo(LAGGING_FRONTIER_SECOND * SECOND);
        assertThat(status.missing()).isNotEmpty();
    }

    @Test
    void continuationIsReadableWithoutOneReplicaOfTheFailedVersion() {
        script.world.getProcess(failedReplicas.getLast()).crash();
        sendSeconds(5);

        script.cluster.executeSql(REPLACEMENT);
        script.commitSegment(2, LAGGING_FRONTIER_SECOND, 100);
        sendSeconds(3);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(15 * SECOND);

        assertThat(reader.getStableRows()).hasSize(BURST_ROW_COUNT + nextSecond - 20);
    }

    @Test
    void failedVersionIsContinuedAfterAllStreamsAreClosed() {
        script.cluster.executeSql("ALTER STREAM '1' INTO readings CLOSE; ALTER STREAM '2' INTO readings CLOSE");

        script.cluster.executeSql(REPLACEMENT);

        assertThat(readCompleteRecord()).hasSize(BURST_ROW_COUNT + nextSecond - 20);
    }

    @Test
    void subscriberGetsTheFailureOfAContinuation() {
        script.cluster.executeSql("CREATE OR REPLACE QUERY q AS " + PAIRS);
        sendSeconds(5);

        RecordReader reader = script.subscribe("q", BEGINNING);
        RecordReader laterReader = script.subscribe("q", 20 * SECOND);
        sendSeconds(20);

        assertThat(reader.getFailure()).contains("memory quota");
        assertThat(laterReader.getFailure()).isEmpty();
        script.cluster.executeSql(REPLACEMENT);
        script.commitSegment(2, LAGGING_FRONTIER_SECOND, 100);
        assertThat(readCompleteRecord()).hasSize(BURST_ROW_COUNT + nextSecond - 20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", start = '1970-01-01 00:00:00'"})
    void replacementWithABoundaryContinuesTheFailedVersion(String startOption) {
        script.cluster.executeSql(
                REPLACEMENT.replace("q AS", "q WITH (boundary = '1970-01-01 00:00:40'" + startOption + ") AS"));
        script.commitSegment(2, LAGGING_FRONTIER_SECOND, 100);

        assertThat(readCompleteRecord()).hasSize(BURST_ROW_COUNT + nextSecond - 20);
    }

    @Test
    void startAfterAFailedContinuationReleasesItsInputUntilItIsResumed() {
        script.cluster.executeSql("CREATE OR REPLACE QUERY q AS " + PAIRS);
        script.commitSegment(2, LAGGING_FRONTIER_SECOND, 200);
        sendSeconds(5);

        script.cluster.executeSql(REPLACEMENT.replace("q AS", "q WITH (start = '1970-01-01 00:00:28') AS"));
        sendSeconds(30);

        assertThat(QueryFailures.listFailedReaders(script.cluster.getCatalog(), READINGS))
                .isEmpty();
        RecordReader reader = script.subscribe("q", BEGINNING);
        sendSeconds(20);
        assertThat(reader.getFailure()).contains("has a gap");
        script.listNodeNames().forEach(node -> setHeap(node, 1L << 30));
        sendSeconds(10);
        script.cluster.executeSql("ALTER QUERY q RESUME");
        sendSeconds(20);
        assertThat(readCompleteRecord().size()).isEqualTo(BURST_ROW_COUNT * BURST_ROW_COUNT + nextSecond - 20);
    }

    @Test
    void retentionOfALaterVersionWaitsForTheContinuation() {
        script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (retention = '20s') AS " + PAIRS);
        script.commitSegment(2, LAGGING_FRONTIER_SECOND, 1000);

        sendSeconds(120);

        String firstVersion = script.formatFirstVersionName("q");
        assertThat(script.showQueries())
                .anyMatch(row -> row.contains(firstVersion))
                .anyMatch(row -> row.contains("failed"));
    }
}
