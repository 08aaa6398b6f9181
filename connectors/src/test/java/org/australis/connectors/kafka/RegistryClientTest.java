package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.australis.connectors.input.SchemaRegistry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RegistryClientTest {
    @Test
    void retriesAnOutageAndCachesTheSchema() throws IOException {
        List<String> requests = new CopyOnWriteArrayList<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                requests.add(exchange.getRequestURI() + " "
                        + exchange.getRequestHeaders().getFirst("Authorization"));
                exchange.sendResponseHeaders(List.of(503, 200, 404).get(requests.size() - 1), 0);
                exchange.getResponseBody().write("{\"schema\": \"text\"}".getBytes(StandardCharsets.UTF_8));
            }
        });
        server.start();
        try {
            RegistryClient client = new RegistryClient(
                    "http://127.0.0.1:" + server.getAddress().getPort() + "/registry", "a:b", _ -> {});
            assertThat(List.of(client.fetchSchema(7), client.fetchSchema(7)))
                    .containsOnly(new SchemaRegistry.RegisteredSchema("AVRO", "text"));
            assertThat(requests).hasSize(2).containsOnly("/registry/schemas/ids/7 Basic YTpi");
            assertThatThrownBy(() -> client.fetchSchema(8)).hasMessageContaining("status 404");
        } finally {
            server.stop(0);
        }
    }

    @Test
    void credentialsNeedTls() {
        assertThatThrownBy(() -> new RegistryClient("http://registry.invalid", "a:b", _ -> {}))
                .hasMessageContaining("https://");
    }
}
