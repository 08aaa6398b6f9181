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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
                        () -> nodes.stream().anyMatch(node -> acceptsSecret(node, OPERATOR_SECRET)), 30 * SECOND))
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
    void rebootOfAllNodesHoldsOnlyTokensWithoutTheAdminRoleUntilTheRelease() {
        rebootNodes(nodes);
        script.commitSegment(1, 0, 1);
        assertThat(nodes).noneMatch(this::acceptsToken);

        assertThat(releaseCluster()).isTrue();
        script.world.runUntil(() -> nodes.stream().allMatch(this::acceptsToken), 5 * SECOND);
    }

    @Test
    void undeclaredSnapshotRestoreAcceptsNoRevokedToken() {
        revokeToken();
        restoreSnapshots();

        assertThat(script.world.tryRunUntil(() -> nodes.stream().anyMatch(this::acceptsToken), 30 * SECOND))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 100, 300, 1000, 2000})
    void restartOfTheProcessesDoesNotHideTheReboot(int delayMillis) {
        revokeToken();
        restoreSnapshots();
        script.world.runFor(delayMillis * SECOND / 1000);
        nodes.forEach(SimulatedProcess::crash);
        nodes.forEach(SimulatedProcess::restart);

        assertThat(script.world.tryRunUntil(() -> nodes.stream().anyMatch(this::acceptsToken), 30 * SECOND))
                .isFalse();
    }

    @Test
    void rebootsThatOneVoterOutlivesAndRestartsOfAllProcessesNeedNoRelease() {
        for (String survivor :
                script.cluster.getEndpoint(nodes.getFirst().getName()).config().catalogVoters()) {
            rebootNodes(nodes.stream()
                    .filter(node -> !node.getName().equals(survivor))
                    .toList());
            script.world.runFor(10 * SECOND);
        }
        nodes.forEach(SimulatedProcess::crash);
        nodes.forEach(SimulatedProcess::restart);
        script.world.runFor(10 * SECOND);

        assertThat(nodes).allMatch(this::acceptsToken);
    }

    @Test
    void firstTokenWithoutTheAdminRoleAfterARebootNeedsNoRelease() {
        revokeToken();
        rebootNodes(nodes);
        script.world.runFor(10 * SECOND);
        createTokenAndBackups();

        assertThat(nodes).allMatch(this::acceptsToken);
    }

    @Test
    void rebootedNodeThatIsCutOffServesItsRegion() {
        script.world.getNetwork().isolate(nodes.getLast().getName());
        rebootNodes(List.of(nodes.getLast()));

        assertThat(script.world.tryRunUntil(() -> acceptsToken(nodes.getLast()), 12 * SECOND))
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "N860", withExceptions = AssertionError.class)
    void snapshotOfACutOffNodeAcceptsNoRevokedToken() {
        revokeToken();
        script.world.getNetwork().isolate(nodes.getLast().getName());
        restoreSnapshots();

        assertThat(script.world.tryRunUntil(() -> acceptsToken(nodes.getLast()), 30 * SECOND))
                .isFalse();
    }

    private void restoreSnapshots() {
        nodes.forEach(SimulatedProcess::powerOff);
        nodes.forEach(node -> node.restoreDisk(backups.get(nodes.indexOf(node))));
        script.cluster.getCatalogChecker().recordRestore();
        nodes.forEach(SimulatedProcess::restart);
    }

    private static void rebootNodes(List<SimulatedProcess> rebootedNodes) {
        rebootedNodes.forEach(SimulatedProcess::powerOff);
        rebootedNodes.forEach(SimulatedProcess::restart);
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
        assertThat(nodes).allMatch(node -> acceptsSecret(node, OPERATOR_SECRET));
        backups = nodes.stream().map(node -> node.getDisk().copy()).toList();
    }

    private boolean acceptsToken(SimulatedProcess node) {
        return acceptsSecret(node, SECRET);
    }

    private boolean acceptsSecret(SimulatedProcess node, String secret) {
        try {
            return script.cluster
                    .getEndpoint(node.getName())
                    .authenticator()
                    .authenticateClient(secret)
                    .tokenHash()
                    .equals(BearerToken.hashSecret(secret));
        } catch (AustralisException _) {
            return false;
        }
    }
}
