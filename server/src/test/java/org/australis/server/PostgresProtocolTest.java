package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.wire.Json;
import org.australis.protocol.security.Role;
import org.australis.runtime.security.SecretFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Uses the PostgreSQL JDBC driver. The Python client's tests use psql and psycopg. */
class PostgresProtocolTest extends SelectFixture {
    @ParameterizedTest
    @ValueSource(strings = {"preferQueryMode=simple", "prepareThreshold=0", "prepareThreshold=-1"})
    void valuesOfEveryTypeMakeARoundTrip(String option) throws SQLException {
        List<Object> values = List.of(
                true,
                -7,
                1L << 40,
                0.1f,
                -1e300,
                Double.NaN,
                new BigDecimal("-120000.00340"),
                new BigDecimal("0.00001"),
                new BigDecimal("0.0"),
                "'); DROP QUERY alerts; -- \\ é",
                Timestamp.from(Instant.parse("1969-12-31T23:59:59.000001Z")));
        try (Connection connection = connect(option);
                PreparedStatement select = connection.prepareStatement(
                        "SELECT " + "?, ".repeat(values.size() - 1) + "?::timestamptz, INTERVAL '-26.5' HOUR, NULL")) {
            for (int index = 0; index < values.size(); index++) {
                select.setObject(index + 1, values.get(index));
            }
            ResultSet result = select.executeQuery();
            assertThat(result.next()).isTrue();
            for (int index = 0; index < values.size(); index++) {
                assertThat(result.getObject(index + 1)).isEqualTo(values.get(index));
            }
            assertThat(result.getObject(values.size() + 1).toString()).contains("-26 hours -30 mins");
            assertThat(result.getObject(values.size() + 2)).isNull();
        }
    }

    @Test
    void preparedStatementFiltersARecordAndReportsItsFrontier() throws SQLException {
        try (Connection connection = connect("");
                PreparedStatement select =
                        connection.prepareStatement("SELECT beam FROM alerts WHERE ts < ? AND beam = ? LIMIT ?")) {
            for (int seconds = 1; seconds <= 11; seconds++) {
                select.setTimestamp(1, Timestamp.from(START.plusSeconds(seconds)));
                select.setInt(2, 2);
                select.setLong(3, 1000);
                assertThat(readColumn(select.executeQuery(), "beam"))
                        .hasSize(Math.min(100, 10 * seconds))
                        .containsOnly("2");
            }
            assertThat(select.getWarnings().getMessage())
                    .startsWith("the record of alerts was complete up to 2020-01-01T00:00:10Z");
        }
    }

