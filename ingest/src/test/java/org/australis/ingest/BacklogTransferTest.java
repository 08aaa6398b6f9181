package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.IngestCluster.HOME;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.io.Capacities;
import org.australis.core.time.Timestamps;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cut-off region logs about 20 MB, which its remote member gets over flows of 1 MB/s after healing. */
class BacklogTransferTest {

    private static final int ROWS_PER_SEGMENT = 33_000;

    private final IngestCluster cluster = new IngestCluster(1);
    private final TestSite site = cluster.createSite(0, HOME);
    private int segmentCount = 50;
    private long backlogBytes;
    private long expectedDigest;

    @Test
    void stripesABacklogOverSeveralFlows() {
        CompletableFuture<Void> commit = logBacklog(RowHash::mix);

        cluster.world.await(commit, 7 * SECOND);

        verifyRemoteRows();
    }

    /** N816: the stream's credit carries 14 MB/s, and the source sends 40 MB/s. */
    @Test
    void stripesABurstThatExceedsTheCreditOfTheStream() {
        segmentCount = 300;
        startStreams();
        for (int index = 1; index <= 10; index++) {
            cluster.network.setRoundTrip(HOME, cluster.getMember(2).getRegion(), index * 30L * MILLISECOND);
            cluster.world.runFor(SECOND);
        }
        // Until the measured round trip has risen, the new delay counts as a queue.
        cluster.world.runFor(25 * SECOND);

        CompletableFuture<Void> commit = sendSegments(RowHash::mix, TestSite.TICK / 5);
        cluster.world.await(commit, 2 * SECOND);

        verifyRemoteRows();
        cluster.await(site.sender.send(
                IngestCluster.listStreamNames(0),
                segmentCount * TestSite.TICK,
                (segmentCount + 1) * TestSite.TICK,
                Batch.EMPTY));
    }

    @Test
    void opensNoMoreFlowsWhileLiveFramesAreQueued() {
        CompletableFuture<Void> commit = logBacklog(RowHash::mix);
        long startBytes = cluster.network.getWanByteCount();
        cluster.world.runUntil(() -> cluster.network.getWanByteCount() > startBytes + (1 << 20), 2 * SECOND);

        // Above the target of 50 ms, and too short for a connection to be replaced.
        cluster.network.setExtraDelay(cluster.getMember(0).getName(), 80 * MILLISECOND);
        cluster.world.runFor(7 * SECOND);
        assertThat(commit).isNotDone();

        cluster.await(commit);
        verifyRemoteRows();
    }

