package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.ReleasedNameEntry;
import org.australis.client.admin.AdminClient;
import org.australis.client.subscriber.RecordCursor;
import org.australis.protocol.admin.ClusterStatus.QueryStatus;
import org.australis.protocol.admin.NodeMethods;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;

/** A reader gets every row of its span of one query, or an error. */
class RecordCursorTest {
    private static final String SELECT = "SELECT amount FROM readings";
    private static final String EARLIEST = "start = 'earliest'";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(4, 2);

    @Test
    void restoreReusesNoIdAndFailsTheReaderOfALostVersion() {
        RecordReader reader = script.createQuery("q", EARLIEST, SELECT);
        commitSpan(0, 10);
        Map<String, SimulatedDisk> backups = script.listNodeNames().stream()
                .collect(Collectors.toMap(
                        name -> name,
                        name -> script.world.getProcess(name).getDisk().copy()));
        script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (max_delay = '3001ms') AS " + SELECT);
        long lostId = getQueryId("q");
        commitSpan(10, 20);
        script.waitUntilStable(reader, 20);

        for (String name : script.listNodeNames()) {
            script.world.getProcess(name).powerOff();
            script.world.getProcess(name).restoreDisk(Objects.requireNonNull(backups.get(name)));
        }
        script.cluster.getCatalogChecker().recordRestore();
        script.listNodeNames().forEach(name -> script.world.getProcess(name).restart());
        script.world.runFor(10 * SECOND);
        script.cluster.executeSql("CREATE QUERY other AS " + SELECT);
        script.world.runFor(10 * SECOND);

        assertThat(getQueryId("other")).isGreaterThan(lostId);
        assertThat(reader.getFailure()).contains("restored");
    }

    @Test
    void cursorWhoseIdIsBetweenTheVersionsOfAnotherQueryIsRefused() {
        script.createQuery("q", EARLIEST, SELECT);
        script.createQuery("other", EARLIEST, SELECT);
        commitSpan(0, 10);
        script.cluster.executeSql("CREATE OR REPLACE QUERY q AS " + SELECT + " WHERE amount > 0");

        RecordReader reader = new RecordReader(
                script.cluster.createClient("reader", "r1"), "q", new RecordCursor(getQueryId("other"), 0, END));
        script.world.runFor(2 * SECOND);

        assertThat(reader.getFailure()).contains("belongs to another query");
    }

    @Test
    void cursorWaitsAtANodeThatStillHasThePurgedQuery() {
        script.createQuery("q", EARLIEST + ", regions = 'r1,r2'", "SELECT -amount AS amount FROM readings");
        commitSpan(0, 10);
        script.world.runFor(2 * SECOND);
        long purgedId = getQueryId("q");
        script.world.getNetwork().isolate("r1");
        script.world.runFor(10 * SECOND);
        AdminClient admin = new AdminClient(script.cluster.createClient("operator", "r2"));
        script.cluster.await(admin.executeSql("DROP QUERY q PURGE"));
        // An earlier release did not wait for the nodes of the purged record.
        Transaction transaction = Transaction.create();
        transaction.delete(ReleasedNameEntry.KIND, QueryEntry.KIND.toKey("q"));
        script.cluster.await(script.cluster.getNode("r2-n1").getCatalog().submit(transaction));
        script.cluster.await(
                admin.executeSql("CREATE QUERY q WITH (start = '1970-01-01T00:00:00Z', regions = 'r2,r3') AS " + SELECT
                        + " WHERE stream_id = 2"));
        long firstId = script.cluster.await(admin.describeQuery("q")).firstId();

        RecordReader reader = subscribe(new RecordCursor(firstId, SECOND, END));
        script.world.runFor(10 * SECOND);
        assertThat(reader.getStableRows()).isEmpty();

        script.world.getNetwork().heal();
        script.waitUntilStable(reader, 10);
        assertThat(reader.formatStableValues()).containsExactly("[5.0]");
        assertThat(readFailure(new RecordCursor(purgedId, SECOND, END))).contains("another query");
    }

    @Test
    void purgedNameIsRefusedWhileACutOffNodeServesItsRecord() {
        script.createQuery("q", EARLIEST + ", regions = 'r1,r2'", "SELECT -amount AS amount FROM readings");
        commitSpan(0, 10);
        script.world.getNetwork().isolate("r1");
        script.world.runFor(10 * SECOND);
        AdminClient admin = new AdminClient(script.cluster.createClient("operator", "r2"));
        String create = "CREATE QUERY q WITH (" + EARLIEST + ", regions = 'r2,r3') AS " + SELECT;

        assertThatThrownBy(() -> script.cluster.await(admin.executeSql("DROP QUERY q PURGE; " + create)))
                .hasMessageContainingAll("may still be served by r1-n", "took effect");

        script.world.getNetwork().heal();
        script.world.runFor(20 * SECOND);
        script.world.getNetwork().isolate("r1");
        script.world.runFor(10 * SECOND);
        // The first purge was confirmed between the splits, and r1 has no record of the second query.
        script.cluster.await(admin.executeSql(create + "; DROP QUERY q PURGE; " + create));
        RecordReader reader = subscribe(new RecordCursor(SECOND));
        script.world.runFor(10 * SECOND);
        assertThat(reader.getStableRows()).isEmpty();
    }