    @Test
    void cursorFetchesInPartsAndEndsWithItsTransaction() throws SQLException {
        try (Connection connection = connect("defaultRowFetchSize=7000");
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            assertThat(readColumn(statement.executeQuery("SELECT * FROM detections"), "label"))
                    .hasSize(ROW_COUNT);
            assertThat(statement.executeQuery("SELECT * FROM detections").next())
                    .isTrue();
            waitForSelectCount(1);
            connection.rollback();
            waitForSelectCount(0);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            WHERE snr > ? AND ts > ? LIMIT ?                | float8 timestamptz int8
            WHERE beam % ? IN (?, 1) AND label LIKE ?       | int4 int4 text
            WHERE ts + ? > ts AND SQRT(?) > ?::real         | interval float8 float4
            GROUP BY beam HAVING COUNT(*) BETWEEN ? AND 100 | int8
            """)
    void anUntypedParameterHasTheTypeThatItsUseImplies(String clause, String expectedTypes) throws SQLException {
        try (Connection connection = connect("");
                PreparedStatement select = connection.prepareStatement("SELECT beam FROM detections " + clause)) {
            ParameterMetaData parameters = select.getParameterMetaData();
            List<String> types = new ArrayList<>();
            for (int number = 1; number <= parameters.getParameterCount(); number++) {
                types.add(parameters.getParameterTypeName(number));
            }
            assertThat(types).containsExactly(expectedTypes.split(" "));
        }
    }

    @Test
    void anUntypedParameterRoundsNoInteger() throws SQLException {
        try (Connection connection = connect("stringtype=unspecified");
                PreparedStatement select =
                        connection.prepareStatement("SELECT 310000000000000001 % ? AS x FROM (SELECT 1) WHERE 3 > ?")) {
            select.setString(1, "2");
            select.setString(2, "2.5");
            assertThat(readColumn(select.executeQuery(), "x")).containsExactly("1");
        }
    }

    @Test
    void aDeclaredCursorFetchesInParts() throws SQLException {
        try (Connection connection = connect("");
                Statement statement = connection.createStatement()) {
            String declaration = "DECLARE part NO SCROLL CURSOR FOR SELECT label FROM detections";
            assertThatThrownBy(() -> statement.execute(declaration)).hasMessageContaining("open transaction");
            connection.setAutoCommit(false);
            statement.execute(declaration);
            assertThat(readColumn(statement.executeQuery("FETCH FORWARD 7 FROM part"), "label"))
                    .hasSize(7);
            assertThat(readColumn(statement.executeQuery("FETCH ALL IN part"), "label"))
                    .hasSize(ROW_COUNT - 7);
            assertThat(readColumn(statement.executeQuery("FETCH part"), "label"))
                    .isEmpty();
            statement.execute("SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL");
            assertThatThrownBy(() -> statement.execute("FETCH part")).hasMessageContaining("does not exist");
        }
    }

    @Test
    void metadataListsTablesAndColumns() throws SQLException {
        try (Connection connection = connect("")) {
            assertThat(readColumn(
                            connection.getMetaData().getTables(null, "public", "%", new String[] {"TABLE", "VIEW"}),
                            "TABLE_NAME"))
                    .contains("alerts", "detections", "bright");
            assertThat(readColumn(connection.getMetaData().getColumns(null, null, "detections", "%"), "TYPE_NAME"))
                    .containsExactly("timestamptz", "int4", "float8", "text");
            assertThat(readColumn(connection.getMetaData().getSchemas(), "TABLE_SCHEM"))
                    .contains("public");
            assertThat(readColumn(connection.getMetaData().getCatalogs(), "TABLE_CAT"))
                    .containsExactly("australis");
            assertThat(readColumn(connection.getMetaData().getPrimaryKeys(null, null, "detections"), "COLUMN_NAME"))
                    .isEmpty();
            assertThat(connection.isValid(60)).isTrue();
        }
    }

    @Test
    void cancellationOrDisconnectionStopsAStatement() throws Exception {
        try (Connection connection = connect("");
                Statement statement = connection.createStatement()) {
            statement.setQueryTimeout(1);
            assertSqlState(() -> statement.executeQuery(ENDLESS_SELECT), "57014");
            waitForSelectCount(0);
            statement.setQueryTimeout(0);
            CompletableFuture<Void> select = CompletableFuture.runAsync(
                    () -> assertSqlState(() -> statement.executeQuery(ENDLESS_SELECT), "08006"));
            waitForSelectCount(1);
            connection.abort(Runnable::run);
            waitForSelectCount(0);
            select.join();
        }
    }

    @Test
    void copyStreamsEvents() throws Exception {
        try (Connection connection = connect("")) {
            StringWriter events = new StringWriter();
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut(
                            "COPY (SUBSCRIBE alerts FROM '2020-01-01 00:00:01' UNTIL '2020-01-01 00:00:03') TO STDOUT",
                            events);
            int rowCount = 0;
            for (String line : events.toString().lines().toList()) {
                rowCount += Json.MAPPER.readTree(line).path("rows").size();
            }
            assertThat(rowCount).isEqualTo(60);
        }
    }

    @Test
    void refusesWrongWeakAndRevokedTokensAndPlaintext() throws SQLException {
        assertSqlState(() -> connect("", SecretFiles.generateSecret()), "28P01");
        assertSqlState(() -> connect("", admin.createToken("source", Role.INGEST, List.of())), "42501");
        assertThatThrownBy(() -> connect("sslmode=disable")).hasMessageContaining("requires TLS");
        String token = admin.createToken("dashboard", Role.READ, List.of());
        try (Connection connection = connect("", token);
                Statement statement = connection.createStatement()) {
            assertSqlState(() -> statement.execute("SELECT * FROM detections"), "42501");
            assertSqlState(() -> statement.execute("DROP QUERY alerts"), "42501");
            assertThat(readColumn(statement.executeQuery("SHOW QUERIES"), "name"))
                    .contains("alerts");
            admin.revokeToken("dashboard");
            assertThatThrownBy(() -> statement.execute("SELECT * FROM alerts")).isInstanceOf(SQLException.class);
        }
        assertSqlState(() -> connect("", token), "28P01");
    }

    @Test
    void rollbackReportsThatAChangeStays() throws SQLException {
        try (Connection connection = connect("");
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.execute("CREATE VIEW kept AS SELECT snr FROM bright");
            statement.execute("SAVEPOINT later; ROLLBACK WORK TO SAVEPOINT later");
            assertThatThrownBy(connection::rollback).hasMessageContaining("ROLLBACK has undone none");
            assertThat(readColumn(
                            statement.executeQuery(
                                    "SELECT DISTINCT round((snr / 8)::numeric, 2)::float AS x FROM kept"),
                            "x"))
                    .containsExactly("12.38");
            statement.execute("DROP VIEW kept");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '"', textBlock = """
        "" ==> BEGIN READ ONLY
        "" ==> START TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY; COMMIT AND CHAIN
        "" ==> BEGIN; SET TRANSACTION READ ONLY
        "" ==> SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY
        "" ==> SET default_transaction_read_only = on; BEGIN
        options=-c%20default_transaction_read_only%3Don ==> RESET ALL
        """)
    void readOnlyTransactionRefusesChanges(String option, String script) throws SQLException {
        try (Connection connection = connect(option);
                Statement statement = connection.createStatement()) {
            statement.execute(script);
            assertSqlState(() -> statement.execute("CREATE VIEW refused AS SELECT * FROM bright"), "25006");
            assertThat(readColumn(statement.executeQuery("SHOW transaction_read_only"), "transaction_read_only"))
                    .containsExactly("on");
            statement.execute("ROLLBACK; BEGIN READ WRITE; CREATE VIEW accepted"
                    + Integer.toHexString(script.hashCode()) + " AS SELECT * FROM bright; COMMIT");
        }
    }

    @Test
    void refusesSettingsThatItCannotHonor() throws SQLException {
        assertSqlState(() -> connect("options=-c%20TimeZone%3DAustralia/Perth"), "0A000");
        try (Connection connection = connect("");
                Statement statement = connection.createStatement()) {
            assertSqlState(() -> statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ"), "0A000");
            assertSqlState(() -> connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE), "0A000");
            connection.setTransactionIsolation(Connection.TRANSACTION_READ_UNCOMMITTED);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '"', textBlock = """
        name ~~ 'J05' || '%' FROM (VALUES ('J0534')) t (name) ==> t
        'a_b' LIKE 'a\\_b' AND 'axb' NOT LIKE 'a' || LOWER('\\_B')::text ==> t
        'a_b' OPERATOR(pg_catalog.!~~) CASE WHEN 'x' LIKE E'\\\\x' THEN 'a\\_b' END ==> f
        'a\\b' LIKE ('a\\b') ESCAPE '' ==> t
        extract(epoch from '2020-01-01 00:00:00.25'::timestamptz) ==> 1577836800.250000
        CAST(extract(epoch from TIMESTAMP '2020-01-01 00:00:00.123') * 1000 AS BIGINT) ==> 1577836800123
        SUM(extract(epoch from ts)) FROM detections WHERE beam = 1 ==> 15778368049995.000000
        TO_TIMESTAMP(extract(epoch from TIMESTAMP '2020-01-01 00:00:00.25')) ==> 2020-01-01 00:00:00.25+00
        floor(extract(epoch from TIMESTAMP '2020-01-01 00:00:00.75') / 0.5) * 0.5 ==> 1577836800.5
        """)
    void patternsAndEpochsHaveTheMeaningOfPostgres(String selectList, String expectedValue) throws SQLException {
        try (Connection connection = connect("");
                ResultSet result = connection.createStatement().executeQuery("SELECT " + selectList)) {
            assertThat(result.next()).isTrue();
            assertThat(result.getString(1)).isEqualTo(expectedValue);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void preparedStatementFollowsChangedColumns(int prepareThreshold) throws SQLException {
        String view = "changing" + (prepareThreshold + 1);
        try (Connection connection = connect("prepareThreshold=" + prepareThreshold);
                PreparedStatement select = connection.prepareStatement("SELECT * FROM " + view + " LIMIT 1")) {
            for (String columns : List.of(
                    "CAST(7 AS BIGINT) AS ra, 1e0 AS decl", "7e0 AS ra, 1e0 AS decl", "1e0 AS decl, 7e0 AS ra")) {
                admin.executeSql("DROP VIEW IF EXISTS " + view + "; CREATE VIEW " + view + " AS SELECT " + columns
                        + " FROM bright");
                for (int execution = 0; execution < 3; execution++) {
                    ResultSet result = select.executeQuery();
                    assertThat(result.next()).isTrue();
                    assertThat(result.getDouble("ra")).as(columns).isEqualTo(7);
                }
            }
        }
    }

    @Test
    void preparedStatementFollowsTheTypeOfANumericParameter() throws SQLException {
        try (Connection connection = connect("prepareThreshold=1");
                PreparedStatement select = connection.prepareStatement("SELECT 2 * ?")) {
            for (double factor : new double[] {0.1, 0.1, 0.1, 0.5, 0.5, 0.1}) {
                select.setBigDecimal(1, new BigDecimal(factor));
                ResultSet result = select.executeQuery();
                assertThat(result.next()).isTrue();
                assertThat(result.getDouble(1)).isEqualTo(2 * factor);
            }
        }
    }

    @Test
    void cancellationOfAnIdleSessionHasNoEffect() throws SQLException {
        try (Connection connection = connect("");
                Statement statement = connection.createStatement()) {
            // It returns when the node has closed the connection of the request.
            connection.unwrap(PGConnection.class).cancelQuery();
            assertThat(readColumn(statement.executeQuery("SELECT 1 AS n"), "n")).containsExactly("1");
        }
    }

    @Test
    void copySendsEachEventAsOneRow() throws Exception {
        admin.executeSql(
                "CREATE QUERY padded WITH (start = 'earliest') AS SELECT REPEAT(label, 10000) AS padding FROM detections WHERE label = 'row 1234'");
        try (Connection connection = connect("")) {
            CopyOut copy = connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SUBSCRIBE padded UNTIL '2020-01-01 00:00:02') TO STDOUT");
            int rowCount = 0;
            for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
                assertThat(line).endsWith('\n');
                JsonNode event = Json.MAPPER.readTree(line);
                rowCount += event.get("type").asText().equals("stable")
                        ? event.get("rows").size()
                        : 0;
            }
            assertThat(rowCount).isEqualTo(3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -1})
    void largeRowHasItsValues(int prepareThreshold) throws SQLException {
        try (Connection connection = connect("prepareThreshold=" + prepareThreshold);
                ResultSet result = connection
                        .prepareStatement(
                                "SELECT REPEAT('é', 100000), NULL, COUNT(*), ARRAY_AGG(beam) FROM detections WHERE beam = 2")
                        .executeQuery()) {
            assertThat(result.next()).isTrue();
            assertThat(result.getString(1)).isEqualTo("é".repeat(100_000));
            assertThat(result.getString(2)).isNull();
            assertThat(result.getLong(3)).isEqualTo(ROWS_PER_STREAM);
            assertThat(result.getString(4)).isEqualTo("[" + "2,".repeat(ROWS_PER_STREAM - 1) + "2]");
        }
    }

    private Connection connect(String option) throws SQLException {
        return connect(option, cluster.getDirectory().readToken());
    }

    private Connection connect(String option, String token) throws SQLException {
        return DriverManager.getConnection(
                cluster.getNode("n2").getUrl().replace("https:", "jdbc:postgresql:")
                        + "/australis?sslmode=verify-full&sslrootcert=" + clusterPath.resolve("ca.crt") + "&" + option,
                "australis",
                token);
    }

    private static List<String> readColumn(ResultSet result, String name) throws SQLException {
        List<String> values = new ArrayList<>();
        while (result.next()) {
            values.add(result.getString(name));
        }
        return values;
    }

    private static void assertSqlState(
            org.assertj.core.api.ThrowableAssert.ThrowingCallable call, String expectedState) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState())
                                .as(error.getMessage())
                                .isEqualTo(expectedState));
    }
}
