package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares every digit with DuckDB, for each pair of exact or timestamp types at their extreme values. */
class TypePairTest {
    private static final List<List<TypeSample>> FAMILIES = List.of(
            List.of(
                    new TypeSample("INT", List.of("1", "2147483647", "-2147483648")),
                    new TypeSample("BIGINT", List.of("1", "9223372036854775807", "-999999999999999999")),
                    new TypeSample("DECIMAL(18, 0)", List.of("1", "2147483647", "-999999999999999999")),
                    new TypeSample("DECIMAL(4, 2)", List.of("1", "99.99", "-0.01")),
                    new TypeSample("DECIMAL(18, 2)", List.of("1", "9999999999999999.99", "-0.01")),
                    new TypeSample("DECIMAL(10, 6)", List.of("1", "9999.999999", "-0.01")),
                    new TypeSample("DECIMAL(18, 13)", List.of("1", "99999.9999999999999", "-0.01"))),
            List.of(
                    new TypeSample("TIMESTAMP(0)", List.of("2027-01-01 00:00:01", "1969-12-31 23:59:59")),
                    new TypeSample("TIMESTAMP(3)", List.of("2027-01-01 00:00:01", "1969-12-31 23:59:59.999")),
                    new TypeSample("TIMESTAMP(6)", List.of("2027-01-01 00:00:01", "1969-12-31 23:59:59.999001"))));
    private static final List<String> SELECTS = List.of(
            "SELECT COALESCE(a, b) FROM t",
            "SELECT NULLIF(a, b) FROM t",
            "SELECT CASE WHEN a < b THEN a ELSE b END FROM t",
            "SELECT GREATEST(a, b) FROM t WHERE a <> b",
            "SELECT LEAST(a, b) FROM t WHERE a <> b",
            "SELECT a FROM t WHERE a IN (b) OR a IS NOT DISTINCT FROM b",
            "SELECT a FROM t UNION ALL SELECT b FROM t",
            "SELECT MAX(a) FROM (SELECT ts, a FROM t UNION ALL SELECT ts, b FROM t) GROUP BY ts, a",
            "SELECT x.a FROM t x JOIN t y ON x.ts = y.ts AND x.a = y.b",
            "SELECT a FROM (SELECT ts, a FROM t) x FULL JOIN (SELECT ts, b AS a FROM t) y USING (ts, a)");

    record TypeSample(String type, List<String> values) {
        List<String> listValuesAndNull() {
            return Stream.concat(values.stream(), Stream.of("null")).toList();
        }
    }

    static Stream<Arguments> listTypePairs() {
        return FAMILIES.stream()
                .flatMap(types ->
                        types.stream().flatMap(first -> types.stream().map(second -> Arguments.of(first, second))));
    }

    @ParameterizedTest
    @MethodSource("listTypePairs")
    void everyDigitMatchesDuckDb(TypeSample first, TypeSample second) throws SQLException {
        String table = "CREATE TABLE t (ts TIMESTAMP(6), a %s, b %s)".formatted(first.type(), second.type());
        List<String> lines = first.listValuesAndNull().stream()
                .flatMap(left -> second.listValuesAndNull().stream().map(right -> "2027-01-01," + left + "," + right))
                .toList();
        InlineTables tables =
                new InlineTables(table + " WITH (time_column = 'ts')").setRows("t", lines.toArray(String[]::new));
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute(table);
            for (String line : lines) {
                statement.execute(
                        ("INSERT INTO t VALUES ('" + line.replace(",", "','") + "')").replace("'null'", "NULL"));
            }
            for (String select : SELECTS) {
                assertThat(tables.runQuery(select).stream().map(TypePairTest::normalizeText))
                        .as(select)
                        .isNotEmpty()
                        .containsExactlyInAnyOrderElementsOf(readColumn(statement, select));
            }
        }
    }

    private static List<String> readColumn(Statement statement, String select) throws SQLException {
        List<String> values = new ArrayList<>();
        try (ResultSet result = statement.executeQuery("SELECT CAST(v AS VARCHAR) FROM (" + select + ") r(v)")) {
            while (result.next()) {
                values.add(normalizeText(String.valueOf(result.getString(1))));
            }
        }
        return values;
    }

    /** Removes a timestamp's letters, and trailing zeros of a fraction. */
    private static String normalizeText(String value) {
        return value.replace('T', ' ').replace("Z", "").replaceFirst("\\.0*$|(\\.\\d*[1-9])0*$", "$1");
    }
}