    @Test
    void purgedNameIsRefusedUntilTheNodeOfAnEvictedReplicaIsRemoved() {
        script.createQuery("q", EARLIEST + ", regions = 'r2,r3'", SELECT);
        commitSpan(0, 10);
        String node = script.cluster.listReplicas("q", -1).getLast();
        script.world.getProcess(node).powerOff();
        AdminClient admin = script.cluster.getAdmin();
        script.cluster.await(admin.setNodeState(node, NodeMethods.NodeState.DRAINING));
        script.world.runFor(120 * SECOND);
        assertThat(script.cluster.listReplicas("q", -1)).doesNotContain(node);
        String create = "CREATE QUERY q AS " + SELECT;

        assertThatThrownBy(() -> script.cluster.executeSql("DROP QUERY q PURGE; " + create))
                .hasMessageContaining("served by " + node);

        script.cluster.await(admin.setNodeState(node, NodeMethods.NodeState.REMOVED));
        script.cluster.executeSql(create);
        assertThat(script.showQueries()).hasSize(1);
    }

    @Test
    void bareTimestampReadsAQueryAtACutOffNode() {
        script.createQuery("q", EARLIEST + ", regions = 'r1,r2'", SELECT);
        commitSpan(0, 10);
        script.world.runFor(2 * SECOND);
        script.world.getNetwork().isolate("r1");
        script.world.runFor(10 * SECOND);

        RecordReader reader = subscribe(new RecordCursor(SECOND));
        script.world.runFor(10 * SECOND);

        assertThat(reader.getStableRows()).isNotEmpty();
    }

    @Test
    void spanOfAnExpiredVersionIsAnError() {
        String statement = "CREATE OR REPLACE QUERY q WITH (retention = '20s', max_delay = '%dms') AS " + SELECT;
        script.cluster.executeSql(statement.formatted(3000));
        commitSpan(0, 10);
        script.cluster.executeSql(statement.formatted(3001));
        for (int second = 10; second < 100; second += 10) {
            commitSpan(second, second + 10);
            script.world.runFor(10 * SECOND);
        }
        script.world.runUntil(
                () -> script.cluster.getCatalog().list(QueryEntry.KIND).size() == 1, 60 * SECOND);

        assertThat(readFailure(new RecordCursor(SECOND))).contains("output from 1970-01-01T00:00:01Z was requested");
        assertThat(readFailure(new RecordCursor(RecordCursor.ANY_QUERY, BEGINNING, 10 * SECOND)))
                .contains("output before 1970-01-01T00:00:10Z was requested");
    }

    @Test
    void spanBeforeTheStartIsStableWithoutInput() {
        script.createQuery("q", "start = '1970-01-01T00:01:00Z'", SELECT);

        RecordReader reader = subscribe(new RecordCursor(RecordCursor.ANY_QUERY, BEGINNING, 30 * SECOND));

        script.waitUntilStable(reader, 30);
        assertThat(reader.getStableRows()).isEmpty();
    }

    @Test
    void stableFrontierIsThatOfTheFirstUnfinishedVersion() {
        script.createQuery("q", EARLIEST, SELECT);
        commitSpan(0, 10);
        script.commitSegment(1, 10, 20);
        script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (max_delay = '3001ms') AS " + SELECT);
        script.world.runFor(3 * SECOND);
        assertThat(fetchStatus().stableFrontier()).isEqualTo(10 * SECOND);

        script.commitSegment(2, 10, 20);
        commitSpan(20, 30);
        script.world.runFor(3 * SECOND);
        assertThat(fetchStatus().stableFrontier()).isEqualTo(30 * SECOND);
    }

    @Test
    void erasedReplicaDoesNotDetermineTheEndOfTheRecord() {
        RecordReader reader = script.createQuery("q", EARLIEST + ", regions = 'r1,r3'", SELECT);
        commitSpan(0, 10);
        script.waitUntilStable(reader, 10);
        assertThat(fetchStatus().recordReachable()).isTrue();
        List<String> replicas =
                script.cluster.getCatalog().get(QueryEntry.KIND, "q").listOutputNodes();

        Stream.concat(replicas.stream(), script.cluster.listMembers(ScriptedCluster.READINGS, "r2").stream())
                .distinct()
                .forEach(name -> script.world.getProcess(name).powerOff());
        script.world.getProcess(replicas.getFirst()).eraseDisk();
        script.world.getProcess(replicas.getFirst()).restart();
        script.world.runFor(5 * SECOND);

        QueryStatus status = fetchStatus();
        assertThat(status.fragments()).isNotEmpty();
        assertThat(status.recordReachable()).isFalse();
    }

    private void commitSpan(long fromSecond, long toSecond) {
        script.commitSegment(1, fromSecond, toSecond);
        script.commitSegment(2, fromSecond, toSecond, new Reading(fromSecond + 5, 5));
    }

    private RecordReader subscribe(RecordCursor cursor) {
        return new RecordReader(
                script.cluster.createClient(
                        "reader-" + script.world.listProcesses().size(), "r1"),
                "q",
                cursor);
    }

    private String readFailure(RecordCursor cursor) {
        RecordReader reader = subscribe(cursor);
        script.world.runFor(3 * SECOND);
        assertThat(reader.getStableRows()).isEmpty();
        return reader.getFailure();
    }

    private long getQueryId(String name) {
        return script.cluster
                .await(script.cluster.getAdmin().describeQuery(name))
                .id();
    }

    private QueryStatus fetchStatus() {
        return script.cluster
                .await(script.cluster.getAdmin().getStatus("q"))
                .queries()
                .getFirst();
    }
}
