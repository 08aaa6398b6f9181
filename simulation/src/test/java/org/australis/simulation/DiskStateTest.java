package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.australis.core.io.Capacities;
import org.australis.core.storage.ImmutableFile;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query whose state is in files of a few KiB, while its input is trimmed. Each second of the simulation sends 10 s of event time. */
class DiskStateTest {
    private static final int ROWS_PER_SECOND = 5;
    private static final int FRAME_SECONDS = 300;
    private static final String FRAME_AND_LAG =
            "SELECT amount, COUNT(*) OVER (PARTITION BY amount ORDER BY ts RANGE INTERVAL '" + FRAME_SECONDS
                    + "' SECOND(3) PRECEDING) AS row_count, LAG(stream_id) OVER (PARTITION BY amount ORDER BY ts) AS previous FROM readings";

    private record Row(long second, int stream, double amount) {}

    private final List<Row> sentRows = new ArrayList<>();
    private final long[] streamEnds = new long[3];
    private ScriptedCluster script;
    private RecordReader reader;
    private Random random;
    private long endSecond;

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 1", "4, 2", "5, 2"})
    void recordSurvivesPowerLossesAndSilentSources(int seed, int parallelism) {
        startQuery(seed, parallelism);
        for (int round = 0; round < 8; round++) {
            sendRows(random.nextInt(1, 12), false);
            sendRows(random.nextInt(8), true);
            List<String> nodes = script.cluster.listReplicas("q", 0);
            // The power fails while a checkpoint saves its files, or just after it has deleted those of the last one.
            SimulatedDisk disk = script.world.getProcess(nodes.get(round % 2)).getDisk();
            List<String> files = listStateFiles(disk);
            script.world.tryRunUntil(() -> !listStateFiles(disk).equals(files), 11 * SECOND);
            script.world.runFor(random.nextLong(5 * MILLISECOND));
            nodes.forEach(node -> script.world.getProcess(node).powerOff());
            nodes.forEach(node -> script.world.getProcess(node).restart());
            assertEachReplicaHasACheckpoint(round > 1);
        }
        sendRows(12, false);

        assertRecordIsExact();
        assertThat(reader.getTentativeEventCount()).isPositive();
    }

