package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.engine.model.Model;
import org.australis.sql.explain.PlanDescriber;
import org.australis.sql.statement.ModelUploads;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Functions and models in queries. forest.onnx is the model forest-2 of the engine's ModelTest. */
class RoutineTest {
    private static final String DEFINITIONS = ModelUploads.embedFiles("""
            CREATE TABLE t (ts TIMESTAMP, n INT, x DOUBLE, path VARCHAR);
            CREATE FUNCTION excess(x DOUBLE, level DOUBLE) RETURNS DOUBLE RETURN GREATEST(x - level, 0);
            CREATE FUNCTION halve(n DOUBLE) RETURNS DOUBLE RETURN excess(n, 0) / 2;
            CREATE FUNCTION shift(ts TIMESTAMP) RETURNS TIMESTAMP RETURN ts + INTERVAL '1' HOUR;
            CREATE FUNCTION classifier() RETURNS INT RETURN 42;
            CREATE FUNCTION is_odd(n BIGINT) RETURNS BOOLEAN RETURN n & 1 = 1;
            CREATE VIEW features AS SELECT ts, n, x, halve(n) AS half FROM t WHERE path = 'a';
            CREATE MODEL forest INPUT (a DOUBLE, b FLOAT, c INT) OUTPUT (label INT, p0 DOUBLE, p1 DOUBLE)
              WITH (provider = 'onnx', path = 'forest.onnx')
            """, RoutineTest::readResource);

    private final InlineTables tables = new InlineTables(DEFINITIONS)
            .setRows("t", "2027-01-01,3,2.5,a", "2027-01-02,1,-2,a", "2027-01-03,null,1,a");

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", textBlock = """
            SELECT excess(x, 1), HALVE(n), classifier() FROM t ==> 1.5,1.5,42 0.0,0.5,42 0.0,null,42
            SELECT is_odd(n), halve(SUM(x)) FROM t WHERE excess(x, -5) > 3 GROUP BY is_odd(n), ts ==> true,1.25 null,0.5
            SELECT COUNT(*) OVER (ORDER BY shift(ts) RANGE INTERVAL '1' DAY PRECEDING) FROM t ==> 1 2 2
            """)
    void functionGivesTheValueOfItsExpression(String select, String expectedRows) {
        assertThat(String.join(" ", tables.runQuery(select))).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ML_PREDICT(TABLE features, MODEL forest, DESCRIPTOR(x, half, n))",
                "TABLE(ML_PREDICT(TABLE features, MODEL forest, DESCRIPTOR(x, half, n))) AS p",
                "ML_PREDICT((SELECT * FROM features), MODEL forest, DESCRIPTOR(x, half, n)) p"
            })
    void predictionAppendsTheOutputsOfTheModel(String source) {
        Model model = Model.compileFile(readResource("forest.onnx"));
        List<String> expectedRows = Stream.of(new double[] {2.5, 1.5, 3}, new double[] {-2, 0.5, 1})
                .map(features ->
                        features[0] + "," + (int) model.evaluateRow(features)[0] + "," + model.evaluateRow(features)[2])
                .toList();

        assertThat(tables.runQuery("SELECT x, label, p1 FROM " + source))
                .containsExactly(expectedRows.getFirst(), expectedRows.getLast(), "1.0,null,null");
        assertThat(String.join("\n", PlanDescriber.describePlan(tables.planQuery("SELECT p1 FROM " + source))))
                .contains("ML_PREDICT('forest', 2, x, ");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '"', textBlock = """
            SELECT excess(x) FROM t ==> the argument count of excess must be 2, but is 1
            SELECT is_odd(x) FROM t ==> argument 1 of is_odd must be BIGINT, but is DOUBLE
            SELECT forest(x, x, n) FROM t ==> has several outputs
            SELECT * FROM ML_PREDICT(TABLE t, MODEL halve, DESCRIPTOR(x)) ==> the name of an existing model
            SELECT * FROM ML_PREDICT(TABLE t, MODEL forest, DESCRIPTOR(x, path, n)) ==> argument 2 of forest must be DOUBLE
            """)
    void refusedCallNamesTheCause(String select, String expectedMessage) {
        assertThatThrownBy(() -> tables.planQuery(select)).hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '"', textBlock = """
            FUNCTION abs(x INT) RETURNS INT RETURN x ==> is a built-in function
            FUNCTION halve(x INT) RETURNS INT RETURN x ==> already exists
            FUNCTION f(x INT, X INT) RETURNS INT RETURN x ==> distinct names
            FUNCTION f(x INT) RETURNS INT RETURN y ==> 'y'
            FUNCTION f(x INT) RETURNS INT RETURN f(x) ==> F is unknown
            OR REPLACE FUNCTION excess(x DOUBLE, level DOUBLE) RETURNS DOUBLE RETURN halve(x) ==> would call itself
            FUNCTION f(x INT) RETURNS INT RETURN x / 2.0 ==> the result of f must be INT
            FUNCTION f(x INT) RETURNS INT RETURN SUM(x) ==> an aggregate
            FUNCTION f() RETURNS DOUBLE RETURN RAND() ==> nondeterministic
            MODEL m INPUT (a DOUBLE) OUTPUT (b DOUBLE) WITH (path = 'forest.onnx') ==> maps 3 features to 3 values
            MODEL m INPUT (a DOUBLE) OUTPUT (b DOUBLE) WITH (data = 'bm8gbW9kZWw=') ==> ONNX
            MODEL m INPUT (a DOUBLE) OUTPUT (b DOUBLE) WITH (data = '?') ==> not Base64
            """)
    void refusedDefinitionNamesTheCause(String definition, String expectedMessage) {
        String script = DEFINITIONS + ModelUploads.embedFiles("; CREATE " + definition, RoutineTest::readResource);

        assertThatThrownBy(() -> new InlineTables(script)).hasMessageContaining(expectedMessage);
    }

    @Test
    void parserNeverOpensAPath() {
        assertThatThrownBy(() -> StatementParser.parseScript(
                        "CREATE MODEL m INPUT (a DOUBLE) OUTPUT (b DOUBLE) WITH (path = 'forest.onnx')"))
                .hasMessageContaining("no node opens a path");
    }

    @Test
    void exponentialExpansionIsRefused() {
        String script = IntStream.range(0, 15)
                .mapToObj(level -> "CREATE FUNCTION f%d(x DOUBLE) RETURNS DOUBLE RETURN f%d(f%2$d(x));"
                        .formatted(level + 1, level))
                .collect(Collectors.joining("", "CREATE FUNCTION f0(x DOUBLE) RETURNS DOUBLE RETURN x * x;", ""));

        assertThatThrownBy(() -> new InlineTables(script)).hasMessageContaining("50000 terms");
    }

    private static byte[] readResource(String name) {
        try (InputStream input = RoutineTest.class.getResourceAsStream(name)) {
            return input.readAllBytes();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
