package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values of unequal types in one expression or join. */
class MixedTypeTest {
    private final InlineTables numbers = new InlineTables(
                    "CREATE TABLE t (ts TIMESTAMP, id BIGINT, fallback DECIMAL(10, 6), large DECIMAL(18, 2))")
            .setRows("t", "2027-01-01,2461234567890123456,1.5,9999999999999999.99");

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            SELECT COALESCE(id, fallback) FROM t => 2461234567890123456.000000
            SELECT COALESCE(id, 0.0) FROM t WHERE COALESCE(id, 0.0) > 0 => 2461234567890123456.0
            SELECT COALESCE(large, fallback) FROM t => 9999999999999999.990000
            SELECT COALESCE(large, '0.125') FROM t => 9999999999999999.990
            SELECT CASE WHEN id > 0 THEN id ELSE fallback END FROM t => 2461234567890123456.000000
            SELECT GREATEST(id, fallback), LEAST(id, fallback) FROM t => 2461234567890123456.000000,1.500000
            SELECT LAG(id, 0, 0.5) OVER (ORDER BY ts) FROM t => 2461234567890123456.0
            SELECT id FROM t UNION ALL SELECT fallback FROM t WHERE id = 0 => 2461234567890123456.000000
            SELECT id FROM t FULL JOIN (SELECT ts, fallback AS id FROM t WHERE id = 0) u USING (ts, id) => 2461234567890123456.000000
            SELECT large IN (1.25, 123456789012345678901.25), COALESCE(id, 0.5) IN (1.5, 2461234567890123456.0) FROM t => false,true
            """)
    void commonTypeHoldsEveryOperand(String select, String expectedRow) {
        assertThat(numbers.runQuery(select)).containsExactly(expectedRow);
    }

    @Test
    void overflowBeyond38DigitsDoesNotSelectFallback() {
        assertThat(numbers.runQuery("""
                        SELECT COALESCE(id, CAST(fallback AS DECIMAL(38, 30))),
                               COALESCE(NULLIF(id, id), CAST(fallback AS DECIMAL(38, 30))) = 1.5 FROM t""")).containsExactly("null,true");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TIMESTAMP(3) | TIMESTAMP(6) | 2027-01-01 00:00:00.25 | CAST(a.k AS VARCHAR) LIKE '%.250'
            TIMESTAMP(6) | TIMESTAMP(3) | 2027-01-01 00:00:00.25 | CAST(a.k AS VARCHAR) LIKE '%.250000'
            """)
    void filterOfJoinKeyKeepsItsType(String leftType, String rightType, String key, String filter) {
        InlineTables tables = new InlineTables("""
                        CREATE TABLE a (ts TIMESTAMP, k %s) WITH (time_column = 'ts');
                        CREATE TABLE b (ts TIMESTAMP, k %s) WITH (time_column = 'ts')""".formatted(leftType, rightType))
                .setRows("a", "2027-01-01," + key)
                .setRows("b", "2027-01-01," + key);

        assertThat(tables.runQuery("SELECT 1 FROM a JOIN b ON a.ts = b.ts AND a.k = b.k WHERE " + filter))
                .containsExactly("1");
        assertThat(tables.runQuery(
                        "SELECT 1 FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE a.ts = b.ts AND a.k = b.k) AND "
                                + filter))
                .isEmpty();
    }
}
