package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.RestoreEntry;
import org.australis.core.storage.RestoreMarkers;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which streams get a restore time. The backup has one stream of {@code readings}, and none of {@code markers}. */
class RestoreTimeTest {
    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
    private final List<SimulatedProcess> nodes =
            script.listNodeNames().stream().map(script.world::getProcess).toList();

    @Test
    void restoreTimeCoversLostRowsThatWereAheadOfTheClock() {
        long rowSecond = getStatus("1").clockTime() / SECOND + 55;
        restoreNodesAfter(
                () -> script.commitSegment(1, 0, rowSecond + 1, new ScriptedCluster.Reading(rowSecond, 0)), nodes);
        assertThat(getStatus("1").restoreTime()).isGreaterThan(rowSecond * SECOND);
    }

    @Test
    void pauseOfAnotherStreamKeepsTheRestoreTimeOfNewOnes() {
        restoreNodesAfter(() -> script.commitSegment(1, 0, 1), nodes);
        script.cluster.executeSql("ALTER STREAM '1' INTO readings PAUSE");
        script.cluster.executeSql("CREATE STREAM '2' INTO readings WITH (region = 'r1')");
        assertThat(getStatus("1").restoreTime()).isEqualTo(Timestamps.BEGINNING);
        assertThat(getStatus("2").restoreTime()).isNotEqualTo(Timestamps.BEGINNING);
    }

    @Test
    void abandoningTheHolesOfAStreamEndsItsRestoreTime() {
        restoreNodesAfter(() -> script.commitSegment(1, 0, 1), nodes);
        assertThat(getStatus("1").restoreTime()).isNotEqualTo(Timestamps.BEGINNING);

        script.cluster.executeSql("ALTER STREAM '1' INTO readings ABANDON HOLES");

        assertThat(getStatus("1").restoreTime()).isEqualTo(Timestamps.BEGINNING);
    }

    @Test
    void votersThatAreRestoredInTurnLoseNoPartition() {
        for (String voter : script.cluster.getConfig().catalogVoters()) {
            String table = "t" + script.listNodeNames().indexOf(voter);
            restoreNodesAfter(
                    () -> script.cluster.executeSql("CREATE TABLE " + table + " (ts TIMESTAMP(6))"),
                    List.of(script.world.getProcess(voter)));
        }
        script.createStream(ScriptedCluster.MARKERS, 2);
        assertThat(getStatus("2").restoreTime()).isEqualTo(Timestamps.BEGINNING);
    }

    @Test
    void streamsOfANewPartitionAndOfAClosedOneHaveARestoreTime() {
        script.cluster.executeSql("ALTER STREAM '1' INTO readings CLOSE");
        nodes.forEach(node -> node.getEnvironment()
                .storage()
                .open(RestoreMarkers.DIRECTORY + "/1")
                .sync(() -> {}));
        restoreNodesAfter(() -> {}, nodes);
        script.createStream(ScriptedCluster.READINGS, 2);
        script.cluster.executeSql("CREATE STREAM '3' INTO readings WITH (region = 'r1')");
        assertThat(getStatus("2").restoreTime()).isNotEqualTo(Timestamps.BEGINNING);
        assertThat(getStatus("3").restoreTime()).isNotEqualTo(Timestamps.BEGINNING);
    }

    @Test
    void tableThatIsCreatedAgainDuringTheHoldHasARestoreTime() {
        String definition = " (ts TIMESTAMP(6))";
        restoreNodesAfter(() -> script.cluster.executeSql("CREATE TABLE lost" + definition), nodes);

        script.cluster.executeSql("CREATE TABLE lost" + definition);
        script.releaseCluster();
        script.cluster.executeSql("CREATE TABLE later" + definition);
        script.createStream("lost", 2);
        script.createStream("later", 3);

        assertThat(getStatus("2").restoreTime()).isNotEqualTo(Timestamps.BEGINNING);
        assertThat(getStatus("3").restoreTime()).isEqualTo(Timestamps.BEGINNING);
    }

