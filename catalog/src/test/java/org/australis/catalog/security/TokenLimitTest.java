package org.australis.catalog.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.Role;
import org.junit.jupiter.api.Test;

class TokenLimitTest {
    @Test
    void clusterHasAtMost1000TokensOf256Sites() {
        TokensEntry entry = new TokensEntry(
                IntStream.range(0, 999).mapToObj(index -> createToken(index, 1)).toList(), List.of());

        TokensEntry fullEntry = entry.addToken(createToken(999, 256));

        assertThat(fullEntry.tokens()).hasSize(1000);
        assertThatThrownBy(() -> entry.addToken(createToken(999, 257))).hasMessageContaining("256 sites");
        assertThatThrownBy(() -> fullEntry.addToken(createToken(1000, 1))).hasMessageContaining("1000 tokens");
    }

    private static Principal createToken(int index, int siteCount) {
        return new Principal(
                "t" + index,
                Role.INGEST,
                IntStream.range(0, siteCount).mapToObj(String::valueOf).toList(),
                "%064x".formatted(index));
    }
}
