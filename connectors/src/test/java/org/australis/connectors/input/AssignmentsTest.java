package org.australis.connectors.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The values of {@code set} expressions over the text fields a and b. */
class AssignmentsTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '~', textBlock = """
BIGINT          ; a + b                               ; 9007199254740993,2             ; 9007199254740995
BIGINT          ; -ABS(a) * b                         ; 9007199254740993,1             ; -9007199254740993
BIGINT          ; MOD(a, b)                           ; 9007199254740993,10            ; 3
BIGINT          ; FLOOR(a / b)                        ; 90071992547409939,10           ; 9007199254740993
BIGINT          ; CAST(a / b AS BIGINT)               ; -7,2                           ; -3
BIGINT          ; GREATEST(a + 0, b + 0)              ; 9007199254740993,10            ; 9007199254740993
BIGINT          ; IF(a - b > 0.5, a * 2, 0)           ; 9007199254740993,9007199254740992 ; 18014398509481986
INT             ; a * 100                             ; 0.29,                          ; 29
INT             ; ROUND(a * 1e30) + CEIL(b)           ; 2.5e-30,-1.5                   ; 2
INT             ; SIGN(a) + TRUNCATE(b, -1)           ; -1e-400,29                     ; 19
INT             ; a + b                               ; 1,                             ; null
INT             ; SQRT(a * b)                         ; 2,8                            ; 4
INT             ; a * 1 IN (1, 2.5)                   ; 2.50,                          ; 1
INT             ; a / b                               ; 7,2                            ; rejected: '3.5' has a fraction, but the type is INT
INT             ; CAST(a AS DOUBLE) / b               ; 7,2                            ; rejected: '3.5' has a fraction, but the type is INT
INT             ; a / b                               ; 7,0                            ; rejected: division by zero
DECIMAL(18, 13) ; a - 2400000.5                       ; 2461413.7500000000031,         ; 61413.2500000000031
VARCHAR         ; 'cell-' || (a + 1)                  ; 9007199254740993,              ; cell-9007199254740994
TIMESTAMP(6)    ; FROM_MJD(a - 2400000.5)             ; 2461413.7500000001,            ; 2027-01-08T06:00:00.000009Z
TIMESTAMP(9)    ; TO_TIMESTAMP(a / 1e9)               ; 1799366400123456789,           ; 2027-01-08T00:00:00.123456789Z
TIMESTAMP(6)    ; TO_TIMESTAMP(a * 1e-3)              ; 1799366400251,                 ; 2027-01-08T00:00:00.251Z
TIMESTAMP(9)    ; TIMESTAMPADD(NANOSECOND, a, DATE '1970-01-01') ; 1799366400123456789, ; 2027-01-08T00:00:00.123456789Z
TIMESTAMP(9)    ; DATE '1970-01-01' + a * INTERVAL '1' SECOND ; 1799366400.123456789,  ; 2027-01-08T00:00:00.123456789Z
DOUBLE          ; a * b                               ; NaN,2                          ; NaN
DOUBLE          ; GREATEST(CAST(a AS DOUBLE), CAST(b AS DOUBLE)) ; 9.5,12.0            ; 12.0
VARCHAR         ; GREATEST(CAST(a AS VARCHAR), b)     ; 9.5,12.0                       ; 9.5
BOOLEAN         ; a >= '2027-01-01'                   ; 2027-01-08,                    ; true
BOOLEAN         ; a = b                               ; x,x                            ; true
""")
    void computesExactValueOrRejectsRow(String type, String expression, String fields, String expected)
            throws Exception {
        assertThat(evaluateAssignment(type, expression, fields)).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '~', textBlock = """
            BOOLEAN      ; a > b                       ; compares its operands as text
            BOOLEAN      ; a <= '10'                   ; compares its operands as text
            BOOLEAN      ; a NOT BETWEEN b AND '10'    ; compares its operands as text
            DOUBLE       ; LEAST(TRIM(a), b)           ; compares its operands as text
            TIMESTAMP(6) ; CAST(a AS BIGINT)           ; TO_TIMESTAMP
            TIMESTAMP(6) ; a * 1000                    ; TO_TIMESTAMP
            BIGINT       ; TO_TIMESTAMP(a)             ; TIMESTAMPDIFF
            """)
    void refusesAmbiguousExpression(String type, String expression, String expectedMessage) {
        assertThatThrownBy(() -> evaluateAssignment(type, expression, "9.5,12.0"))
                .hasMessageContaining(expectedMessage);
    }

    private static List<String> evaluateAssignment(String type, String expression, String fields)
            throws InterruptedException {
        return TextInputs.readText(
                "CREATE REFERENCE TABLE t (v " + type + ")",
                Map.of("delimiter", ",", "set", "v = " + expression),
                "a,b\n" + fields + "\n");
    }
}