    @Test
    void replacementDuringTheHoldNeedsItsBoundary() {
        script.cluster.executeSql("CREATE QUERY q AS SELECT amount FROM readings");
        script.commitSegment(1, 0, 5);
        String statement = "CREATE OR REPLACE QUERY q AS SELECT -amount AS amount FROM readings";
        restoreNodesAfter(
                () -> {
                    script.commitSegment(1, 5, 10);
                    script.cluster.executeSql(statement);
                },
                nodes);

        assertThatThrownBy(() -> script.cluster.executeSql(statement)).hasMessageContaining("give the boundary");
        assertThat(script.cluster
                        .executeSql(statement.replace("q AS", "q WITH (boundary = '1970-01-01T00:00:10Z') AS"))
                        .results()
                        .getFirst()
                        .message())
                .isEqualTo("replaced query q at 1970-01-01T00:00:10Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"PAUSE", "CLOSE"})
    void activeStreamKeepsItsLostSpanOpenDuringTheHold(String action) {
        String statement = "ALTER STREAM '1' INTO readings " + action;
        restoreNodesAfter(
                () -> {
                    script.commitSegment(1, 0, 5, new ScriptedCluster.Reading(1, 1));
                    // The lost change of the catalog reveals the restore.
                    script.cluster.executeSql(statement + "; CREATE TABLE lost (ts TIMESTAMP(6))");
                },
                nodes);

        assertThatThrownBy(() -> script.cluster.executeSql(statement)).hasMessageContaining("send those rows again");

        script.releaseCluster();
        script.commitSegment(1, 0, 5, new ScriptedCluster.Reading(1, 1));
        script.cluster.executeSql(statement);
    }

    @Test
    void pauseThatPrecedesTheFirstLeaderOfARestoredClusterIsRefused() {
        assertRefusedBeforeTheFirstLeader("ALTER STREAM '1' INTO readings PAUSE", 5 * SECOND, "send those rows again");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5000})
    void dropThatPrecedesTheFirstLeaderOfARestoredClusterIsRefused(int delayMillis) {
        script.cluster.executeSql("CREATE QUERY q AS SELECT amount FROM readings");
        assertRefusedBeforeTheFirstLeader("DROP QUERY q", delayMillis * SECOND / 1000, "send the lost input");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5000})
    void tableThatPrecedesTheFirstLeaderOfARestoredClusterGetsTheRestoreTime(int delayMillis) {
        script.cluster.await(
                sendBeforeTheFirstLeader("CREATE TABLE lost (ts TIMESTAMP(6))", delayMillis * SECOND / 1000));
        script.world.runFor(2 * SECOND);

        assertThat(RestoreEntry.findAfterCreation(script.cluster.getCatalog(), "lost"))
                .isNotNull();
    }

    private void assertRefusedBeforeTheFirstLeader(String statement, long delayNanos, String expectedMessage) {
        CompletableFuture<?> result = sendBeforeTheFirstLeader(statement, delayNanos);

        assertThatThrownBy(() -> script.cluster.await(result)).hasMessageContaining(expectedMessage);
    }

    private CompletableFuture<?> sendBeforeTheFirstLeader(String statement, long delayNanos) {
        List<SimulatedProcess> lateVoters = script.cluster.getConfig().catalogVoters().stream()
                .skip(1)
                .map(script.world::getProcess)
                .toList();
        script.world.runFor(2 * SECOND);
        List<SimulatedDisk> backups =
                nodes.stream().map(node -> node.getDisk().copy()).toList();
        script.commitSegment(1, 0, 5, new ScriptedCluster.Reading(1, 1));
        script.cluster.executeSql("CREATE TABLE lost (ts TIMESTAMP(6))");
        script.world.runFor(2 * SECOND);
        nodes.forEach(SimulatedProcess::crash);
        nodes.forEach(node -> node.restoreDisk(backups.get(nodes.indexOf(node))));
        script.cluster.getCatalogChecker().recordRestore();
        nodes.stream().filter(node -> !lateVoters.contains(node)).forEach(SimulatedProcess::restart);
        script.world.runFor(5 * SECOND);

        var result = script.cluster.getAdmin().executeSql(statement);
        script.world.runFor(delayNanos);
        lateVoters.forEach(SimulatedProcess::restart);
        return result;
    }

    @Test
    void queryKeepsRunningDuringTheHoldUnlessItIsPurged() {
        script.cluster.executeSql("CREATE QUERY q AS SELECT amount FROM readings");
        restoreNodesAfter(() -> script.cluster.executeSql("DROP QUERY q"), nodes);

        assertThatThrownBy(() -> script.cluster.executeSql("DROP QUERY q")).hasMessageContaining("send the lost input");
        script.cluster.executeSql("DROP QUERY q PURGE");
    }

    private void restoreNodesAfter(Runnable lostAction, List<SimulatedProcess> restoredNodes) {
        script.world.runFor(2 * SECOND);
        List<SimulatedDisk> backups =
                restoredNodes.stream().map(node -> node.getDisk().copy()).toList();
        lostAction.run();
        script.world.runFor(2 * SECOND);
        restoredNodes.forEach(SimulatedProcess::crash);
        restoredNodes.forEach(node -> node.restoreDisk(backups.get(restoredNodes.indexOf(node))));
        if (restoredNodes.equals(nodes)) {
            script.cluster.getCatalogChecker().recordRestore();
        }
        restoredNodes.forEach(SimulatedProcess::restart);
        script.world.runFor(20 * SECOND);
    }

    private ClusterStatus.StreamStatus getStatus(String stream) {
        script.world.runFor(2 * SECOND);
        return script.cluster.await(script.cluster.getAdmin().getStatus("")).streams().stream()
                .filter(status -> status.name().equals(stream))
                .findFirst()
                .orElseThrow();
    }
}
