package org.australis.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.simulation.workload.InputData;
import org.australis.sql.statement.StatementParser;
import org.australis.sql.syntax.Lexer;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.Token;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StatementFuzzTest {
    private static final List<String> STATEMENTS = List.of(
            InputData.SCHEMA_SQL,
            "CREATE TABLE t (ts TIMESTAMP(9) NOT NULL, price DECIMAL(12, 3), name VARCHAR(20), flag BOOLEAN)"
                    + " WITH (time_column = 'ts', retention = '7d', delimiter = 'tab', columns = 'ts,_,name')",
            "CREATE STREAM '12' INTO t WITH (region = 'r05', site = '24', paused = true, start = '2027-01-01T00:00:00.5Z')",
            "ALTER STREAM '12' INTO t PAUSE; ALTER SITE 'it''s' CLOSE; -- comment",
            "CREATE VIEW v AS SELECT * /* comment */ FROM t WHERE price > 1.5e3",
            "CREATE QUERY q WITH (max_delay = '1.5s', replicas = 2, regions = 'r01,r02', placement = 'staged',"
                    + " parallelism = 3, start = 'earliest', key = 'a,b', retention = '90m') AS SELECT 1",
            "EXPLAIN q; SHOW QUERIES; DROP QUERY q PURGE; DROP VIEW v; DROP TABLE t");
    private static final List<String> EXTREME_WORDS = List.of(
            "0",
            "-1",
            "2147483648",
            "99999999999999999999",
            "1e999999999",
            "1e-999999999",
            "''",
            "','",
            "'-1s'",
            "'1e999999999s'",
            "'99999999999999999999d'",
            "'9999-12-31T00:00:00Z'",
            "'2027-02-30'",
            "\"\"",
            "``",
            "/*",
            "NULL");

    static List<String> listStatements() {
        return STATEMENTS;
    }

    @ParameterizedTest
    @MethodSource("listStatements")
    void damagedTextIsParsedOrRefusedWithItsPosition(String statement) {
        parseScript(statement);
        ParserFuzzer.fuzzParser(
                List.of(statement.getBytes(StandardCharsets.UTF_8)),
                bytes -> parseScript(new String(bytes, StandardCharsets.UTF_8)));
    }

    @ParameterizedTest
    @MethodSource("listStatements")
    void anyReplacedWordIsParsedOrRefusedWithItsPosition(String statement) {
        List<String> vocabulary = Stream.concat(
                        EXTREME_WORDS.stream(),
                        STATEMENTS.stream().flatMap(text -> Stream.of(text.split("[\\s(),;]", -1))))
                .distinct()
                .toList();
        int refusalCount = 0;
        for (Token token : Lexer.splitTokens(SqlText.of(statement))) {
            for (String word : vocabulary) {
                try {
                    parseScript(statement.substring(0, token.startOffset())
                            + word
                            + statement.substring(token.endOffset()));
                } catch (AustralisException refusal) {
                    refusalCount++;
                }
            }
        }
        assertThat(refusalCount).isGreaterThan(vocabulary.size());
    }

    private static void parseScript(String script) {
        try {
            StatementParser.parseScript(script);
        } catch (RuntimeException failure) {
            if (failure instanceof AustralisException
                    && String.valueOf(failure.getMessage()).startsWith("line ")) {
                throw failure;
            }
            throw new AssertionError(failure + " for the script " + script, failure);
        }
    }
}
