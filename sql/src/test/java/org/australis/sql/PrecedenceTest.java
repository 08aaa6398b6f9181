package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.australis.core.AustralisException;
import org.junit.jupiter.api.Test;

/** Applies every pair of operators without parentheses. Where DuckDB and Australis both accept it, the values are equal. */
class PrecedenceTest {
    private static final List<String> PREFIXES = List.of("", "NOT ");
    private static final List<List<String>> OPERANDS = List.of(
            List.of("7", "3", "2"),
            List.of("2", "2", "2"),
            List.of("FALSE", "FALSE", "TRUE"),
            List.of("TRUE", "FALSE", "FALSE"),
            List.of("FALSE", "FALSE", "FALSE"),
            List.of("CAST(NULL AS BOOLEAN)", "TRUE", "FALSE"),
            List.of("TRUE", "7", "3"),
            List.of("7", "3", "FALSE"),
            List.of("'ab'", "'a'", "'b'"));

    /** $ is the next operand. */
    private static final List<String> SUFFIXES = List.of(
            "+ $",
            "- $",
            "* $",
            "/ $",
            "% $",
            "|| $",
            "= $",
            "<> $",
            "< $",
            "AND $",
            "OR $",
            "LIKE $",
            "IN ($)",
            "BETWEEN $ AND $",
            "IS NULL",
            "IS TRUE",
            "IS NOT FALSE",
            "IS DISTINCT FROM $");

    @Test
    void everyPairOfOperatorsMatchesDuckDb() throws SQLException {
        List<String> mismatches = new ArrayList<>();
        int comparedCount = 0;
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
            try (Statement statement = connection.createStatement()) {
                statement.execute("SET integer_division = true");
            }
            for (String text : listExpressions()) {
                String actual = evaluateInAustralis(text);
                String expected = actual == null ? null : evaluateInDuckDb(connection, text);
                comparedCount += expected == null ? 0 : 1;
                if (expected != null && !expected.equals(actual)) {
                    mismatches.add(text + " is " + actual + "; expected " + expected);
                }
            }
        }
        assertThat(mismatches).isEmpty();
        assertThat(comparedCount).isGreaterThan(1000);
    }

    private static List<String> listExpressions() {
        List<String> expressions = new ArrayList<>();
        for (List<String> operands : OPERANDS) {
            for (String first : SUFFIXES) {
                for (String second : SUFFIXES) {
                    PREFIXES.forEach(prefix -> expressions.add(prefix + operands.get(0) + " "
                            + first.replace("$", operands.get(1)) + " " + second.replace("$", operands.get(2))));
                }
            }
        }
        return expressions;
    }

    /** Returns null for a refusal. */
    private static String evaluateInAustralis(String text) {
        try {
            return ExpressionTest.evaluateText(text);
        } catch (AustralisException refusal) {
            return null;
        }
    }

    /** Returns null for a refusal. */
    private static String evaluateInDuckDb(Connection connection, String text) {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT " + text)) {
            result.next();
            return Objects.requireNonNullElse(result.getString(1), "NULL");
        } catch (SQLException refusal) {
            return null;
        }
    }
}
