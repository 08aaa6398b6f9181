package org.australis.client.admin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.AdminMethods.NameRequest;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.protocol.admin.AdminMethods.ReferenceRows;
import org.australis.protocol.admin.AdminMethods.SqlResponse;
import org.australis.protocol.admin.AdminMethods.TableDescription;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.admin.NodeMethods;
import org.australis.protocol.admin.TokenMethods;
import org.australis.protocol.security.Principal;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.CallerCheck;
import org.australis.transport.rpc.HedgedCall;
import org.australis.transport.rpc.RemoteScript;
import org.jspecify.annotations.Nullable;

/**
 * Calls {@link AdminMethods} on whichever node answers, preferring the client's region. Call it on the endpoint's event
 * loop. A future fails with the node's {@code AustralisException}, or with UNAVAILABLE if no node answers in 15 s.
 */
public final class AdminClient {
    private static final long TIMEOUT_NANOS = 15 * Timestamps.SECOND;
    private static final long ATTEMPT_TIMEOUT_NANOS = 6 * Timestamps.SECOND;
    private static final long LOAD_TIMEOUT_NANOS = 120 * Timestamps.SECOND;
    private static final long HEDGE_DELAY_NANOS = 150 * Timestamps.MILLISECOND;

    private final Endpoint endpoint;
    private final List<String> nodeNames;
    private final String tokenHash;
    private final CallerCheck upstreamCheck;

    public AdminClient(Endpoint endpoint) {
        this(endpoint, "", CallerCheck.LOCAL);
    }

    /** Creates a client with which a node changes the catalog for the holder of a token, while that is valid and {@code upstreamCheck} passes. */
    public AdminClient(Endpoint endpoint, String tokenHash, CallerCheck upstreamCheck) {
        this.upstreamCheck = upstreamCheck;
        this.tokenHash = tokenHash;
        this.endpoint = endpoint;
        this.nodeNames = listNodesByPreference(endpoint);
    }

    /** Runs statements. They are sent once: after UNAVAILABLE, any prefix of them may have taken effect. */
    public CompletableFuture<SqlResponse> executeSql(String sql) {
        return executeSql(sql, null);
    }

    /** See {@link AdminMethods.SqlRequest} for {@code knownVersions}. */
    public CompletableFuture<SqlResponse> executeSql(String sql, AdminMethods.@Nullable KnownVersions knownVersions) {
        return selectNode()
                .thenCompose(node -> RemoteScript.execute(
                        endpoint, node, AdminMethods.EXECUTE_SQL, sql, tokenHash, knownVersions, upstreamCheck));
    }

    /** Loads a reference table. Loading the same rows again succeeds, so the caller may retry after UNAVAILABLE. */
    public CompletableFuture<SqlResponse> loadReferenceTable(String table, Batch rows) {
        return sendReferenceRows(new ReferenceRows(table, BatchCodec.encode(rows), false, null, tokenHash));
    }

    /** As {@link #loadReferenceTable}, but replaces other rows: at {@code boundary}, or if that is null at the one that the reply names. */
    public CompletableFuture<SqlResponse> replaceReferenceRows(String table, Batch rows, @Nullable Long boundary) {
        return sendReferenceRows(new ReferenceRows(table, BatchCodec.encode(rows), true, boundary, tokenHash));
    }

    private CompletableFuture<SqlResponse> sendReferenceRows(ReferenceRows request) {
        return selectNode()
                .thenCompose(node -> endpoint.rpc()
                        .call(node, AdminMethods.LOAD_REFERENCE_TABLE, request, LOAD_TIMEOUT_NANOS, upstreamCheck));
    }

    public CompletableFuture<TableDescription> describeTable(String table) {
        return callIdempotent(AdminMethods.DESCRIBE_TABLE, new AdminMethods.TableRequest(table, null));
    }

    /** Like {@link #describeTable}, but the description of a large table has only those of its streams that are named. */
    public CompletableFuture<TableDescription> describeStreams(String table, List<String> streams) {
        return callIdempotent(AdminMethods.DESCRIBE_TABLE, new AdminMethods.TableRequest(table, streams));
    }

    public CompletableFuture<QueryDescription> describeQuery(String query) {
        return callIdempotent(AdminMethods.DESCRIBE_QUERY, new NameRequest(query));
    }

    public CompletableFuture<AdminMethods.QueryVersions> describeVersions(String query) {
        return callIdempotent(
                AdminMethods.DESCRIBE_VERSIONS, new AdminMethods.VersionsRequest(query, endpoint.region()));
    }

    public CompletableFuture<AdminMethods.SessionProgress> getSessionProgress(String query) {
        return callIdempotent(AdminMethods.GET_SESSION_PROGRESS, new NameRequest(query));
    }

    /** Returns the status of one query, or of the whole cluster if {@code query} is empty. */
    public CompletableFuture<ClusterStatus> getStatus(String query) {
        return callIdempotent(AdminMethods.GET_STATUS, new NameRequest(query));
    }

    /** Returns a catalog version that includes the token. */
    public CompletableFuture<Long> createToken(Principal token) {
        return callIdempotent(TokenMethods.CREATE_TOKEN, token);
    }

