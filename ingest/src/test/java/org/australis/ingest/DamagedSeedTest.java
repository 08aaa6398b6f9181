package org.australis.ingest;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** The remote member seeds a new set, and its disk is damaged before the newcomers have any entry. */
class DamagedSeedTest {
    private final IngestCluster cluster = new IngestCluster(11);
    private final SimulatedWorld world = cluster.world;
    private final TestSite site = cluster.startSite();

    @Test
    void commitsResumeWhenTheIntactPredecessorsReturn() {
        world.runFor(SECOND);
        List<SimulatedProcess> homeNodes = cluster.listNodeNames().stream()
                .map(world::getProcess)
                .filter(node -> node.getRegion().equals(IngestCluster.HOME))
                .toList();
        SimulatedProcess remoteMember = cluster.getMember(2);
        homeNodes.forEach(SimulatedProcess::powerOff);
        world.runUntil(() -> cluster.getEntry().epoch() > 1, 20 * SECOND);
        remoteMember.powerOff();
        damageLastEntry(remoteMember.getDisk());

        remoteMember.restart();
        homeNodes.forEach(SimulatedProcess::restart);

        site.finishAndVerify();
    }

    private static void damageLastEntry(SimulatedDisk disk) {
        String path = disk.listFiles().stream()
                .filter(name -> name.contains("/log/"))
                .toList()
                .getLast();
        disk.corruptFile(path, disk.getFileSize(path) - 1);
    }
}
