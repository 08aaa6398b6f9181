package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.catalog.RingCluster.SECOND;
import static org.australis.node.admin.AdminFixture.CREATE_TABLE;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.TableEntry;
import org.australis.client.admin.AdminClient;
import org.australis.core.AustralisException;
import org.australis.core.AustralisException.Code;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.ClusterStatus;
import org.junit.jupiter.api.Test;

class AdminServiceTest {
    private final AdminFixture cluster = new AdminFixture(12, 2);

    @Test
    void clusterBecomesReadyWithinSeconds() {
        assertThat(cluster.await(cluster.client.getStatus("")).ready()).isFalse();
        cluster.world.runFor(5 * SECOND);
        ClusterStatus status = cluster.await(cluster.client.getStatus(""));
        assertThat(status.ready()).isTrue();
        assertThat(status.nodes()).hasSize(24).allMatch(ClusterStatus.NodeStatus::ready);
    }

    @Test
    void everyRegionSeesAStatementAsSoonAsItReturns() {
        List<AdminClient> clients = cluster.ring.config.listRegions().stream()
                .map(cluster::startClient)
                .toList();
        cluster.executeSql(CREATE_TABLE);
        assertThat(cluster.await(Futures.collectAll(clients.stream()
                        .map(client -> client.describeTable("Events"))
                        .toList())))
                .allMatch(table -> table.definition().schema().size() == 4);
        cluster.await(clients.getFirst().executeSql("DROP TABLE events"));
        assertErrorCode(() -> cluster.await(clients.get(6).describeTable("events")), Code.NOT_FOUND);
    }

    @Test
    void scriptRunsUpToItsFirstError() {
        assertThatThrownBy(() -> cluster.executeSql(
                        CREATE_TABLE + "\n" + CREATE_TABLE + "\nCREATE REFERENCE TABLE later (x INT)"))
                .hasMessage("line 2, column 1: a table or view named 'events' already exists;"
                        + " the statement before line 2, column 1 took effect");
        assertThat(cluster.listFirstColumn("SHOW TABLES")).containsExactly("events");
    }

    @Test
    void errorInAGroupOfStreamStatementsNamesTheStatementsBeforeTheGroup() {
        assertThatThrownBy(() -> cluster.executeSql(CREATE_TABLE + "\nCREATE REFERENCE TABLE names (x INT);"
                        + "\nCREATE STREAM '1' INTO events WITH (site = '1', region = 'r01');"
                        + "\nCREATE STREAM '2' INTO events WITH (site = '2', region = 'unknown')"))
                .hasMessageStartingWith("line 4, column 1: ")
                .hasMessageEndingWith("; the 2 statements before line 3, column 1 took effect");
        assertThat(cluster.listFirstColumn("SHOW STREAMS")).isEmpty();
        assertThatThrownBy(() -> cluster.executeSql("SHOW TABLES; " + CREATE_TABLE))
                .hasMessageEndingWith("already exists");
    }

    @Test
    void concurrentScriptsAllTakeEffect() {
        cluster.await(Futures.collectAll(cluster.ring.config.listRegions().stream()
                .map(region -> cluster.startClient(region).executeSql("CREATE REFERENCE TABLE " + region + " (x INT)"))
                .toList()));
        assertThat(cluster.listFirstColumn("SHOW TABLES")).isEqualTo(cluster.ring.config.listRegions());
    }

    @Test
    void cutOffRegionAnswersReadsAndRefusesChanges() {
        cluster.executeSql(CREATE_TABLE);
        cluster.world.runFor(5 * SECOND);
        cluster.world.getNetwork().isolate("r12");
        assertThat(cluster.world
                        .await(cluster.client.describeTable("events"), 2 * SECOND)
                        .streams())
                .isEmpty();
        assertThat(cluster.listFirstColumn("SHOW TABLES")).containsExactly("events");
        assertErrorCode(() -> cluster.executeSql("DROP TABLE events"), Code.UNAVAILABLE);

        ClusterStatus inside = cluster.await(cluster.client.getStatus(""));
        assertThat(inside.catalogAvailable()).isFalse();
        assertThat(inside.nodes().stream().filter(ClusterStatus.NodeStatus::reachable))
                .hasSize(2);
        ClusterStatus outside = cluster.await(cluster.startClient("r04").getStatus(""));
        assertThat(outside.catalogAvailable()).isTrue();
        assertThat(outside.nodes().stream().filter(ClusterStatus.NodeStatus::reachable))
                .hasSize(22);
    }

