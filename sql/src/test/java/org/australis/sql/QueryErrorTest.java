package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.australis.sql.syntax.SqlText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryErrorTest {
    /** A caret marks the position that the error must name, and $w is a tumbling window. */
    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '~', textBlock = """
            SELECT ^FROM a ==> syntax error at 'FROM'
            SELECT k FROM a WHERE^ ==> syntax error at the end of the text
            SELECT k, dec, time, value x ^y FROM a ==> syntax error at 'y'
            SELECT k FROM a WHERE tag = ^'open ==> no closing '
            SELECT k::^MONEY FROM a ==> use BOOLEAN, INT
            SELECT k FROM ^missing ==> table or view 'missing' does not exist
            SELECT k, ^snr FROM a ==> column 'snr' does not exist; the columns are ts, beam, site, k, x, tag
            SELECT ^z.k FROM a ==> alias 'z' is not in the FROM clause
            SELECT ^k FROM a JOIN b ON a.ts = b.ts ==> column 'k' is ambiguous
            ^SELECT 1 ==> needs a FROM clause
            SELECT ^frobnicate(k) FROM a ==> FROBNICATE is unknown
            SELECT ^SQRT(x, 2) FROM a ==> argument count of SQRT must be 1, but is 2
            SELECT ^UPPER(x) FROM a ==> argument 1 of UPPER must be VARCHAR, but is DOUBLE
            SELECT ^ts + 1 FROM a ==> + cannot be applied to TIMESTAMP(6) and INT
            SELECT k FROM a WHERE ^tag = k ==> types VARCHAR and INT do not match
            SELECT k FROM a WHERE ^ts > 'noon' ==> 'noon' is not a valid TIMESTAMP
            SELECT k FROM a WHERE ^k + 1 ==> must be BOOLEAN
            SELECT CAST(x AS ^FLOAT) FROM a ==> type 'FLOAT' is not supported
            SELECT CAST(tag AS ^VARCHAR(2)) FROM a ==> takes no parameter
            SELECT ^1e999 FROM a ==> out of range for DOUBLE
            SELECT ^RAND() FROM a ==> RAND is nondeterministic
            SELECT k FROM a WHERE ts > ^CURRENT_TIMESTAMP ==> CURRENT_TIMESTAMP is nondeterministic
            SELECT ts + INTERVAL ^'1' MONTH FROM a ==> unit MONTH is not supported
            SELECT ts + INTERVAL ^'0.5' NANOSECOND FROM a ==> not a whole number of nanoseconds
            SELECT ts + INTERVAL ^k SECOND FROM a ==> expected a constant
            SELECT ^COUNT(*) FROM a ==> without GROUP BY
            SELECT k, COUNT(*) FROM a ^GROUP BY k ==> state would grow without bound
            ^SELECT DISTINCT k FROM a ==> state would grow without bound
            SELECT k, COUNT(*) FROM $w ^GROUP BY k ==> state would grow without bound
            SELECT ^x FROM $w GROUP BY window_end ==> column 'x' must be in GROUP BY
            SELECT MAX(^SUM(x)) FROM $w GROUP BY window_end ==> not allowed here
            SELECT k FROM a WHERE ^SUM(x) > 1 ==> not allowed here
            SELECT ^STDDEV(ts) FROM $w GROUP BY window_end ==> must be a number
            SELECT ^ARG_MAX(k) FROM $w GROUP BY window_end ==> must be 2, but is 1
            SELECT ^ARRAY_AGG(DISTINCT k ORDER BY x) FROM $w GROUP BY window_end ==> can be ordered only by x
            SELECT ^ARRAY_AGG(k) < ARRAY_AGG(site) FROM $w GROUP BY window_end ==> cannot be applied to INT ARRAY
            SELECT ^LAST_VALUE(x) OVER (ORDER BY ts ROWS 2 PRECEDING) FROM a ==> ARG_MAX(x, time)
            SELECT ^SUM(tag) FROM $w GROUP BY window_end ==> must be a number
            SELECT COUNT(*) FROM $w GROUP BY window_end, ^1 ==> cannot contain an aggregate
            SELECT k FROM $w ^GROUP BY ROLLUP(window_end, k) ==> include window_start and window_end
            SELECT ^GROUPING(x) FROM $w GROUP BY window_end, ROLLUP(k) ==> must be a key of GROUP BY
            SELECT k FROM $w GROUP BY window_end, CUBE(k, x, tag, site, beam, ts, ^k + 1) ==> more than 64 grouping sets
            SELECT k FROM a ORDER BY ^x ==> ORDER BY and LIMIT
            SELECT k FROM a UNION ^SELECT k FROM b ==> use UNION ALL
            SELECT k FROM a UNION ALL ^SELECT ts FROM b ==> do not match
            SELECT a.k FROM a ^JOIN b ON a.k = b.k ==> no lower and upper time bound
            SELECT a.k FROM a ^JOIN b ON a.ts < b.ts ==> no lower and upper time bound
            SELECT a.k FROM a ^JOIN b ON a.ts = b.ts OR a.k = b.k ==> no lower and upper time bound
            SELECT a.k FROM a ^JOIN b ON a.ts < b.ts AND b.ts < a.ts ==> no pair of rows
            SELECT a.k FROM a FULL ^JOIN r ON a.k = r.k ==> cannot be the outer side
            SELECT k FROM a WHERE NOT ^EXISTS (SELECT 1 FROM b WHERE b.k = a.k) ==> no lower and upper time bound
            SELECT k FROM a WHERE EXISTS (SELECT ^COUNT(*) FROM r) ==> not allowed here
            SELECT k FROM a WHERE k = 1 OR ^EXISTS (SELECT 1 FROM r) ==> a subquery is supported only
            SELECT k FROM a WHERE ^k NOT IN (SELECT k FROM r) ==> use NOT EXISTS
            SELECT a.k FROM r LEFT ^JOIN a ON a.k = r.k ==> cannot be the outer side
            ^SELECT k FROM r ==> reference table 'r' has no event time
            SELECT ^RANK() OVER (ORDER BY ts) FROM a ==> add window_start and window_end
            SELECT ^SUM(x) OVER (ORDER BY ts ROWS BETWEEN UNBOUNDED PRECEDING AND 1 FOLLOWING) FROM a ==> ends at CURRENT ROW
            SELECT ^SUM(x) OVER (ORDER BY x ROWS 2 PRECEDING) FROM a ==> must begin with a time column
            SELECT SUM(x) OVER (ORDER BY ts ROWS ^1.5 PRECEDING) FROM a ==> must be a constant integer
            SELECT ^SUM(x) OVER (ORDER BY ts ROWS BETWEEN 1 PRECEDING AND 2 PRECEDING) FROM a ==> earlier bound first
            SELECT ^SUM(x) OVER (ORDER BY ts ROWS 2 PRECEDING EXCLUDE CURRENT ROW) FROM a ==> at 1 PRECEDING
            SELECT SUM(x) OVER v FROM a WINDOW v AS (^v ORDER BY ts) ==> declare it before
            SELECT ^SUM(x) OVER (ORDER BY ts DESC RANGE INTERVAL '1' DAY PRECEDING) FROM a ==> ascending
            SELECT ^LEAD(x) OVER (ORDER BY ts) FROM a ==> add window_start and window_end
            SELECT LAG(x, ^k) OVER (ORDER BY ts) FROM a ==> must be a constant integer
            SELECT ^RANK() OVER (PARTITION BY window_end) FROM $w ==> expected RANK() OVER
            SELECT k FROM a QUALIFY ^ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) = 1 ==> put ROW_NUMBER in a MATERIALIZED VIEW
            SELECT k FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(^k), INTERVAL '1' DAY)) ==> must be a TIMESTAMP
            SELECT k FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), ^INTERVAL '0' DAY)) ==> must be from 1ns
            SELECT k FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), ^5)) ==> must be a constant interval
            SELECT k FROM TABLE(^HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '1' DAY)) ==> lacks its argument SIZE
            SELECT k FROM TABLE(^SLIDE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' DAY)) ==> SLIDE is not supported; use TUMBLE
            SELECT k FROM TABLE(CUMULATE(TABLE a, DESCRIPTOR(ts), INTERVAL '2' DAY, ^INTERVAL '3' DAY)) ==> such as 4d
            SELECT k FROM TABLE(CLUSTER(TABLE a, DESCRIPTOR(ts), INTERVAL '1' DAY, DESCRIPTOR(^tag), 1)) ==> use PARTITION BY
            SELECT k FROM TABLE(CLUSTER(TABLE a, DESCRIPTOR(ts), INTERVAL '1' DAY, DESCRIPTOR(x), ^k)) ==> such as 3.5
            SELECT k FROM TABLE(^CLUSTER(TABLE a, DESCRIPTOR(ts), INTERVAL '1' DAY, DESCRIPTOR(x), 1)) ==> MAX_DURATION
            WITH s AS (SELECT ts FROM TABLE(SESSION(TABLE a, DESCRIPTOR(ts), INTERVAL '1' DAY))) \
            SELECT 1 FROM TABLE(TUMBLE(TABLE s, DESCRIPTOR(^ts), INTERVAL '1' DAY)) ==> cannot be the time column
            WITH s AS (SELECT b.ts FROM a LEFT JOIN b ON a.ts = b.ts) \
            SELECT 1 FROM TABLE(TUMBLE(TABLE s, DESCRIPTOR(^ts), INTERVAL '1' DAY)) ==> cannot be the time column
            """)
    void namesPositionAndCause(String markedSelect, String cause) {
        assertRefusal(markedSelect, cause);
    }

    static void assertRefusal(String markedSelect, String cause) {
        String marked = markedSelect.replace("$w", "TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND))");
        assertThatThrownBy(() -> TestTables.planQuery(marked.replace("^", "")))
                .isInstanceOf(AustralisException.class)
                .hasMessageStartingWith("line 1, column " + (marked.indexOf('^') + 1) + ": ")
                .hasMessageContaining(cause);
    }

    @Test
    void namesPositionInScript() {
        String script =
                "SHOW TABLES;\r\n/* two\nlines */ CREATE QUERY q AS SELECT 'a\nb', -- comment\n  INTERVAL '1' DAY, nope FROM a";
        Statement.CreateQuery query =
                (Statement.CreateQuery) StatementParser.parseScript(script).getLast();
        assertThatThrownBy(() -> QueryPlanner.plan(query.select(), TestTables.CATALOG, PlannerOptions.DEFAULT))
                .hasMessageStartingWith("line 5, column 21: column 'nope'");
    }

    @Test
    void namesViewThatContainsError() {
        assertThatThrownBy(() -> planWithViews("CREATE VIEW v AS SELECT k FROM a\nGROUP BY k", "SELECT * FROM v"))
                .hasMessageStartingWith("view v, line 2, column 1: ");
        assertThatThrownBy(() -> planWithViews("CREATE VIEW v AS SELECT * FROM v", "SELECT * FROM v"))
                .hasMessage("view v, line 1, column 15: view 'v' refers to itself");
    }

    @Test
    void refusesOversizedQueries() {
        StringBuilder unions = new StringBuilder("CREATE VIEW v0 AS SELECT k FROM a;");
        StringBuilder squares = new StringBuilder("CREATE VIEW v0 AS SELECT k FROM a;");
        for (int index = 1; index <= 40; index++) {
            unions.append("CREATE VIEW v%d AS SELECT k FROM v%2$d UNION ALL SELECT k FROM v%2$d;"
                    .formatted(index, index - 1));
            squares.append("CREATE VIEW v%d AS SELECT k * k AS k FROM v%d;".formatted(index, index - 1));
        }
        assertLimitExceeded(unions.toString(), "SELECT k FROM v40");
        assertLimitExceeded(squares.toString(), "SELECT k FROM v40");
        for (String expression : List.of(
                "(".repeat(1000) + "k" + ")".repeat(1000),
                "k" + " + k".repeat(1000),
                "k" + " + k".repeat(100_000),
                "NOT ".repeat(20_000) + "TRUE",
                "k = 0" + " OR k = 1".repeat(1000),
                "NULLIF(".repeat(40) + "k" + ", 1)".repeat(40),
                "CASE ".repeat(40) + "k" + " WHEN 1 THEN 2 WHEN 2 THEN 1 END".repeat(40))) {
            assertLimitExceeded("", "SELECT " + expression + " FROM a");
        }
    }

    @Test
    void acceptsQueriesNearLimits() {
        String list = IntStream.range(0, 10_000).mapToObj(String::valueOf).collect(Collectors.joining(", "));
        for (String select : List.of(
                "SELECT " + "(".repeat(60) + "k" + " + 1)".repeat(60) + " FROM a",
                "SELECT k FROM " + "(SELECT k FROM ".repeat(60) + "a" + ")".repeat(60),
                "SELECT k" + " + k".repeat(190) + " FROM a",
                "SELECT k FROM a WHERE beam IN (" + list + ")")) {
            QueryPlan plan = TestTables.planQuery(select);
            assertThat(Json.decode(Json.encode(plan), QueryPlan.class)).isEqualTo(plan);
        }
    }

    private static void assertLimitExceeded(String views, String select) {
        assertThatThrownBy(() -> planWithViews(views, select))
                .as("%.40s", select)
                .isInstanceOfSatisfying(
                        AustralisException.class,
                        error -> assertThat(error.code())
                                .as("%s", error)
                                .isEqualTo(AustralisException.Code.LIMIT_EXCEEDED))
                .hasMessageContaining(", column ");
    }

    private static void planWithViews(String views, String select) {
        MemoryCatalog catalog =
                MemoryCatalog.fromStatements(StatementParser.parseScript(TestTables.DEFINITIONS + views));
        QueryPlanner.plan(SqlText.of(select), catalog, PlannerOptions.DEFAULT);
    }
}
