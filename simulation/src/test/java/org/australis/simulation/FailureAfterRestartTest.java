package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.function.Consumer;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Timestamps;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The replacement of a query that has failed while it caught up after a restart. */
class FailureAfterRestartTest extends FailingQueryFixture {
    enum Fault {
        CRASH,
        POWER_LOSS,
        DAMAGED_FRONTIERS;

        void applyTo(SimulatedProcess process) {
            if (this == CRASH) {
                process.crash();
            } else {
                process.powerOff();
            }
            if (this == DAMAGED_FRONTIERS) {
                process.getDisk().corruptFile("delivered-frontiers");
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "1, 25", "2, 3", "2, 25"})
    void replacementAfterAKillContinuesAtTheEndOfTheRecord(int parallelism, int secondCount) {
        script.createQuery(
                "q", "regions = 'r2,r3', parallelism = " + parallelism, PAIRS + " AND a.stream_id = b.stream_id");
        sendSeconds(secondCount);
        failDuringRestart(SimulatedProcess::kill);

        assertReplacementLeavesNoGap();
    }

    @Test
    void evictionOfAFailedPeerDuringTheCatchUpLeavesNoGap() {
        createQuery(PAIRS);
        sendSeconds(15);
        SimulatedProcess process = script.world.getProcess(listReplicas().getFirst());
        process.kill();
        commitBurst();
        script.world.runUntil(() -> listReplicas().size() == 3, 30 * SECOND);
        String addedNode = listReplicas().getLast();
        process.restart();
        process.delayBackground(20 * SECOND);
        // A step over input that is past its deadline is no background work.
        process.setStepNanos(10 * SECOND, 10 * SECOND);
        script.world.runUntil(() -> !listReplicas().contains(addedNode), 20 * SECOND);
        sendSeconds(40);

        assertReplacementLeavesNoGap();
    }

    @Test
    void replacementAfterARebootContinuesAtTheEndOfTheRecordOnceTheOperatorConfirmsIt() {
        createQuery(PAIRS);
        sendSeconds(3);
        failDuringRestart(SimulatedProcess::powerOff);

        assertReplacementLeavesNoGap(formatReplacement(fetchProposedBoundary()));
    }

    @Test
    void queryThatWasCreatedWhileAReplicaWasDownIsReplacedWithoutAGap() {
        SimulatedProcess process =
                script.world.getProcess(script.listNodeNames().getLast());
        process.kill();
        script.createQuery("q", "replicas = " + script.listNodeNames().size(), PAIRS);
        sendBurst();
        process.restart();
        script.world.runUntil(() -> script.showQueries().getFirst().contains("failed"), 30 * SECOND);

        assertReplacementLeavesNoGap();
    }

    @Test
    void replacementAfterTheLossOfTheDeliveredFrontiersLeavesAGapOnlyIfItGivesAStart() {
        createQuery(PAIRS);
        sendSeconds(3);
        failDuringRestart(Fault.DAMAGED_FRONTIERS::applyTo);

        assertThatThrownBy(() -> script.cluster.executeSql(REPLACEMENT))
                .hasMessageContaining("give a start to accept the gap");
        script.cluster.executeSql(REPLACEMENT_WITH_START);
        RecordReader reader = script.subscribe("q", nextSecond * SECOND);
        sendSeconds(2);
        script.waitUntilStable(reader, nextSecond);
        assertThat(reader.getStableRows()).hasSize(2);
    }

    @ParameterizedTest
    @EnumSource(Fault.class)
    void replacementKeepsTheRowsThatARunWithMoreMemoryDelivered(Fault fault) {
        int deliveredEnd = failBeforeDeliveredEnd(fault);
        script.cluster.executeSql(REPLACEMENT_WITH_START);

        assertThat(script.cluster.getCatalog().get(QueryEntry.KIND, "q").computeRecordStart())
                .isEqualTo((fault == Fault.CRASH ? deliveredEnd : nextSecond) * SECOND);
    }

    @Test
    void confirmedBoundaryAfterARebootCannotPrecedeTheStoredFrontier() {
        long deliveredEnd = failBeforeDeliveredEnd(Fault.POWER_LOSS) * SECOND;
        String options = "start = '1970-01-01T00:00:00Z', boundary = '%s'";

        assertThatThrownBy(() -> script.cluster.executeSql(
                        formatReplacement(options.formatted(Timestamps.format(deliveredEnd - SECOND)))))
                .hasMessageContaining("the earliest boundary is");
        script.cluster.executeSql(formatReplacement(options.formatted(Timestamps.format(deliveredEnd))));

        assertThat(script.cluster.getCatalog().get(QueryEntry.KIND, "q").computeRecordStart())
                .isEqualTo(deliveredEnd);
    }

    @ParameterizedTest
    @EnumSource(Fault.class)
    void replacementIsRefusedUntilTheDeliveredRowsAreRecomputed(Fault fault) {
        failBeforeDeliveredEnd(fault);

        assertThatThrownBy(() -> script.cluster.executeSql(REPLACEMENT)).hasMessageContaining("give a start");

        listReplicas().forEach(node -> setHeap(node, 16 * SMALL_HEAP_BYTES));
        script.world.runFor(10 * SECOND);
        script.cluster.executeSql("ALTER QUERY q RESUME");
        script.cluster.executeSql(REPLACEMENT);
        assertThat(readCompleteRecord()).hasSize(nextSecond - 1 + BURST_ROW_COUNT * BURST_ROW_COUNT);
    }

