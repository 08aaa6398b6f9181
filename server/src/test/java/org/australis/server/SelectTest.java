package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.client.AustralisClient;
import org.australis.client.RowBuffer;
import org.australis.client.SelectResult;
import org.australis.client.Source;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.protocol.security.Role;
import org.junit.jupiter.api.Test;

class SelectTest extends SelectFixture {
    @Test
    void readsTablesViewsRecordsAndReferenceTables() {
        admin.executeSql("CREATE REFERENCE TABLE beams (beam INT, name VARCHAR)");
        assertThatThrownBy(() -> selectRows(admin, "SELECT * FROM beams")).hasMessageContaining("is not loaded");
        RowBuffer beams = new RowBuffer(admin.describeTable("beams").definition());
        beams.appendRow(2, "north");
        beams.appendRow(9, "spare");
        admin.loadReferenceTable("beams", beams.takeRows());
        assertThat(selectRows(
                        admin,
                        "SELECT name, COUNT(ts) FROM beams LEFT JOIN alerts USING (beam) GROUP BY name ORDER BY 1"))
                .containsExactly("north,100", "spare,0");
        assertThat(selectRows(admin, "SELECT * FROM alerts"))
                .hasSize(300)
                .isEqualTo(selectRows(admin, "SELECT * FROM bright"));
        assertThat(selectRows(admin, "SELECT * FROM detections ORDER BY ts DESC LIMIT 1"))
                .containsExactly("2020-01-01T00:00:09.999Z,1,99.0,row 9999");
        assertThat(selectRows(admin, "DESCRIBE alerts"))
                .containsExactly("ts,TIMESTAMP(6),false", "beam,INT,false", "snr,DOUBLE,true");
    }

    @Test
    void readsAllVersionsOfARecordAlsoAfterItsDrop() {
        admin.executeSql(
                "CREATE TABLE ticks (ts TIMESTAMP(6) NOT NULL); CREATE STREAM 's' INTO ticks WITH (region = 'r01'); CREATE QUERY versioned AS SELECT 1 AS version FROM ticks");
        sendRow("ticks", Timestamps.BEGINNING, 1);
        TestCluster.waitUntil(
                () -> !selectRows(admin, "SELECT * FROM versioned").isEmpty());
        admin.executeSql("CREATE OR REPLACE QUERY versioned AS SELECT 2 AS version FROM ticks");
        sendRow("ticks", Timestamps.fromInstant(START.plusSeconds(1)), 3600);
        TestCluster.waitUntil(() -> selectRows(admin, "SELECT * FROM versioned").size() == 2);
        admin.executeSql("DROP QUERY versioned");
        assertThat(selectRows(admin, "SELECT * FROM versioned ORDER BY result_time DESC"))
                .containsExactly("2", "1");
    }

    @Test
    void explainAnalyzeListsTheCostOfEachReplica() {
        admin.executeSql(
                "CREATE TABLE metered (ts TIMESTAMP(6) NOT NULL); CREATE STREAM 's' INTO metered WITH (region = 'r01'); CREATE QUERY metered_rows AS SELECT * FROM metered");
        for (int second = 1; second <= 3; second++) {
            long frontier = Timestamps.fromInstant(START.plusSeconds(second));
            sendRow("metered", second == 1 ? Timestamps.BEGINNING : frontier - Timestamps.SECOND, second);
            TestCluster.waitUntil(() -> admin.getStatus("metered_rows").queries().getFirst().fragments().stream()
                            .filter(replica -> replica.stableFrontier() == frontier)
                            .count()
                    == 2);
        }
        assertThat(admin.getStatus("metered_rows").queries().getFirst().fragments())
                .allMatch(replica -> replica.cost().computeNanos() > 0);
        assertThat(admin.executeSql("EXPLAIN ANALYZE metered_rows").getFirst().rows())
                .hasSize(2)
                .allSatisfy(row -> {
                    // A tentative lane may have read a row too.
                    assertThat(Long.parseLong(row.get(4))).isBetween(3L, 6L);
                    assertThat(row.get(7)).matches("\\d+");
                    // The priority is low while steps wait for the cores of a busy host.
                    assertThat(row.get(9)).isIn("normal", "low");
                });
    }

