package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.sql.bind.ExpressionBinder;
import org.australis.sql.syntax.SqlText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Evaluates expressions whose values DuckDB cannot confirm: nanoseconds, failures, and Flink's choices. */
class ExpressionTest {
    private static final Schema FIELDS = Schema.of(
            new Field("dec", DataType.VARCHAR),
            new Field("Time", DataType.VARCHAR),
            new Field("value", DataType.VARCHAR));

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            INTERVAL '0.000250' SECOND => PT0.00025S
            INTERVAL '50' MILLISECOND + INTERVAL 1 NANOSECOND => PT0.050000001S
            INTERVAL '1.5 hours' => PT1H30M
            INTERVAL -'1 02:03:04.000000005' DAY TO SECOND(9) => PT-26H-3M-4.000000005S
            INTERVAL '-1:30' MINUTE TO SECOND => PT-1M-30S
            -INTERVAL '2' WEEKS * 0.5 => PT-168H
            INTERVAL '1' SECOND / 4 => PT0.25S
            INTERVAL '1' SECOND / INTERVAL '400' MILLISECOND => 2.5
            TIMESTAMP '2027-01-01 00:00:00.123456789' => 2027-01-01T00:00:00.123456789Z
            CAST('2027-01-01 00:00:00.123456789' AS TIMESTAMP(6)) => 2027-01-01T00:00:00.123456Z
            TIMESTAMP '2027-01-01 00:00:00.000000007' - DATE '2027-01-01' => PT0.000000007S
            TIMESTAMP '2027-01-01 00:00:00.000000001' > '2027-01-01' => true
            TIMESTAMPDIFF(NANOSECOND, DATE '2027-01-01', TIMESTAMP '2027-01-01 00:00:03.000000007') => 3000000007
            TIMESTAMPDIFF(MICROSECOND, TIMESTAMP '2027-01-01 00:00:00.0000019', DATE '2027-01-01') => -1
            TIMESTAMPADD(MICROSECOND, 5, DATE '2027-01-01') => 2027-01-01T00:00:00.000005Z
            TIMESTAMPADD(MILLISECOND, CAST(value AS INT), DATE '2027-01-01') => 2027-01-01T00:00:00.007Z
            FLOOR(TIMESTAMP '1969-12-31 23:59:59.5' TO SECOND) => 1969-12-31T23:59:59Z
            CEIL(TIMESTAMP '2027-01-01 00:00:00.0001' TO MILLISECOND) => 2027-01-01T00:00:00.001Z
            EXTRACT(MICROSECOND FROM TIMESTAMP '2027-01-01 00:00:01.000002') => 1000002
            EXTRACT(DOY FROM DATE '2027-02-01') + HOUR(TIMESTAMP '2027-02-01 05:00:00') => 37
            FROM_MJD(58743.5) => 2019-09-17T12:00:00Z
            DMS_TO_DEG(dec) => -0.5
            DATE '2027-01-01' + time * INTERVAL '1' SECOND => 2027-01-01T00:00:00.300Z
            "VALUE" * 2 + `Value` => 21.0
            7 / 2 => 3
            7 / 2.0 => 3.5
            0.1 + 0.2 = 0.3 => true
            1.50 * 3 => 4.50
            CAST(-2.7 AS INT) => -2
            ROUND(9.96, 1) => 10.00
            FLOOR(-0.5) => -1
            2147483647 + 1 => NULL
            -9223372036854775808 => -9223372036854775808
            1 / 0 => NULL
            0 * CAST('NaN' AS DOUBLE) => NaN
            CAST('NaN' AS DOUBLE) > 1e308 => true
            (1 / 0) IS NULL => true
            CASE WHEN TRUE THEN 1 ELSE 1 / 0 END => 1
            CASE value WHEN '7' THEN 1 WHEN '8' THEN 2.5 END => 1.0
            TRY_CAST('seven' AS INT) => NULL
            GREATEST(1, NULL) => NULL
            3 NOT IN (1, NULL) => NULL
            3 IN (1, 3.0, NULL) => true
            2 BETWEEN SYMMETRIC 3 AND 1 => true
            NULL IS NOT TRUE => true
            'it''s ' || 7 || '☃' => it's 7☃
            TRIM(LEADING '-' FROM dec) => 00:30
            SPLIT_INDEX(dec, ':', 1) => 30
            '5%' LIKE '_!%' ESCAPE '!' => true
            LOG2(536870912) || ' ' || LOG(2, 8) || ' ' || LOG(E()) || ' ' || CBRT(27) => 29.0 3.0 1.0 3.0
            ROUND(COSH(1) - SINH(1) + TANH(1) + COT(1), 6) => 1.771566
            LOG(1, 8) => NULL
            ISNAN('NaN') AND NOT ISNAN(1) => true
            LEFT('☃bc', 2) || RIGHT('ab☃', 1) || RIGHT('ab', 5) || LEFT('ab', -1) || RIGHT('ab', -1) => ☃b☃ab
            LPAD(value, 4, 'é0') || RPAD('abc', 2, '.') || RPAD('a', 3, '.') => é0é7aba..
            LPAD('a', 9223372036854775807, 'b') => NULL
            REPEAT('ab', 2) || REVERSE('a🔭') => abab🔭a
            CONCAT_WS(', ', NULL, 'a', NULL, '', 3) => a, , 3
            STARTSWITH(dec, '-00') AND ENDS_WITH(dec, '') AND NOT ENDSWITH('0', dec) => true
            INSTR(dec, ':') + LOCATE('3', dec) => 9
            REGEXP_EXTRACT('CB07_step2.trigger', 'CB([0-9]+)', 1) => 07
            REGEXP_EXTRACT(dec, 'x') => NULL
            REGEXP_REPLACE(dec, '([0-9])0', '<$1>') => -<0>:<3>
            REGEXP_REPLACE('J0437', '(?P<prefix>PSR )?J', '${prefix}') => 0437
            REGEXP_REPLACE('PSR J0437', '(?P<prefix>PSR )?J', '${prefix}$0$12\\$1$') => PSR PSR JPSR 2$1$0437
            REGEXP_REPLACE('a𝛼b', 'x*', '-') => -a-𝛼-b-
            REGEXP_REPLACE('aa a', '^a|\\b', '-') => -a- -a-
            REGEXP_REPLACE(dec, '(0)', '$2') => NULL
            TRUNCATE(CAST(8.7 AS REAL), 1) => 8.7
            ROUND(CAST(0.285 AS REAL), 2) => 0.29
            ROUND(CAST('-Infinity' AS REAL), 2) => -Infinity
            CAST(CAST(0.285 AS REAL) AS DECIMAL(5, 2)) => 0.29
            INTERVAL '1' SECOND * CAST(8.7 AS REAL) => PT8.7S
            INTERVAL '87' SECOND / CAST(8.7 AS REAL) => PT10S
            HEALPIX_TO_DEC(8, HEALPIX(8, 359.99999999999994e0, -41.810314895778596e0)) BETWEEN -42.1 AND -41.5 => true
            HEALPIX_TO_DEC(8, HEALPIX(8, 359.99999999999994e0, 41.810314895778596e0)) BETWEEN 41.5 AND 42.1 => true
            REGEXP_REPLACE(dec, '(0)', '${name}') => NULL
            REGEXP(REPEAT('a', 5000), '(a*)*b') => false
            DATE_FORMAT(TIMESTAMP '1969-12-31 23:59:59.123456', 'yyyyMMdd HH:mm:ss.SSSSSS') => 19691231 23:59:59.123456
            TO_TIMESTAMP(1798761600.000001) => 2027-01-01T00:00:00.000001Z
            DAYOFWEEK(TO_TIMESTAMP('2027-01-03')) + DAYOFYEAR(DATE '2027-02-01') => 33
            """)
    void evaluatesExactly(String text, String expected) {
        assertThat(evaluateText(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            REGEXP_LIKE(dec, '(') => is not a regular expression
            REGEXP_LIKE(dec, '((a{1000}){1000}){1000}') => exceeds 10000
            REGEXP_LIKE(dec, value) => must be a text literal
            DATE_FORMAT(DATE '2027-01-01', 'bb') => is not a date pattern
            DATE_FORMAT(DATE '2027-01-01', 'ppHmm') => is not a date pattern
            """)
    void refusesBadPattern(String text, String expectedMessage) {
        assertThatThrownBy(() -> evaluateText(text))
                .hasMessageStartingWith("line 1, column 1")
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"3, 2019-09-17T00:00:00.001Z", "6, 2019-09-17T00:00:00.000864Z", "0, 2019-09-17T00:00:00Z"})
    void roundsMjdToResultPrecision(int precision, String expected) {
        DataType type = new DataType(DataType.Kind.TIMESTAMP, precision, 0, false);
        Expression expression = QueryPlanner.compileExpression(SqlText.of("FROM_MJD('58743.00000001')"), FIELDS, type);
        assertThat(evaluateExpression(expression)).isEqualTo(expected);
    }

    @Test
    void castsToResultType() {
        Expression expression = QueryPlanner.compileExpression(SqlText.of("value"), FIELDS, DataType.DOUBLE);
        assertThat(evaluateExpression(expression)).isEqualTo("7.0");
        assertThatThrownBy(() -> QueryPlanner.compileExpression(SqlText.of("1.5"), FIELDS, DataType.TIMESTAMP))
                .hasMessageStartingWith(
                        "line 1, column 1: cannot cast DECIMAL(2, 1) to TIMESTAMP(9): a number has no unit");
    }

    static String evaluateText(String text) {
        return evaluateExpression(ExpressionBinder.bindText(SqlText.of(text), FIELDS));
    }

    private static String evaluateExpression(Expression expression) {
        BatchBuilder row = new BatchBuilder(FIELDS, 1);
        row.getColumn(0).appendString("-00:30");
        row.getColumn(1).appendString("0.3");
        row.getColumn(2).appendString("7");
        row.endRow(0);
        PlanNode calc = new PlanNode.Calc(
                new PlanNode.Input(0, FIELDS),
                null,
                List.of(expression),
                Schema.of(new Field("result", expression.type())));
        Pipeline pipeline = PipelineCompiler.compile(
                        calc, new PipelineOptions(Timestamps.BEGINNING, Map.of(), Long.MAX_VALUE))
                .create();
        pipeline.accept(0, row.build());
        return Objects.requireNonNullElse(
                Values.formatText(pipeline.advance(1).getColumn(0), 0, expression.type()), "NULL");
    }
}
