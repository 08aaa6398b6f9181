package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.australis.client.AustralisClient;
import org.australis.core.time.Timestamps;
import org.australis.protocol.security.Role;
import org.australis.runtime.ClusterDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class HttpAuthorizationTest extends AuthorizationFixture {
    private static final String CONSOLE_FILE = "(|[a-z-]+\\.js|[a-z-]+\\.css)";
    private static final Map<String, String> ROLES_BY_ROUTE = Map.ofEntries(
            Map.entry("GET /" + CONSOLE_FILE, "public"),
            Map.entry("GET /healthz", "public"),
            Map.entry("GET /readyz", "public"),
            Map.entry("GET /v1/catalog", "admin read"),
            Map.entry("POST /v1/sql", "admin read"),
            Map.entry("POST /v1/tables/([^/]+)/segments", "admin ingest"),
            Map.entry("POST /v1/tables/([^/]+)/rows", "admin"),
            Map.entry("GET /v1/queries/([^/]+)/events", "admin read"),
            Map.entry("POST /v1/queries/([^/]+)/lease", "admin read"),
            Map.entry("GET /v1/queries/([^/]+)/status", "admin read ingest"),
            Map.entry("GET /v1/status", "admin read ingest"),
            Map.entry("GET /metrics", "admin read"),
            Map.entry("GET /v1/tables/([^/]+)", "admin ingest"),
            Map.entry("GET /v1/queries/([^/]+)", "admin read"));

    private HttpClient http;

    @BeforeEach
    void createClient() {
        SSLContext context = cluster.getDirectory().getCredentials().createHttpClientContext();
        http = HttpClient.newBuilder()
                .sslContext(context)
                .version(HttpClient.Version.HTTP_1_1)
                .build();
    }

    @AfterEach
    void closeClient() {
        http.shutdownNow();
    }

    @Test
    void answersAfterAHalfCloseWithTls() throws Exception {
        URI uri = URI.create(getNode().getUrl());
        String sql = "CREATE REFERENCE TABLE half_closed (x INT)";
        try (Socket socket = cluster.getDirectory()
                .getCredentials()
                .createHttpClientContext()
                .getSocketFactory()
                .createSocket(uri.getHost(), uri.getPort())) {
            socket.getOutputStream()
                    .write(("POST /v1/sql HTTP/1.1\r\nAuthorization: Bearer " + tokens.get("admin")
                                    + "\r\nContent-Length: " + sql.length() + "\r\n\r\n" + sql)
                            .getBytes(StandardCharsets.UTF_8));
            socket.shutdownOutput();
            assertThat(socket.getInputStream().readAllBytes())
                    .asString(StandardCharsets.UTF_8)
                    .startsWith("HTTP/1.1 200");
        }
    }

    @Test
    @Timeout(30)
    void tokenOfAClusterWithALaterCatalogVersionIsUnauthorized() throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(getNode().getUrl() + "/v1/status"))
                .header("Authorization", "Bearer 1000000.foreign-http")
                .build();
        try (HttpClient httpClient = HttpClient.newBuilder()
                .sslContext(cluster.getDirectory().getCredentials().createHttpClientContext())
                .build()) {
            assertThat(httpClient
                            .send(request, HttpResponse.BodyHandlers.ofString())
                            .statusCode())
                    .isEqualTo(401);
        }
        try (AustralisClient client =
                AustralisClient.connect(cluster.getDirectory(), "r01", "client", "1000000.foreign-binary")) {
            assertThatThrownBy(client::getStatus).hasMessageContaining("the token is invalid or has been revoked");
        }
    }

    @Test
    void eachRouteAdmitsOnlyItsRoles() throws Exception {
        assertThat(getNode().getRouter().listRoutes()).containsExactlyInAnyOrderElementsOf(ROLES_BY_ROUTE.keySet());
        for (Map.Entry<String, String> route : ROLES_BY_ROUTE.entrySet()) {
            String[] request = route.getKey()
                    .replace("([^/]+)", "absent")
                    .replace(CONSOLE_FILE, "")
                    .replace("/lease", "/lease?reader_id=1&from=end")
                    .split(" ", 2);
            for (Map.Entry<String, String> token : tokens.entrySet()) {
                var status = assertThat(sendRequest(request[0], getNode().getUrl() + request[1], token.getValue(), "")
                                .statusCode())
                        .as("%s with the %s token", route.getKey(), token.getKey());
                if (route.getValue().equals("public") || route.getValue().contains(token.getKey())) {
                    status.isEqualTo(request[1].contains("absent") ? 404 : 200);
                } else {
                    status.isEqualTo(INVALID_CREDENTIALS.contains(token.getKey()) ? 401 : 403);
                }
            }
        }
    }

    @Test
    void ingestTokenSendsOnlyToItsSites() throws Exception {
        assertThat(postSegments("1")).isEqualTo(200);
        assertThat(postSegments("2")).isEqualTo(403);
        assertThat(postSegments("1", "2")).isEqualTo(403);
        assertThat(postSegments("3")).isEqualTo(404);
        assertThat(cluster.getClient().getStatus().streams().getLast().liveFrontier())
                .isEqualTo(Timestamps.BEGINNING);
    }

    @Test
    void revocationEndsAnOpenEventStream() throws Exception {
        String token = cluster.getClient().createToken("temporary", Role.READ, List.of());
        HttpResponse<InputStream> response = sendRequest("GET", getNode().getUrl() + "/v1/queries/q/events", token, "");
        assertThat(response.statusCode()).isEqualTo(200);
        cluster.getClient().revokeToken("temporary");
        assertThatThrownBy(response.body()::readAllBytes).isInstanceOf(IOException.class);
    }

    @Test
    void anonymousRequestHasNoBodyAndFindsNoOtherPath() throws Exception {
        assertThat(sendRequest("GET", getNode().getUrl() + "/healthz", "", "body")
                        .statusCode())
                .isEqualTo(400);
        assertThat(sendRequest("GET", getNode().getUrl() + "/healthz/../metrics", "", "")
                        .statusCode())
                .isEqualTo(401);
    }

    @Test
    void nodeWithoutCatalogIsHealthyButNotReadyAndAcceptsNoToken(@TempDir Path path) throws Exception {
        ClusterDirectory directory = TestCluster.createDirectory(path, 3);
        try (NodeServer node = NodeServer.start(directory, "n0")) {
            assertThat(sendRequest("GET", node.getUrl() + "/healthz", "", "").statusCode())
                    .isEqualTo(200);
            assertThat(sendRequest("GET", node.getUrl() + "/readyz", "", "").statusCode())
                    .isEqualTo(503);
            assertThat(sendRequest("GET", node.getUrl() + "/metrics", directory.readToken(), "")
                            .statusCode())
                    .isEqualTo(503);
        }
    }

    private int postSegments(String... streams) throws Exception {
        String body = Arrays.stream(streams)
                .map(stream -> "{'stream': '" + stream + "', 'from': null, 'to': '2027-01-01T00:00:01Z', 'rows': []}")
                .collect(Collectors.joining(",", "{'segments': [", "]}"))
                .replace('\'', '"');
        return sendRequest("POST", getNode().getUrl() + "/v1/tables/t/segments", tokens.get("ingest"), body)
                .statusCode();
    }

    private HttpResponse<InputStream> sendRequest(String method, String url, String token, String body)
            throws Exception {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(url)).method(method, HttpRequest.BodyPublishers.ofString(body));
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        return http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
    }
}
