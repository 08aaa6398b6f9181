package org.australis.sql.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.FallbackMode;
import org.australis.engine.plan.Placement;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.SqlText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementParserTest {
    private static final Position START = Position.START;

    @Test
    void parsesTable() {
        Statement statement = parseStatement("""
                \uFEFFcreate table Hits (Time timestamp(9), dec DOUBLE PRECISION NOT NULL, "beam id" varchar(8), value decimal(6, 2))
                with (Stream_Column = 'BEAM ID', retention = '2h', 'null' = '*', set = 'dec=1', set = 'value=2');""");
        assertThat(((Statement.CreateTable) statement).definition())
                .isEqualTo(new TableDefinition(
                        "hits",
                        Schema.of(
                                new Field("Time", DataType.TIMESTAMP),
                                new Field("dec", DataType.DOUBLE),
                                new Field("beam id", DataType.VARCHAR.withNullable(true)),
                                new Field("value", new DataType(DataType.Kind.DECIMAL, 6, 2, true))),
                        false,
                        0,
                        2,
                        -1,
                        Map.of("retention", "2h", "null", "*", "set", "dec=1; value=2")));
    }

    @Test
    void parsesQueryOptions() {
        Statement.CreateQuery query = (Statement.CreateQuery) parseStatement("""
                CREATE QUERY q WITH (max_delay = '250ms', regions = 'r01, r02,r03', placement = 'Staged', parallelism = 4,
                  start = '1970-01-01T00:00:01Z', key = 'B', retention = '1d') AS
                  SELECT ';' -- comment;
                  FROM t;""");
        QueryOptions options = query.options();
        assertThat(options)
                .isEqualTo(new QueryOptions(
                        250 * Timestamps.MILLISECOND,
                        3,
                        List.of("r01", "r02", "r03"),
                        new PlannerOptions(Placement.STAGED, 4),
                        new StartOption.At(Timestamps.SECOND),
                        OptionalLong.empty(),
                        List.of("B"),
                        86_400 * Timestamps.SECOND,
                        FallbackMode.SPLIT,
                        new Position("", 2, 41),
                        Map.of(
                                "max_delay",
                                "250ms",
                                "regions",
                                "r01, r02,r03",
                                "placement",
                                "Staged",
                                "parallelism",
                                "4",
                                "start",
                                "1970-01-01T00:00:01Z",
                                "key",
                                "B",
                                "retention",
                                "1d")));
        assertThat(query.select()).isEqualTo(new SqlText("SELECT ';' -- comment;\n  FROM t", new Position("", 3, 3)));
        assertThat(options.resolveKeyColumns(Schema.of(new Field("a", DataType.INT), new Field("b", DataType.INT))))
                .containsExactly(1);
        assertThatThrownBy(() -> options.resolveKeyColumns(Schema.of()))
                .hasMessageStartingWith("line 2, column 41: key column 'B'");
    }

    @Test
    void appliesQueryDefaults() {
        assertThat(((Statement.ExplainSelect) parseStatement("EXPLAIN WITH v AS (SELECT 1) SELECT 2")).options())
                .isEqualTo(new QueryOptions(
                        3 * Timestamps.SECOND,
                        2,
                        List.of(),
                        PlannerOptions.DEFAULT,
                        new StartOption.Latest(),
                        OptionalLong.empty(),
                        List.of(),
                        Timestamps.END,
                        FallbackMode.SPLIT,
                        START,
                        Map.of()));
    }

    @Test
    void parsesAdministrativeStatements() {
        assertThat(parseStatement(
                        "CREATE STREAM 'B7' INTO T WITH (region = 'r05', site = 24, paused = true, start = earliest)"))
                .isEqualTo(new Statement.CreateStream(
                        START, "B7", "t", "r05", "24", new StartOption.Earliest(), true, Statement.OnExisting.FAIL));
        assertThat(parseStatement("ALTER STREAM '7' INTO t PAUSE"))
                .isEqualTo(new Statement.AlterStream(START, "7", "t", Statement.StreamAction.PAUSE));
        assertThat(parseStatement("ALTER TABLE T FORCE RECOVERY IN REGION 'r05'"))
                .isInstanceOf(Statement.ForceRecovery.class)
                .extracting("table", "region")
                .containsExactly("t", "r05");
        assertThat(parseStatement("ALTER SITE '24' CLOSE"))
                .isEqualTo(new Statement.AlterSite(START, "24", null, Statement.StreamAction.CLOSE));
        assertThat(parseStatement("DROP QUERY q PURGE")).isEqualTo(new Statement.DropQuery(START, "q", false, true));
        assertThat(parseStatement("DROP VIEW IF EXISTS v")).isEqualTo(new Statement.DropView(START, "v", true));
        assertThat(parseStatement("DROP TABLE t")).isEqualTo(new Statement.DropTable(START, "t", false, false, false));
        assertThat(parseStatement("EXPLAIN Q;;")).isEqualTo(new Statement.ExplainQuery(START, "q"));
        assertThat(parseStatement("show streams")).isEqualTo(new Statement.Show(START, Statement.ShowTarget.STREAMS));
        assertThat(StatementParser.parseScript(" -- nothing\n")).isEmpty();
    }

    @Test
    void splitsAssignments() {
        assertThat(StatementParser.parseAssignments("TS = FROM_MJD(mjd), name=CONCAT(a, ',;'); b=1;")
                        .entrySet())
                .extracting(entry -> entry.getKey() + ":" + entry.getValue().text())
                .containsExactly("ts:FROM_MJD(mjd)", "name:CONCAT(a, ',;')", "b:1");
    }

    /** A caret marks the position that the error must name. */
    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '~', textBlock = """
            ^INSERT INTO t VALUES (1) ==> expected SELECT, CREATE, ALTER, DROP, EXPLAIN or SHOW, but found 'INSERT'
            CREATE TABLE t (ts TIMESTAMP, PRIMARY KEY (^k)) ==> is not a column
            CREATE TABLE t (ts TIMESTAMP, k INT, PRIMARY KEY (k, ^ts) NOT ENFORCED) ==> remove it from the PRIMARY KEY
            CREATE TABLE t (ts TIMESTAMP, k INT PRIMARY KEY, j INT ^PRIMARY KEY) ==> already has a PRIMARY KEY
            CREATE TABLE t (ts TIMESTAMP, ^k INT PRIMARY KEY) WITH (retention = '7d') ==> remove the retention option
            CREATE REFERENCE TABLE t (^k INT NOT NULL PRIMARY KEY) ==> has no versions
            CREATE TABLE t (ts TIMESTAMP, ^WATERMARK FOR ts AS ts) ==> use WITH (time_column
            SHOW TABLES ^SHOW VIEWS ==> expected ';'
            SHOW TABLES ^/* open ==> no closing */
            SHOW ^? ==> unexpected character '?'
            CREATE TABLE ^"../t" (ts TIMESTAMP) ==> ASCII letters
            CREATE TABLE t (ts TIMESTAMP, ^TS INT) ==> declared twice
            CREATE TABLE t (ts TIMESTAMP(^10)) ==> from 0 to 9
            CREATE TABLE t (ts ^BLOB) ==> type 'BLOB' is not supported
            CREATE TABLE t (ts TIMESTAMP ^n INT) ==> expected ',' or ')'
            ^CREATE TABLE t (n INT) ==> has 0 TIMESTAMP columns
            CREATE TABLE t (n INT) WITH (time_column = ^'n') ==> must be TIMESTAMP
            CREATE TABLE t (ts TIMESTAMP) WITH (site_column = ^'site') ==> is not a column
            CREATE TABLE t (ts TIMESTAMP) WITH (retention = ^'soon') ==> not a valid duration
            CREATE REFERENCE TABLE t (ts TIMESTAMP) WITH (^time_column = 'ts') ==> unknown option
            CREATE QUERY q WITH (max_delay = ^3s) AS SELECT 1 ==> put a duration in single quotes
            CREATE QUERY q WITH (max_delay = ^'0s') AS SELECT 1 ==> must be positive
            CREATE QUERY q WITH (replicas = ^0) AS SELECT 1 ==> from 1 to 64
            CREATE QUERY q WITH (replicas = 1, ^replicas = 2) AS SELECT 1 ==> given twice
            ^CREATE QUERY q WITH (replicas = 1, regions = 'r01,r02') AS SELECT 1 ==> each need a replica
            CREATE QUERY q WITH (placement = ^'near') AS SELECT 1 ==> one of fused, staged, scattered
            CREATE QUERY q WITH (start = ^'today') AS SELECT 1 ==> earliest, latest or a timestamp
            CREATE VIEW v AS ^; ==> expected SELECT
            ALTER STREAM '1' INTO t ^STOP ==> one of PAUSE, RESUME, CLOSE
            """)
    void namesPositionAndCause(String marked, String cause) {
        assertThatThrownBy(() -> StatementParser.parseScript(marked.replace("^", "")))
                .isInstanceOf(AustralisException.class)
                .hasMessageStartingWith("line 1, column " + (marked.indexOf('^') + 1) + ": ")
                .hasMessageContaining(cause);
    }

    @Test
    void parsesWithoutCalcite() throws Exception {
        List<URL> urls = new ArrayList<>();
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            if (!entry.contains("calcite") && !entry.contains("avatica")) {
                urls.add(Path.of(entry).toUri().toURL());
            }
        }
        try (URLClassLoader loader =
                new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
            assertThatThrownBy(() -> loader.loadClass("org.apache.calcite.sql.SqlNode"))
                    .isInstanceOf(ClassNotFoundException.class);
            Object statements = loader.loadClass(StatementParser.class.getName())
                    .getMethod("parseScript", String.class)
                    .invoke(
                            null,
                            "CREATE TABLE t (ts TIMESTAMP); CREATE QUERY q WITH (max_delay = '1s') AS SELECT * FROM t");
            assertThat((List<?>) statements).hasSize(2);
        }
    }

    private static Statement parseStatement(String text) {
        List<Statement> statements = StatementParser.parseScript(text);
        assertThat(statements).hasSize(1);
        return statements.getFirst();
    }
}