    @Test
    void replacementIsRefusedAfterARollbackOfTheReplicasDisks() {
        assertRefusalAfterRollback(SimulatedProcess::crash);
    }

    @Test
    void replacementIsRefusedAfterARollbackWithAReboot() {
        assertRefusalAfterRollback(SimulatedProcess::powerOff);
    }

    @Test
    void replacementIsRefusedIfAnEarlierVersionCannotBeContinued() {
        failBeforeDeliveredEnd(Fault.DAMAGED_FRONTIERS);
        script.cluster.executeSql(REPLACEMENT_WITH_START);
        sendSeconds(10);

        assertThatThrownBy(() -> script.cluster.executeSql(REPLACEMENT)).hasMessageContaining("give a start");
        script.cluster.executeSql(REPLACEMENT_WITH_START);
    }

    /** Delivers a burst, and restarts the replicas without their files and with too little memory for it. Returns the delivered second. */
    private int failBeforeDeliveredEnd(Fault fault) {
        script.listNodeNames().forEach(node -> setHeap(node, 16 * SMALL_HEAP_BYTES));
        script.world.runFor(10 * SECOND);
        RecordReader reader = createQuery(PAIRS);
        sendBurst();
        script.waitUntilStable(reader, nextSecond);
        int deliveredEnd = nextSecond;
        List<SimulatedProcess> processes =
                listReplicas().stream().map(script.world::getProcess).toList();
        processes.forEach(fault::applyTo);
        processes.forEach(process -> process.setCapacities(createCapacities(SMALL_HEAP_BYTES)));
        listReplicas().forEach(this::eraseFragments);
        sendSeconds(10);
        assertThat(script.showQueries().getFirst()).contains("failed");
        return deliveredEnd;
    }

    private void assertRefusalAfterRollback(Consumer<SimulatedProcess> fault) {
        script.listNodeNames().forEach(node -> setHeap(node, 16 * SMALL_HEAP_BYTES));
        script.world.runFor(10 * SECOND);
        RecordReader reader = createQuery(PAIRS);
        sendSeconds(1);
        List<SimulatedProcess> processes =
                listReplicas().stream().map(script.world::getProcess).toList();
        List<SimulatedDisk> backups =
                processes.stream().map(process -> process.getDisk().copy()).toList();
        sendBurst();
        script.waitUntilStable(reader, nextSecond);
        processes.forEach(fault);
        for (int index = 0; index < processes.size(); index++) {
            processes.get(index).restoreDisk(backups.get(index));
            processes.get(index).setCapacities(createCapacities(SMALL_HEAP_BYTES));
            processes.get(index).restart();
        }
        script.world.runUntil(() -> script.showQueries().getFirst().contains("failed"), 30 * SECOND);

        assertThatThrownBy(() -> script.cluster.executeSql(REPLACEMENT)).hasMessageContaining("give a start");
    }

    /** Applies {@code fault} to all nodes when the burst is committed, and no replica has read it. */
    private void failDuringRestart(Consumer<SimulatedProcess> fault) {
        script.cluster.getCatalog().get(QueryEntry.KIND, "q").stages().stream()
                .flatMap(stage -> stage.replicasByPartition().stream())
                .forEach(replicas -> script.world
                        .getNetwork()
                        .split(script.cluster.listMembers(ScriptedCluster.READINGS, "r1"), replicas));
        commitBurst();
        script.commitSegment(1, nextSecond, nextSecond + 1, new Reading(nextSecond, 1));
        nextSecond++;
        script.listNodeNames().forEach(node -> fault.accept(script.world.getProcess(node)));
        script.world.getNetwork().heal();
        script.listNodeNames().forEach(node -> script.world.getProcess(node).restart());
        script.world.runFor(15 * SECOND);
        sendSeconds(5);
        script.world.runUntil(() -> script.showQueries().getFirst().contains("failed"), SECOND);
    }

    /** Returns the option that the refusal of a replacement proposes. */
    private String fetchProposedBoundary() {
        String message =
                catchThrowable(() -> script.cluster.executeSql(REPLACEMENT)).getMessage();
        assertThat(message).contains("give boundary = ");
        return message.replaceAll(".*(boundary = '[^']*').*", "$1");
    }

    private static String formatReplacement(String options) {
        return REPLACEMENT.replaceFirst(" AS ", " WITH (" + options + ") AS ");
    }

    private void assertReplacementLeavesNoGap() {
        assertReplacementLeavesNoGap(REPLACEMENT);
    }

    private void assertReplacementLeavesNoGap(String replacement) {
        assertThatCode(() -> script.cluster.executeSql(replacement)).doesNotThrowAnyException();
        script.world.runFor(5 * SECOND);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(20 * SECOND);

        assertThat(reader.getStableRows()).hasSize(nextSecond - 1 + BURST_ROW_COUNT);
    }
}
