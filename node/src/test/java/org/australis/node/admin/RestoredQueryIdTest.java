package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

/** A reader that knows a query's id must never get the rows of another query. */
class RestoredQueryIdTest {
    private final AdminFixture cluster = new AdminFixture(1, 1);

    @Test
    void restoreFromBeforeTheFirstTableReusesNoId() {
        cluster.world.runFor(10 * SECOND);
        SimulatedProcess process = cluster.world.getProcess("r01-n01");
        SimulatedDisk backup = process.getDisk().copy();
        long lostId = createQuery(cluster);

        process.powerOff();
        process.restoreDisk(backup);
        process.restart();
        cluster.world.runFor(10 * SECOND);

        assertThat(createQuery(cluster)).isGreaterThan(lostId);
    }

    @Test
    void laterClusterReusesNoId() {
        AdminFixture laterCluster = new AdminFixture(1, 1);
        SimulatedProcess process = laterCluster.world.getProcess("r01-n01");
        process.powerOff();
        process.eraseDisk();
        laterCluster.world.runFor(10 * SECOND);
        process.restart();
        laterCluster.world.runFor(10 * SECOND);

        assertThat(createQuery(laterCluster)).isGreaterThan(createQuery(cluster));
    }

    private static long createQuery(AdminFixture cluster) {
        cluster.executeSql(AdminFixture.CREATE_TABLE + "CREATE QUERY q AS SELECT snr FROM events");
        return cluster.await(cluster.client.describeQuery("q")).id();
    }
}
