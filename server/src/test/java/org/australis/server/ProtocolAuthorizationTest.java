package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.client.AustralisClient;
import org.australis.client.RowBuffer;
import org.australis.client.Source;
import org.australis.client.StreamWriter;
import org.australis.client.Subscriber;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.security.Role;
import org.australis.runtime.ProcessEnvironment;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;
import org.australis.transport.rpc.SessionRpc;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A method or service that the tables of this test do not list is expected to refuse every token. */
class ProtocolAuthorizationTest extends AuthorizationFixture {
    private static final Map<String, String> ROLES_BY_METHOD = Map.ofEntries(
            Map.entry("ping", "admin read ingest"),
            Map.entry("get_status", "admin read ingest"),
            Map.entry("describe_query", "admin read"),
            Map.entry("describe_table", "admin ingest"),
            Map.entry("execute_sql", "admin read"),
            Map.entry("get_script_outcome", "admin read"),
            Map.entry("load_reference_table", "admin"),
            Map.entry("create_token", "admin"),
            Map.entry("list_tokens", "admin"),
            Map.entry("revoke_token", "admin"),
            Map.entry("check_node_stop", "admin read ingest"),
            Map.entry("describe_versions", "admin read"),
            Map.entry("get_session_progress", "admin read"),
            Map.entry("lease_record", "admin read"),
            Map.entry("force_vote", "admin"),
            Map.entry("release_cluster", "admin"),
            Map.entry("backup_open_session", "admin"),
            Map.entry("backup_capture_catalog", "admin"),
            Map.entry("backup_capture_files", "admin"),
            Map.entry("backup_resume_trimming", "admin"),
            Map.entry("backup_read_block", "admin"),
            Map.entry("backup_verify_session", "admin"),
            Map.entry("backup_close_session", "admin"),
            Map.entry("list_nodes", "admin read ingest"),
            Map.entry("regroup_queries", "admin"),
            Map.entry("set_node_state", "admin"));
    private static final Map<Service, String> ROLES_BY_SERVICE = Map.of(
            Service.RPC,
            "admin read ingest",
            Service.RELAY,
            "admin read ingest",
            Service.FEED,
            "admin read",
            Service.SELECT,
            "admin read",
            Service.FALLBACK,
            "admin read",
            Service.SOURCE,
            "admin ingest",
            Service.FALLBACK_SOURCE,
            "admin ingest");
    private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
    private static final String ADMITTED = "admitted";

    @Test
    void eachRegisteredMethodAdmitsOnlyItsRoles() {
        List<String> methods = ((SessionRpc) getNode().getEndpoint().rpc()).listMethodNames();
        assertThat(methods).containsAll(ROLES_BY_METHOD.keySet()).contains("catalog_submit", "ingest_force_trust");
        tokens.forEach((credential, token) -> {
            Map<String, String> outcomes = new HashMap<>();
            runClient(
                    token,
                    endpoint -> CompletableFuture.allOf(methods.stream()
                            .map(method ->
                                    callMethod(endpoint, method).thenAccept(outcome -> outcomes.put(method, outcome)))
                            .toArray(CompletableFuture<?>[]::new)));
            for (String method : methods) {
                assertThat(outcomes)
                        .as(credential)
                        .containsEntry(
                                method, getExpectedOutcome(credential, ROLES_BY_METHOD.getOrDefault(method, "")));
            }
        });
    }

    @ParameterizedTest
    @EnumSource(Service.class)
    void eachServiceAdmitsOnlyItsRoles(Service service) {
        tokens.forEach((credential, token) -> {
            String outcome = runClient(token, endpoint -> {
                // The ping follows the OPEN record on one connection, so it is answered only if the session is
                // admitted.
                endpoint.messenger().connect("n0", service, TrafficClass.CONTROL, (_, _) -> {});
                return callMethod(endpoint, "ping");
            });
            assertThat(outcome)
                    .as(credential)
                    .isEqualTo(getExpectedOutcome(credential, ROLES_BY_SERVICE.getOrDefault(service, "")));
        });
    }

    @Test
    void clientReadsOnlyTheLastStageAndReportsNoCheckpoint() {
        AdminMethods.QueryDescription query = cluster.getClient().describeQuery("q");
        assertThat(query.outputStage()).isPositive();
        assertThat(isAnswered(
                        new FeedRequest.Subscribe(new FeedId(query.id(), query.outputStage(), 0, 0), query.start())))
                .isTrue();
        for (FeedId feed :
                List.of(new FeedId(query.id(), 0, 0, 0), new FeedId(query.id(), query.outputStage(), 0, 1))) {
            assertThat(isAnswered(new FeedRequest.Subscribe(feed, query.start())))
                    .isFalse();
            assertThat(isAnswered(new FeedRequest.Fetch(feed, query.start(), 0)))
                    .isFalse();
        }
        assertThat(isAnswered(new FeedRequest.Checkpoint(0))).isFalse();
    }

