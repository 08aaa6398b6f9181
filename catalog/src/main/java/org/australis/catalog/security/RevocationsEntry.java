package org.australis.catalog.security;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;

/**
 * The most recently revoked tokens, so that a node can tell a revocation that the catalog has lost from a token that is new to it.
 *
 * @param hashPrefixes the first 64 bits of each token's hash, oldest first
 */
record RevocationsEntry(List<Long> hashPrefixes) {
    static final CatalogKind<RevocationsEntry> KIND = new CatalogKind<>("revocations", RevocationsEntry.class);
    static final String NAME = "all";
    static final RevocationsEntry EMPTY = new RevocationsEntry(List.of());

    /** The boot memory has a copy, and is written as a whole for each entry of the Raft log. */
    private static final int MAX_COUNT = 256;

    static RevocationsEntry read(CatalogSnapshot snapshot) {
        return Objects.requireNonNullElse(snapshot.find(KIND, NAME), EMPTY);
    }

    /** Returns the tokens of {@code before} that {@code after} lacks. */
    static RevocationsEntry compare(TokensEntry before, TokensEntry after) {
        return new RevocationsEntry(before.tokens().stream()
                .filter(token -> !after.tokens().contains(token))
                .map(token -> parsePrefix(token.tokenHash()))
                .toList());
    }

    boolean containsHash(String tokenHash) {
        return !hashPrefixes.isEmpty() && hashPrefixes.contains(parsePrefix(tokenHash));
    }

    RevocationsEntry addRevocations(RevocationsEntry later) {
        List<Long> prefixes = Stream.concat(
                        hashPrefixes.stream().filter(prefix -> !later.hashPrefixes.contains(prefix)),
                        later.hashPrefixes.stream())
                .toList();
        return new RevocationsEntry(prefixes.subList(Math.max(0, prefixes.size() - MAX_COUNT), prefixes.size()));
    }

    private static long parsePrefix(String tokenHash) {
        return Long.parseUnsignedLong(tokenHash, 0, 2 * Long.BYTES, 16);
    }
}
