package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.NodeMethods;
import org.australis.protocol.admin.TokenMethods;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.Role;
import org.australis.transport.Endpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An admin token is revoked while one node cannot store or receive the revocation. */
class RevokedTokenTest {
    private static final String NODE = "r03-n02";

    private final AdminFixture cluster = new AdminFixture(3, 2);
    private final Endpoint holder;

    RevokedTokenTest() {
        cluster.executeSql(AdminFixture.CREATE_TABLE);
        long version = cluster.await(cluster.client.createToken(createAdmin("former")));
        cluster.world.runFor(5 * SECOND);
        holder = cluster.startClientWithToken("r03", BearerToken.formatText(version, "former"));
        cluster.await(sendRequest(AdminMethods.PING, new AdminMethods.Ping()));
    }

    @Test
    void nodeWhoseFsyncsHangRefusesTheToken() {
        cluster.world.getProcess(NODE).getDisk().hangSyncs();
        revokeToken();
        assertTokenIsRefused();
    }

    @Test
    void nodeThatIsCutOffAcceptsTheTokenUntilTheSplitHeals() {
        cluster.world.getNetwork().isolate("r03");
        revokeToken();
        assertThat(cluster.await(sendRequest(AdminMethods.PING, new AdminMethods.Ping())))
                .isNotNull();

        cluster.world.getNetwork().heal();
        cluster.world.runFor(3 * SECOND);
        assertTokenIsRefused();
    }

    @Test
    void pendingRequestCreatesNoToken() {
        sendBeforeHealing(TokenMethods.CREATE_TOKEN, createAdmin("successor"));
        assertThat(cluster.await(cluster.client.listTokens()).tokens())
                .extracting(Principal::name)
                .containsExactly("admin");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE events",
                "CREATE REFERENCE TABLE r (x INT)",
                "CREATE STREAM '1' INTO events WITH (region = 'r01', site = '1')"
            })
    void pendingScriptChangesNothing(String sql) {
        sendBeforeHealing(AdminMethods.EXECUTE_SQL, new AdminMethods.SqlRequest(1, sql, "", null));
        assertThat(cluster.listFirstColumn("SHOW TABLES")).containsExactly("events");
        assertThat(cluster.await(cluster.client.describeTable("events")).streams())
                .isEmpty();
    }

    @Test
    void pendingRequestRemovesNoNode() {
        sendBeforeHealing(
                NodeMethods.SET_STATE, new NodeMethods.StateRequest("r02-n02", NodeMethods.NodeState.REMOVED, false));
        assertThat(cluster.await(cluster.client.listNodes()).nodes())
                .allMatch(node -> node.state() == NodeMethods.NodeState.ACTIVE);
    }

    private <Q> void sendBeforeHealing(RpcMethod<Q, ?> method, Q request) {
        cluster.world.getNetwork().isolate("r03");
        revokeToken();
        var _ = sendRequest(method, request);
        cluster.world.runFor(SECOND / 10);
        cluster.world.getNetwork().heal();
        cluster.world.runFor(20 * SECOND);
    }

    private void revokeToken() {
        cluster.world.runFor(5 * SECOND);
        cluster.await(cluster.startClient("r01").revokeToken("former"));
        cluster.world.runFor(3 * SECOND);
    }

    private void assertTokenIsRefused() {
        assertThatThrownBy(() -> cluster.await(sendRequest(AdminMethods.PING, new AdminMethods.Ping())))
                .hasMessageContaining("revoked");
    }

    private <Q, R> CompletableFuture<R> sendRequest(RpcMethod<Q, R> method, Q request) {
        return holder.rpc().call(NODE, method, request, 20 * SECOND);
    }

    private static Principal createAdmin(String nameAndSecret) {
        return new Principal(nameAndSecret, Role.ADMIN, List.of(), BearerToken.hashSecret(nameAndSecret));
    }
}
