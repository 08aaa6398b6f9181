package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Precedence, implicit conversions, units and domains: an expression has the right value, or is an error. */
class ConversionTest {
    /** NULL is the value of a failed evaluation. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            'cell-' || (2 + 1) => cell-3
            ('1' || '2') * 2 => 24.0
            1 + ('1' || '2') => 13.0
            (('1') || ('2')) + (1) => 13.0
            CONCAT('1', '2') + 1 => 13.0
            (1 IS DISTINCT FROM 2) = TRUE => true
            2 * 3 || 'x' || -1 => 6x-1
            CAST(1.23 AS DECIMAL(6, 2)) = '1.234' => false
            CAST(1.23 AS DECIMAL(6, 2)) IN ('1.234', '7') => false
            COALESCE(CAST(NULL AS DECIMAL(6, 2)), '1.234') => 1.234
            HMS_TO_DEG('12d30m00s') => 12.5
            HMS_TO_DEG('12°30′00″') => 12.5
            HMS_TO_DEG('187.5d') => 187.5
            HMS_TO_DEG('12h 30m') => 187.5
            HMS_TO_DEG('12:30:') => 187.5
            DMS_TO_DEG('02h30m00s') => 37.5
            DMS_TO_DEG('−00° 30'' 00"') => -0.5
            DMS_TO_DEG('25h') => NULL
            HMS_TO_DEG('12h30s') => NULL
            HMS_TO_DEG('30m') => NULL
            HMS_TO_DEG('12h30''') => NULL
            HMS_TO_DEG('12:30''00"') => NULL
            HMS_TO_DEG('12hd30') => NULL
            DMS_TO_DEG('12:30:00h') => NULL
            DMS_TO_DEG('30"') => NULL
            ANGULAR_SEPARATION(0, 90, 0, -90) => 180.0
            ANGULAR_SEPARATION(-45, 128.8, -45, 128.8) => NULL
            ANGULAR_SEPARATION(0, 0, 'NaN', 0) => NULL
            POWER(-8, 3) => -512.0
            POWER(-8, 0.5) => NULL
            POWER(0, -1) => NULL
            POWER('NaN', 2) => NaN
            """)
    void evaluatesToExpectedValue(String text, String expected) {
        assertThat(ExpressionTest.evaluateText(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            'cell-' || 2 + 1 => add parentheses
            1 + 2 || '0' => add parentheses
            '1' || 2 * 6 => add parentheses
            ('1') || (2) - (1) => add parentheses
            UPPER('1' || 7 % 2) => add parentheses
            TRUE IS NOT DISTINCT FROM FALSE = FALSE => add parentheses
            CAST(1799366400250 AS TIMESTAMP) => TO_TIMESTAMP
            TRY_CAST(1.5 AS TIMESTAMP) => TO_TIMESTAMP
            CAST(TIMESTAMP '2027-01-01 00:00:00' AS BIGINT) => TIMESTAMPDIFF
            CAST(INTERVAL '1' SECOND AS BIGINT) => divide it by
            """)
    void refusesAmbiguousExpression(String text, String expectedMessage) {
        assertThatThrownBy(() -> ExpressionTest.evaluateText(text)).hasMessageContaining(expectedMessage);
    }
}
