package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.IngestCluster.HOME;
import static org.australis.ingest.IngestCluster.TABLE;
import static org.australis.ingest.TestSite.TICK;

import java.util.List;
import java.util.SplittableRandom;
import org.australis.client.source.SourceJournal;
import org.australis.client.source.SourceSender;
import org.australis.core.io.Scheduler;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.transport.Endpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source with a spool directory. After a crash it never generates a span again that it has seen synced. */
class SourceCrashTest {
    private static final List<String> STREAMS = IngestCluster.listStreamNames(0);

    private IngestCluster cluster;
    private TestSite rowGenerator;
    private SimulatedProcess machine;
    private SourceSender sender;
    private Scheduler.Timer timer;
    private long sentBoundary;
    private long syncedBoundary;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void randomCrashesAndPowerLossesLoseNoSyncedSegment(long seed) {
        startSource(seed);
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 0; round < 40; round++) {
            cluster.network.heal();
            if (random.nextBoolean()) {
                cluster.network.isolate(machine.getName());
            }
            // A sync is in progress shortly after each tick.
            cluster.world.runFor(random.nextLong(30) * TICK + random.nextLong(5 * MILLISECOND));
            if (random.nextBoolean()) {
                machine.powerOff();
            }
            machine.restart();
        }
        cluster.network.heal();
        finishAndVerify();
    }

    @Test
    void recoveredBacklogOfTenMinutesTravelsBehindLiveSegments() {
        startSource(7);
        cluster.network.isolate(machine.getName());
        cluster.world.runFor(600 * SECOND);
        machine.powerOff();
        cluster.network.setBandwidth(200_000);
        cluster.network.heal();
        machine.restart();
        cluster.world.runFor(2 * SECOND);

        PartitionView.StreamView stream =
                cluster.findView(cluster.getMember(2).getName()).getStreams().getFirst();
        assertThat(stream.getCommittedFrontier()).isLessThan(300 * SECOND);
        assertThat(stream.getLiveFrontier()).isGreaterThan(cluster.world.getTime() - 200 * MILLISECOND);
        finishAndVerify();
    }

    @Test
    void fullDiskDelaysSegmentsAndLosesNone() {
        startSource(8);
        cluster.world.runFor(SECOND);
        SimulatedDisk disk = machine.getDisk();
        disk.setCapacity(disk.getUsedBytes());
        cluster.world.runFor(10 * SECOND);
        assertThat(syncedBoundary).isLessThan(cluster.world.getTime() - 9 * SECOND);

        disk.setCapacity(1 << 30);
        finishAndVerify();
    }

    private void startSource(long seed) {
        cluster = new IngestCluster(seed);
        rowGenerator = cluster.createSite(0, HOME);
        machine = cluster.startRestartableClient(HOME, this::resumeSending);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The members' rows are verified instead.
    private void resumeSending(Endpoint endpoint) {
        SourceJournal journal = new SourceJournal(endpoint.storage(), TABLE, endpoint.scheduler());
        sender = new SourceSender(endpoint, TABLE, journal);
        sentBoundary = journal.getRecovery().boundaries().getOrDefault(STREAMS.getFirst(), 0L);
        assertThat(sentBoundary).isGreaterThanOrEqualTo(syncedBoundary);
        assertThat(sentBoundary)
                .isGreaterThanOrEqualTo(
                        cluster.getCommittedFrontier(cluster.getMember(0).getName()));
        timer = endpoint.scheduler().scheduleRepeatedly(TICK, () -> {
            while (sentBoundary + TICK <= cluster.world.getTime()) {
                long from = sentBoundary;
                long to = from + TICK;
                sender.send(STREAMS, from == 0 ? BEGINNING : from, to, rowGenerator.generateRows(from, to));
                journal.syncSegments(() -> syncedBoundary = to);
                sentBoundary = to;
            }
        });
    }

    private void finishAndVerify() {
        cluster.world.runFor(SECOND);
        timer.cancel();
        cluster.awaitConvergence(sentBoundary);
        cluster.world.runFor(SECOND);
        assertThat(sender.getUnacknowledgedBytes()).isZero();
        assertThat(machine.getDisk().listFiles())
                .filteredOn(path -> !path.endsWith(".damaged") && !path.contains("/synced-"))
                .hasSize(1);
        assertThat(TestSite.formatRows(
                        ViewReads.readRows(cluster.findView(cluster.getMember(2).getName()), BEGINNING, END)))
                .isEqualTo(TestSite.formatRows(rowGenerator.generateRows(0, sentBoundary)));
    }
}
