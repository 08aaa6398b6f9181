package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.catalog.metadata.VersionSpan;
import org.australis.core.io.Capacities;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.LostRecordHandler;
import org.australis.node.admin.RecordRecomputer;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Damages the same block in every replica of a record whose input is retained. */
class RecomputedRecordTest {
    private static final String WINDOW_COUNTS = """
                SELECT window_start AS ts, COUNT(*) AS row_count
                FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '2' SECOND)) GROUP BY window_start, window_end""";

    private static final String CREATE_EARLY_STREAM =
            "CREATE STREAM '2' INTO readings WITH (region = 'r1', start = 'earliest')";

    private final ScriptedCluster script = new ScriptedCluster(
            1,
            new Topology(3, 2, 1),
            Capacities.DEFAULT.withDiskSizes(512, Capacities.DEFAULT.spoolQuotaBytes()),
            ", retention = '100s'");
    private int nextSecond;

    @ParameterizedTest
    @CsvSource({"1, 0.0", "1, 0.5", "2, 0.5"})
    void readOfALostBlockGetsItsRecomputedRows(int replicaCount, double fraction) {
        createQuery(replicaCount);
        RecordReader liveReader = script.subscribe("q", BEGINNING);
        sendSeconds(60);
        damageRecord(fraction);

        assertRecordIsComplete(script.subscribe("q", BEGINNING));
        assertRecordIsComplete(liveReader);
    }

    @Test
    void scrubStartsTheRecomputationBeforeTheInputIsTrimmed() {
        createQuery(1);
        sendSeconds(60);
        damageRecord(0.5);
        sendSeconds(150);

        assertRecordIsComplete(script.subscribe("q", BEGINNING));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void lostRecordOfADroppedOrReplacedVersionIsRecomputed(boolean isReplaced, boolean erasesRecord) {
        createQuery(2);
        sendSeconds(60);
        List<String> replicas = script.cluster.listReplicas("q", -1);
        long queryId = script.cluster.getCatalog().get(QueryEntry.KIND, "q").id();
        script.cluster.executeSql(
                isReplaced ? "CREATE OR REPLACE QUERY q AS " + WINDOW_COUNTS + " HAVING COUNT(*) > 2" : "DROP QUERY q");
        script.world.runFor(15 * SECOND);
        for (String node : replicas) {
            if (erasesRecord) {
                script.world.getProcess(node).getEnvironment().storage().delete("fragments");
                script.world.getProcess(node).restart();
            } else {
                damageRecord(node, queryId, 0.5);
            }
        }

        assertRecordReachesInput(script.subscribe("q", BEGINNING));
        script.world.runFor(15 * SECOND);
        assertThat(script.cluster.getCatalog().list(QueryEntry.KIND)).hasSize(isReplaced ? 2 : 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"r1", "r2"})
    void lostFirstBlockIsRecomputedWithoutALaterStream(String laterStreamRegion) {
        createQuery(2);
        sendSeconds(60);
        script.cluster.executeSql("DROP QUERY q");
        RecordReader originalReader = script.subscribe("q", BEGINNING);
        script.world.runFor(15 * SECOND);
        script.cluster.executeSql(
                "CREATE STREAM '2' INTO readings WITH (region = '" + laterStreamRegion + "', start = 'earliest')");
        script.startSource(READINGS, 2);
        script.commitSegment(2, 0, 1, new ScriptedCluster.Reading(0, 0));

        damageRecord(0);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(20 * SECOND);

        assertThat(reader.getStableRows()).hasSize(30).isEqualTo(originalReader.getStableRows());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "CREATE STREAM '2' INTO readings WITH (region = 'r1', start = '1970-01-01T00:01:00Z')"})
    void lostBlockOfAQueryThatAnEarlierReleaseDroppedIsRecomputed(String laterStatement) {
        assertThat(readDamagedRecordWithoutStoredEnd(laterStatement).formatStableValues())
                .isEqualTo(listExpectedValues(0));
    }

    @Test
    void lostBlockOfAQueryThatAnEarlierReleaseDroppedIsRecomputedBesideAnotherStream() {
        assertThat(readDamagedRecordWithoutStoredEnd(CREATE_EARLY_STREAM).getStableRows())
                .hasSize(30);
    }

