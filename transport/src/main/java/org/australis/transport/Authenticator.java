package org.australis.transport;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.australis.core.AustralisException;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.Role;
import org.jspecify.annotations.Nullable;

/**
 * The credentials that one node accepts. It holds only hashes, so the time of a comparison reveals nothing of a secret.
 * It is thread-safe.
 */
public final class Authenticator {
    private static final long NO_CATALOG = -1;
    private static final int MAX_FOREIGN_TOKEN_COUNT = 10_000;

    private record Tokens(
            long catalogVersion, Map<String, Principal> principalsByHash, String refusal, List<String> exemptHashes) {}

    private final @Nullable String nodeTokenHash;
    private volatile Principal initialAdmin;
    private final List<Runnable> revocationListeners = new CopyOnWriteArrayList<>();
    private final List<Runnable> originListeners = new CopyOnWriteArrayList<>();
    /** Tokens that the leader's catalog lacked after they had been presented. */
    private final Set<BearerToken> foreignTokens = ConcurrentHashMap.newKeySet();

    private @Nullable Supplier<CompletableFuture<?>> synchronizer;
    private volatile Tokens tokens = new Tokens(NO_CATALOG, Map.of(), "", List.of());
    private volatile Set<String> removedNodes = Set.of();
    private volatile boolean ownNodeRemoved;
    private volatile long catalogOrigin;
    private volatile boolean isCatalogSuperseded;

    /**
     * Accepts no client before {@link #setTokens}, since any token may have been revoked.
     *
     * @param nodeToken the secret that the nodes of a cluster without TLS share, or empty if a node needs a certificate
     */
    public Authenticator(String nodeToken, String adminTokenHash) {
        nodeTokenHash = nodeToken.isEmpty() ? null : BearerToken.hashSecret(nodeToken);
        initialAdmin = createAdmin(adminTokenHash);
    }

    private static Principal createAdmin(String tokenHash) {
        return new Principal("admin", Role.ADMIN, List.of(), tokenHash);
    }

    /** Changes {@link #getInitialAdmin}, but not the valid tokens. */
    public void setAdminTokenHash(String tokenHash) {
        initialAdmin = createAdmin(tokenHash);
    }

    /** Returns the principal of {@code admin.token}, whether or not it has been revoked. */
    public Principal getInitialAdmin() {
        return initialAdmin;
    }

    /** Replaces the valid tokens. Call it on the event loop. */
    public void setTokens(long catalogVersion, List<Principal> principals) {
        setTokens(catalogVersion, principals, "", List.of());
    }

    /** Unless {@code refusal} is empty, every token but {@code admin.token} and those of {@code exemptHashes} gets UNAVAILABLE with that message. */
    public void setTokens(long catalogVersion, List<Principal> principals, String refusal, List<String> exemptHashes) {
        Tokens previous = tokens;
        tokens = new Tokens(
                catalogVersion,
                principals.stream()
                        .collect(Collectors.toMap(Principal::tokenHash, principal -> principal, (first, _) -> first)),
                refusal,
                exemptHashes);
        if (previous.principalsByHash().values().stream().anyMatch(this::isRevoked)) {
            revocationListeners.forEach(Runnable::run);
        }
    }

    /** Revokes the credentials of nodes. Call it on the event loop. */
    public void setRemovedNodes(Set<String> nodeNames) {
        if (!removedNodes.equals(nodeNames)) {
            removedNodes = Set.copyOf(nodeNames);
            revocationListeners.forEach(Runnable::run);
        }
    }

    public boolean isRemovedNode(String nodeName) {
        return removedNodes.contains(nodeName);
    }

    /** Refuses all clients from now on, since this node learns of no further revocation. Call it on the event loop. */
    public void recordOwnRemoval() {
        if (!ownNodeRemoved) {
            ownNodeRemoved = true;
            revocationListeners.forEach(Runnable::run);
        }
    }

    public boolean isOwnNodeRemoved() {
        return ownNodeRemoved;
    }

    /** Calls {@code listener} on the event loop after a token has been revoked or a node removed. */
    public void addRevocationListener(Runnable listener) {
        revocationListeners.add(listener);
    }

    /** Returns the id of the history that the last restore began, or 0 if there was none or the node has no catalog. */
    public long getCatalogOrigin() {
        return catalogOrigin;
    }

    /** Returns whether the cluster's leader is known to have another catalog than this node. */
    public boolean isCatalogSuperseded() {
        return isCatalogSuperseded;
    }

