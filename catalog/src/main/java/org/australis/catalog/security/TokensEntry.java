package org.australis.catalog.security;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.core.AustralisException;
import org.australis.core.value.Values;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.QueryGrant;
import org.australis.protocol.security.Role;

/**
 * All valid tokens. They are one catalog entry, so that concurrent revocations cannot remove the last admin token.
 *
 * @param adoptedHashes the hash of each {@code admin.token} that has been in {@code tokens}, so that a revoked one stays revoked
 */
record TokensEntry(List<Principal> tokens, List<String> adoptedHashes) {
    static final CatalogKind<TokensEntry> KIND = new CatalogKind<>("tokens", TokensEntry.class);
    static final String NAME = "all";
    static final int MAX_TOKEN_COUNT = 1000;
    static final int MAX_SITE_COUNT = 256;
    private static final int MAX_SITE_LENGTH = 256;
    private static final Pattern TOKEN_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.@-]{0,62}");

    /** It has no underscore, so no token's prefix for query names begins with another's. */
    private static final Pattern QUERY_TOKEN_NAME = Pattern.compile("[a-z][a-z0-9]{0,31}");

    private static TokensEntry readStored(CatalogSnapshot snapshot) {
        return Objects.requireNonNullElse(snapshot.find(KIND, NAME), new TokensEntry(List.of(), List.of()));
    }

    /** Returns the stored tokens, with {@code initialAdmin} if the catalog has never held it. */
    static TokensEntry read(CatalogSnapshot snapshot, Principal initialAdmin) {
        TokensEntry stored = readStored(snapshot);
        if (stored.adoptedHashes.contains(initialAdmin.tokenHash())) {
            return stored;
        }
        return new TokensEntry(
                stored.listWith(initialAdmin),
                Stream.concat(stored.adoptedHashes.stream(), Stream.of(initialAdmin.tokenHash()))
                        .toList());
    }

    /** Undoes what {@link #read} has added, unless that has been revoked since. {@code initialAdmin} may be older than the stored one. */
    TokensEntry omitAdoption(CatalogSnapshot snapshot, Principal initialAdmin) {
        TokensEntry stored = readStored(snapshot);
        if (stored.adoptedHashes.contains(initialAdmin.tokenHash()) || !tokens.contains(initialAdmin)) {
            return this;
        }
        TokensEntry entry = new TokensEntry(listWithout(initialAdmin.name()), stored.adoptedHashes);
        return stored.tokens.stream()
                .filter(token -> token.name().equals(initialAdmin.name()))
                .findFirst()
                .map(entry::replaceToken)
                .orElse(entry);
    }

    TokensEntry addToken(Principal token) {
        validateToken(token);
        if (tokens.contains(token)) {
            return this;
        }
        if (tokens.stream()
                .anyMatch(other ->
                        other.name().equals(token.name()) || other.tokenHash().equals(token.tokenHash()))) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT, "token '" + token.name() + "' already exists");
        }
        if (tokens.size() >= MAX_TOKEN_COUNT) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED, "a cluster has at most " + MAX_TOKEN_COUNT + " tokens");
        }
        return new TokensEntry(listWith(token), adoptedHashes);
    }

    TokensEntry removeToken(String name) {
        List<Principal> remainingTokens = listWithout(name);
        if (remainingTokens.size() == tokens.size()) {
            throw new AustralisException(AustralisException.Code.NOT_FOUND, "there is no token named '" + name + "'");
        }
        if (remainingTokens.stream().noneMatch(token -> token.role() == Role.ADMIN)) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "'" + name + "' is the last admin token; create another one first");
        }
        return new TokensEntry(remainingTokens, adoptedHashes);
    }

    /** Adds {@code token} in place of any other of its name. */
    TokensEntry replaceToken(Principal token) {
        return new TokensEntry(listWith(token), adoptedHashes);
    }

    /** Unlike {@link #removeToken}, this can remove the last admin token. */
    TokensEntry removeHashes(Predicate<String> isRemoved) {
        return new TokensEntry(
                tokens.stream()
                        .filter(token -> !isRemoved.test(token.tokenHash()))
                        .toList(),
                adoptedHashes);
    }

    private List<Principal> listWith(Principal token) {
        return Stream.concat(listWithout(token.name()).stream(), Stream.of(token))
                .sorted(Comparator.comparing(Principal::name))
                .toList();
    }

    private List<Principal> listWithout(String name) {
        return tokens.stream().filter(token -> !token.name().equals(name)).toList();
    }

    private static void validateGrant(Principal token) {
        QueryGrant grant = token.grant();
        if ((grant != null) != (token.role() == Role.QUERY)) {
            throw AustralisException.invalid(
                    "a token has tables and query limits if and only if its role is query, but the role is "
                            + token.role().formatName());
        }
        if (grant != null) {
            grant.validateLimits();
            if (!QUERY_TOKEN_NAME.matcher(token.name()).matches()) {
                throw AustralisException.invalid(
                        "the name of the query token is " + Values.quoteText(token.name())
                                + "; expected a lower-case letter and up to 31 lower-case letters or digits, since it begins the names of its queries");
            }
        }
    }

    private static void validateToken(Principal token) {
        if (!TOKEN_NAME.matcher(token.name()).matches()) {
            throw AustralisException.invalid("the token name is " + Values.quoteText(token.name())
                    + "; expected 1 to 63 letters, digits, '_', '.', '@' or '-'");
        }
        if (!BearerToken.isValidHash(token.tokenHash())) {
            throw AustralisException.invalid("the token hash is not 64 hexadecimal digits");
        }
        if (!List.of(Role.ADMIN, Role.READ, Role.READ_TABLES, Role.QUERY, Role.INGEST)
                .contains(token.role())) {
            throw AustralisException.invalid("the role of a token is admin, read, read_tables, query or ingest");
        }
        validateGrant(token);
        if (token.role() != Role.INGEST && !token.sites().isEmpty()) {
            throw AustralisException.invalid("only an ingest token has sites, but the role is "
                    + token.role().formatName());
        }
        if (token.sites().size() > MAX_SITE_COUNT
                || token.sites().stream().anyMatch(site -> site.isEmpty() || site.length() > MAX_SITE_LENGTH)) {
            throw AustralisException.invalid(
                    "a token has at most " + MAX_SITE_COUNT + " sites of 1 to " + MAX_SITE_LENGTH + " characters");
        }
    }
}