    @Test
    void keepsItsFlowsWhileSingleHeartbeatsAreDelayed() {
        segmentCount = 100;
        CompletableFuture<Void> commit = logBacklog(RowHash::mix);
        String primary = cluster.getMember(0).getName();
        for (int index = 0; index < 30; index++) {
            cluster.world.schedule(
                    index * 300L * MILLISECOND, () -> cluster.network.setExtraDelay(primary, 80 * MILLISECOND));
            cluster.world.schedule((index * 300L + 150) * MILLISECOND, () -> cluster.network.setExtraDelay(primary, 0));
        }

        cluster.world.await(commit, 7 * SECOND);
        verifyRemoteRows();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void getsAShareOfALoopWithLongTurns(int memberIndex) {
        SimulatedProcess member = cluster.getMember(memberIndex);
        member.assignHost(cluster.world.createHost(1));
        CompletableFuture<Void> commit = logBacklog(RowHash::mix);
        cluster.network.setBandwidth(100_000_000);
        IngestCluster.saturateLoop(member, () -> 5, commit::isDone);

        cluster.world.await(commit, 1300 * MILLISECOND);
        verifyRemoteRows();
    }

    @Test
    void queuesFewWritesOnABackupWithASlowDisk() {
        CompletableFuture<Void> commit = logBacklog(RowHash::mix);
        cluster.network.setBandwidth(100_000_000);
        SimulatedDisk disk = cluster.getMember(2).getDisk();
        disk.setWriteQueueDelay(2 * SECOND);
        long startBytes = disk.getUsedBytes();

        cluster.world.runFor(2 * SECOND);
        assertThat(disk.getUsedBytes() - startBytes).isBetween(8L << 20, 9L << 20);

        cluster.await(commit);
        verifyRemoteRows();
    }

    @Test
    void resendsTheBlocksThatABackupCannotAppend() {
        CompletableFuture<Void> commit = logBacklog(RowHash::mix);
        SimulatedDisk disk = cluster.getMember(2).getDisk();
        cluster.network.setBandwidth(100_000_000);
        disk.setWriteQueueDelay(2 * SECOND);
        cluster.world.runFor(2 * SECOND);
        long startBytes = cluster.network.getWanByteCount();

        disk.setCongested(true);
        cluster.world.runFor(SECOND);
        disk.setCongested(false);
        disk.setWriteQueueDelay(0);

        cluster.await(commit);
        assertThat(cluster.network.getWanByteCount() - startBytes).isGreaterThan(backlogBytes / 2);
        verifyRemoteRows();
    }

    @Test
    void sendsEachBlockOnceIfTheBackupReadsNoNewConnection() {
        CompletableFuture<Void> commit = logBacklog(RowHash::mix);
        long startBytes = cluster.network.getWanByteCount();
        cluster.world.runUntil(() -> cluster.network.getWanByteCount() > startBytes + (1 << 20), 2 * SECOND);
        cluster.network.setAcceptDelay(cluster.getMember(2).getName(), 10 * SECOND);

        cluster.world.await(commit, 30 * SECOND);
        assertThat(cluster.network.getWanByteCount() - startBytes).isLessThan(backlogBytes * 11 / 10);
        verifyRemoteRows();
    }

    @Test
    void onlyTheRemoteMemberEvictsCommittedEntriesFromItsCache() {
        CompletableFuture<Void> commit = logBacklog(RowHash::mix);
        SimulatedDisk remoteDisk = cluster.getMember(2).getDisk();
        assertThat(remoteDisk.getEvictedByteCount()).isZero();

        cluster.await(commit);
        verifyRemoteRows();

        // Each segment has a chunk of its own, and the last two stay cached.
        assertThat(remoteDisk.getEvictedByteCount()).isBetween(backlogBytes * 9 / 10, backlogBytes * 99 / 100);
        assertThat(cluster.getMember(0).getDisk().getEvictedByteCount()).isZero();
        assertThat(cluster.getMember(1).getDisk().getEvictedByteCount()).isZero();
    }

    @Test
    void compressesABacklog() {
        long startBytes = cluster.network.getWanByteCount();
        cluster.await(logBacklog(time -> RowHash.mix(time % 7)));

        assertThat(cluster.network.getWanByteCount() - startBytes).isLessThan(backlogBytes * 2 / 3);
        verifyRemoteRows();
    }

    /** The window is a quarter of the heap, and at most 64 MiB. */
    @ParameterizedTest
    @CsvSource({"128, 32", "1024, 64"})
    void sendsABoundedWindowToAMemberThatDoesNotSync(long heapMebibytes, long windowMebibytes) {
        segmentCount = 200;
        Capacities capacities = Capacities.DEFAULT;
        for (int index = 0; index < 3; index++) {
            cluster.getMember(index)
                    .setCapacities(new Capacities(
                            capacities.stepRowCount(),
                            capacities.creditBytes(),
                            capacities.blockBytes(),
                            capacities.chunkBytes(),
                            capacities.spoolQuotaBytes(),
                            heapMebibytes << 20));
            cluster.getMember(index).restart();
        }
        CompletableFuture<Void> commit = logBacklog(RowHash::mix);
        long startBytes = cluster.network.getWanByteCount();
        cluster.world.runUntil(() -> cluster.network.getWanByteCount() > startBytes + (1 << 20), 2 * SECOND);
        cluster.network.setBandwidth(100_000_000);

        cluster.getEntry()
                .members()
                .forEach(member -> cluster.world.getProcess(member).getDisk().hangSyncs());
        cluster.world.runFor(5 * SECOND);
        assertThat(cluster.network.getWanByteCount() - startBytes)
                .isBetween((windowMebibytes - 4) << 20, (windowMebibytes + 4) << 20);

        cluster.getEntry()
                .members()
                .forEach(member -> cluster.world.getProcess(member).getDisk().releaseSyncs());
        cluster.await(commit);
        verifyRemoteRows();
    }

    @ParameterizedTest
    @ValueSource(strings = {"split", "remotePowerLoss", "primaryCrash"})
    void losesNoRowWhenATransferIsInterrupted(String fault) {
        CompletableFuture<Void> commit = logBacklog(RowHash::mix);
        cluster.world.runFor(1500 * MILLISECOND);
        assertThat(commit).isNotDone();

        switch (fault) {
            case "split" -> {
                cluster.network.isolate(HOME);
                cluster.world.runFor(4 * SECOND);
                cluster.network.heal();
            }
            case "remotePowerLoss" -> {
                cluster.getMember(2).powerOff();
                cluster.getMember(2).restart();
            }
            default -> cluster.getMember(0).restart();
        }

        cluster.await(commit);
        verifyRemoteRows();
    }

    /** Logs the backlog during a split and heals it. The result completes when all of it is acknowledged. */
    private CompletableFuture<Void> logBacklog(LongUnaryOperator amountByTime) {
        startStreams();
        cluster.network.isolate(HOME);
        CompletableFuture<Void> commit = sendSegments(amountByTime, TestSite.TICK);
        cluster.world.runFor(2 * SECOND);
        backlogBytes = site.sender.getUnacknowledgedBytes();
        cluster.network.setBandwidth(1_000_000);
        cluster.network.heal();
        return commit;
    }

    private void startStreams() {
        cluster.world.runFor(SECOND);
        cluster.await(site.sender.send(IngestCluster.listStreamNames(0), Timestamps.BEGINNING, 0, Batch.EMPTY));
    }

    /** Sends a segment of 400 KB per period. The result completes when all segments are acknowledged. */
    private CompletableFuture<Void> sendSegments(LongUnaryOperator amountByTime, long periodNanos) {
        CompletableFuture<?>[] acknowledgements = new CompletableFuture<?>[segmentCount];
        for (int index = 0; index < segmentCount; index++) {
            long from = index * TestSite.TICK;
            long[] values = new long[4 * ROWS_PER_SEGMENT];
            for (int row = 0; row < ROWS_PER_SEGMENT; row++) {
                values[4 * row] = from + row * (TestSite.TICK / ROWS_PER_SEGMENT);
                values[4 * row + 3] = amountByTime.applyAsLong(values[4 * row]);
            }
            Batch rows = TestSite.buildRows(values);
            expectedDigest += RowHash.computeDigest(rows);
            acknowledgements[index] =
                    site.sender.send(IngestCluster.listStreamNames(0), from, from + TestSite.TICK, rows);
            cluster.world.runFor(periodNanos);
        }
        return CompletableFuture.allOf(acknowledgements);
    }

    private void verifyRemoteRows() {
        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
        cluster.awaitConvergence(segmentCount * TestSite.TICK);
        PartitionView view = cluster.findView(cluster.getMember(2).getName());
        long digest = 0;
        for (long from = 0; from < segmentCount * TestSite.TICK; from += SECOND) {
            digest += RowHash.computeDigest(ViewReads.readCommittedRows(view, from, from + SECOND)
                    .resultNow()
                    .get());
        }
        assertThat(digest).isEqualTo(expectedDigest);
    }
}
