package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.time.Timestamps;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DropTableTest {
    private static final String DROP_TABLE = "DROP TABLE readings CASCADE PURGE";
    private static final String CREATE_TABLE =
            "CREATE TABLE readings (ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL, amount DOUBLE) WITH (stream_column = 'stream_id')";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);

    @Test
    void onlyPurgeDeletesRowsAndOnlyCascadeDropsReaders() {
        executeStatement(
                "CREATE VIEW v AS SELECT * FROM readings; CREATE VIEW w AS SELECT * FROM v; CREATE QUERY q AS SELECT amount FROM w");
        script.commitSegment(1, 0, 2, new ScriptedCluster.Reading(1, 1));

        assertThatThrownBy(() -> executeStatement("DROP TABLE readings PURGE")).hasMessageContaining("is not closed");
        executeStatement("DROP STREAM '1' FROM readings");
        assertThat(script.cluster
                        .executeSql("SHOW STREAMS")
                        .results()
                        .getFirst()
                        .rows())
                .isEmpty();
        assertThatThrownBy(() -> executeStatement("CREATE STREAM IF NOT EXISTS '1' INTO readings WITH (region = 'r1')"))
                .hasMessageContaining("was dropped");
        assertThatThrownBy(() -> executeStatement("DROP TABLE readings CASCADE"))
                .hasMessageContaining("has rows");
        assertThatThrownBy(() -> executeStatement("DROP TABLE readings PURGE")).hasMessageContaining("view 'w' reads");

        assertThat(executeStatement(DROP_TABLE)).isEqualTo("dropped table readings, with query q, view w, view v");
        script.world.runFor(5 * SECOND);
        script.listNodeNames().forEach(node -> assertThat(listIngestFiles(node)).isEmpty());
    }

    @Test
    void emptyTableWithClosedStreamsNeedsNoPurge() {
        assertThat(
                        executeStatement(
                                "ALTER STREAM '1' INTO readings CLOSE; DROP STREAM IF EXISTS '2' FROM readings; DROP TABLE readings"))
                .isEqualTo("dropped table readings");
    }

    @Test
    void tableThatIsCreatedAgainAtOnceHasOnlyItsOwnRows() {
        fillTable();

        executeStatement(DROP_TABLE + ";" + CREATE_TABLE);

        assertOnlyNewRows(refillTable());
    }

    @Test
    void nameIsUnusableUntilEveryMemberHasDeletedItsCopy() {
        fillTable();
        String member = listMembers().get(1);
        script.world.getProcess(member).crash();

        executeStatement(DROP_TABLE);
        assertThatThrownBy(() -> executeStatement(CREATE_TABLE))
                .hasMessageContaining("may still be served by " + member);
        script.world.getProcess(member).restart();
        script.world.runFor(10 * SECOND);

        assertThat(listIngestFiles(member)).isEmpty();
        executeStatement(CREATE_TABLE);
        assertOnlyNewRows(refillTable());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void memberThatReturnsWithADiskFromBeforeTheDropServesNoOldRow(int memberIndex) {
        fillTable();
        SimulatedProcess member = script.world.getProcess(listMembers().get(memberIndex));
        SimulatedDisk oldDisk = member.getDisk().copy();
        executeStatement(DROP_TABLE + ";" + CREATE_TABLE);
        RecordReader reader = refillTable();

        member.crash();
        member.restoreDisk(oldDisk);
        member.restart();
        RecordReader laterReader = script.createQuery("later", "start = 'earliest'", "SELECT amount FROM readings");
        script.world.runFor(30 * SECOND);

        assertOnlyNewRows(reader);
        assertOnlyNewRows(laterReader);
        script.cluster.await(script.sendSegment(1, 3, 4));
    }

    private void fillTable() {
        RecordReader reader = script.createQuery("q", "start = 'earliest'", "SELECT amount FROM readings");
        for (int second = 0; second < 10; second++) {
            script.commitSegment(1, second, second + 1, new ScriptedCluster.Reading(second, -1));
        }
        script.waitUntilStable(reader, 10);
    }

    private RecordReader refillTable() {
        executeStatement("CREATE STREAM '1' INTO readings WITH (region = 'r1', start = 'earliest')");
        executeStatement("CREATE QUERY q WITH (start = 'earliest') AS SELECT amount FROM readings");
        RecordReader reader =
                new RecordReader(script.cluster.createClient("second-reader", "r2"), "q", Timestamps.BEGINNING);
        script.commitSegment(1, 0, 3, new ScriptedCluster.Reading(2, 7));
        return reader;
    }

    private void assertOnlyNewRows(RecordReader reader) {
        script.waitUntilStable(reader, 3);
        script.world.runFor(5 * SECOND);
        assertThat(reader.getFrontier()).isEqualTo(3 * SECOND);
        assertThat(reader.formatStableValues()).containsExactly("[7.0]");
    }

    private List<String> listMembers() {
        return script.cluster
                .getCatalog()
                .get(PartitionEntry.KIND, "readings/r1")
                .members();
    }

    private List<String> listIngestFiles(String node) {
        return script.world.getProcess(node).getDisk().listFiles().stream()
                .filter(path -> path.startsWith("ingest/readings"))
                .toList();
    }

    private String executeStatement(String sql) {
        return script.cluster.executeSql(sql).results().getLast().message();
    }
}
