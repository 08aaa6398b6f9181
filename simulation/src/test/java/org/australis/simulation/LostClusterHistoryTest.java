package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.australis.core.storage.RestoreMarkers;
import org.australis.protocol.admin.AdminMethods;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.transport.rpc.Rpc;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All nodes but one are restored from copies of their directories. That one keeps a disk that has seen later failovers. */
class LostClusterHistoryTest {
    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
    private SimulatedProcess lostNode;
    private List<SimulatedProcess> restoredNodes;

    @BeforeEach
    void restoreOtherNodesAfterFailovers() {
        script.commitSegment(1, 0, 1);
        script.world.runFor(2 * SECOND);
        List<SimulatedProcess> nodes =
                script.listNodeNames().stream().map(script.world::getProcess).toList();
        Map<SimulatedProcess, SimulatedDisk> copies = nodes.stream()
                .collect(Collectors.toMap(
                        Function.identity(), node -> node.getDisk().copy()));
        List<String> members = script.cluster.listMembers(ScriptedCluster.READINGS, "r1");
        lostNode = script.world.getProcess(members.stream()
                .filter(member -> !script.cluster.getConfig().catalogVoters().contains(member))
                .findFirst()
                .orElseThrow());
        for (int second = 1; second <= 3; second++) {
            SimulatedProcess primary = script.world.getProcess(
                    script.cluster.listMembers(ScriptedCluster.READINGS, "r1").getFirst());
            primary.powerOff();
            script.commitSegment(1, second, second + 1);
            primary.restart();
            script.world.runFor(20 * SECOND);
        }

        nodes.forEach(SimulatedProcess::powerOff);
        restoredNodes = nodes.stream().filter(node -> !node.equals(lostNode)).toList();
        restoredNodes.forEach(node -> node.restoreDisk(copies.get(node)));
        script.cluster.getCatalogChecker().recordRestore();
        restoredNodes.forEach(SimulatedProcess::restart);
        restoredNodes.forEach(node -> node.getEnvironment()
                .storage()
                .open(RestoreMarkers.DIRECTORY + "/declared")
                .sync(() -> {}));
        script.world.runFor(SECOND / 10);
        restoredNodes.forEach(SimulatedProcess::powerOff);
    }

    @Test
    void lostNodeThatStartsLaterExchangesNoDataAndStopsServingClients() {
        restoredNodes.forEach(SimulatedProcess::restart);
        assertThat(script.releaseCluster()).isTrue();

        lostNode.restart();

        assertNoExchangeFor(20 * SECOND);
        assertThat(script.cluster
                        .getEndpoint(lostNode.getName())
                        .authenticator()
                        .isCatalogSuperseded())
                .isTrue();
    }

    @Test
    void lostNodeExchangesNoDataBeforeTheRestoredCatalogHasALeader() {
        List<String> voters = script.cluster.getConfig().catalogVoters();
        restoredNodes = restoredNodes.stream()
                .filter(node -> !voters.subList(1, voters.size()).contains(node.getName()))
                .toList();
        restoredNodes.forEach(SimulatedProcess::restart);

        lostNode.restart();

        assertNoExchangeFor(10 * SECOND);
    }

    @Test
    @ExpectedToFail(value = "N3561", withExceptions = AssertionError.class)
    void lostNodeServesNoClientWhileItIsCutOff() {
        restoredNodes.forEach(SimulatedProcess::restart);
        script.releaseCluster();
        script.world.getNetwork().isolate(lostNode.getName());

        lostNode.restart();
        script.world.runFor(20 * SECOND);

        assertThat(script.cluster
                        .getEndpoint(lostNode.getName())
                        .authenticator()
                        .isCatalogSuperseded())
                .isTrue();
    }

    private void assertNoExchangeFor(long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += 2 * SECOND) {
            List<CompletableFuture<String>> errors = restoredNodes.stream()
                    .flatMap(node -> List.of(sendPing(node, lostNode), sendPing(lostNode, node)).stream())
                    .toList();
            script.world.runFor(2 * SECOND);
            assertThat(errors)
                    .extracting(error -> error.getNow("pending"))
                    .doesNotContain("null")
                    .anyMatch(error -> error.contains(Rpc.FOREIGN_CALLER_MESSAGE));
        }
    }

    private CompletableFuture<String> sendPing(SimulatedProcess caller, SimulatedProcess target) {
        return script.cluster
                .getEndpoint(caller.getName())
                .rpc()
                .call(target.getName(), AdminMethods.PING, new AdminMethods.Ping(), SECOND)
                .handle((_, error) -> String.valueOf(error));
    }
}
