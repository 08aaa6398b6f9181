package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.Role;
import org.junit.jupiter.api.Test;

class NameLengthTest {
    private static final String LONGEST_NAME = "x".repeat(256);

    private final AdminFixture cluster = new AdminFixture(1, 3);

    @Test
    void streamAndSiteNamesHaveUpTo256Characters() {
        cluster.executeSql("CREATE TABLE t (ts TIMESTAMP(6) NOT NULL); CREATE STREAM '" + LONGEST_NAME
                + "' INTO t WITH (region = 'r01', site = '" + LONGEST_NAME + "')");

        assertThat(cluster.await(cluster.client.describeTable("t")).streams())
                .singleElement()
                .matches(stream ->
                        stream.name().equals(LONGEST_NAME) && stream.site().equals(LONGEST_NAME));
        assertThatThrownBy(
                        () -> cluster.executeSql("CREATE STREAM 'x" + LONGEST_NAME + "' INTO t WITH (region = 'r01')"))
                .hasMessageContaining("1 to 256 characters");
    }

    @Test
    void tokenCanNameTheLongestSite() {
        Principal token = new Principal("site", Role.INGEST, List.of(LONGEST_NAME), BearerToken.hashSecret("secret"));
        cluster.await(cluster.client.createToken(token));
        assertThat(cluster.await(cluster.client.listTokens()).tokens()).contains(token);
    }
}
