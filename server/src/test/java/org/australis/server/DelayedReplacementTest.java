package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.australis.core.wire.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DelayedReplacementTest {
    private static final String CREATE_QUERY =
            "CREATE TABLE t (ts TIMESTAMP(6), n INT); CREATE QUERY q AS SELECT n FROM t";

    /** The last request stands for one that was sent before the second, and that a proxy has delayed. */
    @Test
    void replacementWithoutACatalogVersionOverridesNoLaterOne(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            cluster.getClient().executeSql(CREATE_QUERY);
            cluster.getClient().executeSql("CREATE OR REPLACE QUERY q AS SELECT n FROM t WHERE n > 2");

            assertThat(sendReplacement(cluster, "")).isEqualTo(409);
        }
    }

    @Test
    void replacementCreatesAPurgedQueryOnlyIfItsClientKnewOfThePurge(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            cluster.getClient().executeSql(CREATE_QUERY);
            long earlierVersion = fetchCatalogVersion(cluster);
            cluster.getClient().executeSql("DROP QUERY q PURGE");

            assertThat(sendReplacement(cluster, "?catalog_version=" + earlierVersion))
                    .isEqualTo(409);
            assertThat(sendReplacement(cluster, "?catalog_version=" + fetchCatalogVersion(cluster)))
                    .isEqualTo(200);
        }
    }

    private static long fetchCatalogVersion(TestCluster cluster) throws Exception {
        return Json.MAPPER
                .readTree(sendRequest(cluster, "/v1/catalog", HttpRequest.newBuilder())
                        .body())
                .get("version")
                .asLong();
    }

    private static int sendReplacement(TestCluster cluster, String parameters) throws Exception {
        return sendRequest(
                        cluster,
                        "/v1/sql" + parameters,
                        HttpRequest.newBuilder()
                                .POST(HttpRequest.BodyPublishers.ofString(
                                        "CREATE OR REPLACE QUERY q AS SELECT n FROM t WHERE n > 1")))
                .statusCode();
    }

    private static HttpResponse<String> sendRequest(TestCluster cluster, String path, HttpRequest.Builder request)
            throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                    request.uri(URI.create(cluster.getNode("n0").getUrl() + path))
                            .header(
                                    "Authorization",
                                    "Bearer " + cluster.getDirectory().readToken())
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
