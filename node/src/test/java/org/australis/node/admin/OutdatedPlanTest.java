package org.australis.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.List;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.RestoreEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.protocol.admin.ClusterStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutdatedPlanTest {
    private static final String SELECT_CELL = "SELECT HEALPIX(8, snr, snr) AS cell FROM ";

    private final AdminFixture cluster = new AdminFixture(1, 3);

    @BeforeEach
    void createSchema() {
        cluster.executeSql(
                AdminFixture.CREATE_TABLE + "CREATE STREAM '1' INTO events WITH (region = 'r01', site = '1');"
                        + "CREATE VIEW bright AS SELECT * FROM events WHERE snr > 5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "AS " + SELECT_CELL + "events",
                "AS " + SELECT_CELL + "bright",
                "WITH (placement = 'staged', parallelism = 2, key = 'cell', max_delay = '5s') AS SELECT HEALPIX(8, snr, snr) AS cell, COUNT(*) AS n"
                        + " FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, HEALPIX(8, snr, snr)"
            })
    void planWithAWrongFunctionIsReplacedAfterAnUpgrade(String definition) {
        QueryEntry expected = createFormerQuery(definition, "HEALPIX_V2", "HEALPIX");

        restartNodes();

        assertThat(getQuery())
                .usingRecursiveComparison()
                .ignoringFields("id", "span")
                .isEqualTo(expected);
        assertThat(getQuery().span().predecessor()).isEqualTo("q@" + expected.id());
        assertThat(getPlanProblem()).isEmpty();
    }

    @Test
    void planIsReplacedWhileOneOfItsReplicasIsDown() {
        QueryEntry former = createFormerQuery("AS " + SELECT_CELL + "events", "HEALPIX_V2", "HEALPIX");
        cluster.world
                .getProcess(former.listOutputNodes().stream()
                        .filter(node -> !node.equals("r01-n01"))
                        .findFirst()
                        .orElseThrow())
                .crash();

        cluster.world.runFor(20 * SECOND);

        assertThat(getQuery().id()).isNotEqualTo(former.id());
        assertThat(getQuery().plan()).isEqualTo(former.plan());
    }

    @Test
    void unchangedPlanIsKept() {
        QueryEntry expected = createFormerQuery("AS SELECT snr FROM bright", "", "");

        restartNodes();

        assertThat(getQuery().id()).isEqualTo(expected.id());
        assertThat(getPlanProblem()).isEmpty();
    }

    @Test
    void planThatLacksOnlyItsStartDurationIsKept() {
        QueryEntry expected = createFormerQuery(
                "AS SELECT window_start FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND))",
                ",\"start_duration\":5000000000",
                "");

        restartNodes();

        assertThat(getQuery().plan()).isNotEqualTo(expected.plan());
        assertThat(getPlanProblem()).isEmpty();
    }

    @Test
    void planIsLeftToAStatementAfterARestore() {
        cluster.executeSql("CREATE QUERY q AS " + SELECT_CELL + "events");
        Transaction transaction = Transaction.create();
        transaction.put(RestoreEntry.KIND, RestoreEntry.NAME, new RestoreEntry(0));
        cluster.await(cluster.getNode("r01-n01").getCatalog().submit(transaction));
        QueryEntry expected = storeFormerPlan("HEALPIX_V2", "HEALPIX");

        restartNodes();

        assertThat(getQuery().id()).isEqualTo(expected.id());
        assertThat(getPlanProblem()).contains("restored");
    }

    @Test
    void queryDoesNotAdoptALaterDefinitionOfItsView() {
        cluster.executeSql("CREATE QUERY q AS " + SELECT_CELL + "bright");
        // Earlier releases could drop and create the view of a running query.
        Transaction transaction = Transaction.create();
        transaction.put(
                ViewEntry.KIND,
                "bright",
                new ViewEntry("bright", "SELECT * FROM events WHERE snr > 6", List.of("events")));
        cluster.await(cluster.getNode("r01-n01").getCatalog().submit(transaction));
        QueryEntry expected = storeFormerPlan("HEALPIX_V2", "HEALPIX");

        restartNodes();

        assertThat(getQuery().id()).isEqualTo(expected.id());
        assertThat(getPlanProblem()).contains("view");
    }

    @Test
    void planWithOtherResultTimesFailsUntilAStatementReplacesIt() {
        String definition =
                "AS SELECT COUNT(*) AS n FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))"
                        + " GROUP BY window_start, window_end";
        QueryEntry expected = createFormerQuery(definition, "\"delay\":-1", "\"delay\":5");

        restartNodes();

        assertThat(getQuery().id()).isEqualTo(expected.id());
        assertThat(cluster.executeSql("SHOW QUERIES").getFirst().rows().getFirst())
                .contains("failed")
                .anyMatch(value -> value.endsWith(getPlanProblem()));
        assertThat(getPlanProblem()).contains("result times");
        cluster.executeSql("CREATE OR REPLACE QUERY q " + definition);
        cluster.world.runFor(SECOND);
        assertThat(getPlanProblem()).isEmpty();
    }

    @Test
    void stageThatEndsJustBeforeItsConsumersHasNotEndedAlone() {
        cluster.executeSql("CREATE QUERY q WITH (placement = 'staged', parallelism = 2) AS SELECT snr, COUNT(*) AS n"
                + " FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, snr;"
                + "ALTER STREAM '1' INTO events CLOSE");
        cluster.world.runFor(5 * SECOND);
        List<ClusterStatus.FragmentStatus> firstStage =
                cluster.await(cluster.client.getStatus("q")).queries().getFirst().fragments().stream()
                        .filter(fragment -> fragment.stage() == 0)
                        .toList();
        assertThat(getQuery().stages()).hasSizeGreaterThan(1);
        assertThat(firstStage).isNotEmpty().allMatch(fragment -> fragment.stableFrontier() == Timestamps.END);

        assertThat(new QueryNodes(getQuery(), firstStage).hasEndedStage()).isFalse();
    }

    @Test
    void endedQueryIsNotFencedRepeatedly() {
        cluster.executeSql("CREATE QUERY q AS " + SELECT_CELL + "events; ALTER STREAM '1' INTO events CLOSE");
        storeFormerPlan("HEALPIX_V2", "HEALPIX");
        restartNodes();
        long membershipVersion = getSnapshot().get(TableEntry.KIND, "events").membershipVersion();

        cluster.world.runFor(200 * SECOND);

        assertThat(getPlanProblem()).contains("closed");
        assertThat(getSnapshot().get(TableEntry.KIND, "events").membershipVersion())
                .isEqualTo(membershipVersion);
    }

    @Test
    void planWithAnUnboundedLookbackFailsUntilAStatementReplacesIt() {
        QueryEntry expected = createFormerQuery(
                "AS SELECT MAX(HEALPIX(8, snr, snr)) AS cell FROM TABLE(SESSION(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))"
                        + " GROUP BY window_start, window_end",
                "HEALPIX_V2",
                "HEALPIX");

        restartNodes();

        assertThat(cluster.executeSql("SHOW QUERIES").getFirst().rows().getFirst())
                .contains("failed");
        assertThatThrownBy(() -> cluster.executeSql("ALTER QUERY q RESUME"))
                .hasMessageContaining("lookback is unbounded");
        cluster.executeSql("CREATE OR REPLACE QUERY q AS " + expected.sql());
        assertThat(getQuery().plan()).isEqualTo(expected.plan());
    }

    private QueryEntry createFormerQuery(String definition, String currentJson, String formerJson) {
        cluster.executeSql("CREATE QUERY q " + definition);
        return storeFormerPlan(currentJson, formerJson);
    }

    /** Stores the query as an earlier release did, and returns its entry from before the change. */
    private QueryEntry storeFormerPlan(String currentJson, String formerJson) {
        cluster.world.runFor(SECOND);
        QueryEntry query = getQuery();
        String json = new String(Json.encode(query), UTF_8).replace(currentJson, formerJson);
        Transaction transaction = Transaction.create();
        transaction.put(QueryEntry.KIND, "q", Json.decode(json.getBytes(UTF_8), QueryEntry.class));
        transaction.delete(PlanCheckEntry.KIND, PlanCheckEntry.formatName(query));
        cluster.await(cluster.getNode("r01-n01").getCatalog().submit(transaction));
        return query;
    }

    private void restartNodes() {
        List<String> nodeNames = cluster.ring.config.listNodeNames("r01");
        nodeNames.forEach(node -> cluster.world.getProcess(node).kill());
        nodeNames.forEach(node -> cluster.world.getProcess(node).restart());
        cluster.world.runFor(60 * SECOND);
    }

    private String getPlanProblem() {
        return cluster.await(cluster.client.getStatus("q")).queries().getFirst().planProblem();
    }

    private QueryEntry getQuery() {
        return getSnapshot().get(QueryEntry.KIND, "q");
    }

    private CatalogSnapshot getSnapshot() {
        return cluster.getNode("r01-n01").getCatalog().getSnapshot();
    }
}