    @Test
    void recordEndsAtAReplacedVersionIfItsDroppedSuccessorHasNoOutput() throws Exception {
        admin.executeSql(
                "CREATE TABLE lagging (ts TIMESTAMP(6) NOT NULL); CREATE STREAM 's' INTO lagging WITH (region = 'r01');"
                        + "CREATE QUERY lagged WITH (start = 'earliest') AS SELECT ts FROM lagging");
        sendRow("lagging", Timestamps.BEGINNING, 1);
        TestCluster.waitUntil(() -> selectRows(admin, "SELECT ts FROM lagged").size() == 1);
        admin.executeSql(
                "CREATE OR REPLACE QUERY lagged WITH (start = '2020-01-01 00:00:40') AS SELECT ts FROM lagging WHERE ts > '2019-01-01'");
        admin.executeSql("DROP QUERY lagged");

        String body;
        do {
            body = postSql("SELECT ts FROM lagged").body();
            assertThat(body).contains("1 row");
        } while (!body.contains("the query is dropped"));
    }

    @Test
    void failsOnAHoleUntilItIsAbandoned() {
        admin.executeSql(
                "CREATE TABLE gapped (ts TIMESTAMP(6) NOT NULL); CREATE STREAM 's' INTO gapped WITH (region = 'r01')");
        sendRow("gapped", Timestamps.BEGINNING, 1);
        sendRow("gapped", Timestamps.fromInstant(START.plusSeconds(2)), 3);
        assertThatThrownBy(() -> selectRows(admin, "SELECT COUNT(*) FROM gapped"))
                .hasMessageContaining(
                        "stream 's' of table gapped has the hole [2020-01-01T00:00:01Z, 2020-01-01T00:00:02Z)");
        assertThat(selectRows(admin, "SELECT COUNT(*) FROM gapped WHERE ts < '2020-01-01 00:00:01'"))
                .containsExactly("1");
        admin.executeSql("ALTER STREAM 's' INTO gapped PAUSE");
        assertThat(selectRows(admin, "SELECT COUNT(*) FROM gapped")).containsExactly("2");
    }

    @Test
    void failsOnlyIfItNeedsAnUnreachableRegion() throws Exception {
        cluster.stopNode("n3");
        try {
            assertThat(postSql("SELECT COUNT(*) FROM detections").body())
                    .contains("\"unavailable\"", "region r03 is unreachable");
            assertThat(postSql("SELECT COUNT(*) FROM detections WHERE beam < 3").body())
                    .contains("[[20000]]");
            assertThat(postSql("SELECT COUNT(*) FROM detections WHERE ts < '2020-01-01 00:00:01'")
                            .body())
                    .contains("[[3000]]");
            assertThat(postSql("SELECT COUNT(*) FROM alerts").body()).contains("[[300]]");
        } finally {
            cluster.startNode("n3");
            TestCluster.waitUntil(() -> admin.getStatus().ready());
        }
    }

    @Test
    void namedSpanFailsWhileAStreamLags() {
        admin.executeSql(
                "CREATE TABLE skewed (ts TIMESTAMP(6) NOT NULL); CREATE STREAM 's' INTO skewed WITH (region = 'r01'); CREATE STREAM 'silent' INTO skewed WITH (region = 'r02')");
        sendRow("skewed", Timestamps.BEGINNING, 3600);
        String select = "SELECT COUNT(*) FROM skewed WHERE ts >= '2020-01-01'";
        assertThatThrownBy(() -> selectRows(admin, select)).hasMessageContaining("the boundary of stream 'silent'");
        admin.executeSql("ALTER STREAM 'silent' INTO skewed PAUSE");
        assertThat(selectRows(admin, select)).containsExactly("1");
    }

    @Test
    void rolesDecideWhatATokenReads() {
        try (AustralisClient reader = connectAs(Role.READ);
                AustralisClient tableReader = connectAs(Role.READ_TABLES);
                AustralisClient source = connectAs(Role.INGEST)) {
            assertThat(selectRows(reader, "SELECT COUNT(*) FROM alerts")).containsExactly("300");
            assertThat(reader.executeSql("SHOW QUERIES; EXPLAIN alerts")).hasSize(2);
            for (String sql : List.of(
                    "SELECT * FROM detections",
                    "SELECT * FROM public.bright",
                    "SELECT (SELECT MAX(snr) FROM detections) FROM alerts")) {
                assertThatThrownBy(() -> reader.select(sql))
                        .hasMessageContaining("does not permit reading table detections");
                assertThat(selectRows(tableReader, sql)).isNotEmpty();
            }
            assertThatThrownBy(() -> tableReader.executeSql("SHOW TABLES; DROP QUERY alerts"))
                    .hasMessageContaining("does not permit the statement at line 1, column 14");
            assertThatThrownBy(() -> source.select("SELECT 1")).hasMessageContaining("does not permit");
        }
    }

