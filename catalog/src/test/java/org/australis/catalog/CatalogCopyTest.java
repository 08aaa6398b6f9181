package org.australis.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.FileFormats;
import org.australis.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

class CatalogCopyTest {
    private static final String DIRECTORY = "catalog/copy";

    /** An earlier release refuses a directory only by the formats of its files. */
    @Test
    void copyOfAnEarlierReleaseIsRewrittenWithoutAChange() {
        CatalogCluster cluster = new CatalogCluster(1, 3, 1).start();
        String node = cluster.voterNames.getFirst();
        cluster.writeValue(node, "kept", 1);
        CatalogState state = cluster.catalogs.get(node).getReceivedState();
        Storage storage = cluster.world.addProcess("upgraded", "region").start().storage();
        WireWriter record = new WireWriter();
        record.writeLong(1);
        state.createDelta(0).write(record);
        new CompactingLog(storage, DIRECTORY, new FileFormat("ACAT", 5)).compact(record.toByteArray());
        cluster.world.runFor(SECOND);

        var _ = new CatalogCopy(storage, () -> {}, () -> {});
        cluster.world.runFor(SECOND);

        CompactingLog log = new CompactingLog(storage, DIRECTORY, FileFormats.CATALOG_COPY);
        assertThat(log.recover()).hasSize(1);
        assertThat(log.getVersion()).isEqualTo(FileFormats.CATALOG_COPY.version());
        assertThat(new CatalogCopy(storage, () -> {}, () -> {}).getState().listEntryVersions(List.of()))
                .isEqualTo(state.listEntryVersions(List.of()));
    }
}
