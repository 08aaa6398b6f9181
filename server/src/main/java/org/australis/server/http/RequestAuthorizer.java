package org.australis.server.http;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.value.Values;
import org.australis.protocol.security.Permission;
import org.australis.protocol.security.Principal;
import org.australis.transport.Authenticator;
import org.jspecify.annotations.Nullable;

/** Checks the bearer token of each request, and closes a connection when the token of its last request is revoked. */
final class RequestAuthorizer {
    private static final String SCHEME = "Bearer ";

    private final Authenticator authenticator;
    private final HttpHandler handler;
    private final Map<Channel, Principal> principalsByChannel = new HashMap<>();

    /** All methods run on {@code serverThread}. */
    RequestAuthorizer(Authenticator authenticator, HttpHandler handler, EventLoopGroup serverThread) {
        this.authenticator = authenticator;
        this.handler = handler;
        authenticator.addRevocationListener(() -> serverThread.execute(this::closeRevokedConnections));
    }

    /** Returns the caller, or throws unless it has the permission that the path requires. */
    Principal authorizeRequest(Channel channel, HttpRequest head) {
        String path = new QueryStringDecoder(head.uri()).rawPath();
        Permission permission = handler.getPermission(path);
        if (permission == Permission.PUBLIC) {
            if (HttpUtil.getContentLength(head, 0L) > 0 || HttpUtil.isTransferEncodingChunked(head)) {
                throw AustralisException.invalid("a request for " + Values.quoteText(path) + " must have no body");
            }
            return Principal.ANONYMOUS;
        }
        String token = findToken(head);
        if (token == null) {
            throw new AustralisException(
                    AustralisException.Code.UNAUTHORIZED, "the request has no header 'Authorization: Bearer TOKEN'");
        }
        Principal principal = authenticator.authenticateClient(token);
        principal.requirePermission(permission, Values.quoteText(path));
        if (principalsByChannel.put(channel, principal) == null) {
            channel.closeFuture().addListener(_ -> principalsByChannel.remove(channel));
        }
        return principal;
    }

    /**
     * Completes with the error for a refused request. A token that is newer than the node's catalog may be another cluster's,
     * which only the leader can tell.
     */
    CompletableFuture<AustralisException> resolveRefusal(HttpRequest head, AustralisException refusal) {
        String token = findToken(head);
        if (token == null
                || refusal.code() != AustralisException.Code.UNAVAILABLE
                || !authenticator.needsResolution(token)) {
            return CompletableFuture.completedFuture(refusal);
        }
        return handler.submitToEventLoop(() -> authenticator.resolveToken(token))
                .thenApply(_ -> authenticator.authenticateClient(token))
                .handle((_, error) -> error == null ? refusal : Futures.unwrapError(error));
    }

    private static @Nullable String findToken(HttpRequest head) {
        String header = head.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        return header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                ? header.substring(SCHEME.length()).strip()
                : null;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the close.
    private void closeRevokedConnections() {
        Map.copyOf(principalsByChannel).forEach((channel, principal) -> {
            if (authenticator.isOwnNodeRemoved() || authenticator.isRevoked(principal)) {
                channel.close();
            }
        });
    }
}