    @Test
    void stopsWhenItsClientLeavesOrItsTokenIsRevoked() throws Exception {
        try (SelectResult _ = admin.select(ENDLESS_SELECT)) {
            waitForSelectCount(1);
        }
        waitForSelectCount(0);
        try (AustralisClient client = AustralisClient.connect(
                        cluster.getDirectory(),
                        "r01",
                        "client",
                        admin.createToken("temporary", Role.READ_TABLES, List.of()));
                SelectResult result = client.select(ENDLESS_SELECT)) {
            admin.revokeToken("temporary");
            assertThatThrownBy(result::hasNext).isInstanceOf(AustralisException.class);
            waitForSelectCount(0);
        }
        try (HttpClient http = createHttpClient()) {
            var _ = http.sendAsync(createRequest(ENDLESS_SELECT), HttpResponse.BodyHandlers.discarding());
            waitForSelectCount(1);
            http.shutdownNow();
        }
        waitForSelectCount(0);
    }

    @Test
    void concurrentSelectsTakeTurns() {
        List<CompletableFuture<List<String>>> results = IntStream.range(0, 50)
                .mapToObj(_ -> CompletableFuture.supplyAsync(
                        () -> selectRows(admin, "SELECT COUNT(*) FROM detections"), Thread::startVirtualThread))
                .toList();
        assertThat(results).flatMap(CompletableFuture::join).hasSize(50).containsOnly(String.valueOf(ROW_COUNT));
    }

    @Test
    void httpScriptMixesSelectsWithOtherStatements() throws Exception {
        JsonNode results = Json.MAPPER
                .readTree(postSql(
                                "CREATE VIEW first_rows AS SELECT * FROM detections WHERE label = 'row 0'; SELECT ts, snr, NULL AS n FROM first_rows LIMIT 1; SHOW VIEWS")
                        .body())
                .get("results");
        assertThat(results).hasSize(3);
        assertThat(results.get(1).toString().replace('"', '`'))
                .isEqualTo(
                        "{`columns`:[`ts`,`snr`,`n`],`types`:[`TIMESTAMP(6)`,`DOUBLE`,`VARCHAR`],`rows`:[[`2020-01-01T00:00:00Z`,0.0,null]],`message`:`1 row; table detections was complete up to 2020-01-01T00:00:10Z (the boundary of stream '1')`}");
        HttpResponse<String> refusal = postSql("SELECT 1;\n  DROP VIEW absent");
        assertThat(refusal.statusCode()).isEqualTo(404);
        assertThat(refusal.body()).contains("line 2, column 3");
    }

    @Test
    void httpFailureAfterTheFirstRowsIsNoValidDocument() throws Exception {
        assertThat(Json.MAPPER
                        .readTree(postSql("SELECT * FROM detections").body())
                        .at("/results/0/rows"))
                .hasSize(ROW_COUNT);
        String body = postSql("SELECT * FROM detections; SELECT (SELECT snr FROM alerts)")
                .body();
        assertThatThrownBy(() -> Json.MAPPER.readTree(body)).isInstanceOf(JsonProcessingException.class);
        assertThat(Json.MAPPER
                        .readTree(body.lines().toList().getLast())
                        .get("message")
                        .asText())
                .contains("more than one row");
    }

    /** Sends a segment with one row, which ends {@code endSeconds} after {@link #START}. */
    private void sendRow(String table, long from, int endSeconds) {
        try (Source source = admin.openSource(table)) {
            RowBuffer rows = new RowBuffer(source.getDefinition());
            rows.appendRow(START.plusSeconds(endSeconds - 1));
            source.send(List.of("s"), from, Timestamps.fromInstant(START.plusSeconds(endSeconds)), rows.takeRows())
                    .join();
        }
    }

    private AustralisClient connectAs(Role role) {
        return AustralisClient.connect(
                cluster.getDirectory(), "r01", "client", admin.createToken(role.formatName(), role, List.of()));
    }

    private HttpResponse<String> postSql(String sql) throws Exception {
        try (HttpClient http = createHttpClient()) {
            return http.send(createRequest(sql), HttpResponse.BodyHandlers.ofString());
        }
    }

    private HttpClient createHttpClient() {
        return HttpClient.newBuilder()
                .sslContext(cluster.getDirectory().getCredentials().createHttpClientContext())
                .proxy(HttpClient.Builder.NO_PROXY)
                .version(HttpClient.Version.HTTP_1_1)
                .build();
    }

    private HttpRequest createRequest(String sql) {
        return HttpRequest.newBuilder(URI.create(cluster.getNode("n2").getUrl() + "/v1/sql"))
                .header("Authorization", "Bearer " + cluster.getDirectory().readToken())
                .POST(HttpRequest.BodyPublishers.ofString(sql))
                .build();
    }
}
