package org.australis.catalog.security;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.RestoreHoldEntry;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.TokenMethods;
import org.australis.protocol.security.Principal;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.Caller;
import org.australis.transport.rpc.Rpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@link TokenMethods}, and keeps the node's authenticator in line with its copy of the catalog. */
public final class TokenService {
    private static final Logger LOG = LoggerFactory.getLogger(TokenService.class);
    private static final long SYNCHRONIZE_TIMEOUT_NANOS = 5 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private final RevocationMemory revocations;
    private CompletableFuture<?> lastRead = CompletableFuture.completedFuture(true);
    private boolean isReadQueued;

    public TokenService(Endpoint endpoint, ReplicatedCatalog catalog) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        revocations = new RevocationMemory(endpoint);
    }

    public void start() {
        // A revocation does not wait for the disk, whose fsyncs may hang.
        catalog.addReceiptListener(this::applyCatalog);
        applyCatalog(catalog.getReceivedState());
        endpoint.authenticator().setSynchronizer(this::synchronizeTokens);
        Rpc rpc = endpoint.rpc();
        rpc.registerWithCaller(
                TokenMethods.CREATE_TOKEN,
                (caller, token) -> changeTokens(caller, (snapshot, transaction) -> {
                    RestoreTokens.requireRestoreToken(snapshot, caller, transaction);
                    TokensEntry entry = readEntry(snapshot).addToken(token);
                    if (revocations.isRevoked(token.tokenHash())) {
                        throw new AustralisException(
                                AustralisException.Code.CONFLICT,
                                "the secret of token '" + token.name() + "' has been revoked");
                    }
                    return entry;
                }));
        rpc.register(RevocationMemory.REPEAT_REVOCATIONS, this::repeatRevocations);

        rpc.registerWithCaller(
                TokenMethods.REVOKE_TOKEN,
                (caller, request) -> changeTokens(
                        caller, (snapshot, _) -> readEntry(snapshot).removeToken(request.name())));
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
            revocations.recordRevocations(snapshot);
            String hold = catalog.describeRestoreHold();
            String adminHash = endpoint.authenticator().getInitialAdmin().tokenHash();
            // A hold gives every other token the same answer.
            Predicate<String> isRemoved =
                    hash -> revocations.isRevoked(hash) && (hold.isEmpty() || hash.equals(adminHash));
            endpoint.authenticator()
                    .setTokens(
                            snapshot.getVersion(),
                            readEntry(snapshot).removeHashes(isRemoved).tokens(),
                            hold,
                            RestoreTokensEntry.listHashes(snapshot));
        }
    }

    private TokensEntry readEntry(CatalogSnapshot snapshot) {
        return TokensEntry.read(snapshot, endpoint.authenticator().getInitialAdmin());
    }

    /** During a hold, the tokens stay listed, so that the operator can repeat each {@code token revoke}. */
    private CompletableFuture<Boolean> repeatRevocations(RevocationsEntry known) {
        return catalog.readCommittedState(ReplicatedCatalog.LOOKUP_TIMEOUT_NANOS)
                .thenCompose(snapshot -> {
                    TokensEntry remaining = readEntry(snapshot).removeHashes(known::containsHash);
                    if (remaining.equals(readEntry(snapshot))) {
                        return CompletableFuture.completedFuture(true);
                    }
                    if (!catalog.describeRestoreHold().isEmpty()) {
                        return CompletableFuture.completedFuture(false);
                    }
                    LOG.warn(
                            "Revoking tokens again: the catalog has lost their revocation, so it may have been restored from a backup");
                    Transaction transaction = Transaction.create();
                    transaction.requireUnchanged(snapshot, RestoreHoldEntry.KIND, RestoreHoldEntry.NAME);
                    putTokens(snapshot, remaining, "", transaction);
                    return catalog.commitTransaction(transaction);
                });
    }

    /** Only its use shows that this node's {@code admin.token} is the latest, so no other {@code callerHash} stores it. */
    private void putTokens(CatalogSnapshot snapshot, TokensEntry entry, String callerHash, Transaction transaction) {
        Principal admin = endpoint.authenticator().getInitialAdmin();
        transaction.requireUnchanged(snapshot, TokensEntry.KIND, TokensEntry.NAME);
        transaction.put(
                TokensEntry.KIND,
                TokensEntry.NAME,
                callerHash.equals(admin.tokenHash()) ? entry : entry.omitAdoption(snapshot, admin));
        transaction.put(
                RevocationsEntry.KIND,
                RevocationsEntry.NAME,
                RevocationsEntry.read(snapshot).addRevocations(RevocationsEntry.compare(readEntry(snapshot), entry)));
    }

    /** Returns a catalog version that includes the change. It retries only after another change has succeeded. */
    private CompletableFuture<Long> changeTokens(
            Caller caller, BiFunction<CatalogSnapshot, Transaction, TokensEntry> change) {
        return catalog.readCommittedState(SYNCHRONIZE_TIMEOUT_NANOS)
                .thenCompose(snapshot -> {
                    endpoint.authenticator()
                            .requireValidToken(caller.principal().tokenHash());
                    Transaction transaction = Transaction.create();
                    putTokens(
                            snapshot,
                            change.apply(snapshot, transaction),
                            caller.principal().tokenHash(),
                            transaction);
                    return caller.check().requireWaiting().thenCompose(_ -> catalog.commitTransaction(transaction));
                })
                .thenCompose(applied -> applied
                        ? CompletableFuture.completedFuture(
                                catalog.getReceivedState().getVersion())
                        : changeTokens(caller, change));
    }
}