    /** The second stream has one row, in the lost first block, so only the digest of the checkpoint tells whether the query has read it. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void digestDecidesWhichStreamsAnEarlierReleaseHasRead(boolean isReadByQuery, boolean isLaterVersion) {
        List<String> expectedValues = dropQueryBesideSecondStream(
                isReadByQuery, isLaterVersion, new ScriptedCluster.Reading(isLaterVersion ? 21 : 0, 0));

        damageRecord(0);

        assertThat(readRecordToItsEnd().formatStableValues()).hasSize(30).isEqualTo(expectedValues);
        script.world.runFor(15 * SECOND);
        assertThat(listRepairs()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void intactBlocksDecideWhichStreamsAnEarlierReleaseHasRead(boolean isReadByQuery) {
        List<String> expectedValues = dropQueryBesideSecondStream(
                isReadByQuery, false, new ScriptedCluster.Reading(0, 0), new ScriptedCluster.Reading(58, 0));

        deleteCheckpoints();
        damageRecord(0);

        assertThat(readRecordToItsEnd().formatStableValues()).hasSize(30).isEqualTo(expectedValues);
    }

    @Test
    void erasedRecordOfAnEarlierReleaseIsRecomputedIfTheOtherStreamChangesNoRow() {
        List<String> expectedValues = dropQueryBesideSecondStream(true, false);

        eraseRecordNodes();

        assertThat(readRecordToItsEnd().formatStableValues()).hasSize(30).isEqualTo(expectedValues);
    }

    @Test
    void rowsBeforeTheFirstDifferenceOfTheCandidatesAreRecomputed() {
        List<String> expectedValues = dropQueryBesideSecondStream(true, false, new ScriptedCluster.Reading(50, 0));

        eraseRecordNodes();

        assertThat(readRecordToItsEnd().formatStableValues()).isEqualTo(expectedValues.subList(0, 25));
    }

    /** The candidates differ in every third window, which leaves more spans than may be repaired at once. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyTheRowsOnWhichTheCandidatesDifferAreGaps(boolean isReadByQuery) {
        List<String> expectedValues = dropQueryBesideSecondStream(
                isReadByQuery,
                false,
                IntStream.range(0, 10)
                        .mapToObj(index -> new ScriptedCluster.Reading(6L * index, 0))
                        .toArray(ScriptedCluster.Reading[]::new));

        eraseRecordNodes();

        List<String> values = new ArrayList<>();
        long from = readGapEnd();
        for (int gapCount = 1; gapCount <= 10; gapCount++) {
            RecordReader reader = script.subscribe("q", from);
            script.world.runUntil(() -> !reader.getFailure().isEmpty(), 120 * SECOND);
            values.addAll(reader.formatStableValues());
            if (gapCount < 10) {
                from = parseGapEnd(reader.getFailure());
            } else {
                assertThat(reader.getFailure()).isEqualTo("query q was dropped");
            }
        }
        assertThat(values)
                .isEqualTo(IntStream.range(0, 30)
                        .filter(window -> window % 3 != 0)
                        .mapToObj(expectedValues::get)
                        .toList());
        script.world.runFor(60 * SECOND);
        assertThat(listRepairs()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "N248", withExceptions = AssertionError.class)
    void erasedRecordOfAnEarlierReleaseIsRecomputedAlthoughNothingTellsItsStreams() {
        List<String> expectedValues = dropQueryBesideSecondStream(true, false, new ScriptedCluster.Reading(0, 0));

        eraseRecordNodes();

        assertThat(readRecordToItsEnd().formatStableValues()).isEqualTo(expectedValues);
    }

    /** Unresolved damage keeps a backup from using a replica. */
    @Test
    void manyPartialRepairsWaitNeitherForTheScrubNorForOtherGaps() {
        dropQueryBesideSecondStream(
                true,
                false,
                IntStream.range(0, 15)
                        .mapToObj(index -> new ScriptedCluster.Reading(4L * index, 0))
                        .toArray(ScriptedCluster.Reading[]::new));
        delayDeletionOfRepairs();
        eraseRecordNodes();

        script.world.runFor(40 * SECOND);

        assertThat(listRepairs()).hasSizeLessThan(2);
        assertThat(script.listFragments("q")).isNotEmpty().noneMatch(ClusterStatus.FragmentStatus::hasUnresolvedDamage);
        RecordReader reader = script.subscribe("q", 58 * SECOND);
        script.world.runUntil(() -> !reader.getFailure().isEmpty(), 10 * SECOND);
        assertThat(reader.getStableRows()).hasSize(1);
    }

