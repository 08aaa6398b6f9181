package org.australis.connectors.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Header changes, quoting with whitespace as the delimiter, and spellings of the null marker. */
class DelimitedInputTest {
    private static final String TABLE = "CREATE TABLE t (ts TIMESTAMP(6), dm DOUBLE, snr DOUBLE)";
    private static final String ROW = "2027-01-01T00:00:00Z|400.0|9.5";

    /** One row is converted record by record, and 100 rows as a block. */
    private static final List<Integer> ROW_COUNTS = List.of(1, 100);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            ~~  | ts,dm,snr   | ts,snr,dm             | 2027-01-01,9.5,400
            ~~  | ts,dm,snr   | SNR;beam;DM;TS        | 9.5;7;400;2027-01-01
            ~~  | ts,dm,snr   | "ts","snr","dm"       | 2027-01-01,9.5,400
            ~~  | # ts,dm,snr | # ts,dm,snr           | 2027-01-01,400,9.5
            ~~  | # ts,dm,snr | #ts,snr,dm            | 2027-01-01,9.5,400
            ~#~ | # ts,dm,snr | # ts,snr,dm           | 2027-01-01,9.5,400
            ~#~ | ts,dm,snr   | # ts,snr,dm           | 2027-01-01,9.5,400
            ~#~ | ts,dm,snr   | # snr, dm, later ts   | 2027-01-01,400,9.5
            ~#~ | # ts,dm,snr | # ts dm snr unchanged | 2027-01-01,400,9.5
            """)
    void rowsUseTheLatestHeader(String comment, String firstHeader, String secondHeader, String secondRow)
            throws Exception {
        for (int rowCount : ROW_COUNTS) {
            String text = firstHeader + "\n" + "2027-01-01,400,9.5\n".repeat(rowCount) + secondHeader + "\n"
                    + (secondRow + "\n").repeat(rowCount);
            assertThat(TextInputs.readText(TABLE, Map.of("comment", comment), text))
                    .isEqualTo(Collections.nCopies(2 * rowCount, ROW));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            ~~  | ts,dm,snr   | ts,dm,width
            ~#~ | # ts,dm,snr | # ts,dm,width
            """)
    void laterHeaderWithoutAColumnStopsTheInput(String comment, String firstHeader, String secondHeader) {
        for (int rowCount : ROW_COUNTS) {
            String rows = "2027-01-01,400,9.5\n".repeat(rowCount);
            assertThatThrownBy(() -> TextInputs.readText(
                            TABLE, Map.of("comment", comment), firstHeader + "\n" + rows + secondHeader + "\n" + rows))
                    .hasMessageContaining("line " + (rowCount + 2) + ": the header changes, and lacks the field 'snr'");
        }
    }

    @Test
    void underscoresArePartOfAFieldName() throws Exception {
        assertThat(TextInputs.readText(TABLE, Map.of(), "ts,_dm,dm,snr,snr_\n2027-01-01,1,400,9.5,2\n"))
                .containsExactly(ROW);
        assertThatThrownBy(() -> TextInputs.readText(TABLE, Map.of(), "ts,_dm,snr\n2027-01-01,1,9.5\n"))
                .hasMessageContaining("has no field for column 'dm'");
    }

    @Test
    void headerThatContradictsTheColumnsOptionStopsTheInput() {
        assertThatThrownBy(() ->
                        TextInputs.readText(TABLE, Map.of("columns", "ts,dm,snr"), "ts,snr,dm\n2027-01-01,9.5,400\n"))
                .hasMessageContaining("line 1: the header has the fields 'ts', 'snr', 'dm', but the columns option");
    }

    @Test
    void numericColumnAcceptsUnicodeMinusSign() throws Exception {
        for (int rowCount : ROW_COUNTS) {
            assertThat(TextInputs.readText(
                            "CREATE TABLE t (ts TIMESTAMP(6), a DOUBLE, b INT, c DOUBLE, d BIGINT, name VARCHAR)",
                            Map.of("set", "c = a, d = b * 2"),
                            "ts,a,b,name\n" + "2027-01-01,−1.5e−3,−7,J0835−4510\n".repeat(rowCount)))
                    .isEqualTo(Collections.nCopies(rowCount, "2027-01-01T00:00:00Z|-0.0015|-7|-0.0015|-14|J0835−4510"));
        }
    }

    @Test
    void textRowIsAHeaderOnlyIfItHasExactlyTheFieldNames() throws Exception {
        assertThat(TextInputs.readText(
                        "CREATE REFERENCE TABLE t (name VARCHAR, kind VARCHAR)",
                        Map.of(),
                        "name,kind\nkind,pulsar\nname and kind,x\nkind,name\npulsar,Vela\n"))
                .containsExactly("kind|pulsar", "name and kind|x", "Vela|pulsar");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            "FRB 20270108A" | FRB 20270108A
            ""              | null
            "5"" dish"      | 5" dish
            -45°10'35"      | -45°10'35"
            """)
    void whitespaceDelimiterSupportsQuotedFields(String field, String expected) throws Exception {
        for (int rowCount : ROW_COUNTS) {
            assertThat(TextInputs.readText(
                            "CREATE TABLE t (ts TIMESTAMP(6), name VARCHAR, dm DOUBLE)",
                            Map.of(),
                            "ts name dm\n" + ("\"2027-01-01 00:00\"  " + field + "\t400\n").repeat(rowCount)))
                    .isEqualTo(Collections.nCopies(rowCount, "2027-01-01T00:00:00Z|" + expected + "|400.0"));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            9999   | +9999.0
            -9999  | " -9999 "
            -9999  | −9999.0
            −9999  | -9999
            nan    | NaN
            -inf   | -Infinity
            0      | -0.0
            -.5    | -0.50
            """)
    void numericNullMarkerMatchesEverySpellingOfItsValue(String marker, String field) throws Exception {
        for (int rowCount : ROW_COUNTS) {
            assertThat(TextInputs.readText(
                            TABLE,
                            Map.of("null", marker),
                            "ts,dm,snr\n" + ("2027-01-01," + field + ",9.5\n").repeat(rowCount)))
                    .isEqualTo(Collections.nCopies(rowCount, "2027-01-01T00:00:00Z|null|9.5"));
        }
    }
}
