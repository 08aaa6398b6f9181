package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.storage.RestoreMarkers;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.Blocker;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All nodes are restored from a copy in which a stream is paused that was resumed later. */
class RestoredPauseTest {
    private static final String PAUSE = "ALTER STREAM '2' INTO readings PAUSE";
    private static final String RESUME = "ALTER STREAM '2' INTO readings RESUME";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 2);

    @BeforeEach
    void pauseStream() {
        script.cluster.executeSql("CREATE QUERY stream_ids AS SELECT stream_id FROM readings; " + PAUSE);
        script.world.runFor(5 * SECOND);
    }

    @Test
    void rowsCanBeSentAgainIfResumeIsRepeatedFirst() {
        resumeAndRestore(SimulatedProcess::powerOff);
        script.cluster.executeSql(RESUME);

        assertThat(resendRows()).containsExactly("[2]");
    }

    @Test
    void bootMemoryShowsARestore() {
        resumeAndRestore(SimulatedProcess::crash);

        assertThat(resendRows()).containsExactly("[2]");
    }

    @Test
    void restoreIsRememberedAfterARefusalAndAPowerLoss() {
        resumeAndRestore(SimulatedProcess::crash);
        script.world.runUntil(script.sendSegment(2, 0, 10, new Reading(5, 0))::isCompletedExceptionally, 30 * SECOND);
        restartNodes(SimulatedProcess::powerOff);

        assertThat(resendRows()).containsExactly("[2]");
    }

    @Test
    void markerDeclaresARestoreAfterAReboot() {
        listProcesses().forEach(this::addMarker);
        resumeAndRestore(SimulatedProcess::powerOff);

        assertThat(resendRows()).containsExactly("[2]");
    }

    /** Volume snapshots, a reboot and no marker. */
    @Test
    void rowsCanBeSentAgainAfterThoseOfAnotherStream() {
        resumeAndRestore(SimulatedProcess::powerOff);

        assertThat(resendRows()).containsExactly("[2]");
    }

    @Test
    void statusNamesThePauseUntilItIsRepeated() {
        resumeAndRestore(SimulatedProcess::crash);
        assertPauseMustBeRepeated();
    }

    /** The disks equal restored snapshots. A process restart before the partition has a primary must not hide that. */
    @Test
    void pauseMustBeRepeatedAfterAllMembersHaveRebooted() {
        listProcesses().forEach(SimulatedProcess::powerOff);
        for (SimulatedProcess process : listProcesses()) {
            process.restart();
            script.world.runFor(3 * SECOND);
            process.crash();
        }
        restartNodes(SimulatedProcess::crash);
        assertPauseMustBeRepeated();
    }

    private void assertPauseMustBeRepeated() {
        for (int second = 0; second < 10; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
        }
        assertThat(listBlockers()).anyMatch(blocker -> blocker.detail().contains("'2' was paused before"));

        script.cluster.executeSql(PAUSE);
        assertPauseAdvances();
        assertThat(listBlockers()).noneMatch(blocker -> blocker.cause() == Blocker.Cause.HOLE);
    }

    @Test
    void pauseAdvancesIfOneMemberHasNotRebooted() {
        listAllButLastMembers().forEach(SimulatedProcess::powerOff);
        restartNodes(SimulatedProcess::crash);
        script.commitSegment(1, 0, 10);
        assertPauseAdvances();
    }

    @Test
    void pauseAdvancesAfterARestartOfAllProcesses() {
        restartNodes(SimulatedProcess::kill);
        script.commitSegment(1, 0, 10);

        assertPauseAdvances();
    }

    @Test
    void pauseAdvancesIfOneMemberKeepsItsDisk() {
        listAllButLastMembers().forEach(this::addMarker);
        restartNodes(SimulatedProcess::crash);
        script.commitSegment(1, 0, 10);

        assertPauseAdvances();
    }

    private void resumeAndRestore(Consumer<SimulatedProcess> stopAction) {
        Map<String, SimulatedDisk> backups = new TreeMap<>();
        listProcesses()
                .forEach(process ->
                        backups.put(process.getName(), process.getDisk().copy()));
        script.cluster.executeSql(RESUME);
        script.commitSegment(2, 0, 10, new Reading(5, 0));
        restartNodes(stopAction.andThen(
                process -> process.restoreDisk(Objects.requireNonNull(backups.get(process.getName())))));
    }

    private void restartNodes(Consumer<SimulatedProcess> stopAction) {
        listProcesses().forEach(stopAction);
        listProcesses().forEach(SimulatedProcess::restart);
        script.world.runFor(20 * SECOND);
        script.releaseCluster();
    }

    /** A node reads it at its next start. */
    private void addMarker(SimulatedProcess process) {
        process.getEnvironment().storage().open(RestoreMarkers.DIRECTORY + "/1").sync(() -> {});
        script.world.runFor(SECOND);
    }

    private List<String> resendRows() {
        script.commitSegment(1, 0, 10);
        script.world.runFor(SECOND);
        script.cluster.executeSql(RESUME);
        script.world.runUntil(script.sendSegment(2, 0, 10, new Reading(5, 0))::isDone, 30 * SECOND);

        RecordReader reader = script.subscribe("stream_ids", Timestamps.BEGINNING);
        script.waitUntilStable(reader, 10);
        return reader.formatStableValues();
    }

    private void assertPauseAdvances() {
        script.waitUntilStable(script.subscribe("stream_ids", Timestamps.BEGINNING), 10);
    }

    private List<Blocker> listBlockers() {
        return script.cluster
                .await(script.cluster.getAdmin().getStatus("stream_ids"))
                .queries()
                .getFirst()
                .blockers();
    }

    private List<SimulatedProcess> listAllButLastMembers() {
        List<String> members = script.cluster.getCatalog().list(PartitionEntry.KIND).stream()
                .map(partition -> partition.members().getLast())
                .toList();
        return listProcesses().stream()
                .filter(process -> !members.contains(process.getName()))
                .toList();
    }

    private List<SimulatedProcess> listProcesses() {
        return script.listNodeNames().stream().map(script.world::getProcess).toList();
    }
}