    @Test
    void ingestTokenSendsOnlyToItsSitesAndOnlyUntilItIsRevoked() {
        try (AustralisClient client = connectWithNewToken("agent", Role.INGEST, List.of("10"))) {
            Source source = client.openSource("t");
            StreamWriter writer = source.openStream("1");
            writer.sendBoundary(START).join();
            assertThatThrownBy(source.openStream("2").sendBoundary(START)::join)
                    .hasMessageContaining("does not permit sending to stream '2'");
            long from = START.getEpochSecond() * Timestamps.SECOND;
            for (int[] streamAndSite : new int[][] {{2, 20}, {1, 20}}) {
                RowBuffer rows = new RowBuffer(source.getDefinition());
                rows.appendRow(START, streamAndSite[0], streamAndSite[1]);
                assertThatThrownBy(source.send(List.of("1"), from, from + Timestamps.SECOND, rows.takeRows())::join)
                        .hasMessageContaining("column");
            }

            cluster.getClient().revokeToken("agent");
            assertThatThrownBy(writer.sendBoundary(START.plusSeconds(1))::join).hasMessageContaining("revoked");
        }
    }

    @Test
    void revocationEndsAnOpenSubscription() {
        try (AustralisClient client = connectWithNewToken("viewer", Role.READ, List.of())) {
            Subscriber subscriber = client.subscribe("q", Timestamps.BEGINNING);
            assertThat(subscriber.hasNext()).isTrue();
            cluster.getClient().revokeToken("viewer");
            assertThatThrownBy(() -> subscriber.forEachRemaining(_ -> {})).hasMessageContaining("revoked");
        }
    }

    @Test
    void oversizedSqlTextAndSegmentAreRefused() {
        AustralisClient client = cluster.getClient();
        assertThatThrownBy(() -> client.executeSql(" ".repeat((16 << 20) + 1)))
                .hasMessageContaining("longer than 16777216 characters");
        client.executeSql("CREATE TABLE wide (ts TIMESTAMP(6) NOT NULL, body VARCHAR) WITH (time_column = 'ts')");
        Source source = client.openSource("wide");
        RowBuffer rows = new RowBuffer(source.getDefinition());
        for (int index = 0; index < 300; index++) {
            rows.appendRow(START, index + "x".repeat(60_000));
        }
        assertThatThrownBy(source.send(List.of("1"), Timestamps.BEGINNING, Timestamps.END, rows.takeRows())::join)
                .hasMessageContaining("the limit is 16777216");
    }

    private AustralisClient connectWithNewToken(String name, Role role, List<String> sites) {
        return AustralisClient.connect(
                cluster.getDirectory(), "r01", name, cluster.getClient().createToken(name, role, sites));
    }

    private static String getExpectedOutcome(String credential, String roles) {
        if (INVALID_CREDENTIALS.contains(credential)) {
            return "UNAUTHORIZED";
        }
        return roles.contains(credential) ? ADMITTED : "FORBIDDEN";
    }

    /** Sends a body that no method can decode, so that an admitted call has no effect. */
    private static CompletableFuture<String> callMethod(Endpoint endpoint, String name) {
        return endpoint.rpc()
                .call("n0", new RpcMethod<>(name, int[].class, Object.class), new int[1], 60 * Timestamps.SECOND)
                .handle((_, error) -> Futures.unwrapError(error).code())
                .thenApply(code -> code == AustralisException.Code.CORRUPT ? ADMITTED : code.name());
    }

    /** Returns true if the node answers an admin's request, or false if it closes the session. */
    private boolean isAnswered(FeedRequest request) {
        return runClient(tokens.get("admin"), endpoint -> {
            CompletableFuture<Boolean> answered = new CompletableFuture<>();
            endpoint.messenger().connect("n0", Service.FEED, TrafficClass.LIVE, new SessionHandler() {
                @Override
                public void onOpen(Session session) {
                    session.send(request::write);
                }

                @Override
                public void onMessage(Session session, WireReader message) {
                    answered.complete(true);
                }

                @Override
                public void onClose(Session session) {
                    answered.complete(false);
                }
            });
            return answered;
        });
    }

    private <T> T runClient(String token, Function<Endpoint, CompletableFuture<T>> operation) {
        ClusterConfig config = cluster.getDirectory().readConfig();
        try (ProcessEnvironment process = ProcessEnvironment.startClient(
                config, "client", "r01", cluster.getDirectory().getCredentials().loadTlsContext(config, null))) {
            return process.submit(() -> operation.apply(
                            Endpoints.createClient("client", "r01", config, process.getEnvironment(), token)))
                    .join();
        }
    }
}