    public CompletableFuture<TokenMethods.TokenList> listTokens() {
        return callIdempotent(TokenMethods.LIST_TOKENS, new TokenMethods.ListRequest());
    }

    public CompletableFuture<Long> revokeToken(String name) {
        return selectNode()
                .thenCompose(node ->
                        endpoint.rpc().call(node, TokenMethods.REVOKE_TOKEN, new NameRequest(name), TIMEOUT_NANOS));
    }

    public CompletableFuture<NodeMethods.StopCheck> checkStop(List<String> nodes) {
        return callIdempotent(NodeMethods.CHECK_STOP, new NodeMethods.StopRequest(nodes));
    }

    public CompletableFuture<NodeMethods.RegroupResponse> regroupQueries() {
        return callIdempotent(NodeMethods.REGROUP_QUERIES, new AdminMethods.Ping());
    }

    public CompletableFuture<NodeMethods.NodeList> listNodes() {
        return callIdempotent(NodeMethods.LIST_NODES, new AdminMethods.Ping());
    }

    public CompletableFuture<NodeMethods.NodeDescription> setNodeState(String node, NodeMethods.NodeState state) {
        return setNodeState(node, state, false);
    }

    public CompletableFuture<NodeMethods.NodeDescription> setNodeState(
            String node, NodeMethods.NodeState state, boolean force) {
        if (state == NodeMethods.NodeState.REMOVED && nodeNames.remove(node)) {
            // The node would lose its connection to the catalog before it learns the outcome.
            nodeNames.addLast(node);
        }
        return callIdempotent(NodeMethods.SET_STATE, new NodeMethods.StateRequest(node, state, force));
    }

    public CompletableFuture<NodeMethods.VoterResponse> forceVote(String node) {
        return callIdempotent(NodeMethods.FORCE_VOTE, new NodeMethods.VoterRequest(node));
    }

    public CompletableFuture<NodeMethods.ReleaseResponse> releaseCluster() {
        return callIdempotent(NodeMethods.RELEASE_CLUSTER, new AdminMethods.Ping());
    }

    /** Makes the next call try another node first, after an answer that was stale. */
    public void preferNextNode() {
        Collections.rotate(nodeNames, -1);
    }

    /** The call is hedged by a ping, so that a slow answer does not make several nodes do the same work. */
    private <Q, R> CompletableFuture<R> callIdempotent(RpcMethod<Q, R> method, Q request) {
        CompletableFuture<R> result = new CompletableFuture<>();
        sendIdempotent(method, request, endpoint.monotonicNanos() + TIMEOUT_NANOS, result);
        return result;
    }

    private <Q, R> void sendIdempotent(
            RpcMethod<Q, R> method, Q request, long deadlineNanos, CompletableFuture<R> result) {
        Futures.addCallbacks(
                selectNode(),
                node -> Futures.addCallbacks(
                        endpoint.rpc().call(node, method, request, ATTEMPT_TIMEOUT_NANOS), result::complete, error -> {
                            if (error.code() != AustralisException.Code.UNAVAILABLE
                                    || endpoint.monotonicNanos() >= deadlineNanos) {
                                result.completeExceptionally(error);
                                return;
                            }
                            nodeNames.remove(node);
                            nodeNames.addLast(node);
                            endpoint.scheduler()
                                    .schedule(
                                            HEDGE_DELAY_NANOS,
                                            () -> sendIdempotent(method, request, deadlineNanos, result));
                        }),
                result::completeExceptionally);
    }

    /** Returns the first node to answer a ping, and prefers it from then on. */
    public CompletableFuture<String> selectNode() {
        return HedgedCall.start(
                        endpoint.scheduler(),
                        List.copyOf(nodeNames),
                        HEDGE_DELAY_NANOS,
                        TIMEOUT_NANOS,
                        node -> endpoint.rpc()
                                .call(node, AdminMethods.PING, new AdminMethods.Ping(), ATTEMPT_TIMEOUT_NANOS)
                                .thenApply(response -> node))
                .thenApply(node -> {
                    nodeNames.remove(node);
                    nodeNames.addFirst(node);
                    return node;
                });
    }

    /** Lists up to three nodes of the client's region, then one node of each region in turn. */
    private static List<String> listNodesByPreference(Endpoint endpoint) {
        ClusterConfig config = endpoint.config();
        List<String> localNodes = new ArrayList<>(config.listNodeNames(endpoint.region()));
        Collections.shuffle(localNodes, endpoint.environment().random());
        if (localNodes.remove(endpoint.name())) {
            localNodes.addFirst(endpoint.name());
        }
        Set<String> nodeNames = new LinkedHashSet<>(localNodes.subList(0, Math.min(3, localNodes.size())));
        List<List<String>> nodesByRegion =
                config.listRegions().stream().map(config::listNodeNames).toList();
        for (int index = 0; nodeNames.size() < config.nodes().size(); index++) {
            for (List<String> regionNodes : nodesByRegion) {
                if (index < regionNodes.size()) {
                    nodeNames.add(regionNodes.get(index));
                }
            }
        }
        return new ArrayList<>(nodeNames);
    }
}
