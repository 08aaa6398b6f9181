package org.australis.connectors.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.australis.connectors.input.SchemaRegistry;
import org.australis.connectors.webhook.HttpUrls;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;
import org.jspecify.annotations.Nullable;

/** Fetches schemas over the REST API of Confluent's schema registry, which Apicurio, Karapace and Redpanda also have. It follows no redirect. */
final class RegistryClient implements SchemaRegistry {
    static final String URL_PROPERTY = "schema.registry.url";
    static final String CREDENTIALS_PROPERTY = "basic.auth.user.info";

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final List<URI> urls;
    private final @Nullable String credentials;
    private final Consumer<String> messages;

    /** An id never gets another schema. */
    private final Map<Integer, RegisteredSchema> schemasById = new ConcurrentHashMap<>();

    /** {@code urlList} is separated by commas, and {@code credentials} is {@code user:password}. */
    RegistryClient(String urlList, @Nullable String credentials, Consumer<String> messages) {
        this.credentials = credentials;
        this.messages = messages;
        urls = Stream.of(urlList.split(",")).map(this::parseUrl).toList();
    }

    @Override
    public RegisteredSchema fetchSchema(int id) {
        return schemasById.computeIfAbsent(id, this::requestUntilAnswered);
    }

    private URI parseUrl(String text) {
        try {
            URI url = URI.create(text.strip().replaceFirst("/*$", "/"));
            HttpRequest.Builder _ = HttpRequest.newBuilder(url);
            if (url.getUserInfo() != null || (credentials != null && HttpUrls.leavesMachineUnencrypted(url))) {
                throw AustralisException.invalid(
                        "credentials for " + URL_PROPERTY + " need https://, and belong in " + CREDENTIALS_PROPERTY);
            }
            return url;
        } catch (IllegalArgumentException _) {
            throw AustralisException.invalid(URL_PROPERTY + " must have the form http[s]://HOST[:PORT][/PATH]");
        }
    }

    private RegisteredSchema requestUntilAnswered(int id) {
        HttpClient client = HttpClient.newHttpClient();
        try {
            for (int attempt = 0; ; attempt++) {
                URI url = urls.get(attempt % urls.size());
                String failure;
                try {
                    HttpResponse<byte[]> response = client.sendAsync(
                                    createRequest(url, id), HttpResponse.BodyHandlers.ofByteArray())
                            .get(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
                    if (response.statusCode() < 500 && response.statusCode() != 408 && response.statusCode() != 429) {
                        return parseResponse(response, id);
                    }
                    failure = "status " + response.statusCode();
                } catch (ExecutionException | TimeoutException exception) {
                    failure = exception.toString();
                }
                if (attempt < urls.size()) {
                    messages.accept("the schema registry " + url.getHost() + " has not returned schema " + id + ": "
                            + failure + "; retrying");
                }
                Thread.sleep(RETRY_DELAY);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE, "interrupted while fetching schema " + id, exception);
        } finally {
            client.shutdownNow();
        }
    }

    private HttpRequest createRequest(URI url, int id) {
        HttpRequest.Builder request = HttpRequest.newBuilder(url.resolve("schemas/ids/" + id));
        if (credentials != null) {
            request.header(
                    "Authorization",
                    "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(StandardCharsets.UTF_8)));
        }
        return request.build();
    }

    private static RegisteredSchema parseResponse(HttpResponse<byte[]> response, int id) {
        JsonNode body;
        try {
            body = response.statusCode() == 200 ? Json.MAPPER.readTree(response.body()) : null;
        } catch (IOException _) {
            body = null;
        }
        if (body == null || !body.path("schema").isTextual()) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND,
                    "the schema registry " + response.uri().getHost() + " has answered the request for schema " + id
                            + " with status " + response.statusCode() + " and no schema");
        }
        String type = body.path("schemaType").asText("AVRO");
        if (type.equals("AVRO") && !body.path("references").isEmpty()) {
            throw AustralisException.invalid(
                    "schema " + id + " refers to other schemas of the registry, which is not supported");
        }
        return new RegisteredSchema(type, body.path("schema").asText());
    }
}
