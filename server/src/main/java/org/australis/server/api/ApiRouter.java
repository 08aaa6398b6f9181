package org.australis.server.api;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.client.AustralisClient;
import org.australis.client.json.StatusJsonWriter;
import org.australis.core.AustralisException;
import org.australis.core.value.Values;
import org.australis.protocol.admin.AdminMethods.KnownVersions;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.security.Permission;
import org.australis.server.http.HttpExchange;
import org.australis.server.http.HttpHandler;
import org.australis.server.http.HttpResponses;
import org.jspecify.annotations.Nullable;

/** Maps a request's path to its handler, and serves the simple requests itself. */
public final class ApiRouter implements HttpHandler {
    /** The heap that a decoded status holds until its client has read it. */
    private static final long STATUS_BYTES_PER_STREAM = 256;

    private static final long STATUS_BYTES_PER_QUERY = 2 << 10;
    private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final AustralisClient client;
    private final LocalNode node;
    private final EventStreamHandler events;
    private final List<Route> routes;
    private final Consumer<Channel> postgresAcceptor;

    /** {@code handler} gets the name in the path, or an empty string if the pattern has no group. */
    private record Route(
            String method,
            Pattern path,
            Permission permission,
            Set<String> parameters,
            BiConsumer<HttpExchange, String> handler) {
        Route(
                String method,
                String path,
                Permission permission,
                Set<String> parameters,
                BiConsumer<HttpExchange, String> handler) {
            this(method, Pattern.compile(path), permission, parameters, handler);
        }
    }

    public ApiRouter(
            AustralisClient client, LocalNode node, Supplier<byte[]> metrics, Consumer<Channel> postgresAcceptor) {
        this.postgresAcceptor = postgresAcceptor;
        this.client = client;
        this.node = node;
        TableHandler tables = new TableHandler(client, node);
        events = new EventStreamHandler(client, Runtime.getRuntime().maxMemory());
        routes = List.of(
                new Route("GET", ConsoleFiles.PATH_PATTERN, Permission.PUBLIC, Set.of(), ConsoleFiles::sendFile),
                new Route("GET", "/healthz", Permission.PUBLIC, Set.of(), (exchange, _) -> {
                    node.checkHealth();
                    exchange.respondWithJson(Map.of("status", "ok"));
                }),
                new Route("GET", "/readyz", Permission.PUBLIC, Set.of(), (exchange, _) -> {
                    node.checkReadiness();
                    exchange.respondWithJson(Map.of("status", "ready"));
                }),
                new Route(
                        "GET",
                        "/v1/catalog",
                        Permission.READ,
                        Set.of(),
                        (exchange, _) -> exchange.respondWithJson(Map.of("version", node.fetchCatalogVersion()))),
                new Route(
                        "POST",
                        "/v1/sql",
                        Permission.READ,
                        Set.of("catalog_version", "stream_version"),
                        (exchange, _) -> executeSql(exchange)),
                new Route(
                        "GET",
                        "/v1/tables/([^/]+)",
                        Permission.INGEST,
                        Set.of(),
                        (exchange, table) ->
                                exchange.respondWithJson(Descriptions.describeTable(node.getTableDefinition(table)))),
                new Route(
                        "GET",
                        "/v1/queries/([^/]+)",
                        Permission.READ,
                        Set.of(),
                        (exchange, query) ->
                                exchange.respondWithJson(Descriptions.describeQuery(client.describeVersions(query)))),
                new Route("POST", "/v1/tables/([^/]+)/segments", Permission.INGEST, Set.of(), tables::ingestSegments),
                new Route("POST", "/v1/tables/([^/]+)/rows", Permission.ADMIN, Set.of(), tables::loadReferenceTable),
                new Route(
                        "GET",
                        "/v1/queries/([^/]+)/events",
                        Permission.READ,
                        Set.of("from", "until", "alert_timing"),
                        events::streamEvents),
                new Route(
                        "POST",
                        "/v1/queries/([^/]+)/lease",
                        Permission.READ,
                        Set.of("reader_id", "from"),
                        events::renewLease),
                new Route("GET", "/v1/queries/([^/]+)/status", Permission.STATUS, Set.of(), this::sendStatus),
                new Route("GET", "/v1/status", Permission.STATUS, Set.of(), this::sendStatus),
                new Route(
                        "GET",
                        "/metrics",
                        Permission.READ,
                        Set.of(),
                        (exchange, _) -> exchange.respond(METRICS_TYPE, metrics.get())));
    }

