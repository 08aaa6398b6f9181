package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryOwner;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.client.RowBuffer;
import org.australis.client.admin.AdminClient;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.QueryGrant;
import org.australis.protocol.security.Role;
import org.australis.testkit.SimulatedProcess;
import org.australis.transport.Endpoints;
import org.junit.jupiter.api.Test;

/** The statements of tokens with the role query. */
class OwnedQueryTest {
    private static final QueryGrant GRANT = new QueryGrant(List.of("readings", "labels"), 2, 0.5, 1 << 20);

    private final QuotaFixture fixture = new QuotaFixture(", retention = '10s'");
    private final ScriptedCluster script = fixture.script;
    private final SimulatedCluster cluster = script.cluster;
    private final AdminClient ann = connectWithGrant("ann");

    @Test
    void ownerCreatesReplacesAndDropsItsQueriesUpToItsCount() {
        executeSql(ann, "CREATE QUERY ann_a WITH (start = 'earliest') AS SELECT amount FROM readings");
        RecordReader reader = script.subscribe("ann_a", BEGINNING);
        fixture.sendLiveRows(0, 2, 1, false);
        executeSql(ann, "CREATE OR REPLACE QUERY ann_a AS SELECT -amount AS amount FROM readings");
        fixture.sendLiveRows(2, 3, 1, false);
        script.waitUntilStable(reader, 3);
        assertThat(reader.formatStableValues()).containsExactly("[0.0]", "[1.0]", "[-2.0]");

        assertRefused(
                ann,
                "CREATE QUERY ann_b AS SELECT * FROM readings; CREATE QUERY ann_c AS SELECT * FROM readings",
                "limit of 2 queries");
        executeSql(ann, "DROP QUERY ann_b");
        assertRefused(ann, "CREATE QUERY ann_c AS SELECT * FROM readings", "limit of 2 queries");
        executeSql(ann, "DROP QUERY ann_b PURGE; CREATE QUERY ann_c AS SELECT * FROM readings");

        cluster.executeSql("CREATE OR REPLACE QUERY ann_c AS SELECT * FROM readings");
        cluster.executeSql("CREATE OR REPLACE QUERY ann_c AS SELECT * FROM readings WHERE amount > 1");
        assertThat(getQuery("ann_c").settings().owner()).isEqualTo(new QueryOwner("ann", 0.5, 1 << 20));
    }

    @Test
    void ownerChangesNothingElseAndReadsOnlyItsTables() {
        cluster.executeSql("CREATE VIEW marked AS SELECT * FROM markers; CREATE REFERENCE TABLE secrets (id INT);"
                + "CREATE QUERY ann_official AS SELECT * FROM readings");
        executeSql(connectWithGrant("bob"), "CREATE QUERY bob_a AS SELECT * FROM readings");
        executeSql(ann, "CREATE QUERY ann_a AS SELECT * FROM readings");
        List<List<String>> queries = script.showQueries();
        for (String sql : List.of(
                "CREATE QUERY alerts AS SELECT * FROM readings",
                "CREATE QUERY ann_b AS SELECT * FROM markers",
                "CREATE QUERY ann_b AS SELECT * FROM marked",
                "CREATE QUERY ann_b AS SELECT r.ts FROM readings r JOIN secrets s ON s.id = r.stream_id",
                "CREATE OR REPLACE QUERY ann_a AS SELECT * FROM markers",
                "CREATE QUERY ann_b WITH (parallelism = 2) AS SELECT * FROM readings",
                "CREATE OR REPLACE QUERY ann_official AS SELECT * FROM readings",
                "DROP QUERY ann_official PURGE",
                "ALTER QUERY ann_official RESUME",
                "DROP QUERY bob_a",
                "CREATE VIEW ann_view AS SELECT * FROM readings",
                "DROP VIEW marked",
                "ALTER STREAM '1' INTO readings PAUSE",
                "DROP QUERY ann_a; ALTER TABLE readings SET (retention = '1s')")) {
            assertRefused(ann, sql, "token 'ann' has role query, which does not permit");
        }
        assertThat(script.showQueries()).isEqualTo(queries);
    }

