package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.RestoreEntry;
import org.junit.jupiter.api.Test;

class RestoredCatalogTest {
    @Test
    void membersRecordTheSetChangeThatARestoredCatalogHasLost() {
        IngestCluster cluster = new IngestCluster(11);
        TestSite site = cluster.startSite();
        PartitionEntry earlierEntry = getEntry(cluster);
        cluster.getMember(1).crash();
        cluster.world.runFor(30 * SECOND);
        site.finish();
        PartitionEntry laterEntry = getEntry(cluster);
        assertThat(laterEntry.epoch()).isGreaterThan(earlierEntry.epoch());

        cluster.catalog.put(PartitionEntry.KIND, earlierEntry.id().toString(), earlierEntry);
        cluster.catalog.put(RestoreEntry.KIND, RestoreEntry.NAME, new RestoreEntry(0));
        cluster.world.runFor(5 * SECOND);

        assertThat(getEntry(cluster)).isEqualTo(laterEntry);
    }

    private static PartitionEntry getEntry(IngestCluster cluster) {
        return cluster.catalog.getSnapshot().list(PartitionEntry.KIND).getFirst();
    }
}
