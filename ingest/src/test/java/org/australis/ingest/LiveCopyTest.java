package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.IngestCluster.HOME;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each home member gets live segments from the source itself. Member 0 is the primary, and member 1 the home backup. */
class LiveCopyTest {
    /** Far below any failure timeout. */
    private static final long LOCAL_DELAY_BOUND = 20 * MILLISECOND;

    private final IngestCluster cluster = new IngestCluster(1);
    private final TestSite site = cluster.startSite();

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void pausedHomeMemberDelaysNoRowAtTheOther(int pausedIndex) {
        FreshnessProbe probe =
                new FreshnessProbe(cluster, cluster.getMember(1 - pausedIndex).getName());

        cluster.getMember(pausedIndex).pause();
        cluster.world.runFor(SECOND);
        cluster.getMember(pausedIndex).resume();
        cluster.world.runFor(SECOND);

        probe.verify(LOCAL_DELAY_BOUND);
        site.finishAndVerify();
    }

    @Test
    void backupWritesNoOfferWhileItFollowsAPrimaryThatCannotCommit() {
        SimulatedDisk disk = cluster.getMember(1).getDisk();
        long startBytes = computeOfferBytes(disk);

        cluster.network.isolate(HOME);
        cluster.world.runFor(30 * SECOND);

        assertThat(computeOfferBytes(disk)).isEqualTo(startBytes);
    }

    @Test
    void backupExposesNoRowOfASegmentThatConflictsWithItsLog() {
        site.finish();
        long boundary = site.getBoundary();
        String backup = cluster.getMember(1).getName();
        TestSite rival = new TestSite(cluster, 0, HOME, 1);
        cluster.world.runFor(SECOND);

        CompletableFuture<Void> outcome = rival.sender.send(
                IngestCluster.listStreamNames(0),
                boundary - SECOND,
                boundary + SECOND,
                rival.generateRows(boundary - SECOND, boundary + SECOND));
        cluster.world.runFor(SECOND);

        assertThat(outcome).isCompletedExceptionally();
        assertThat(ViewReads.readRows(cluster.findView(backup), boundary, boundary + SECOND)
                        .rowCount())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void memberDoesNotTakeItsOwnPauseForTheAbsenceOfTheSource(int memberIndex) {
        SimulatedProcess member = cluster.getMember(memberIndex);
        PartitionView.StreamView stream =
                cluster.findView(member.getName()).getStreams().getFirst();
        List<Boolean> samples = new ArrayList<>();
        member.getEnvironment()
                .scheduler()
                .scheduleRepeatedly(10 * MILLISECOND, () -> samples.add(stream.isSourceResponsive()));

        member.pause();
        cluster.world.runFor(SECOND);
        member.resume();
        cluster.world.runFor(SECOND);
        assertThat(samples).isNotEmpty().containsOnly(true);

        cluster.world.getProcess(site.endpoint.name()).pause();
        cluster.world.runFor(800 * MILLISECOND);
        assertThat(samples.getLast()).isFalse();
    }

    private static long computeOfferBytes(SimulatedDisk disk) {
        return disk.listFiles().stream()
                .filter(path -> path.contains("/offers/"))
                .mapToLong(disk::getFileSize)
                .sum();
    }
}