    @Test
    void ownedQueryBlocksNoChangeOfAViewOrTable() {
        cluster.executeSql("CREATE VIEW clean AS SELECT ts, amount FROM readings;"
                + "CREATE TABLE labels (ts TIMESTAMP(6) NOT NULL)");
        executeSql(
                ann,
                "CREATE QUERY ann_a WITH (start = 'earliest') AS SELECT amount FROM clean; CREATE QUERY ann_b AS SELECT * FROM labels");
        RecordReader reader = script.subscribe("ann_a", BEGINNING);

        cluster.executeSql("CREATE OR REPLACE VIEW clean AS SELECT ts FROM readings; DROP VIEW clean");
        assertThat(cluster.executeSql("DROP TABLE labels").results().getFirst().message())
                .isEqualTo("dropped table labels, with query ann_b");
        fixture.sendLiveRows(0, 2, 1, false);
        script.waitUntilStable(reader, 2);
        assertThat(reader.formatStableValues()).containsExactly("[0.0]", "[1.0]");
        assertThat(script.showQueries()).hasSize(1);
    }

    @Test
    void queryBeyondItsMemoryLimitFailsAndHoldsNoInput() {
        String select = " WITH (start = 'earliest') AS SELECT amount, COUNT(*) AS row_count"
                + ScriptedCluster.TUMBLING_WINDOWS + ", amount";
        executeSql(ann, "CREATE QUERY ann_a" + select);
        cluster.executeSql("CREATE QUERY official" + select);
        RecordReader ownedReader = script.subscribe("ann_a", BEGINNING);
        RecordReader officialReader = script.subscribe("official", BEGINNING);
        fixture.sendLiveRows(0, 10, 5_000, false);
        script.waitUntilStable(officialReader, 10);
        script.world.runFor(5 * SECOND);
        assertThat(ownedReader.getFailure()).contains("memory quota");

        long fileCount = countLogFiles();
        fixture.sendLiveRows(10, 130, 1, false);
        assertThat(countLogFiles()).isLessThan(fileCount);

        executeSql(ann, "ALTER QUERY ann_a RESUME");
        fixture.sendLiveRows(130, 160, 1, false);
        RecordReader resumedReader = script.subscribe("ann_a", BEGINNING);
        script.world.runFor(5 * SECOND);
        assertThat(resumedReader.getStableRows()).isEmpty();
        assertThat(resumedReader.getFailure()).isNotEmpty();
    }

    @Test
    void failedQueryHoldsNoEarlierRowsOfAReferenceTable() {
        cluster.executeSql("CREATE REFERENCE TABLE labels (label INT)");
        reloadLabel(1);
        executeSql(
                ann,
                "CREATE QUERY ann_a WITH (start = 'earliest') AS SELECT amount, SUM(label) AS total"
                        + " FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND)), labels"
                        + " GROUP BY window_start, window_end, amount");
        RecordReader reader = script.subscribe("ann_a", BEGINNING);
        fixture.sendLiveRows(0, 10, 5_000, false);
        script.world.runFor(5 * SECOND);
        assertThat(reader.getFailure()).contains("memory quota");

        reloadLabel(2);
        fixture.sendLiveRows(10, 130, 1, false);
        reloadLabel(3);

        script.world.runFor(SECOND);
        assertThat(ReferenceTableEntry.listEarlierGenerations(cluster.getCatalog(), "labels"))
                .containsExactly(1L);
    }

    private void reloadLabel(int label) {
        RowBuffer rows = new RowBuffer(
                cluster.await(cluster.getAdmin().describeTable("labels")).definition());
        rows.appendRow(label);
        cluster.await(cluster.getAdmin().replaceReferenceRows("labels", rows.takeRows(), null));
    }

    private long countLogFiles() {
        return script.world.listProcesses().stream()
                .flatMap(process -> process.getDisk().listFiles().stream())
                .filter(path -> path.startsWith("ingest/") && path.contains("/log/"))
                .count();
    }

    private QueryEntry getQuery(String name) {
        return cluster.getCatalog().get(QueryEntry.KIND, name);
    }

    private AdminClient connectWithGrant(String name) {
        long catalogVersion = cluster.await(cluster.getAdmin()
                .createToken(new Principal(name, Role.QUERY, List.of(), BearerToken.hashSecret(name), GRANT)));
        SimulatedProcess process = script.world.addProcess(name, "r1");
        return new AdminClient(Endpoints.createClient(
                name, "r1", cluster.getConfig(), process.start(), BearerToken.formatText(catalogVersion, name)));
    }

    private void executeSql(AdminClient client, String sql) {
        cluster.await(client.executeSql(sql));
    }

    private void assertRefused(AdminClient client, String sql, String expectedMessage) {
        assertThatThrownBy(() -> executeSql(client, sql), sql).hasStackTraceContaining(expectedMessage);
    }
}