    @Test
    void permanentGapIsNoUnresolvedDamageWhileThePeerIsDown() {
        stopPeerAfterPermanentGap();

        assertThat(script.listFragments("q")).hasSize(1).noneMatch(ClusterStatus.FragmentStatus::hasUnresolvedDamage);
    }

    @Test
    @ExpectedToFail(value = "N3320", withExceptions = AssertionError.class)
    void permanentGapIsNoUnresolvedDamageAfterARestartWhileThePeerIsDown() {
        String survivor = stopPeerAfterPermanentGap();

        script.world.getProcess(survivor).restart();
        script.world.runFor(30 * SECOND);

        assertThat(script.listFragments("q").getFirst().hasUnresolvedDamage()).isFalse();
    }

    /** Returns the node of the replica that still runs. */
    private String stopPeerAfterPermanentGap() {
        dropQueryBesideSecondStream(true, false, new ScriptedCluster.Reading(0, 0));
        eraseRecordNodes();
        script.world.runFor(40 * SECOND);
        List<String> replicas = script.cluster.listReplicas("q", -1);
        script.world.getProcess(replicas.getLast()).powerOff();
        script.world.runFor(10 * SECOND);
        return replicas.getFirst();
    }

    /** Both histories leave the same catalog and input, and have delivered different rows. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void erasedRecordOfAnEarlierReleaseIsAGapIfNothingTellsItsStreams(boolean isReadByQuery) {
        dropQueryBesideSecondStream(isReadByQuery, false, new ScriptedCluster.Reading(0, 0));

        eraseRecordNodes();

        RecordReader reader = readRecordToItsEnd();
        assertThat(reader.getFailure()).containsPattern("has a gap.*retained from 1970");
        assertThat(reader.getStableRows()).isEmpty();
    }

    @Test
    void readerOfAQueryThatAnEarlierReleaseDroppedGetsEveryRowOrTheGap() {
        RecordReader reader = readDamagedRecordWithoutStoredEnd(CREATE_EARLY_STREAM);

        assertThat(reader.getFailure())
                .containsPattern(reader.getStableRows().size() == 30 ? "was dropped" : "has a gap.*retained from 1970");
    }

    @Test
    void recordIsRecomputedAgainIfItsFinishedRepairIsLost() {
        createQuery(2);
        delayDeletionOfRepairs();
        sendSeconds(60);
        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(15 * SECOND);
        eraseRecordNodes();
        script.world.runUntil(
                () -> script.cluster.getCatalog().list(QueryEntry.KIND).stream()
                        .anyMatch(entry -> entry.isRepair() && entry.dropped()),
                60 * SECOND);

        eraseRecordNodes();
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(40 * SECOND);

        assertThat(reader.getFailure()).isEqualTo("query q was dropped");
        assertThat(reader.getStableRows()).hasSize(30);
    }

    /** The repair of such a record ends at the end of time, and so gets no stored end (N504). */
    @Test
    void recordOfClosedStreamsIsRecomputedAgainIfItsFinishedRepairIsLost() {
        createQuery(2);
        delayDeletionOfRepairs();
        sendSeconds(60);
        script.cluster.executeSql("ALTER STREAM '1' INTO readings CLOSE");
        script.world.runFor(30 * SECOND);
        damageAllOutputFiles();
        script.world.runUntil(() -> !listRepairs().isEmpty(), 60 * SECOND);
        QueryEntry repair = listRepairs().getFirst();
        assertThat(repair.span().to()).isEqualTo(Timestamps.END);
        // Before its first checkpoint, a repair would compute its damaged output again by itself.
        script.world.runFor(12 * SECOND);
        assertThat(listRepairs()).containsExactly(repair);

        damageAllOutputFiles();
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(60 * SECOND);

        assertThat(reader.getFailure()).isEmpty();
        assertThat(reader.getFrontier()).isEqualTo(Timestamps.END);
        assertThat(reader.formatStableValues()).isEqualTo(listExpectedValues(0));
    }

