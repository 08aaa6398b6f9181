package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.ingest.replication.Member;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** Schedules in which a complete copy of the history exists at all times. Each region has one node, so a set has two members. */
class HistoryLossTest {
    private final IngestCluster cluster = new IngestCluster(11, 5, 1, Map.of("retention", "unlimited"));
    private final SimulatedWorld world = cluster.world;
    private final TestSite site = cluster.startSite();
    private final SimulatedProcess first = cluster.getMember(0);
    private final SimulatedProcess second = cluster.getMember(1);

    @Test
    void copyThatCannotBeOpenedDoesNotCountAsAbsent() {
        startSlowCopy();
        first.crash();
        first.getDisk().setCapacity(0);
        first.restart();
        world.runFor(30 * SECOND);
        assertThat(cluster.findMember(first.getName())).isNull();
        assertThat(cluster.getEntry().listHolders()).contains(first.getName());

        first.getDisk().setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        site.finishAndVerify();
    }

    @Test
    void answerFromBeforeAHolderHadTheHistoryDoesNotReleaseIt() {
        SimulatedProcess third = startSlowCopy();
        first.pause();
        world.runUntil(() -> !cluster.getEntry().members().contains(first.getName()), 20 * SECOND);
        String fourth = cluster.getEntry().members().stream()
                .filter(node -> !node.equals(third.getName()))
                .findFirst()
                .orElseThrow();
        second.restart();
        world.runFor(15 * SECOND);
        SimulatedNetwork.Split split = cluster.network.split(List.of(first.getName()), List.of(fourth));
        // The fourth member asks nobody while its disk is nearly full, so the answers that it has grow old.
        world.getProcess(fourth).getDisk().setCapacity(128 << 20);
        first.resume();
        world.runUntil(() -> cluster.findView(third.getName()).getRetainedFrom() == BEGINNING, 120 * SECOND);
        third.pause();
        first.eraseDisk();
        first.restart();
        cluster.network.heal(split);
        world.getProcess(fourth).getDisk().setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        world.runFor(40 * SECOND);
        assertThat(cluster.getEntry().listHolders()).contains(third.getName());

        third.resume();
        site.finishAndVerify();
    }

    @Test
    void outdatedAnswerDoesNotCompleteTheHistory() {
        SimulatedProcess third = startSlowCopy();
        first.pause();
        world.runUntil(() -> !cluster.getEntry().members().contains(first.getName()), 20 * SECOND);
        String fourth = cluster.getEntry().members().stream()
                .filter(node -> !node.equals(third.getName()))
                .findFirst()
                .orElseThrow();
        second.restart();
        world.runFor(15 * SECOND);
        SimulatedNetwork.Split split = cluster.network.split(List.of(first.getName()), List.of(fourth));
        // The fourth member asks nobody while its disk is nearly full, so the answers that it has grow old.
        world.getProcess(fourth).getDisk().setCapacity(128 << 20);
        // With free space, the first node would replace the fourth, since it is in the home region.
        first.getDisk().setCapacity(48 << 20);
        first.resume();
        world.runUntil(() -> cluster.findView(third.getName()).getRetainedFrom() == BEGINNING, 120 * SECOND);
        third.pause();
        first.getEnvironment().storage().delete("ingest");
        first.restart();
        cluster.network.heal(split);
        world.getProcess(fourth).getDisk().setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        world.runFor(40 * SECOND);
        assertThat(cluster.getEntry().listHolders()).contains(third.getName());
        // Any other incomplete member also prevents the release, so the holders alone do not show an outdated answer.
        assertThat(Objects.requireNonNull(cluster.findMember(fourth)).isHistoryComplete())
                .isFalse();

        first.getDisk().setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        third.resume();
        site.finishAndVerify();
    }

    @Test
    void copyCountsAsCompleteOnlyOnceItsLastChunkIsDurable() {
        Member member =
                Objects.requireNonNull(cluster.findMember(startSlowCopy().getName()));

        world.runUntil(() -> member.getStore().getLog().getGaps().isEmpty(), 120 * SECOND);

        assertThat(member.isHistoryComplete()).isFalse();
        world.runUntil(member::isHistoryComplete, SECOND);
    }

    @Test
    void forcedRecoveryPrefersAnEvictedHolderToAnEmptyMember() {
        second.crash();
        world.runUntil(() -> cluster.getEntry().epoch() == 2, 20 * SECOND);
        first.eraseDisk();
        second.restart();
        world.runFor(20 * SECOND);
        assertThat(cluster.listPrimaries()).isEmpty();

        assertThat(cluster.await(cluster.getAdministration().forceRecovery(IngestCluster.TABLE, IngestCluster.HOME)))
                .isEqualTo(second.getName());
        site.finishAndVerify();
    }

    @Test
    void forcedRecoveryIsRefusedWhileOnlyEmptyCopiesAnswer() {
        second.crash();
        world.runUntil(() -> cluster.getEntry().epoch() == 2, 20 * SECOND);
        first.crash();
        world.runFor(5 * SECOND);

        assertThatThrownBy(() -> cluster.await(
                        cluster.getAdministration().forceRecovery(IngestCluster.TABLE, IngestCluster.HOME)))
                .hasMessageContaining("no node that answers has a copy");
    }

    @Test
    void partitionOpensOnceItsDisksHaveSpace() {
        for (SimulatedProcess member : List.of(first, second)) {
            member.crash();
            member.getDisk().setCapacity(0);
        }
        List.of(first, second).forEach(SimulatedProcess::restart);
        world.runFor(20 * SECOND);
        List.of(first, second).forEach(member -> member.getDisk().setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
        world.runFor(20 * SECOND);

        assertThat(cluster.listPrimaries()).hasSize(1);
        site.finishAndVerify();
    }

    /** Erases the second member, and returns its successor, which counts in commits but lacks most of the history. */
    private SimulatedProcess startSlowCopy() {
        world.runFor(200 * SECOND);
        cluster.network.setBandwidth(100_000);
        second.eraseDisk();
        world.runUntil(() -> cluster.getEntry().epoch() == 2, 20 * SECOND);
        world.runFor(2 * SECOND);
        SimulatedProcess successor = cluster.getMember(1);
        assertThat(cluster.findView(successor.getName()).getRetainedFrom()).isGreaterThan(50 * SECOND);
        return successor;
    }
}
