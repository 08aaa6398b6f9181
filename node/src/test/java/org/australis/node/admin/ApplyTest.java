package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.australis.catalog.metadata.SchemaEntry;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApplyTest {
    private final AdminFixture cluster = new AdminFixture(3, 1);

    /** Every object precedes those that it reads. */
    private final SequencedMap<String, String> files = new TreeMap<>(Map.of("a.sql", """
            CREATE QUERY q WITH (regions = 'r01,r02') AS SELECT strength FROM outer_view;
            CREATE VIEW outer_view AS SELECT snr AS strength FROM inner_view;
            CREATE VIEW inner_view AS SELECT snr FROM t WHERE snr > 5
            """, "b.sql", """
            CREATE STREAM 's' INTO t WITH (region = 'r01');
            CREATE TABLE t (ts TIMESTAMP(6), snr DOUBLE) WITH (retention = '30d', comment = '#');
            """));

    @Test
    void dryRunAndRepetitionChangeNothing() {
        assertThat(applyFiles(true))
                .containsExactly(
                        "would create table t",
                        "would create stream 's' of table t",
                        "would create view inner_view",
                        "would create view outer_view",
                        "would create query q",
                        "to change: 5, unchanged: 0");
        assertThat(cluster.listFirstColumn("SHOW TABLES")).isEmpty();
        assertThat(applyFiles(false)).endsWith("created query q with start beginning", "changed: 5, unchanged: 0");
        long schemaVersion = readSchemaVersion();
        editFile("a.sql", "SELECT strength", "select /* A comment. */ strength");
        assertThat(applyFiles(false)).containsExactly("changed: 0, unchanged: 5");
        assertThat(readSchemaVersion()).isEqualTo(schemaVersion);
    }

    @Test
    void changedViewsReplaceTheQueriesThatReadThem() {
        applyFiles(false);
        editFile("a.sql", "SELECT snr AS", "SELECT ratio AS");
        editFile("a.sql", "SELECT snr FROM", "SELECT 2 * snr AS ratio FROM");
        assertThat(applyFiles(true))
                .containsExactly(
                        "would replace view inner_view",
                        "would replace view outer_view",
                        "would replace query q",
                        "to change: 3, unchanged: 2");
        assertThat(applyFiles(false)).anyMatch(message -> message.startsWith("replaced query q"));
        assertThat(applyFiles(false)).containsExactly("changed: 0, unchanged: 5");
    }

    @Test
    void addedColumnReplacesOnlyTheQueriesThatReadIt() {
        applyFiles(false);
        editFile("b.sql", "snr DOUBLE", "snr DOUBLE, dm DOUBLE");
        assertThat(applyFiles(true)).containsExactly("would alter table t: column dm", "to change: 1, unchanged: 4");
        applyFiles(false);
        assertThat(applyFiles(false)).containsExactly("changed: 0, unchanged: 5");
        editFile("a.sql", "snr > 5", "dm > 5");
        assertThat(applyFiles(false)).anyMatch(message -> message.startsWith("replaced query q"));
    }

    @Test
    void changedOptionsAlterTheirObjects() {
        applyFiles(false);
        editFile("a.sql", "r01,r02", "all");
        editFile("b.sql", "'30d', comment = '#'", "'60d'");
        assertThat(applyFiles(false))
                .containsExactly(
                        "altered table t",
                        "altered query q; replicas joining: 1, leaving: 0",
                        "changed: 2, unchanged: 3");
        assertThat(applyFiles(false)).containsExactly("changed: 0, unchanged: 5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            a.sql | SELECT strength    | SELECT absent               | a.sql, line 1, column 53
            a.sql | SELECT strength    | SELECT 1 AS other           | its replacement has (other INT NOT NULL)
            a.sql | FROM t             | FROM outer_view             | refers to itself
            a.sql | r01,r02            | r09                         | option regions names 'r09'
            a.sql | VIEW outer_view    | VIEW inner_view             | a.sql, line 3, column 1: view inner_view is already defined at a.sql, line 2
            b.sql | CREATE TABLE       | DROP QUERY q; CREATE TABLE  | b.sql, line 2, column 1: apply accepts only CREATE statements
            b.sql | 'r01'              | 'r02'                       | has region = 'r01' and no site, which cannot change
            b.sql | snr DOUBLE         | snr INT                     | table t cannot change its columns
            b.sql | retention = '30d', | ""                          | has retention = '30d'; give that option
            """)
    void errorInOneDefinitionPreventsAllChanges(String file, String text, String replacement, String expectedError) {
        applyFiles(false);
        long schemaVersion = readSchemaVersion();
        files.put("0.sql", "CREATE TABLE added (ts TIMESTAMP(6))");
        editFile(file, text, replacement);
        assertThatThrownBy(() -> applyFiles(false)).hasMessageContaining(expectedError);
        assertThat(readSchemaVersion()).isEqualTo(schemaVersion);
    }

    @Test
    void readerOfANewReferenceTableNeedsASecondApply() {
        files.put(
                "0.sql",
                "CREATE QUERY matched AS SELECT t.ts FROM t JOIN known ON t.snr = known.snr; CREATE REFERENCE TABLE known (snr DOUBLE)");
        assertThat(applyFiles(true)).contains("would create query matched, once reference table known is loaded");
        assertThatThrownBy(() -> applyFiles(false))
                .hasMessageContainingAll("'known' is not loaded", "6 of 7 changes took effect");
        cluster.await(cluster.client.loadReferenceTable("known", Batch.EMPTY));
        assertThat(applyFiles(false))
                .containsExactly("created query matched with start beginning", "changed: 1, unchanged: 6");
    }

    private void editFile(String name, String text, String replacement) {
        assertThat(files.get(name)).contains(text);
        files.compute(name, (_, content) -> content.replace(text, replacement));
    }

    private List<String> applyFiles(boolean isDryRun) {
        return cluster.await(cluster.client.applyDefinitions(files, isDryRun)).results().stream()
                .map(StatementResult::message)
                .toList();
    }

    private long readSchemaVersion() {
        cluster.world.runFor(Timestamps.SECOND);
        return cluster.getNode("r01-n01")
                .getCatalog()
                .getSnapshot()
                .getEntryVersion(SchemaEntry.KIND, SchemaEntry.NAME);
    }
}
