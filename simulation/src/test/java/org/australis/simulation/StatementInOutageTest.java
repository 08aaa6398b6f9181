package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Objects;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.ingest.store.PartitionStore;
import org.australis.ingest.streams.StreamMethods;
import org.australis.simulation.ScriptedCluster.Reading;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that needs a fence runs while a region is cut off or a source is down. */
class StatementInOutageTest {
    private static final String OPTIONS = "start = 'earliest', regions = 'r1,r2'";
    private static final String SELECT_FIRST = "SELECT amount FROM readings WHERE stream_id = 1";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 3);
    private int nextSecond;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1, 2    | CREATE OR REPLACE QUERY q WITH (regions = 'r1,r2') AS SELECT -amount AS amount FROM readings | false
            1, 3    | CREATE OR REPLACE QUERY q WITH (regions = 'r1,r2') AS SELECT -amount AS amount FROM readings | true
            1, 4    | CREATE STREAM '4' INTO readings WITH (region = 'r2')                                         | false
            1, 3, 4 | CREATE STREAM '4' INTO readings WITH (region = 'r2')                                         | true
            """)
    void statementNeedsOnlyTheReadPartitionsAndBlocksNoOtherQuery(String streamIds, String sql, boolean isRefused) {
        script.createQuery("q", OPTIONS, "SELECT amount FROM readings WHERE stream_id IN (" + streamIds + ")");
        RecordReader unrelated = script.createQuery("unrelated", OPTIONS, SELECT_FIRST);
        script.world.getNetwork().isolate("r3");
        while (nextSecond < 20) {
            sendSecond();
        }

        var statement = script.cluster.getAdmin().executeSql(sql);
        while (nextSecond < 50) {
            sendSecond();
            assertThat(unrelated.getFrontier()).isGreaterThanOrEqualTo((nextSecond - 1) * SECOND);
        }

        assertThat(statement).isDone();
        assertThat(statement.isCompletedExceptionally()).isEqualTo(isRefused);
    }

    @ParameterizedTest
    @CsvSource({"stream_id < 3, query q was dropped", "stream_id = 1, the record has a gap"})
    void subscriptionEndsAfterAReplacementAndADropWhileASourceIsDown(String newCondition, String expectedFailure) {
        RecordReader reader = script.createQuery("q", OPTIONS, "SELECT amount FROM readings WHERE stream_id < 3");
        script.commitSegment(1, 0, 5, new Reading(4, 2));
        script.commitSegment(2, 0, 1, new Reading(0, 1));
        script.cluster.executeSql(
                "CREATE OR REPLACE QUERY q AS SELECT -amount AS amount FROM readings WHERE " + newCondition);
        script.commitSegment(1, 5, 6);
        script.world.runFor(2 * SECOND);

        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(30 * SECOND);

        assertThat(reader.formatStableValues()).containsExactly("[1.0]");
        assertThat(reader.getFailure()).contains(expectedFailure);
        assertThat(script.cluster.getCatalog().list(QueryEntry.KIND)).noneMatch(query -> query.findDrain() != null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gapThatADropHasLeftIsFilledWhenItsInputArrives(boolean isReplicaDown) {
        RecordReader reader = script.createQuery("q", OPTIONS, "SELECT amount FROM readings WHERE stream_id < 3");
        String replica = script.cluster.listReplicas("q", -1).getFirst();
        script.commitSegment(1, 0, 5, new Reading(4, 2));
        script.commitSegment(2, 0, 1, new Reading(0, 1));
        script.cluster.executeSql(
                "CREATE OR REPLACE QUERY q AS SELECT -amount AS amount FROM readings WHERE stream_id = 1");
        script.commitSegment(1, 5, 6, new Reading(5, 7));
        script.world.runFor(2 * SECOND);
        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(30 * SECOND);
        assertThat(reader.getFailure()).contains("the record has a gap");

        if (isReplicaDown) {
            script.world.getProcess(replica).crash();
        }
        script.commitSegment(2, 1, 6, new Reading(3, 3));
        script.world.runFor(15 * SECOND);

        RecordReader laterReader = script.subscribe("q", BEGINNING);
        script.world.runFor(5 * SECOND);
        assertThat(laterReader.formatStableValues()).containsExactly("[1.0]", "[3.0]", "[2.0]", "[-7.0]");
        assertThat(laterReader.getFailure()).contains("query q was dropped");
    }

    @Test
    void gapWhoseInputHasExpiredIsNotReportedAsDamage() {
        script.createQuery("q", OPTIONS, "SELECT amount FROM readings WHERE stream_id < 3");
        script.commitSegment(1, 0, 5, new Reading(4, 2));
        script.commitSegment(2, 0, 1, new Reading(0, 1));
        script.cluster.executeSql("CREATE OR REPLACE QUERY q AS " + SELECT_FIRST);
        script.commitSegment(1, 5, 6, new Reading(5, 7));
        script.world.runFor(2 * SECOND);
        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(30 * SECOND);
        Transaction expiry = Transaction.create();
        expiry.put(TrimLimitEntry.KIND, ScriptedCluster.READINGS, new TrimLimitEntry(3 * SECOND));
        script.cluster.await(script.cluster.getNode("r1-n1").getCatalog().submit(expiry));

        script.commitSegment(2, 1, 6, new Reading(3, 3));
        script.world.runFor(15 * SECOND);

        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(5 * SECOND);
        assertThat(reader.getFailure()).contains("stopped before 1970-01-01T00:00:05Z");
    }

    @Test
    void versionOverAPausedStreamReachesItsBoundaryAndLeavesNoGap() {
        script.cluster.executeSql("CREATE STREAM '9' INTO markers WITH (region = 'r2', paused = true)");
        RecordReader reader = script.createQuery("q", OPTIONS, "SELECT amount FROM markers");
        script.commitSegment(1, 0, 8, new Reading(6, 6));
        script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (start = '1970-01-01T00:00:05Z') AS " + SELECT_FIRST);
        script.world.runFor(4 * SECOND);

        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(30 * SECOND);

        assertThat(reader.formatStableValues()).containsExactly("[6.0]");
        assertThat(reader.getFailure()).contains("query q was dropped");
    }

    @Test
    void fenceOfAStatementThatHasDiedBlocksNoQueryForLong() {
        RecordReader reader = script.createQuery("q", OPTIONS, SELECT_FIRST);
        sendSecond();
        long version = script.cluster
                        .getCatalog()
                        .get(TableEntry.KIND, ScriptedCluster.READINGS)
                        .membershipVersion()
                + 1;

        script.cluster.await(script.cluster
                .getEndpoint("r1-n1")
                .rpc()
                .call(
                        script.cluster
                                .listMembers(ScriptedCluster.READINGS, "r1")
                                .getFirst(),
                        StreamMethods.FENCE,
                        new StreamMethods.FenceRequest(new PartitionId(ScriptedCluster.READINGS, "r1"), version),
                        SECOND));
        while (nextSecond < 6) {
            sendSecond();
        }

        assertThat(reader.getFrontier()).isEqualTo(nextSecond * SECOND);
    }

    @Test
    void partitionThatFailsAfterTheProbeBlocksNoOtherQueryForLong() {
        script.createQuery("q", OPTIONS, "SELECT amount FROM readings WHERE stream_id IN (1, 3)");
        RecordReader unrelated = script.createQuery("unrelated", OPTIONS, SELECT_FIRST);
        sendSecond();
        PartitionStore store = Objects.requireNonNull(script.cluster
                        .getNode(script.cluster
                                .listMembers(ScriptedCluster.READINGS, "r1")
                                .getFirst())
                        .getIngestService()
                        .findMember(new PartitionId(ScriptedCluster.READINGS, "r1")))
                .getStore();
        var _ = script.cluster.getAdmin().executeSql("CREATE OR REPLACE QUERY q AS " + SELECT_FIRST);
        script.world.runUntil(() -> !store.getLogged().getFences().isEmpty(), 10 * SECOND);

        script.world.getNetwork().isolate("r3");
        while (nextSecond < 7) {
            sendSecond();
        }

        assertThat(unrelated.getFrontier()).isGreaterThanOrEqualTo((nextSecond - 1) * SECOND);
    }

    private void sendSecond() {
        script.sendSecond(1, nextSecond);
        script.sendSecond(2, nextSecond++);
        script.world.runFor(SECOND);
    }
}
