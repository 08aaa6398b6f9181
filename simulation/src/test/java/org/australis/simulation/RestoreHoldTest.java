package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.client.admin.AdminClient;
import org.australis.core.AustralisException;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.Role;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A token is valid in the backups of all nodes. */
class RestoreHoldTest {
    private static final String SECRET = "reader-secret";
    private static final String OPERATOR_SECRET = "operator-secret";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
    private final List<SimulatedProcess> nodes =
            script.listNodeNames().stream().map(script.world::getProcess).toList();
    private List<SimulatedDisk> backups;

    @BeforeEach
    void createTokenAndBackups() {
        script.cluster.await(script.cluster
                .getAdmin()
                .createToken(new Principal("reader", Role.READ, List.of(), BearerToken.hashSecret(SECRET))));
        script.world.runFor(2 * SECOND);
        backups = nodes.stream().map(node -> node.getDisk().copy()).toList();
    }

    @Test
    void restoredClusterNeverAcceptsTheRevokedTokenAndCommitsInputOnlyAfterItsRelease() {
        revokeToken();
        restoreNodes(nodes);
        CompletableFuture<?> acknowledgement = script.sendSegment(1, 0, 1);
        assertThat(script.world.tryRunUntil(
                        () -> acknowledgement.isDone() || nodes.stream().anyMatch(this::acceptsToken), 30 * SECOND))
                .isFalse();

        revokeToken();
        assertThat(releaseCluster()).isTrue();
        script.cluster.await(acknowledgement);
        assertThat(nodes).noneMatch(this::acceptsToken);
    }

    @Test
    void restoredClusterDoesNotAcceptARevokedAdminToken() {
        createOperatorTokenAndBackups();
        script.cluster.await(script.cluster.getAdmin().revokeToken("operator"));
        script.world.runFor(2 * SECOND);
        restoreNodes(nodes);

        assertThat(script.world.tryRunUntil(
                        () -> nodes.stream().anyMatch(node -> acceptsSecret(node, OPERATOR_SECRET, Role.ADMIN)),
                        30 * SECOND))
                .isFalse();
        assertThat(releaseCluster()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "U28", withExceptions = AssertionError.class)
    void restoredClusterDoesNotAcceptTheRevokedTokenOfItsDirectory() {
        createOperatorTokenAndBackups();
        var _ = script.cluster.getAdmin().revokeToken("admin");
        script.world.runFor(2 * SECOND);
        restoreNodes(nodes);
        script.world.runFor(10 * SECOND);

        CompletableFuture<?> release =
                new AdminClient(script.cluster.createClient("former-admin", "r1")).releaseCluster();
        script.world.runFor(10 * SECOND);

        assertThat(release).isNotCompleted();
    }

    @Test
    void restoredNodeRefusesTokensOnlyUntilItHasReachedTheCatalog() {
        script.cluster.executeSql("CREATE TABLE later (ts TIMESTAMP(6))");
        script.world.runFor(2 * SECOND);
        SimulatedProcess node = nodes.getLast();
        script.world.getNetwork().isolate(node.getName());
        restoreNodes(List.of(node));
        script.world.runFor(5 * SECOND);
        node.powerOff();
        node.restart();
        assertThat(script.world.tryRunUntil(() -> acceptsToken(node), 10 * SECOND))
                .isFalse();

        script.world.getNetwork().heal();
        script.world.runUntil(() -> acceptsToken(node), 20 * SECOND);
        assertThat(releaseCluster()).isFalse();
    }

    @Test
    void rebootOfAllNodesNeedsNoRelease() {
        nodes.forEach(SimulatedProcess::powerOff);
        nodes.forEach(SimulatedProcess::restart);
        script.commitSegment(1, 0, 1);

        assertThat(nodes).allMatch(this::acceptsToken);
    }

    @Test
    @ExpectedToFail(value = "N860", withExceptions = AssertionError.class)
    void undeclaredSnapshotRestoreAcceptsNoRevokedToken() {
        revokeToken();
        nodes.forEach(SimulatedProcess::powerOff);
        nodes.forEach(node -> node.restoreDisk(backups.get(nodes.indexOf(node))));
        nodes.forEach(SimulatedProcess::restart);

        assertThat(script.world.tryRunUntil(() -> nodes.stream().anyMatch(this::acceptsToken), 10 * SECOND))
                .isFalse();
    }

    private void revokeToken() {
        script.cluster.await(script.cluster.getAdmin().revokeToken("reader"));
        script.world.runFor(2 * SECOND);
    }

    private boolean releaseCluster() {
        return script.cluster.await(script.cluster.getAdmin().releaseCluster()).wasHeld();
    }

    private void restoreNodes(List<SimulatedProcess> restoredNodes) {
        restoredNodes.forEach(node -> node.restoreDisk(backups.get(nodes.indexOf(node))));
        script.cluster.getCatalogChecker().recordRestore();
        restoredNodes.forEach(SimulatedProcess::restart);
    }

    private void createOperatorTokenAndBackups() {
        script.cluster.await(script.cluster
                .getAdmin()
                .createToken(
                        new Principal("operator", Role.ADMIN, List.of(), BearerToken.hashSecret(OPERATOR_SECRET))));
        script.world.runFor(2 * SECOND);
        assertThat(nodes).allMatch(node -> acceptsSecret(node, OPERATOR_SECRET, Role.ADMIN));
        backups = nodes.stream().map(node -> node.getDisk().copy()).toList();
    }

    private boolean acceptsToken(SimulatedProcess node) {
        return acceptsSecret(node, SECRET, Role.READ);
    }

    private boolean acceptsSecret(SimulatedProcess node, String secret, Role role) {
        try {
            Principal principal =
                    script.cluster.getEndpoint(node.getName()).authenticator().authenticateClient(secret);
            return principal.role() == role && principal.tokenHash().equals(BearerToken.hashSecret(secret));
        } catch (AustralisException _) {
            return false;
        }
    }
}
