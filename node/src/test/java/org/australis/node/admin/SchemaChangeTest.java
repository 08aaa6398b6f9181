package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaChangeTest {
    private final AdminFixture cluster = new AdminFixture(3, 1);

    @Test
    void ifNotExistsKeepsExistingObjects() {
        String script =
                "CREATE TABLE IF NOT EXISTS t (ts TIMESTAMP(6), id INT); CREATE STREAM IF NOT EXISTS 'a' INTO t WITH (region = 'r01');"
                        + " CREATE VIEW IF NOT EXISTS v AS SELECT id FROM t; CREATE QUERY IF NOT EXISTS q AS SELECT id FROM v";
        assertThat(listMessages(script)).hasSize(4).allMatch(message -> message.startsWith("created"));
        assertThat(listMessages(script.replace("id", "renamed")))
                .hasSize(4)
                .allMatch(message -> message.contains("already exists"));
        assertThat(fetchDefinition("VIEW v")).isEqualTo("CREATE VIEW v AS SELECT id FROM t");
        List<String> messages = listMessages(
                "CREATE STREAM IF NOT EXISTS 'a' INTO t; CREATE STREAM IF NOT EXISTS 'b' INTO t WITH (region = 'r02')");
        assertThat(messages.getFirst()).isEqualTo("stream 'a' already exists");
        assertThat(messages.getLast()).startsWith("created stream 'b'");
        assertThatThrownBy(() -> listMessages("CREATE VIEW IF NOT EXISTS t AS SELECT id FROM v"))
                .hasMessageContaining("a table or view named 't' already exists");
    }

    @Test
    void replacedViewMustKeepItsReadersValid() {
        listMessages(
                AdminFixture.CREATE_TABLE
                        + "CREATE VIEW a AS SELECT snr FROM events; CREATE VIEW b AS SELECT snr FROM a; CREATE TABLE copies (ts TIMESTAMP(6), snr DOUBLE)");
        assertThatThrownBy(() -> listMessages("CREATE OR REPLACE VIEW a AS SELECT ts FROM events"))
                .hasMessageContaining("view 'b' reads 'a', and would become invalid");
        assertThatThrownBy(() -> listMessages("CREATE OR REPLACE VIEW a AS SELECT snr FROM b"))
                .hasMessageContaining("would refer to itself");
        assertThat(fetchDefinition("VIEW a")).endsWith("SELECT snr FROM events");
        listMessages("CREATE OR REPLACE VIEW a AS SELECT snr FROM copies");
        assertThat(listMessages("DROP TABLE events")).containsExactly("dropped table events");
    }

    @Test
    void consecutiveViewReplacementsApplyTogetherOrNotAtAll() {
        listMessages(AdminFixture.CREATE_TABLE
                + "CREATE VIEW a AS SELECT snr FROM events; CREATE VIEW b AS SELECT snr FROM a");
        String script =
                "CREATE OR REPLACE VIEW a AS SELECT site FROM events; CREATE OR REPLACE VIEW b AS SELECT %s FROM a";
        assertThatThrownBy(() -> listMessages(script.formatted("absent"))).hasMessageContaining("absent");
        assertThat(fetchDefinition("VIEW a")).endsWith("SELECT snr FROM events");
        assertThat(listMessages(script.formatted("site")))
                .hasSize(2)
                .allMatch(message -> message.startsWith("replaced view"));
    }

    @Test
    void onlyAChangedQueryGetsANewVersion() {
        String statement = "CREATE OR REPLACE QUERY q WITH (replicas = %d) AS SELECT snr FROM events";
        listMessages(AdminFixture.CREATE_TABLE + statement.formatted(2));
        assertThat(listMessages(statement.formatted(2)).getFirst()).startsWith("query q is unchanged");
        assertThat(cluster.listFirstColumn("SHOW QUERIES")).containsExactly("q");
        assertThat(listMessages(statement.formatted(3)).getFirst()).startsWith("replaced query q");
        assertThat(listMessages(statement.formatted(3) + " /* comment */ WHERE TRUE")
                        .getFirst())
                .startsWith("query q is unchanged");
        assertThat(fetchDefinition("QUERY q")).endsWith("WHERE TRUE");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            events ADD COLUMN SNR INT               | already has a column 'SNR'
            events ADD COLUMN IF NOT EXISTS snr INT | already has a column 'snr' of type DOUBLE
            events ADD a INT, ADD a INT             | already has a column 'a'
            events ADD COLUMN a INT NOT NULL        | cannot be NOT NULL
            events ADD COLUMN name VARCHAR          | view 'named' reads 'events', and would become invalid
            known ADD COLUMN a INT                  | cannot change
            """)
    void refusedColumnChangesNothing(String change, String expectedError) {
        listMessages(AdminFixture.CREATE_TABLE
                + "CREATE REFERENCE TABLE known (name VARCHAR); CREATE VIEW named AS SELECT name FROM events, known");
        String definition = fetchDefinition("TABLE events");
        assertThatThrownBy(() -> listMessages("ALTER TABLE " + change)).hasMessageContaining(expectedError);
        assertThat(fetchDefinition("TABLE events")).isEqualTo(definition);
    }

    @Test
    void resetRemovesAnOption() {
        listMessages(
                "CREATE TABLE t (ts TIMESTAMP(6)) WITH (comment = '#', retention = '1d'); ALTER TABLE t RESET (comment)");
        assertThat(fetchDefinition("TABLE t")).endsWith("WITH (retention = '1d', time_column = 'ts')");
    }

    @Test
    void shownTableParsesToTheSameDefinition() {
        String statement =
                "CREATE TABLE \"a-b\" (ts TIMESTAMP(3), \"x y\" DECIMAL(9, 2) NOT NULL, \"primary\" VARCHAR, ok BOOLEAN, id BIGINT PRIMARY KEY) WITH (stream_column = 'primary', comment = '''')";
        listMessages(statement);
        assertThat(StatementParser.parseScript(fetchDefinition("TABLE \"a-b\"")))
                .isEqualTo(StatementParser.parseScript(statement));
        assertThatThrownBy(() -> listMessages("ALTER TABLE \"a-b\" SET (retention = '1d')"))
                .hasMessageContaining("has a PRIMARY KEY");
        assertThatThrownBy(() -> fetchDefinition("TABLE absent")).hasMessageContaining("no table named 'absent'");
    }

    @Test
    void shownQueryHasItsOptions() {
        String statement =
                "CREATE QUERY q WITH (key = 'ts WITHIN 2s, (snr, site) WITHIN 0.5deg', max_delay = '5s', placement = 'staged', regions = 'r01, r02', replicas = '2', retention = '1d') AS SELECT * FROM events";
        listMessages(AdminFixture.CREATE_TABLE + statement);
        assertThat(fetchDefinition("QUERY q")).isEqualTo(statement);
    }

    private List<String> listMessages(String script) {
        return cluster.executeSql(script).stream().map(StatementResult::message).toList();
    }

    private String fetchDefinition(String object) {
        return cluster.listFirstColumn("SHOW CREATE " + object).getFirst();
    }
}
