package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;

/** Starts nodes with only a part of the files of an ingest copy, and reads their log from the standard error stream. */
@Isolated
class InterruptedDeletionTest {
    private static final String LOSS_MESSAGE = "may have lost acknowledged rows";

    private final ScriptedCluster script = new ScriptedCluster(1, new Topology(3, 2, 1));

    @Test
    @StdIo
    void remainsOfAReleasedCopyAreDeletedWithoutAReportOfLostRows(StdErr standardError) {
        commitRows();
        List<String> defaultMembers = listMembers();
        SimulatedProcess member = script.world.getProcess(defaultMembers.getFirst());
        member.crash();
        script.world.runFor(30 * SECOND);
        SimulatedProcess substitute = script.world.getProcess(listMembers().stream()
                .filter(node -> !defaultMembers.contains(node))
                .findFirst()
                .orElseThrow());
        SimulatedDisk completeDisk = substitute.getDisk().copy();
        member.restart();
        script.world.runUntil(() -> listIngestFiles(substitute.getDisk()).isEmpty(), 120 * SECOND);
        script.world.runFor(5 * SECOND);

        substitute.crash();
        listIngestFiles(completeDisk).stream()
                .filter(path -> !path.contains("/log/"))
                .forEach(path -> completeDisk.copyFile(path, substitute.getDisk()));
        substitute.restart();
        script.world.runFor(10 * SECOND);

        assertThat(standardError.capturedString()).contains(".unrepaired").doesNotContain(LOSS_MESSAGE);
        assertThat(listIngestFiles(substitute.getDisk())).isEmpty();
    }

    @Test
    @StdIo
    void memberWithTheSameFilesReportsThatRowsMayBeLost(StdErr standardError) {
        commitRows();
        SimulatedProcess member = script.world.getProcess(listMembers().getFirst());

        listIngestFiles(member.getDisk()).stream()
                .filter(path -> path.contains("/log/"))
                .forEach(member.getEnvironment().storage()::delete);
        member.restart();
        script.world.runFor(10 * SECOND);

        assertThat(standardError.capturedString()).contains(LOSS_MESSAGE);
    }

    private void commitRows() {
        script.createStream(READINGS, 1);
        script.commitSegment(1, 0, 1, new ScriptedCluster.Reading(0, 0));
        script.world.runFor(15 * SECOND);
    }

    private List<String> listMembers() {
        return script.cluster.listMembers(READINGS, "r1");
    }

    private static List<String> listIngestFiles(SimulatedDisk disk) {
        return disk.listFiles().stream()
                .filter(path -> path.startsWith("ingest/" + READINGS))
                .toList();
    }
}
