package org.australis.catalog.security;

import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.RestoreHoldEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.protocol.admin.NodeMethods;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.Role;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.Caller;

/** Issues a voter's token for the hold after a restore, and lets only such a token release the hold. */
public final class RestoreTokens {
    private static final int SECRET_BYTES = 32;

    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private final CompletableFuture<String> issuedToken = new CompletableFuture<>();
    private boolean isIssuing;

    public RestoreTokens(Endpoint endpoint, ReplicatedCatalog catalog) {
        this.endpoint = endpoint;
        this.catalog = catalog;
    }

    public void start() {
        endpoint.rpc().registerWithCaller(NodeMethods.RELEASE_CLUSTER, (caller, _) -> releaseCluster(caller));
        if (endpoint.config().catalogVoters().contains(endpoint.name())) {
            catalog.addReceiptListener(_ -> tryIssueToken());
            endpoint.scheduler().execute(this::tryIssueToken);
        }
    }

    /** Completes with the text of the token that this process has issued. It issues at most one. */
    public CompletableFuture<String> awaitToken() {
        return issuedToken;
    }

    /** Throws FORBIDDEN if {@code snapshot} has a hold that has not issued the token of {@code caller}. {@code transaction} depends on that. */
    static void requireRestoreToken(CatalogSnapshot snapshot, Caller caller, Transaction transaction) {
        transaction.requireUnchanged(snapshot, RestoreHoldEntry.KIND, RestoreHoldEntry.NAME);
        if (snapshot.find(RestoreHoldEntry.KIND, RestoreHoldEntry.NAME) != null
                && !RestoreTokensEntry.listHashes(snapshot)
                        .contains(caller.principal().tokenHash())) {
            throw new AustralisException(
                    AustralisException.Code.FORBIDDEN,
                    "the cluster has been restored, so token '"
                            + caller.principal().name()
                            + "' may have been revoked; give the file restore.token from the data directory of a catalog voter with --token-file");
        }
    }

    private void tryIssueToken() {
        if (isIssuing || catalog.getReceivedState().find(RestoreHoldEntry.KIND, RestoreHoldEntry.NAME) == null) {
            return;
        }
        isIssuing = true;
        Futures.addCallbacks(
                commitToken(),
                isIssued -> {
                    if (!isIssued) {
                        scheduleRetry();
                    }
                },
                _ -> scheduleRetry());
    }

    private void scheduleRetry() {
        endpoint.scheduler().schedule(endpoint.timeouts().heartbeatIntervalNanos(), () -> {
            isIssuing = false;
            tryIssueToken();
        });
    }

    /** Completes with false if the hold or the tokens have changed meanwhile. */
    private CompletableFuture<Boolean> commitToken() {
        CatalogSnapshot snapshot = catalog.getReceivedState();
        byte[] secretBytes = new byte[SECRET_BYTES];
        endpoint.environment().random().nextBytes(secretBytes);
        String secret = HexFormat.of().formatHex(secretBytes);
        Principal token = new Principal(
                NodeMethods.formatRestoreTokenName(endpoint.name()),
                Role.ADMIN,
                List.of(),
                BearerToken.hashSecret(secret));
        Transaction transaction = Transaction.create();
        transaction.requireUnchanged(snapshot, RestoreHoldEntry.KIND, RestoreHoldEntry.NAME);
        transaction.requireUnchanged(snapshot, TokensEntry.KIND, TokensEntry.NAME);
        transaction.put(TokensEntry.KIND, TokensEntry.NAME, readTokens(snapshot).replaceToken(token));
        transaction.put(
                RestoreTokensEntry.KIND,
                RestoreTokensEntry.NAME,
                new RestoreTokensEntry(
                        snapshot.get(RestoreHoldEntry.KIND, RestoreHoldEntry.NAME)
                                .time(),
                        Stream.concat(RestoreTokensEntry.listHashes(snapshot).stream(), Stream.of(token.tokenHash()))
                                .toList()));
        return catalog.commitTransaction(transaction)
                .thenApply(applied -> applied
                        && issuedToken.complete(BearerToken.formatText(
                                catalog.getReceivedState().getVersion(), secret)));
    }

    /** The first transaction follows the one that begins the hold, which a read could precede. */
    private CompletableFuture<NodeMethods.ReleaseResponse> releaseCluster(Caller caller) {
        return catalog.commitTransaction(Transaction.create()).thenCompose(_ -> {
            CatalogSnapshot snapshot = catalog.getReceivedState();
            String callerHash = caller.principal().tokenHash();
            endpoint.authenticator().requireValidToken(callerHash);
            if (snapshot.find(RestoreHoldEntry.KIND, RestoreHoldEntry.NAME) == null) {
                return CompletableFuture.completedFuture(new NodeMethods.ReleaseResponse(false));
            }
            Transaction transaction = Transaction.create();
            requireRestoreToken(snapshot, caller, transaction);
            transaction.delete(RestoreHoldEntry.KIND, RestoreHoldEntry.NAME);
            transaction.delete(RestoreTokensEntry.KIND, RestoreTokensEntry.NAME);
            // The caller's token may be the operator's only valid one.
            List<String> issuedHashes = RestoreTokensEntry.listHashes(snapshot);
            transaction.requireUnchanged(snapshot, TokensEntry.KIND, TokensEntry.NAME);
            transaction.put(
                    TokensEntry.KIND,
                    TokensEntry.NAME,
                    readTokens(snapshot).removeHashes(hash -> issuedHashes.contains(hash) && !hash.equals(callerHash)));
            return caller.check()
                    .requireWaiting()
                    .thenCompose(_ -> catalog.commitTransaction(transaction))
                    .thenCompose(applied -> applied
                            ? CompletableFuture.completedFuture(new NodeMethods.ReleaseResponse(true))
                            : releaseCluster(caller));
        });
    }

    private TokensEntry readTokens(CatalogSnapshot snapshot) {
        return TokensEntry.read(snapshot, endpoint.authenticator().getInitialAdmin());
    }
}
