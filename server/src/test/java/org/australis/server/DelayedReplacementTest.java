package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DelayedReplacementTest {
    /** The last request stands for one that was sent before the second, and that a proxy has delayed. */
    @Test
    void replacementWithoutACatalogVersionOverridesNoLaterOne(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1);
                HttpClient http = HttpClient.newHttpClient()) {
            cluster.getClient()
                    .executeSql("CREATE TABLE t (ts TIMESTAMP(6), n INT); CREATE QUERY q AS SELECT n FROM t");
            cluster.getClient().executeSql("CREATE OR REPLACE QUERY q AS SELECT n FROM t WHERE n > 2");

            HttpResponse<String> response = http.send(
                    HttpRequest.newBuilder(URI.create(cluster.getNode("n0").getUrl() + "/v1/sql"))
                            .header(
                                    "Authorization",
                                    "Bearer " + cluster.getDirectory().readToken())
                            .POST(HttpRequest.BodyPublishers.ofString(
                                    "CREATE OR REPLACE QUERY q AS SELECT n FROM t WHERE n > 1"))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());

            assertThat(response.statusCode()).isEqualTo(409);
        }
    }
}