    @Test
    void gapOfADroppedQueryEndsWhereItsRepairBegins() {
        createQuery(2);
        sendSeconds(160);
        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(15 * SECOND);

        eraseRecordNodes();

        long gapEnd = readGapEnd();
        assertThat(gapEnd).isLessThanOrEqualTo(getTrimLimit() + 2 * SECOND);
        assertRecordIsCompleteFrom(gapEnd);
    }

    @Test
    void gapOfAnEndedVersionEndsAtItsBoundary() {
        script.createStream(READINGS, 1);
        script.cluster.executeSql("CREATE STREAM '2' INTO readings WITH (region = 'r1')");
        script.startSource(READINGS, 2);
        script.createQuery("q", "replicas = 2", WINDOW_COUNTS.replace("GROUP BY", "WHERE stream_id = 2 GROUP BY"));
        script.commitSegment(2, 0, 4, new ScriptedCluster.Reading(1, 0));
        script.cluster.executeSql("ALTER STREAM '2' INTO readings CLOSE");
        sendSeconds(160);

        eraseRecordNodes();
        script.world.runFor(30 * SECOND);

        VersionSpan span = script.cluster.getCatalog().get(QueryEntry.KIND, "q").span();
        assertThat(readGapEnd()).isEqualTo(span.from());
        RecordRecomputer recomputer =
                new RecordRecomputer(script.cluster.createClient("operator", "r1"), (ReplicatedCatalog)
                        script.cluster.getNode("r1-n1").getCatalog());
        QueryEntry endedVersion = script.cluster.getCatalog().get(QueryEntry.KIND, span.predecessor());
        assertThat(recomputer.requestRepair(
                        endedVersion,
                        new Span(0, Timestamps.END),
                        new LostRecordHandler.StoredRecord(new Span(0, span.from()), List.of(), 0, 0)))
                .isEqualTo(span.from());
    }

    @Test
    void recomputationReadsAllRetainedInputOfAScanWithALookback() {
        createQuery(2);
        sendSeconds(160);
        script.world.runFor(30 * SECOND);

        eraseRecordNodes();
        script.world.runFor(30 * SECOND);

        assertThat(script.cluster.getCatalog().get(QueryEntry.KIND, "q").span().inputFrom())
                .isBetween(0L, getTrimLimit());
        assertRecordIsCompleteFrom(readGapEnd());
    }

    /** A node scrubs one replica per second. */
    private void delayDeletionOfRepairs() {
        IntStream.range(0, 20)
                .forEach(index -> script.cluster.executeSql("CREATE QUERY other_" + index + " WITH (replicas = "
                        + script.listNodeNames().size() + ") AS SELECT amount FROM markers"));
    }

    private List<QueryEntry> listRepairs() {
        return script.cluster.getCatalog().list(QueryEntry.KIND).stream()
                .filter(QueryEntry::isRepair)
                .toList();
    }

    /** Damages every block of every output file on the nodes of the record, and restarts them. */
    private void damageAllOutputFiles() {
        for (String node : script.cluster.listReplicas("q", -1)) {
            SimulatedDisk disk = script.world.getProcess(node).getDisk();
            for (String path : disk.listFiles()) {
                for (long offset = 64; path.contains("/stable/") && offset < disk.getFileSize(path); offset += 16) {
                    disk.corruptFile(path, offset);
                }
            }
            script.world.getProcess(node).restart();
        }
    }

    private long getTrimLimit() {
        return TrimLimitEntry.findLimit(script.cluster.getCatalog(), READINGS);
    }

    /** Subscribes from the beginning, and returns the time that the error names. */
    private long readGapEnd() {
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runUntil(() -> !reader.getFailure().isEmpty(), 60 * SECOND);
        return parseGapEnd(reader.getFailure());
    }

    private static long parseGapEnd(String failure) {
        assertThat(failure).containsPattern("has a gap.*retained from 1970");
        return Timestamps.fromInstant(Instant.parse(failure.substring(failure.lastIndexOf(' ') + 1)));
    }

    private void assertRecordIsCompleteFrom(long time) {
        RecordReader reader = script.subscribe("q", time);
        script.world.runUntil(() -> reader.getFrontier() >= nextSecond * SECOND, 30 * SECOND);
        assertThat(reader.formatStableValues()).isEqualTo(listExpectedValues((int) (time / (2 * SECOND))));
    }

