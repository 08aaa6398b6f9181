package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Verifies each query of the SQL scripts beside this class. */
class QueryResultTest {
    private static QueryVerifier verifier;

    @BeforeAll
    static void openVerifier() throws SQLException {
        verifier = new QueryVerifier(1);
    }

    @AfterAll
    static void closeVerifier() throws SQLException {
        verifier.close();
    }

    static Stream<Named<String>> listQueries() throws IOException {
        return Stream.concat(
                Stream.concat(readQueries("oracle-queries.sql"), readQueries("window-queries.sql")),
                readQueries("join-queries.sql"));
    }

    private static Stream<Named<String>> readQueries(String fileName) throws IOException {
        try (InputStream input = QueryResultTest.class.getResourceAsStream(fileName)) {
            return StatementParser.parseScript(new String(input.readAllBytes(), StandardCharsets.UTF_8)).stream()
                    .map(Statement.CreateQuery.class::cast)
                    .map(query -> Named.of(query.name(), query.select().text()));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT t.beam, b.x FROM t FULL JOIN b ON b.k = t.k AND b.ts BETWEEN t.ts AND t.ts + INTERVAL '1' SECOND",
                "SELECT ts, beam, SUM(k) FROM t GROUP BY ts, ROLLUP (beam)"
            })
    void copiesOfAnInputBreakTiesAlike(String select) throws SQLException {
        String tiedRows = """
                WITH t AS (SELECT window_end AS ts, beam, k FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                           QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY site) = 1)
                """;

        assertThat(verifier.verifyQuery(
                        tiedRows + select, tiedRows.replace("BY site", "BY site, beam, k NULLS LAST") + select))
                .isPositive();
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listQueries")
    void matchesDuckDb(String select) throws SQLException {
        assertThat(verifier.verifyQuery(select)).as("row count").isPositive();
    }
}
