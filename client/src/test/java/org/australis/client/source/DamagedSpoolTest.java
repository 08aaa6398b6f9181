package org.australis.client.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.core.io.Environment;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class DamagedSpoolTest {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.addProcess("source", "r1");
    private final SimulatedDisk disk = process.getDisk();

    @Test
    void damagedLastEntryIsReportedAndKept() {
        addSyncedEntry(openSpool());
        process.powerOff();
        String path = disk.listFiles().getFirst();
        long size = disk.getFileSize(path);
        disk.corruptFile(path, size - 1);

        assertThatThrownBy(this::openSpool).hasMessageContainingAll("the spool is damaged", path);
        assertThat(disk.getFileSize(path)).isEqualTo(size);
    }

    @Test
    void entryThatIsRecoveredAfterAFailedSyncSurvivesAPowerLoss() {
        DurableSpool spool = openSpool();
        addSyncedEntry(spool);
        disk.failNextSync(_ -> true);
        addSyncedEntry(spool);

        assertThat(openSpool().listWrittenEntries()).hasSize(2);
        world.runFor(SECOND);
        process.powerOff();

        assertThat(openSpool().listWrittenEntries()).hasSize(2);
    }

    private DurableSpool openSpool() {
        Environment environment = process.start();
        return new DurableSpool(environment.storage(), "spool", environment.scheduler());
    }

    private void addSyncedEntry(DurableSpool spool) {
        spool.addEntry(SegmentExtent.NONE, new byte[100]);
        spool.sync(() -> {});
        world.runFor(SECOND);
    }
}
