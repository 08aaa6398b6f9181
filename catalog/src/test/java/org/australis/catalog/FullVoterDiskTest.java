package org.australis.catalog;

import static org.australis.core.time.Timestamps.SECOND;

import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

class FullVoterDiskTest {
    @Test
    void voterStartsOnAnEmptyFullDiskAndVotesOnceThereIsSpace() {
        CatalogCluster cluster = new CatalogCluster(1, 3, 1).start();
        String leader = cluster.getLeader();
        SimulatedProcess voter =
                cluster.world.getProcess(cluster.listFollowers().getFirst());

        voter.eraseDisk();
        voter.getDisk().setCapacity(0);
        voter.restart();
        cluster.writeValue(leader, "x", 1);
        cluster.world.runFor(5 * SECOND);
        voter.getDisk().setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES);

        cluster.waitUntilAllVote();
        cluster.writeValue(voter.getName(), "x", 2);
        cluster.waitUntilAllNodesHave("x", 2);
    }
}
