package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.io.Futures;
import org.australis.core.wire.Json;
import org.australis.runtime.ClusterDirectory;
import org.australis.transport.SubscriberMemory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class HttpApiTest {
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private static final String FIRST_SEGMENT = """
            {"segments": [{"stream": "7", "from": null, "to": "2027-01-01T00:00:01Z", "rows": [
              {"ts": "2027-01-01T00:00:00.250Z", "snr": 14.2}, {"ts": "2027-01-01T00:00:00.500Z", "snr": 3}]}]}""";
    private static final String LAST_SEGMENT = """
            {"segments": [{"stream": "7", "from": "2027-01-01T00:00:01Z", "to": null, "rows": [
              {"ts": "2027-01-01T00:00:01.250Z", "snr": 20}]}]}""";

    private static TestCluster cluster;

    @BeforeAll
    @Timeout(120)
    static void startCluster(@TempDir Path directory) {
        cluster = new TestCluster(directory, 3);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void ingestsAtOneNodeAndStreamsEventsFromAnother() throws Exception {
        createTableAndQuery("a");
        assertThat(post("/v1/tables/a/segments", FIRST_SEGMENT).body())
                .isEqualTo("{\"segment_count\":1,\"row_count\":2}");
        assertThat(post("/v1/tables/A/segments", LAST_SEGMENT).statusCode()).isEqualTo(200);

        List<JsonNode> events = parseLines(
                send(createRequest("n1", "/v1/queries/a_bright/events")).body());
        assertThat(listStableValues(events))
                .containsExactly("{\"stream_id\":7,\"snr\":14.2}", "{\"stream_id\":7,\"snr\":20.0}");
        assertThat(events.getLast().get("to").isNull()).isTrue();

        String resumed = send(createRequest("n1", "/v1/queries/a_bright/events?from=2027-01-01T01:00:01+01:00"))
                .body();
        assertThat(listStableValues(parseLines(resumed))).containsExactly("{\"stream_id\":7,\"snr\":20.0}");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsFailedExpressionsOfAScan(boolean isBacklog) throws Exception {
        String table = "errors_" + isBacklog;
        createTableAndQuery(table);
        String createQuery = "CREATE QUERY $_q WITH (start = 'earliest') AS SELECT 1 / (snr - 3) AS quotient FROM $"
                .replace("$", table);
        if (!isBacklog) {
            post("/v1/sql", createQuery);
        }
        post("/v1/tables/" + table + "/segments", FIRST_SEGMENT);
        post("/v1/tables/" + table + "/segments", LAST_SEGMENT);
        if (isBacklog) {
            post("/v1/sql", createQuery);
        }
        assertThat(send(createRequest("n0", "/v1/queries/" + table + "_q/events"))
                        .body())
                .contains("\"quotient\":null");

        JsonNode status =
                Json.MAPPER.readTree(send(createRequest("n0", "/v1/status")).body());
        assertThat(status.get("queries"))
                .filteredOn(query -> query.get("name").asText().equals(table + "_q"))
                .singleElement()
                .matches(query -> query.get("scan_error_count").asLong() > 0);
        StringBuilder metrics = new StringBuilder();
        for (String node : List.of("n0", "n1", "n2")) {
            metrics.append(send(createRequest(node, "/metrics")).body());
        }
        assertThat(metrics).contains("australis_scan_expression_errors_total{query=\"" + table + "_q\"}");
    }

    @Test
    void streamsServerSentEventsAndResumesAtTheLastEventId() throws Exception {
        createTableAndQuery("b");
        post("/v1/tables/b/segments", FIRST_SEGMENT);
        post("/v1/tables/b/segments", LAST_SEGMENT);

        HttpResponse<String> response = send(createRequest("n1", "/v1/queries/b_bright/events?from=2020-01-01")
                .header("Accept", "text/event-stream")
                .header("Last-Event-ID", "2027-01-01T00:00:01Z"));
        assertThat(response.headers().firstValue("content-type")).contains("text/event-stream");
        assertThat(response.headers().firstValue("x-accel-buffering")).contains("no");
        assertThat(response.body())
                .contains("id: end\ndata: {\"type\":\"stable\"", "20.0")
                .doesNotContain("14.2")
                .endsWith("}\n\n");
    }

    @Test
    void eventIdNamesTheQueryAndUntilEndsTheStream() throws Exception {
        createTableAndQuery("resumed");
        post("/v1/tables/resumed/segments", FIRST_SEGMENT);
        String path = "/v1/queries/resumed_bright/events";

        assertThat(send(createRequest("n1", path + "?until=2027-01-01T00:00:01Z")
                                .header("Accept", "text/event-stream"))
                        .body())
                .containsPattern("id: 2027-01-01T00:00:01Z@[0-9]+\n");
        assertThat(send(createRequest("n1", path + "?from=2027-01-01T00:00:01Z@999999999999999"))
                        .body())
                .contains("has no version 999999999999999");
    }

    @Test
    void tentativeEventNamesAReplacement() throws Exception {
        createTableAndQuery("versioned");
        post("/v1/sql", "CREATE STREAM '8' INTO versioned WITH (region = 'r01')");
        String path = "/v1/queries/versioned_bright";
        post(
                "/v1/sql",
                "CREATE OR REPLACE QUERY versioned_bright AS SELECT stream_id, snr FROM versioned WHERE snr > 1");
        long id = Json.MAPPER
                .readTree(send(createRequest("n0", path)).body())
                .path("id")
                .asLong();
        post("/v1/tables/versioned/segments", FIRST_SEGMENT);

        try (Stream<String> lines = HTTP.send(
                        createRequest("n0", path + "/events").build(), HttpResponse.BodyHandlers.ofLines())
                .body()) {
            assertThat(lines.filter(line -> line.startsWith("{\"type\":\"tentative\""))
                            .findFirst()
                            .orElseThrow())
                    .contains("\"query_id\":" + id);
        }
    }

    @Test
    void renewsAndReleasesALease() throws Exception {
        createTableAndQuery("leased");
        String path = "/v1/queries/leased_bright/lease?reader_id=7&from=";

        assertThat(post(path + "2027-01-01", "").statusCode()).isEqualTo(200);
        assertThat(post(path + "end", "").statusCode()).isEqualTo(200);
        assertThat(post(path + "2027-01-01@999999999999999", "").body()).contains("has first_id");
        assertThat(post(path.replace("7", "x") + "end", "").body()).contains("'reader_id'");
    }

    @Test
    void refusesToResumeAtOrAfterUntil() throws Exception {
        createTableAndQuery("finished");
        post("/v1/tables/finished/segments", FIRST_SEGMENT);
        post("/v1/tables/finished/segments", LAST_SEGMENT);
        String path = "/v1/queries/finished_bright/events?until=2027-01-01T00:00:01Z";

        assertThat(send(createRequest("n1", path + "&from=2027-01-01T00:00:01Z"))
                        .body())
                .contains("is not before parameter 'until'");
        assertThat(send(createRequest("n1", path).header("Last-Event-ID", "2027-01-01T00:00:02Z"))
                        .statusCode())
                .isEqualTo(400);
    }

    @Test
    void acknowledgesAnIdenticalResendAndRefusesOtherContent() throws Exception {
        createTableAndQuery("c");
        HttpResponse<String> invalid = post("/v1/tables/c/segments", FIRST_SEGMENT.replace("3}", "\"loud\"}"));
        assertThat(invalid.statusCode()).isEqualTo(400);
        assertThat(invalid.body()).contains("segments[0].rows[1], column 'snr'");

        assertThat(post("/v1/tables/c/segments", FIRST_SEGMENT).statusCode()).isEqualTo(200);
        assertThat(post("/v1/tables/c/segments", FIRST_SEGMENT).statusCode()).isEqualTo(200);
        assertThat(post("/v1/tables/c/segments", FIRST_SEGMENT.replace("14.2", "15"))
                        .statusCode())
                .isEqualTo(409);
        assertThat(post("/v1/tables/c/segments", FIRST_SEGMENT.replace("\"7\"", "\"8\""))
                        .statusCode())
                .isEqualTo(404);
    }

    @Test
    void segmentsOfOneSpanKeepTheirOwnStreamsAndErrorPositions() throws Exception {
        createTableAndQuery("g");
        post("/v1/sql", "CREATE STREAM '8' INTO g WITH (region = 'r01')");
        String body = """
                {"segments": [
                  {"stream": "7", "from": null, "to": null, "rows": [{"ts": "2027-01-01T00:00:00Z", "snr": 17}]},
                  {"stream": "7", "from": null, "to": null, "rows": [{"ts": "2027-01-01T00:00:00Z", "snr": 17}]},
                  {"stream": "8", "from": null, "to": null, "rows": [{"ts": "2027-01-01T00:00:00Z", "snr": 18}]}]}""";
        HttpResponse<String> foreignRow = post("/v1/tables/g/segments", body.replace("18}", "18, \"stream_id\": 7}"));
        assertThat(foreignRow.body()).contains("segments[2]: ", "not a stream of the segment");
        assertThat(post("/v1/tables/g/segments", body).body()).isEqualTo("{\"segment_count\":3,\"row_count\":3}");
        assertThat(post("/v1/tables/g/segments", body.replace("18}", "19}")).body())
                .contains("conflict", "segments[2]: ");
        assertThat(listStableValues(parseLines(
                        send(createRequest("n1", "/v1/queries/g_bright/events")).body())))
                .containsExactly("{\"stream_id\":7,\"snr\":17.0}", "{\"stream_id\":8,\"snr\":18.0}");
    }

    @Test
    void aSilentQuerySendsStatusEventsAndAPurgedOneEndsWithAnError() throws Exception {
        createTableAndQuery("d");
        try (Stream<String> lines = HTTP.send(
                        createRequest("n0", "/v1/queries/d_bright/events").build(), HttpResponse.BodyHandlers.ofLines())
                .body()) {
            Iterator<String> events = lines.iterator();
            assertThat(List.of(events.next(), events.next())).allMatch(line -> line.startsWith("{\"type\":\"status\""));

            post("/v1/sql", "DROP QUERY d_bright PURGE");
            List<String> remaining = new ArrayList<>();
            events.forEachRemaining(remaining::add);
            assertThat(remaining.getLast()).startsWith("{\"type\":\"error\"");
        }
    }

    @Test
    void limitsEventStreamsAndFreesThemOnDisconnect() throws Exception {
        createTableAndQuery("f");
        HttpRequest request = createRequest("n2", "/v1/queries/f_bright/events").build();
        List<HttpResponse<InputStream>> responses = new ArrayList<>();
        while (responses.size() <= SubscriberMemory.MAX_SUBSCRIBER_COUNT) {
            responses.addAll(Stream.generate(() -> HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofInputStream()))
                    .limit(64)
                    .collect(Collectors.collectingAndThen(Collectors.toList(), Futures::collectAll))
                    .get());
        }
        assertThat(responses).extracting(HttpResponse::statusCode).containsOnly(200, 503);
        assertThat(responses)
                .filteredOn(response -> response.statusCode() == 200)
                .hasSizeGreaterThan(1_000);
        for (HttpResponse<InputStream> response : responses) {
            response.body().close();
        }

        HttpRequest probe = createRequest("n2", "/v1/queries/absent/events").build();
        TestCluster.waitUntil(() -> HTTP.sendAsync(probe, HttpResponse.BodyHandlers.discarding())
                        .join()
                        .statusCode()
                == 404);
    }

    @Test
    void loadsAReferenceTable() throws Exception {
        post("/v1/sql", "CREATE REFERENCE TABLE known (cell INT NOT NULL, name VARCHAR)");
        String rows = "{\"rows\": [{\"cell\": 1, \"name\": \"Vela\"}, {\"cell\": 2}]}";
        assertThat(post("/v1/tables/known/rows", rows).body()).isEqualTo("{\"row_count\":2}");
        assertThat(post("/v1/tables/known/rows", rows.replace("Vela", "Crab")).statusCode())
                .isEqualTo(409);
        assertThat(post("/v1/tables/known/segments", FIRST_SEGMENT).body()).contains("is a reference table");
    }

    @Test
    void reportsStatusAndMetrics() throws Exception {
        createTableAndQuery("e");
        post("/v1/tables/e/segments", FIRST_SEGMENT);

        JsonNode status =
                Json.MAPPER.readTree(send(createRequest("n1", "/v1/status")).body());
        assertThat(status.get("nodes").findValuesAsText("name")).containsExactly("n0", "n1", "n2");
        assertThat(status.get("nodes").findValuesAsText("url")).hasSize(3);
        assertThat(status.get("streams").findValuesAsText("committed_frontier")).contains("2027-01-01T00:00:01Z");

        JsonNode queries = Json.MAPPER
                .readTree(
                        send(createRequest("n1", "/v1/queries/e_bright/status")).body())
                .get("queries");
        assertThat(queries.findValuesAsText("max_delay")).containsExactly("3s");
        String replica = queries.findValuesAsText("node").getFirst();
        assertThat(send(createRequest(replica, "/metrics")).body())
                .contains("# TYPE australis_event_loop_busy_seconds_total counter", "query=\"e_bright\"")
                .contains(
                        "australis_event_loop_queue_length{queue=\"computation\"}",
                        "australis_link_unacknowledged_bytes{class=\"live\"}",
                        "australis_relayed_links 0",
                        "australis_wan_sent_bytes_total",
                        "australis_heap_after_gc_bytes");

        post("/v1/sql", "DROP QUERY e_bright");
        // A listing synchronizes the catalog copy of its node.
        send(createRequest(replica, "/v1/sql").POST(HttpRequest.BodyPublishers.ofString("SHOW QUERIES")));
        assertThat(send(createRequest(replica, "/metrics")).body()).doesNotContain("query=\"e_bright\"");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            GET  | /v2/status                       |          | 404 | unknown path
            GET  | /v1/sql                          |          | 405 | expected POST
            POST | /v1/sql                          | SHOW FOO | 400 | line 1
            POST | /v1/tables/absent/segments       | {}       | 404 | absent
            GET  | /v1/queries/absent/events        |          | 404 | absent
            GET  | /v1/queries/q/events?from=monday |          | 400 | parameter 'from': 'monday'
            GET  | /v1/queries/q/events?form=2027   |          | 400 | unknown query parameter 'form'
            """)
    void refusesABadRequest(String method, String path, String body, int expectedStatus, String expectedMessage)
            throws Exception {
        HttpResponse<String> response = send(createRequest("n0", path)
                .method(method, HttpRequest.BodyPublishers.ofString(body == null ? "" : body)));
        assertThat(response.statusCode()).isEqualTo(expectedStatus);
        assertThat(Json.MAPPER.readTree(response.body()).get("message").asText())
                .contains(expectedMessage);
    }

    private static void createTableAndQuery(String table) throws Exception {
        HttpResponse<String> response = post("/v1/sql", """
                CREATE TABLE $ (ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL, snr DOUBLE)
                  WITH (time_column = 'ts', stream_column = 'stream_id');
                CREATE STREAM '7' INTO $ WITH (region = 'r01');
                CREATE QUERY $_bright AS SELECT stream_id, snr FROM $ WHERE snr > 10;
                """.replace("$", table));
        assertThat(Json.MAPPER.readTree(response.body()).path("results"))
                .as(response.body())
                .hasSize(3);
    }

    private static List<JsonNode> parseLines(String body) {
        return body.lines()
                .map(line -> Json.decode(line.getBytes(StandardCharsets.UTF_8), JsonNode.class))
                .toList();
    }

    private static List<String> listStableValues(List<JsonNode> events) {
        return events.stream()
                .filter(event -> event.get("type").asText().equals("stable"))
                .flatMap(event -> event.findValues("values").stream())
                .map(JsonNode::toString)
                .toList();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            purge   | DROP QUERY %1$s PURGE; CREATE | DROP QUERY %1$s PURGE
            drop    | DROP QUERY %1$s PURGE; CREATE | DROP QUERY %1$s
            replace | CREATE OR REPLACE             | DROP QUERY %1$s PURGE
            """)
    void delayedStatementKeepsANewerQueryOfTheSameName(String table, String creationPrefix, String delayedFormat)
            throws Exception {
        String name = "delayed_" + table;
        String definition = " QUERY " + name + " AS SELECT ts FROM " + name;
        post("/v1/sql", "CREATE TABLE " + name + " (ts TIMESTAMP(6) NOT NULL); CREATE" + definition);
        String earlierPath = fetchVersionedSqlPath();
        assertThat(post(
                                "/v1/sql",
                                creationPrefix.formatted(name) + definition
                                        + " WHERE ts > TIMESTAMP '2000-01-01 00:00:00'")
                        .statusCode())
                .isEqualTo(200);
        String delayedSql = delayedFormat.formatted(name);

        assertThat(post(earlierPath, delayedSql).body()).contains("conflict", "has changed since catalog_version");
        assertThat(post("/v1/sql", delayedSql).body()).contains("conflict", "add the parameter catalog_version");

        assertThat(post(fetchVersionedSqlPath(), delayedSql).body()).contains("dropped query " + name);
    }

    @Test
    void delayedConditionalPurgeKeepsTheFirstQueryOfItsName() throws Exception {
        createTableAndQuery("conditional");

        assertThat(post("/v1/sql", "DROP QUERY IF EXISTS conditional_bright PURGE")
                        .statusCode())
                .isEqualTo(409);
        assertThat(post("/v1/sql", "DROP QUERY IF EXISTS absent PURGE").statusCode())
                .isEqualTo(200);
        assertThat(post("/v1/sql?catalog_version=latest", "SHOW QUERIES").statusCode())
                .isEqualTo(400);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {"delayed_stream | STREAM 's' INTO delayed_stream", "delayed_site | SITE 'delayed_site'"})
    void delayedStreamStatementOverridesNoLaterOne(String table, String subject) throws Exception {
        String pause = "ALTER " + subject + " PAUSE";
        String resume = "ALTER " + subject + " RESUME";
        assertThat(post("/v1/sql", formatStreamCreation(table) + pause).body()).contains("is paused");
        assertThat(post("/v1/sql", resume).body()).contains("is active");

        String earlierPath = fetchConfirmationPath(pause);
        assertThat(post("/v1/sql", resume).body()).contains("is active");
        assertThat(post(earlierPath, pause).body()).contains("conflict", "have changed since that stream_version");

        assertThat(post(fetchConfirmationPath(pause), pause).body()).contains("is paused");
        String script = resume + ";" + pause + ";" + resume;
        assertThat(post(fetchConfirmationPath(script), script).statusCode()).isEqualTo(200);
        assertThat(post("/v1/sql", "ALTER " + subject + " CLOSE").body()).contains("is closed");
    }

    @Test
    void delayedAbandonmentKeepsALaterHole() throws Exception {
        String sql = "ALTER SITE 'delayed_holes' ABANDON HOLES";
        String segment =
                "{\"segments\": [{\"stream\": \"s\", \"from\": \"2020-01-0%1$dT00:00:00Z\", \"to\": \"2020-01-0%1$dT01:00:00Z\", \"rows\": []}]}";
        post("/v1/sql", formatStreamCreation("delayed_holes"));
        post("/v1/tables/delayed_holes/segments", segment.formatted(1));
        String earlierPath = fetchConfirmationPath(sql);
        post("/v1/tables/delayed_holes/segments", segment.formatted(2));

        assertThat(post(earlierPath, sql).statusCode()).isEqualTo(409);
        assertThat(post(fetchConfirmationPath(sql), sql).body()).contains("abandoned 2 holes");
    }

    private static String formatStreamCreation(String table) {
        return "CREATE TABLE %1$s (ts TIMESTAMP(6) NOT NULL); CREATE STREAM 's' INTO %1$s WITH (site = '%1$s', region = 'r01');"
                .formatted(table);
    }

    /** Asserts that {@code sql} is refused without a version, and returns the path that the refusal names. */
    private static String fetchConfirmationPath(String sql) throws Exception {
        String message = Json.MAPPER
                .readTree(post("/v1/sql", sql).body())
                .path("message")
                .asText();
        assertThat(message).contains("may have changed since this request was sent");
        return "/v1/sql?" + message.substring(message.lastIndexOf(' ') + 1);
    }

    private static String fetchVersionedSqlPath() throws Exception {
        return "/v1/sql?catalog_version="
                + Json.MAPPER
                        .readTree(send(createRequest("n0", "/v1/catalog")).body())
                        .path("version")
                        .asLong();
    }

    private static HttpResponse<String> post(String path, String body) throws Exception {
        return send(createRequest("n0", path).POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    private static HttpRequest.Builder createRequest(String node, String path) {
        ClusterDirectory directory = cluster.getDirectory();
        return HttpRequest.newBuilder(
                        URI.create(directory.readConfig().getNode(node).url() + path))
                .header("Authorization", "Bearer " + directory.readToken());
    }

    private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
        return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
