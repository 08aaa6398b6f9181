package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.australis.sql.ExpressionTest.evaluateText;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the astronomy functions with astropy (scripts/generate_astronomy_values.py) and with their definitions. */
class AstronomyTest {
    @ParameterizedTest
    @CsvFileSource(resources = "astronomy-values.csv", numLinesToSkip = 1)
    void agreesWithAstropy(
            String ra,
            String decl,
            int order,
            String index,
            double centerRa,
            double centerDecl,
            double longitude,
            double latitude,
            double separation,
            String hms,
            String dms) {
        String position = ra + ", " + decl;
        assertThat(evaluateText("HEALPIX(" + order + ", " + position + ")")).isEqualTo(index);
        assertNumber("HEALPIX_TO_RA(" + order + ", " + index + ")", centerRa);
        assertNumber("HEALPIX_TO_DEC(" + order + ", " + index + ")", centerDecl);
        assertNumber("GALACTIC_LONGITUDE(" + position + ")", longitude);
        assertNumber("GALACTIC_LATITUDE(" + position + ")", latitude);
        assertNumber("ANGULAR_SEPARATION(" + position + ", 359.5, 89.5)", separation);
        assertNumber(
                "ANGULAR_SEPARATION(%s, GALACTIC_TO_RA(%2$s, %3$s), GALACTIC_TO_DEC(%2$s, %3$s))"
                        .formatted(position, longitude, latitude),
                0);
        assertThat(evaluateText("DEG_TO_HMS(" + ra + ", 5)")).isEqualTo(hms);
        assertThat(evaluateText("DEG_TO_DMS(" + decl + ", 4)")).isEqualTo(dms);
        assertNumber("HMS_TO_DEG('" + hms + "')", Double.parseDouble(ra));
        assertNumber("DMS_TO_DEG('" + dms + "')", Double.parseDouble(decl));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            DISPERSION_DELAY(1000, 1000) => 4.148808
            ROUND(DISPERSION_DELAY(500, 400, 800), 6) => 9.723769
            DISPERSION_DELAY(500, 0) => NULL
            TO_MJD(TIMESTAMP '2000-01-01 12:00:00') => 51544.5
            TO_MJD(TIMESTAMP '1858-11-17 06:00:00') => 0.25
            DEG_TO_HMS(359.99999999) => 00:00:00.000
            DEG_TO_HMS(-15, 0) => 23:00:00
            DEG_TO_DMS(-0.5) => -00:30:00.00
            DEG_TO_DMS(10.9999999) => +11:00:00.00
            DEG_TO_DMS(CAST('NaN' AS DOUBLE)) => NULL
            HEALPIX(6, 360, 10) = HEALPIX(6, 0, 10) AND HEALPIX(6, -1e-20, 80) = HEALPIX(6, 0, 80) => true
            HEALPIX(64, 0, 0) => NULL
            HEALPIX(6, 0, 90.1) => NULL
            HEALPIX_TO_RA(0, 12) => NULL
            """)
    void followsDefinition(String text, String expected) {
        assertThat(evaluateText(text)).isEqualTo(expected);
    }

    private static void assertNumber(String text, double expected) {
        assertThat(Double.parseDouble(evaluateText(text))).as(text).isCloseTo(expected, within(1e-9));
    }
}
