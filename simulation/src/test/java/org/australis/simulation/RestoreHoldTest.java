package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.client.admin.AdminClient;
import org.australis.core.AustralisException;
import org.australis.core.storage.RestoreMarkers;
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
                        () -> nodes.stream().anyMatch(node -> acceptsSecret(node, OPERATOR_SECRET, Role.ADMIN)),
                        30 * SECOND))
                .isFalse();
        assertThat(releaseCluster()).isTrue();
    }

    @Test
    void revokedTokenOfTheDirectoryDoesNotReleaseAnUndeclaredRestore() {
        createOperatorTokenAndBackups();
        var _ = script.cluster.getAdmin().revokeToken("admin");
        script.world.runFor(2 * SECOND);
        restoreNodes(nodes);
        script.world.runFor(10 * SECOND);

        CompletableFuture<?> release =
                new AdminClient(script.cluster.createClient("former-admin", "r1")).releaseCluster();
        script.world.runFor(10 * SECOND);

        assertThat(release).isCompletedExceptionally();
        assertThat(nodes).noneMatch(this::acceptsToken);
    }

    @Test
    void revokedTokenOfTheDirectoryNeitherReleasesTheHoldNorOutlastsItsRepeatedRevocation() {
        nodes.forEach(node -> node.getEnvironment()
                .storage()
                .open(RestoreMarkers.DIRECTORY + "/declared")
                .sync(() -> {}));
        createOperatorTokenAndBackups();
        var _ = script.cluster.getAdmin().revokeToken("admin");
        script.world.runFor(2 * SECOND);
        nodes.forEach(SimulatedProcess::powerOff);
        restoreNodes(nodes);
        script.world.runFor(10 * SECOND);
        AdminClient formerAdmin = new AdminClient(script.cluster.createClient("former-admin", "r1"));

        assertThatThrownBy(() -> script.cluster.await(formerAdmin.releaseCluster()))
                .hasMessageContaining("restore.token");
        assertThatThrownBy(() -> script.cluster.await(formerAdmin.createToken(
                        new Principal("copy", Role.ADMIN, List.of(), BearerToken.hashSecret("copy-secret")))))
                .hasMessageContaining("restore.token");

        AdminClient operator = script.connectWithRestoreToken();
        script.cluster.await(operator.revokeToken("admin"));
        assertThat(script.cluster.await(operator.releaseCluster()).wasHeld()).isTrue();
        assertThat(script.cluster.await(operator.listTokens()).tokens())
                .extracting(Principal::name)
                .containsExactly(
                        "operator",
                        "reader",
                        "restore-" + script.cluster.getConfig().catalogVoters().getFirst());
    }

    @Test
    void tokenOfAnEarlierHoldDoesNotReleaseALaterOne() {
        script.cluster.executeSql("CREATE TABLE lost (ts TIMESTAMP(6))");
        restoreNodes(nodes);
        AdminClient earlierOperator = script.connectWithRestoreToken();
        script.world.runFor(5 * SECOND);
        backups = nodes.stream().map(node -> node.getDisk().copy()).toList();
        assertThat(script.cluster.await(earlierOperator.releaseCluster()).wasHeld())
                .isTrue();
        restoreNodes(nodes);

        CompletableFuture<?> release = earlierOperator.releaseCluster();
        script.world.runFor(30 * SECOND);

        assertThat(release).isCompletedExceptionally();
        assertThat(releaseCluster()).isTrue();
    }

    /** One node has a later snapshot than the others, or its machine has not rebooted. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undeclaredRestoreRepeatsARevocationThatAnyNodeRemembers(boolean keepsBootMemory) {
        revokeToken();
        SimulatedProcess witness = nodes.stream()
                .filter(node -> !script.cluster.getConfig().catalogVoters().contains(node.getName()))
                .findFirst()
                .orElseThrow();
        nodes.stream()
                .filter(node -> !(keepsBootMemory && node.equals(witness)))
                .forEach(SimulatedProcess::powerOff);
        nodes.stream()
                .filter(node -> keepsBootMemory || !node.equals(witness))
                .forEach(node -> node.restoreDisk(backups.get(nodes.indexOf(node))));
        nodes.forEach(SimulatedProcess::restart);
        // The copy of the witness may have versions that the catalog has lost.
        script.cluster.getCatalogChecker().recordRestore();

        assertThat(script.world.tryRunUntil(() -> acceptsToken(witness), 15 * SECOND))
                .isFalse();
        assertThat(nodes).noneMatch(this::acceptsToken);
    }

    @Test
    void nodeThatKeepsRunningRepeatsARevocationThatTheVotersHaveLost() {
        revokeToken();
        List<SimulatedProcess> voters = script.cluster.getConfig().catalogVoters().stream()
                .map(script.world::getProcess)
                .toList();
        voters.forEach(SimulatedProcess::powerOff);
        restoreNodes(voters);

        script.world.runFor(45 * SECOND);

        assertThat(nodes).noneMatch(this::acceptsToken);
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
        return script.releaseCluster();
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
