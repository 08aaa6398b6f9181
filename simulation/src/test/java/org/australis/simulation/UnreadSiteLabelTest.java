package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.simulation.ScriptedCluster.READINGS;

import org.australis.catalog.metadata.TableEntry;
import org.australis.protocol.feed.MissingInput;
import org.junit.jupiter.api.Test;

class UnreadSiteLabelTest extends FailingQueryFixture {
    /** A stalled disk keeps a node's copy of the catalog from advancing. */
    @Test
    void replicaWithAnOldCatalogNamesTheAddedSiteThatItLacks() {
        RecordReader reader = createQuery(PAIRS);
        sendSeconds(3);
        listReplicas().forEach(node -> script.world.getProcess(node).getDisk().hangSyncs());

        script.cluster.executeSql("CREATE STREAM '2' INTO readings WITH (region = 'r1', site = '2')");
        sendSeconds(8);

        String addedSite = script.cluster
                .getCatalog()
                .get(TableEntry.KIND, READINGS)
                .streams()
                .getLast()
                .getSiteOrName();
        assertThat(reader.getLastLabel())
                .filteredOn(entry -> entry.cause() == MissingInput.Cause.ABSENT)
                .flatExtracting(MissingInput::sites)
                .containsExactly(addedSite);
    }
}