    @Test
    void clientMovesOnFromDeadNodesAndADeadCoordinator() {
        cluster.executeSql(CREATE_TABLE);
        cluster.world.runFor(5 * SECOND);
        List.of("r12-n01", "r12-n02", "r01-n01")
                .forEach(node -> cluster.world.getProcess(node).powerOff());
        assertThat(cluster.world
                        .await(cluster.client.describeTable("events"), 3 * SECOND)
                        .definition()
                        .name())
                .isEqualTo("events");
        cluster.executeSql("DROP TABLE events");
        assertThat(cluster.listFirstColumn("SHOW TABLES")).isEmpty();
    }

    @Test
    void statementDoesNotRunAfterItsNodeHasDied() {
        cluster.world.runFor(5 * SECOND);
        CompletableFuture<AdminMethods.SqlResponse> response = cluster.client.executeSql(CREATE_TABLE);
        cluster.world.runFor(100 * Timestamps.MILLISECOND);
        List.of("r12-n01", "r12-n02")
                .forEach(node -> cluster.world.getProcess(node).powerOff());
        assertErrorCode(() -> cluster.await(response), Code.UNAVAILABLE);
        assertThat(cluster.listFirstColumn("SHOW TABLES")).isEmpty();
    }

    @Test
    void statementIsNotRepeatedWhenItsNodeDies() {
        cluster.world.runFor(5 * SECOND);
        CompletableFuture<AdminMethods.SqlResponse> response = cluster.client.executeSql(CREATE_TABLE);
        cluster.world.runUntil(
                () -> !cluster.getNode("r01-n01")
                        .getCatalog()
                        .getSnapshot()
                        .list(TableEntry.KIND)
                        .isEmpty(),
                5 * SECOND);
        List.of("r12-n01", "r12-n02")
                .forEach(node -> cluster.world.getProcess(node).powerOff());
        assertErrorCode(() -> cluster.await(response), Code.UNAVAILABLE);
        assertThat(cluster.listFirstColumn("SHOW TABLES")).containsExactly("events");
    }

    @Test
    void scriptSucceedsOnceWhenItsNodesArePausedForSeconds() {
        cluster.world.runFor(5 * SECOND);
        CompletableFuture<AdminMethods.SqlResponse> response = cluster.client.executeSql(CREATE_TABLE);
        cluster.world.runFor(120 * Timestamps.MILLISECOND);
        for (List<String> nodes : List.of(List.of("r01-n01"), List.of("r12-n01", "r12-n02"))) {
            assertThat(response).isNotDone();
            nodes.forEach(node -> cluster.world.getProcess(node).pause());
            cluster.world.runFor(8 * SECOND);
            nodes.forEach(node -> cluster.world.getProcess(node).resume());
        }
        assertThat(cluster.await(response).results().getFirst().message())
                .isEqualTo("created table events; it keeps 7d of event time, which the option retention changes");
    }

    @Test
    void referenceTableIsValidatedAndLoadedOnce() {
        cluster.executeSql("CREATE REFERENCE TABLE known (dm DOUBLE NOT NULL);" + CREATE_TABLE);
        assertErrorCode(() -> loadRows("events", 1), Code.INVALID);
        assertErrorCode(() -> loadRows("absent", 1), Code.NOT_FOUND);
        assertErrorCode(() -> loadRows("known", 600_000), Code.LIMIT_EXCEEDED);
        Batch integers = new Batch(1, new long[1], new Column[] {new Column.Ints(new int[1], null)});
        assertThatThrownBy(() -> cluster.await(cluster.client.loadReferenceTable("known", integers)))
                .hasMessageContaining("column 'dm'");
        assertThat(loadRows("known", 500_000)).isEqualTo("loaded 500000 rows into known");
        assertThat(loadRows("known", 500_000)).isEqualTo("loaded 500000 rows into known");
        assertErrorCode(() -> loadRows("known", 2), Code.CONFLICT);
    }

    private String loadRows(String table, int rowCount) {
        double[] values = new SplittableRandom(1).doubles(rowCount).toArray();
        Batch rows = new Batch(rowCount, new long[rowCount], new Column[] {new Column.Doubles(values, null)});
        return cluster.await(cluster.client.loadReferenceTable(table, rows))
                .results()
                .getFirst()
                .message();
    }

    private static void assertErrorCode(Runnable action, Code expectedCode) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        AustralisException.class,
                        error -> assertThat(error.code()).as(error.getMessage()).isEqualTo(expectedCode));
    }
}
