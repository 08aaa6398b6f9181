package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Span;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair must read exactly the streams that its version has read. */
class RecordRecomputerTest {
    private final AdminFixture cluster = new AdminFixture(1, 2);

    @ParameterizedTest
    @ValueSource(strings = {"ALTER STREAM '1' INTO events CLOSE", "DROP QUERY q"})
    void repairDoesNotCommitAfterAConcurrentNewStream(String endingStatement) {
        cluster.executeSql(AdminFixture.CREATE_TABLE
                + "CREATE STREAM '1' INTO events WITH (site = '1'); CREATE QUERY q AS SELECT snr FROM events");
        cluster.executeSql(endingStatement);
        cluster.world.runFor(20 * SECOND);
        ReplicatedCatalog catalog =
                (ReplicatedCatalog) cluster.getNode("r01-n01").getCatalog();
        CatalogDraft draft = new CatalogDraft(catalog.getSnapshot());
        RecordRecomputer.putRepair(draft, catalog.getSnapshot().get(QueryEntry.KIND, "q"), new Span(0, SECOND));
        assertThat(draft.isEmpty()).isFalse();

        cluster.executeSql("CREATE STREAM '2' INTO events WITH (site = '2', start = 'earliest')");

        assertThat(cluster.await(catalog.submit(draft.createTransaction()))).isFalse();
    }
}