    /** Returns the method and path pattern of each route. */
    public List<String> listRoutes() {
        return routes.stream().map(route -> route.method() + " " + route.path()).toList();
    }

    /** Only a caller with a valid token learns that a path is unknown. */
    @Override
    public int countEventStreams() {
        return events.countStreams();
    }

    @Override
    public Permission getPermission(String rawPath) {
        return routes.stream()
                .filter(route -> route.path().matcher(rawPath).matches())
                .map(Route::permission)
                .findFirst()
                .orElse(Permission.STATUS);
    }

    @Override
    public void handleRequest(HttpExchange exchange) {
        String path = exchange.getRawPath();
        for (Route route : routes) {
            Matcher matcher = route.path().matcher(path);
            if (!matcher.matches()) {
                continue;
            }
            if (!route.method().equals(exchange.getMethod())) {
                exchange.refuseMethod(route.method());
                return;
            }
            for (String parameter : exchange.getParameters().keySet()) {
                if (!route.parameters().contains(parameter)) {
                    throw AustralisException.invalid("unknown query parameter " + Values.quoteText(parameter));
                }
            }
            route.handler().accept(exchange, matcher.groupCount() == 0 ? "" : decodePathSegment(matcher.group(1)));
            return;
        }
        throw new AustralisException(AustralisException.Code.NOT_FOUND, "unknown path " + Values.quoteText(path));
    }

    @Override
    public CompletableFuture<?> submitToEventLoop(Supplier<CompletableFuture<?>> operation) {
        return node.process().submit(() -> operation.get().thenApply(_ -> true));
    }

    @Override
    public void acceptPostgresConnection(Channel channel) {
        postgresAcceptor.accept(channel);
    }

    private void executeSql(HttpExchange exchange) {
        // The decoder's buffer, the text, and the request that carries it to the node's own service.
        exchange.reserveMemory(6L * exchange.getBody().length);
        String sql;
        try {
            sql = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(exchange.getBody()))
                    .toString();
        } catch (CharacterCodingException _) {
            throw AustralisException.invalid("the SQL text is not valid UTF-8");
        }
        KnownVersions versions = new KnownVersions(
                Objects.requireNonNullElse(
                        parseVersion(exchange, "catalog_version", "GET /v1/catalog"),
                        KnownVersions.UNKNOWN_CATALOG_VERSION),
                parseVersion(exchange, "stream_version", "the refusal of this script"));
        new SqlHandler(
                        exchange,
                        node.selects(),
                        script -> node.runAsPrincipal(exchange, admin -> admin.executeSql(script, versions)))
                .executeScript(sql);
    }

    private static @Nullable Long parseVersion(HttpExchange exchange, String parameter, String origin) {
        List<String> values = exchange.getParameters().getOrDefault(parameter, List.of());
        if (values.isEmpty()) {
            return null;
        }
        String text = values.getLast();
        if (!text.matches("[0-9]{1,18}")) {
            throw AustralisException.invalid("parameter " + parameter + " is " + Values.quoteText(text)
                    + "; expected the version from " + origin);
        }
        return Long.parseLong(text);
    }

    private void sendStatus(HttpExchange exchange, String query) {
        ClusterStatus status = client.getStatus(query);
        long statusBytes = STATUS_BYTES_PER_STREAM * status.streams().size()
                + STATUS_BYTES_PER_QUERY * status.queries().size();
        exchange.reserveResponseMemory(statusBytes);
        try {
            StatusJsonWriter.writeStatus(status, exchange.openResponseStream(HttpResponses.JSON_TYPE));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static String decodePathSegment(String segment) {
        try {
            return URLDecoder.decode(segment.replace("+", "%2B"), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException _) {
            throw AustralisException.invalid(
                    "path segment " + Values.quoteText(segment) + " has a malformed percent escape");
        }
    }
}
