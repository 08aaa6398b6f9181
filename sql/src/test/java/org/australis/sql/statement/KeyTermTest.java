package org.australis.sql.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.schema.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyTermTest {
    private static final Schema SCHEMA = Schema.of(
            new Field("ts", DataType.TIMESTAMP),
            new Field("dm", DataType.DOUBLE),
            new Field("ra", DataType.DOUBLE),
            new Field("dec", DataType.REAL),
            new Field("band", DataType.VARCHAR));

    @Test
    void resolvesExactColumnsAndTolerancesWithTheTimestampFirst() {
        QueryOptions options = parseKey("band, DM within 2.50, (ra, dec)WITHIN 30 arcmin, ts WITHIN 0.1 s");

        assertThat(options.resolveKeyColumns(SCHEMA)).containsExactly(4, 1, 2, 3, 0);
        assertThat(options.resolveKeyTolerances(SCHEMA))
                .containsExactly(
                        new KeyTolerance(List.of(0), new BigDecimal("100000000")),
                        new KeyTolerance(List.of(1), new BigDecimal("2.5")),
                        new KeyTolerance(List.of(2, 3), new BigDecimal("0.5")));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiterString = "==>", textBlock = """
            ts WITHIN 100 ==> is not a valid duration
            ts WITHIN -1s ==> is negative
            dm WITHIN 5ms ==> must be a non-negative number without a unit
            dm WITHIN -5 ==> must be a non-negative number without a unit
            band WITHIN 1 ==> has type VARCHAR
            snr WITHIN 1 ==> is not a column
            (ra, dec) WITHIN 1 ==> one of deg, arcmin or arcsec
            (ra, band) WITHIN 1deg ==> must be two numeric columns
            (ra) WITHIN 1deg ==> must be two numeric columns
            dm, dm WITHIN 1 ==> twice
            """)
    void refusesAnInvalidTerm(String key, String expectedMessage) {
        assertThatThrownBy(() -> parseKey(key).resolveKeyColumns(SCHEMA))
                .hasMessageStartingWith("line 1, column 28: ")
                .hasMessageContaining(expectedMessage);
    }

    private static QueryOptions parseKey(String key) {
        String sql = "CREATE QUERY q WITH (key = '" + key + "') AS SELECT 1";
        return ((Statement.CreateQuery) StatementParser.parseScript(sql).getFirst()).options();
    }
}
