package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.core.io.Storage;
import org.australis.testkit.FileLoss;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LostChunkTest {
    private final IngestCluster cluster = new IngestCluster(11);
    private final SimulatedWorld world = cluster.world;
    private final TestSite site = cluster.startSite();
    private final List<SimulatedProcess> members =
            List.of(cluster.getMember(0), cluster.getMember(1), cluster.getMember(2));
    private final List<Storage> storages =
            members.stream().map(member -> member.getEnvironment().storage()).toList();

    @BeforeEach
    void commitRowsAndStopMembers() {
        world.runFor(SECOND);
        site.stop();
        world.runUntil(() -> site.getAcknowledgedBoundary() == site.getBoundary(), 10 * SECOND);
        members.forEach(SimulatedProcess::crash);
    }

    @ParameterizedTest
    @EnumSource
    void copiesThatLostTheirLastChunkElectNoPrimaryUntilAnOperatorDecides(FileLoss loss) {
        members.forEach(member -> loseLastChunk(member, loss));

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            members.forEach(SimulatedProcess::restart);
            world.runFor(10 * SECOND);
            assertThat(cluster.listPrimaries()).isEmpty();
        }

        cluster.findMember(members.getFirst().getName()).forceTrust();
        world.runUntil(() -> !cluster.listPrimaries().isEmpty(), 10 * SECOND);
    }

    @ParameterizedTest
    @EnumSource
    void oneIntactCopyRepairsTheOthers(FileLoss loss) {
        members.subList(0, 2).forEach(member -> loseLastChunk(member, loss));
        members.subList(0, 2).forEach(SimulatedProcess::restart);
        world.runFor(10 * SECOND);
        assertThat(cluster.listPrimaries()).isEmpty();

        members.get(2).restart();

        site.finishAndVerify();
    }

    @Test
    void chunkThatIsLostWithItsRangeFileIsDamageToo() {
        for (SimulatedProcess member : members) {
            loseLastChunk(member, FileLoss.DELETED);
            member.getDisk().listFiles().stream()
                    .filter(path -> path.contains("/synced-"))
                    .forEach(storages.get(members.indexOf(member))::delete);
        }
        members.forEach(SimulatedProcess::restart);
        world.runFor(10 * SECOND);

        assertThat(cluster.listPrimaries()).isEmpty();
    }

    private void loseLastChunk(SimulatedProcess member, FileLoss loss) {
        String path = member.getDisk().listFiles().stream()
                .filter(name -> name.contains("/log/"))
                .toList()
                .getLast();
        loss.applyTo(storages.get(members.indexOf(member)), path);
    }
}