    private List<String> listExpectedValues(int firstWindow) {
        return IntStream.range(firstWindow, nextSecond / 2)
                .mapToObj(window -> "[" + Instant.ofEpochSecond(2L * window) + ", 2]")
                .toList();
    }

    private void eraseRecordNodes() {
        for (String node : script.cluster.listReplicas("q", -1)) {
            script.world.getProcess(node).getEnvironment().storage().delete("fragments");
            script.world.getProcess(node).restart();
        }
    }

    private RecordReader readDamagedRecordWithoutStoredEnd(String laterStatement) {
        createQuery(2);
        sendSeconds(60);
        script.cluster.executeSql("DROP QUERY q");
        deleteRecordEnds();
        if (!laterStatement.isEmpty()) {
            script.cluster.executeSql(laterStatement);
        }

        damageRecord(0);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(20 * SECOND);

        return reader;
    }

    /** Returns the values that the query has delivered. The second stream is created before any input, or after the drop. */
    private List<String> dropQueryBesideSecondStream(
            boolean isReadByQuery, boolean isLaterVersion, ScriptedCluster.Reading... readings) {
        createQuery(2);
        if (isReadByQuery) {
            script.cluster.executeSql(CREATE_EARLY_STREAM);
            script.startSource(READINGS, 2);
        }
        int laterStart = isLaterVersion ? 20 : 0;
        if (isLaterVersion) {
            sendSeconds(laterStart);
            if (isReadByQuery) {
                script.commitSegment(2, 0, laterStart);
            }
            script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (boundary = '1970-01-01T00:00:20Z') AS "
                    + WINDOW_COUNTS + " HAVING COUNT(*) > 1");
        }
        if (isReadByQuery) {
            script.commitSegment(2, laterStart, 60, readings);
        }
        sendSeconds(60 - laterStart);
        script.cluster.executeSql("DROP QUERY q");
        List<String> values = readRecordToItsEnd().formatStableValues();
        deleteRecordEnds();
        if (!isReadByQuery) {
            script.cluster.executeSql(CREATE_EARLY_STREAM);
            script.startSource(READINGS, 2);
            script.commitSegment(2, 0, 60, readings);
        }
        script.world.runFor(10 * SECOND);
        return values;
    }

    private RecordReader readRecordToItsEnd() {
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runUntil(() -> !reader.getFailure().isEmpty(), 60 * SECOND);
        return reader;
    }

    /** Leaves the catalog as an earlier release does. */
    private void deleteRecordEnds() {
        script.world.runFor(15 * SECOND);
        script.discardRecordEnds();
    }

    private void deleteCheckpoints() {
        for (String node : script.cluster.listReplicas("q", -1)) {
            script.world.getProcess(node).getDisk().listFiles().stream()
                    .filter(path -> path.startsWith("fragments/") && path.endsWith("/checkpoint"))
                    .forEach(script.world.getProcess(node).getEnvironment().storage()::delete);
        }
    }

    private void createQuery(int replicaCount) {
        script.createStream(READINGS, 1);
        script.createQuery("q", "replicas = " + replicaCount, WINDOW_COUNTS);
    }

    /** Flips one bit at {@code fraction} of the first file of each replica, after its first 64 bytes. */
    private void damageRecord(double fraction) {
        long queryId = script.cluster.getCatalog().get(QueryEntry.KIND, "q").id();
        script.cluster.listReplicas("q", -1).forEach(node -> damageRecord(node, queryId, fraction));
    }

    private void damageRecord(String node, long queryId, double fraction) {
        SimulatedDisk disk = script.world.getProcess(node).getDisk();
        String path = disk.listFiles().stream()
                .filter(name -> name.startsWith("fragments/" + queryId + "-") && name.contains("/output-0/stable/"))
                .findFirst()
                .orElseThrow();
        disk.corruptFile(path, Math.max(64, (long) (fraction * disk.getFileSize(path))));
        script.world.getProcess(node).restart();
    }

    private void assertRecordIsComplete(RecordReader reader) {
        sendSeconds(10);
        assertRecordReachesInput(reader);
    }

    private void assertRecordReachesInput(RecordReader reader) {
        script.waitUntilStable(reader, nextSecond);
        assertThat(reader.formatStableValues()).isEqualTo(listExpectedValues(0));
    }

    private void sendSeconds(int count) {
        for (int index = 0; index < count; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(SECOND);
        }
    }
}
