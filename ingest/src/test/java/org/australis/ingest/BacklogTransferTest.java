package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.IngestCluster.HOME;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    void compressesABacklog() {
        long startBytes = cluster.network.getWanByteCount();
        cluster.await(logBacklog(time -> RowHash.mix(time % 7)));

        assertThat(cluster.network.getWanByteCount() - startBytes).isLessThan(backlogBytes * 2 / 3);
        verifyRemoteRows();
    }

    @Test
    void sendsABoundedWindowToAMemberThatDoesNotSync() {
        segmentCount = 120;
        CompletableFuture<Void> commit = logBacklog(RowHash::mix);
        long startBytes = cluster.network.getWanByteCount();
        cluster.world.runUntil(() -> cluster.network.getWanByteCount() > startBytes + (1 << 20), 2 * SECOND);
        cluster.network.setBandwidth(100_000_000);

        cluster.getEntry()
                .members()
                .forEach(member -> cluster.world.getProcess(member).getDisk().hangSyncs());
        cluster.world.runFor(5 * SECOND);
        assertThat(cluster.network.getWanByteCount() - startBytes).isLessThan(36 << 20);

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
        cluster.world.runFor(SECOND);
        cluster.await(site.sender.send(IngestCluster.listStreamNames(0), Timestamps.BEGINNING, 0, Batch.EMPTY));
        cluster.network.isolate(HOME);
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
            cluster.world.runFor(TestSite.TICK);
        }
        cluster.world.runFor(2 * SECOND);
        backlogBytes = site.sender.getUnacknowledgedBytes();
        cluster.network.setBandwidth(1_000_000);
        cluster.network.heal();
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
