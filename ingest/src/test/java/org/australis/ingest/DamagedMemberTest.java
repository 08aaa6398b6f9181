package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedMemberTest {
    private final IngestCluster cluster = new IngestCluster(11);
    private final SimulatedWorld world = cluster.world;
    private final TestSite site = cluster.startSite();
    private final List<SimulatedProcess> members =
            List.of(cluster.getMember(0), cluster.getMember(1), cluster.getMember(2));

    @Test
    void damagedCopiesDoNotVouchForEachOtherUntilAnOperatorDecides() {
        stopSourceAndMembers();
        members.forEach(DamagedMemberTest::damageLastChunk);

        // The second restart shows that the damage is not forgotten once the files have been cleaned up.
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            members.forEach(SimulatedProcess::restart);
            world.runFor(10 * SECOND);
            assertThat(cluster.listPrimaries()).isEmpty();
            members.forEach(SimulatedProcess::powerOff);
        }

        members.forEach(SimulatedProcess::restart);
        world.runFor(SECOND);
        cluster.findMember(members.getFirst().getName()).forceTrust();
        world.runUntil(() -> !cluster.listPrimaries().isEmpty(), 10 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void oneIntactCopyRepairsTheOthers(int intactIndex) {
        stopSourceAndMembers();
        members.stream()
                .filter(member -> !member.equals(members.get(intactIndex)))
                .forEach(DamagedMemberTest::damageLastChunk);

        members.forEach(SimulatedProcess::restart);

        site.finishAndVerify();
        assertThat(members.get(1).getDisk().listFiles())
                .anyMatch(path -> path.endsWith(".damaged"))
                .noneMatch(path -> path.endsWith(".unrepaired"));
    }

    @Test
    void entriesThatAreRecoveredAfterAFailedSyncSurviveAPowerLoss() {
        world.runFor(3 * SECOND);
        for (SimulatedProcess member : members) {
            member.getDisk().failNextSync(path -> path.contains("/log/"));
            world.runUntil(() -> !member.isRunning(), SECOND);
            member.restart();
            world.runFor(SECOND);
        }
        stopSourceAndMembers();

        members.forEach(SimulatedProcess::restart);

        site.finishAndVerify();
        assertThat(members)
                .flatMap(member -> member.getDisk().listFiles())
                .noneMatch(path -> path.endsWith(".damaged"));
    }

    private void stopSourceAndMembers() {
        world.runFor(SECOND);
        site.stop();
        world.runUntil(() -> site.getAcknowledgedBoundary() == site.getBoundary(), 10 * SECOND);
        members.forEach(SimulatedProcess::powerOff);
    }

    private static void damageLastChunk(SimulatedProcess member) {
        SimulatedDisk disk = member.getDisk();
        String path = disk.listFiles().stream()
                .filter(name -> name.contains("/log/"))
                .toList()
                .getLast();
        disk.corruptFile(path, disk.getFileSize(path) - 1);
    }
}
