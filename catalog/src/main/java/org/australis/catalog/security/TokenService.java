package org.australis.catalog.security;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.Transaction;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.TokenMethods;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.Caller;
import org.australis.transport.rpc.Rpc;

/** Serves {@link TokenMethods}, and keeps the node's authenticator in line with its copy of the catalog. */
public final class TokenService {
    private static final long SYNCHRONIZE_TIMEOUT_NANOS = 5 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private CompletableFuture<?> lastRead = CompletableFuture.completedFuture(true);
    private boolean isReadQueued;

    public TokenService(Endpoint endpoint, ReplicatedCatalog catalog) {
        this.endpoint = endpoint;
        this.catalog = catalog;
    }

    public void start() {
        // A revocation does not wait for the disk, whose fsyncs may hang.
        catalog.addReceiptListener(this::applyCatalog);
        applyCatalog(catalog.getReceivedState());
        endpoint.authenticator().setSynchronizer(this::synchronizeTokens);
        Rpc rpc = endpoint.rpc();
        rpc.registerWithCaller(
                TokenMethods.CREATE_TOKEN, (caller, token) -> changeTokens(caller, entry -> entry.addToken(token)));
        rpc.registerWithCaller(
                TokenMethods.REVOKE_TOKEN,
                (caller, request) -> changeTokens(caller, entry -> entry.removeToken(request.name())));
        rpc.register(
                TokenMethods.LIST_TOKENS,
                _ -> catalog.trySynchronize()
                        .thenApply(snapshot ->
                                new TokenMethods.TokenList(readEntry(snapshot).tokens())));
    }

    /** Applies a new {@code admin.token} as a restart would. One that has been revoked stays revoked. */
    public void setAdminTokenHash(String tokenHash) {
        if (!tokenHash.equals(endpoint.authenticator().getInitialAdmin().tokenHash())) {
            endpoint.authenticator().setAdminTokenHash(tokenHash);
            applyCatalog(catalog.getReceivedState());
        }
    }

    /** Returns a read that starts after this call. Anyone can cause one, so callers share it and only one runs at a time. */
    private CompletableFuture<?> synchronizeTokens() {
        if (!catalog.isAvailable()) {
            return CompletableFuture.failedFuture(
                    new AustralisException(AustralisException.Code.UNAVAILABLE, "the catalog has no reachable leader"));
        }
        if (!isReadQueued) {
            isReadQueued = true;
            lastRead = lastRead.handle((_, _) -> true).thenCompose(_ -> {
                isReadQueued = false;
                return catalog.readCommittedState(ReplicatedCatalog.LOOKUP_TIMEOUT_NANOS);
            });
        }
        return lastRead;
    }

    private void applyCatalog(CatalogSnapshot snapshot) {
        if (snapshot.getVersion() > 0) {
            endpoint.authenticator()
                    .setTokens(snapshot.getVersion(), readEntry(snapshot).tokens(), catalog.describeRestoreHold());
        }
    }

    private TokensEntry readEntry(CatalogSnapshot snapshot) {
        return TokensEntry.read(snapshot, endpoint.authenticator().getInitialAdmin());
    }

    /** Returns a catalog version that includes the change. It retries only after another change has succeeded. */
    private CompletableFuture<Long> changeTokens(Caller caller, UnaryOperator<TokensEntry> change) {
        return catalog.readCommittedState(SYNCHRONIZE_TIMEOUT_NANOS)
                .thenCompose(snapshot -> {
                    endpoint.authenticator()
                            .requireValidToken(caller.principal().tokenHash());
                    Transaction transaction = Transaction.create();
                    transaction.requireUnchanged(snapshot, TokensEntry.KIND, TokensEntry.NAME);
                    transaction.put(TokensEntry.KIND, TokensEntry.NAME, change.apply(readEntry(snapshot)));
                    return caller.check().requireWaiting().thenCompose(_ -> catalog.commitTransaction(transaction));
                })
                .thenCompose(applied -> applied
                        ? CompletableFuture.completedFuture(
                                catalog.getReceivedState().getVersion())
                        : changeTokens(caller, change));
    }
}
