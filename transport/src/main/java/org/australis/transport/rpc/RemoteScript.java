package org.australis.transport.rpc;

import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.AdminMethods.OutcomeRequest;
import org.australis.protocol.admin.AdminMethods.ScriptOutcome;
import org.australis.protocol.admin.AdminMethods.SqlRequest;
import org.australis.protocol.admin.AdminMethods.SqlResponse;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * A script that runs on another node. It is sent once. If the connection fails, as it does when a busy node is silent for
 * a few seconds, the caller asks that node for the outcome until the node has been unreachable for 30 s.
 */
public final class RemoteScript {
    private static final long SCRIPT_TIMEOUT_NANOS = 600 * Timestamps.SECOND;
    private static final long POLL_PERIOD_NANOS = 500 * Timestamps.MILLISECOND;
    private static final long POLL_TIMEOUT_NANOS = 5 * Timestamps.SECOND;
    public static final long CONTACT_TIMEOUT_NANOS = 30 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final String nodeName;
    private final CallerCheck upstreamCheck;
    private final long requestId;
    private final CompletableFuture<SqlResponse> result = new CompletableFuture<>();

    private RemoteScript(Endpoint endpoint, String nodeName, CallerCheck upstreamCheck) {
        this.upstreamCheck = upstreamCheck;
        this.endpoint = endpoint;
        this.nodeName = nodeName;
        this.requestId = endpoint.environment().random().nextLong();
    }

    public static CompletableFuture<SqlResponse> execute(
            Endpoint endpoint, String nodeName, RpcMethod<SqlRequest, SqlResponse> method, String sql) {
        return execute(endpoint, nodeName, method, sql, "", null, CallerCheck.LOCAL);
    }

    /** Sends a script for the client whose token has {@code tokenHash}. See {@link SqlRequest}. */
    public static CompletableFuture<SqlResponse> execute(
            Endpoint endpoint,
            String nodeName,
            RpcMethod<SqlRequest, SqlResponse> method,
            String sql,
            String tokenHash,
            AdminMethods.@Nullable KnownVersions knownVersions,
            CallerCheck upstreamCheck) {
        RemoteScript script = new RemoteScript(endpoint, nodeName, upstreamCheck);
        Futures.addCallbacks(
                endpoint.rpc()
                        .call(
                                nodeName,
                                method,
                                new SqlRequest(script.requestId, sql, tokenHash, knownVersions),
                                SCRIPT_TIMEOUT_NANOS,
                                upstreamCheck),
                script.result::complete,
                error -> {
                    if (error.code() == AustralisException.Code.UNAVAILABLE) {
                        script.pollOutcome(endpoint.monotonicNanos());
                    } else {
                        script.result.completeExceptionally(error);
                    }
                });
        return script.result;
    }

    private void pollOutcome(long lastContactNanos) {
        if (endpoint.monotonicNanos() - lastContactNanos >= CONTACT_TIMEOUT_NANOS) {
            failAsIndeterminate("stopped answering");
            return;
        }
        Futures.addCallbacks(
                endpoint.rpc()
                        .call(
                                nodeName,
                                AdminMethods.GET_SCRIPT_OUTCOME,
                                new OutcomeRequest(requestId),
                                POLL_TIMEOUT_NANOS,
                                upstreamCheck),
                this::handleOutcome,
                error -> schedulePoll(lastContactNanos));
    }

    private void handleOutcome(ScriptOutcome outcome) {
        switch (outcome) {
            case ScriptOutcome.Unknown() -> failAsIndeterminate("has restarted or did not receive the script");
            case ScriptOutcome.Running() -> schedulePoll(endpoint.monotonicNanos());
            case ScriptOutcome.Succeeded(SqlResponse response) -> result.complete(response);
            case ScriptOutcome.Failed(AustralisException.Code code, String message) ->
                result.completeExceptionally(new AustralisException(code, message));
        }
    }

    private void schedulePoll(long lastContactNanos) {
        endpoint.scheduler().schedule(POLL_PERIOD_NANOS, () -> pollOutcome(lastContactNanos));
    }

    private void failAsIndeterminate(String cause) {
        result.completeExceptionally(new AustralisException(
                AustralisException.Code.UNAVAILABLE,
                "node " + nodeName + " " + cause + "; the statements may have taken effect in part or in full"));
    }
}