    @Test
    void checkpointsAndFilesStayBounded() {
        startQuery(1, 1);
        sendRows(150, false);

        for (String node : script.cluster.listReplicas("q", 0)) {
            SimulatedDisk disk = script.world.getProcess(node).getDisk();
            assertThat(listStateFiles(disk)).hasSizeBetween(3, 30);
            assertThat(disk.listFiles().stream()
                            .filter(path -> path.matches("fragments/.*/checkpoint"))
                            .map(disk::getFileSize))
                    .singleElement()
                    .matches(size -> size < 4096);
        }
        assertRecordIsExact();
        script.cluster.executeSql("DROP QUERY q");
        script.world.runUntil(
                () -> script.world.listProcesses().stream()
                        .allMatch(process -> listStateFiles(process.getDisk()).isEmpty()),
                60 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyReplicaCopiesTheFilesOfItsPeer(boolean isInterrupted) {
        startQuery(2, 1);
        sendRows(60, false);
        SimulatedProcess empty = getReplica(0);
        script.world.getNetwork().setBandwidth(100_000);
        empty.eraseDisk();
        empty.restart();
        for (int attempt = 0; isInterrupted && attempt < 3; attempt++) {
            script.world.runFor(1500 * MILLISECOND);
            script.world.getNetwork().isolate(empty.getName());
            script.world.runFor(5 * SECOND);
            script.world.getNetwork().heal();
        }
        sendRows(20, false);

        assertContinuesAlone(0);
    }

    @Test
    void scrubFindsDamageThatNoStepReads() {
        startQuery(3, 1);
        sendRows(60, false);
        script.world.runFor(15 * SECOND);
        SimulatedDisk disk = getReplica(0).getDisk();
        String path = listStateFiles(disk).getLast();

        disk.corruptFile(path, ImmutableFile.PAGE_BYTES + 1);
        script.world.runUntil(() -> !listStateFiles(disk).contains(path), 60 * SECOND);
        sendRows(15, false);

        assertContinuesAlone(0);
    }

    @Test
    void replicaWithADamagedFileCopiesItsPeer() {
        startQuery(3, 1);
        sendRows(60, false);
        damageFiles(getReplica(0).getDisk());
        sendRows(30, false);

        assertContinuesAlone(0);
    }

    @Test
    void queryFailsWithoutAWrongRowIfAllReplicasAreDamaged() {
        startQuery(4, 1);
        sendRows(60, false);
        script.waitUntilStable(reader, endSecond);
        damageFiles(getReplica(0).getDisk());
        damageFiles(getReplica(1).getDisk());
        sendRows(30, false);

        assertThat(script.showQueries().toString()).contains("every replica of a stage has lost its state");
        assertThat(listExpectedRows()).containsAll(reader.formatStableValues());
    }

    @Test
    void fullDisksLoseNothing() {
        startQuery(5, 1);
        sendRows(40, false);
        List<SimulatedDisk> disks =
                List.of(getReplica(0).getDisk(), getReplica(1).getDisk());
        disks.forEach(disk -> disk.setCapacity(disk.getUsedBytes() + 8000));
        sendRows(15, false);
        assertThat(disks).allMatch(SimulatedDisk::hasRefusedAppend);
        disks.forEach(disk -> disk.setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
        sendRows(15, false);

        assertRecordIsExact();
    }

    @Test
    void stateOfGrowingKeysExceedsTheMemoryQuota() {
        QuotaFixture fixture = new QuotaFixture("", QuotaFixture.HEAP_BYTES / 32);
        RecordReader lengths = fixture.script.createQuery(
                "q",
                "start = 'earliest'",
                "SELECT CHAR_LENGTH(LAG(LPAD(CAST(amount AS VARCHAR), 10000, 'x')) OVER (PARTITION BY amount ORDER BY ts)) AS previous_length FROM readings");

        fixture.sendLiveRows(0, 15, 100, false);
        fixture.script.commitSegment(1, 15, 16, new Reading(15, 0), new Reading(15, 1499), new Reading(15, 1500));
        fixture.script.commitSegment(2, 15, 16);

        fixture.script.waitUntilStable(lengths, 16);
        assertThat(lengths.formatStableValues())
                .hasSize(1503)
                .filteredOn("[10000]"::equals)
                .hasSize(2);
    }

    private void startQuery(int seed, int parallelism) {
        random = new Random(seed);
        script = new ScriptedCluster(
                seed,
                new Topology(3, 2, 1),
                new Capacities(16_384, 4 << 20, 64 << 10, 4 << 10, 256 << 10, 64 << 20, 4 << 10),
                ", retention = '1s'");
        for (int stream = 1; stream <= 2; stream++) {
            script.cluster.executeSql("CREATE STREAM '" + stream + "' INTO readings WITH (region = 'r1')");
            script.startSource(ScriptedCluster.READINGS, stream);
        }
        reader = script.createQuery("q", "regions = 'r2,r3', parallelism = " + parallelism, FRAME_AND_LAG);
    }

    /** Stream 1 has the even seconds, and stream 2 the odd ones. A fifth of the rows have one key. */
    private void sendRows(int segmentCount, boolean isSecondStreamSilent) {
        for (int segment = 0; segment < segmentCount; segment++) {
            endSecond += 10;
            for (int stream = 1; stream <= (isSecondStreamSilent ? 1 : 2); stream++) {
                List<Reading> readings = new ArrayList<>();
                for (long second = streamEnds[stream] + stream - 1; second < endSecond; second += 2) {
                    for (int index = 0; index < ROWS_PER_SECOND; index++) {
                        readings.add(
                                new Reading(second, index == 0 ? -1 : random.nextInt(100) * ROWS_PER_SECOND + index));
                        sentRows.add(new Row(second, stream, readings.getLast().amount()));
                    }
                }
                script.commitSegment(stream, streamEnds[stream], endSecond, readings.toArray(Reading[]::new));
                streamEnds[stream] = endSecond;
            }
            script.world.runFor(SECOND);
        }
    }

    private List<String> listExpectedRows() {
        Map<Double, List<Row>> rowsByKey = new HashMap<>();
        List<String> expected = new ArrayList<>();
        for (Row row :
                sentRows.stream().sorted(Comparator.comparingLong(Row::second)).toList()) {
            List<Row> earlierRows = rowsByKey.computeIfAbsent(row.amount(), _ -> new ArrayList<>());
            long count = 1
                    + earlierRows.stream()
                            .filter(earlier -> earlier.second() >= row.second() - FRAME_SECONDS)
                            .count();
            expected.add("[" + row.amount() + ", " + count + ", "
                    + (earlierRows.isEmpty() ? null : (Integer) earlierRows.getLast().stream()) + "]");
            earlierRows.add(row);
        }
        return expected;
    }

    private void assertRecordIsExact() {
        script.waitUntilStable(reader, endSecond);
        assertThat(reader.formatStableValues().stream().sorted().toList())
                .isEqualTo(listExpectedRows().stream().sorted().toList());
        assertThat(listStateFiles(getReplica(0).getDisk())).isNotEmpty();
    }

    /** A replica that has lost its checkpoint would copy its peer, which hides the loss from the record. */
    private void assertEachReplicaHasACheckpoint(boolean isExpected) {
        for (String node : script.cluster.listReplicas("q", 0)) {
            script.world.runUntil(
                    () -> !script.cluster.getNode(node).listFragmentStatuses().isEmpty(), 10 * SECOND);
            assertThat(script.cluster.getNode(node).listFragmentStatuses())
                    .allMatch(status -> !isExpected || status.checkpointTime() > 0);
        }
    }

    private void assertContinuesAlone(int replica) {
        getReplica(1 - replica).kill();
        getReplica(replica).powerOff();
        getReplica(replica).restart();
        sendRows(10, false);
        assertRecordIsExact();
    }

    private SimulatedProcess getReplica(int index) {
        return script.world.getProcess(script.cluster.listReplicas("q", 0).get(index));
    }

    private static void damageFiles(SimulatedDisk disk) {
        listStateFiles(disk).forEach(path -> disk.corruptFile(path, ImmutableFile.PAGE_BYTES + 1));
    }

    private static List<String> listStateFiles(SimulatedDisk disk) {
        return disk.listFiles().stream()
                .filter(path -> path.matches("fragments/[^/]*/state/.*"))
                .toList();
    }
}