    /** Call it on the event loop. */
    public void setCatalogOrigin(long origin, boolean isSuperseded) {
        if (catalogOrigin != origin || isCatalogSuperseded != isSuperseded) {
            catalogOrigin = origin;
            isCatalogSuperseded = isSuperseded;
            originListeners.forEach(Runnable::run);
        }
    }

    /** Calls {@code listener} on the event loop after {@link #getCatalogOrigin} or {@link #isCatalogSuperseded} has changed. */
    public void addOriginListener(Runnable listener) {
        originListeners.add(listener);
    }

    public boolean isRevoked(Principal principal) {
        if (principal.role() == Role.NODE) {
            return isRemovedNode(principal.name());
        }
        return !principal.tokenHash().isEmpty()
                && !principal.equals(tokens.principalsByHash().get(principal.tokenHash()));
    }

    /** Throws UNAUTHORIZED for an invalid token, or UNAVAILABLE if the node is removed or its catalog copy is older. */
    public Principal authenticateClient(String tokenText) {
        if (ownNodeRemoved) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE, "the node has been removed from the cluster");
        }
        Tokens current = tokens;
        BearerToken token = BearerToken.parse(tokenText);
        Principal principal = current.principalsByHash().get(token.hash());
        if (principal != null
                && !current.refusal().isEmpty()
                && !principal.equals(initialAdmin)
                && !current.exemptHashes().contains(token.hash())) {
            throw new AustralisException(AustralisException.Code.UNAVAILABLE, current.refusal());
        }
        if (principal != null) {
            return principal;
        }
        if (isPossiblyNewer(token, current)) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    current.catalogVersion() == NO_CATALOG
                            ? "the node cannot check tokens until a majority of the catalog voters has sent it the catalog"
                            : "the token is newer than the node's copy of the catalog");
        }
        throw createInvalidTokenError();
    }

    /** Throws UNAVAILABLE for an unknown hash, which leaves the verdict on the token to the node that the client calls. */
    public Principal getPrincipalByHash(String tokenHash) {
        Principal principal = tokens.principalsByHash().get(tokenHash);
        if (principal == null || ownNodeRemoved) {
            throw new AustralisException(AustralisException.Code.UNAVAILABLE, "the node does not relay for this token");
        }
        return principal;
    }

    /** Sets a call that completes once {@link #setTokens} has been given the leader's version, and fails if there is no leader. */
    public void setSynchronizer(Supplier<CompletableFuture<?>> synchronizer) {
        this.synchronizer = synchronizer;
    }

    /**
     * Asks the leader about a token that claims a later catalog version than this node has. If the leader answers,
     * {@link #authenticateClient} then accepts the token or refuses it for good. Call it on the event loop. It never fails.
     */
    public CompletableFuture<?> resolveToken(String tokenText) {
        BearerToken token = BearerToken.parse(tokenText);
        if (synchronizer == null || !needsResolution(tokenText)) {
            return CompletableFuture.completedFuture(false);
        }
        return synchronizer.get().handle((_, error) -> {
            if (foreignTokens.size() >= MAX_FOREIGN_TOKEN_COUNT) {
                foreignTokens.clear();
            }
            return error == null && !tokens.principalsByHash().containsKey(token.hash()) && foreignTokens.add(token);
        });
    }

    /** Returns whether only the leader can tell if the token is valid. */
    public boolean needsResolution(String tokenText) {
        Tokens current = tokens;
        BearerToken token = BearerToken.parse(tokenText);
        return current.catalogVersion() != NO_CATALOG
                && !current.principalsByHash().containsKey(token.hash())
                && isPossiblyNewer(token, current);
    }

    private boolean isPossiblyNewer(BearerToken token, Tokens current) {
        return token.catalogVersion() > current.catalogVersion() && !foreignTokens.contains(token);
    }

    /**
     * Throws UNAUTHORIZED if a token has been revoked. A request that changes the catalog calls it after reading the leader's
     * version, since the node that admitted the request may have had an old copy.
     *
     * @param tokenHash empty for a request of a node
     */
    public void requireValidToken(String tokenHash) {
        if (!tokenHash.isEmpty() && !tokens.principalsByHash().containsKey(tokenHash)) {
            throw createInvalidTokenError();
        }
    }

    /** Returns whether nodes authenticate by certificate instead of by {@link #isNodeToken}. */
    public boolean requiresCertificate() {
        return nodeTokenHash == null;
    }

    public boolean isNodeToken(String tokenText) {
        return BearerToken.hashSecret(tokenText).equals(nodeTokenHash);
    }

    public static AustralisException createInvalidTokenError() {
        return new AustralisException(AustralisException.Code.UNAUTHORIZED, "the token is invalid or has been revoked");
    }
}
