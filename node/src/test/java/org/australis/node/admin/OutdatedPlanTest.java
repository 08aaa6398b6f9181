package org.australis.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.List;
import org.australis.catalog.Catalog;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.wire.Json;
import org.australis.protocol.admin.ClusterStatus;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OutdatedPlanTest {
    private final AdminFixture cluster = new AdminFixture(1, 3);

    /** The former {@code HEALPIX} gives wrong cells. A later version of the query or a failure would end that. */
    @Test
    @ExpectedToFail(value = "K14", withExceptions = AssertionError.class)
    void planWithAWrongFunctionDoesNotContinueAfterAnUpgrade() {
        cluster.executeSql(
                AdminFixture.CREATE_TABLE + "CREATE STREAM '1' INTO events WITH (region = 'r01', site = '1');"
                        + "CREATE QUERY q AS SELECT HEALPIX(8, snr, snr) AS cell FROM events");
        cluster.world.runFor(SECOND);
        Catalog catalog = cluster.getNode("r01-n01").getCatalog();
        String formerJson = new String(Json.encode(getQuery()), UTF_8).replace("HEALPIX_V2", "HEALPIX");
        QueryEntry formerQuery = Json.decode(formerJson.getBytes(UTF_8), QueryEntry.class);
        Transaction transaction = Transaction.create();
        transaction.put(QueryEntry.KIND, "q", formerQuery);
        cluster.await(catalog.submit(transaction));
        cluster.world.runFor(SECOND);

        List<String> nodeNames = cluster.ring.config.listNodeNames("r01");
        nodeNames.forEach(node -> cluster.world.getProcess(node).kill());
        nodeNames.forEach(node -> cluster.world.getProcess(node).restart());
        cluster.world.runFor(60 * SECOND);

        boolean hasStopped = cluster.await(cluster.client.getStatus("q")).queries().getFirst().fragments().stream()
                .anyMatch(ClusterStatus.FragmentStatus::hasStopped);
        assertThat(hasStopped || !getQuery().plan().equals(formerQuery.plan()))
                .as("the former plan has stopped or has been replaced")
                .isTrue();
    }

    private QueryEntry getQuery() {
        return cluster.getNode("r01-n01").getCatalog().getSnapshot().get(QueryEntry.KIND, "q");
    }
}
