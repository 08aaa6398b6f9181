package org.australis.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.catalog.metadata.RestoreEntry;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreEntryTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void rollbackOfAllVotersIsRecordedOnceAndBeforeAnyRequest(long seed) {
        CatalogCluster cluster = new CatalogCluster(seed, 3, 1).start();
        String node = cluster.voterNames.getFirst();
        List<SimulatedProcess> voters =
                cluster.voterNames.stream().map(cluster.world::getProcess).toList();
        cluster.writeValue(node, "kept", 1);
        List<SimulatedDisk> backups =
                voters.stream().map(voter -> voter.getDisk().copy()).toList();
        cluster.writeValue(node, "lost", 1);
        cluster.world.runFor(2 * SECOND);
        voters.forEach(SimulatedProcess::crash);
        voters.forEach(voter -> voter.restoreDisk(backups.get(voters.indexOf(voter))));
        cluster.forgetVersions();

        voters.forEach(SimulatedProcess::restart);
        cluster.writeValue(node, "later", 1);
        cluster.world.runFor(3 * SECOND);
        voters.forEach(SimulatedProcess::powerOff);
        voters.forEach(SimulatedProcess::restart);
        cluster.writeValue(node, "last", 1);

        CatalogSnapshot snapshot = cluster.catalogs.get(node).getSnapshot();
        assertThat(snapshot.getEntryVersion(RestoreEntry.KIND, RestoreEntry.NAME))
                .isStrictlyBetween(
                        snapshot.getEntryVersion(CatalogCluster.COUNTERS, "kept"),
                        snapshot.getEntryVersion(CatalogCluster.COUNTERS, "later"));
    }
}
