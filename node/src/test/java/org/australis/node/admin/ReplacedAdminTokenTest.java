package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.client.admin.AdminClient;
import org.australis.protocol.admin.TokenMethods;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.Role;
import org.junit.jupiter.api.Test;

class ReplacedAdminTokenTest {
    private final AdminFixture cluster = new AdminFixture(3, 1);

    @Test
    void changeThroughANodeWithTheOldDirectoryDoesNotBringItsTokenBack() {
        cluster.executeSql(AdminFixture.CREATE_TABLE);
        String newHash = BearerToken.hashSecret("new");
        cluster.getNode("r01-n01").setAdminTokenHash(newHash);
        long version = createToken("r01-n01", "new", "operator");
        createToken("r03-n01", BearerToken.formatText(version, "operator"), "other");

        List.of("r02-n01", "r03-n01").forEach(node -> cluster.getNode(node).setAdminTokenHash(newHash));
        cluster.world.runFor(SECOND);

        assertThat(cluster.await(new AdminClient(cluster.startClientWithToken("r03", "new")).listTokens())
                        .tokens())
                .filteredOn(token -> token.name().equals("admin"))
                .extracting(Principal::tokenHash)
                .containsExactly(newHash);
    }

    /** The secret of the new token is its {@code name}. */
    private long createToken(String node, String callerToken, String name) {
        Principal token = new Principal(name, Role.ADMIN, List.of(), BearerToken.hashSecret(name));
        return cluster.await(cluster.startClientWithToken("r01", callerToken)
                .rpc()
                .call(node, TokenMethods.CREATE_TOKEN, token, 10 * SECOND));
    }
}
