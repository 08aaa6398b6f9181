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

    @ParameterizedTest(name = "{0}")
    @MethodSource("listQueries")
    void matchesDuckDb(String select) throws SQLException {
        assertThat(verifier.verifyQuery(select)).as("row count").isPositive();
    }
}
