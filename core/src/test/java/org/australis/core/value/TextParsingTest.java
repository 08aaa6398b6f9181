package org.australis.core.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.Random;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextParsingTest {
    @Test
    void decimalsParseToTheSameBitsAsInTheJdk() {
        Random random = new Random(1);
        for (int index = 0; index < 200_000; index++) {
            long digits = random.nextLong(Math.powExact(10L, 1 + random.nextInt(18)));
            String text = (random.nextBoolean() ? "-" : "")
                    + BigDecimal.valueOf(digits, random.nextInt(18)).toPlainString();
            assertThat(Double.doubleToLongBits(NumberParser.parseDouble(text)))
                    .as(text)
                    .isEqualTo(Double.doubleToLongBits(Double.parseDouble(text)));
        }
    }

    @Test
    void canonicalTimestampsParseToTheirInstant() {
        Random random = new Random(1);
        for (int index = 0; index < 50_000; index++) {
            long time = random.nextLong(Timestamps.MIN_ROW_TIME, Timestamps.MAX_ROW_TIME);
            time -= time % Math.powExact(10L, random.nextInt(10));
            assertThat(TimestampParser.parseTimestamp(Timestamps.format(time))).isEqualTo(time);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-02-01 09:30:00",
                "2027-02-01T10:30:00+01",
                "2027-Feb-01 9:30",
                "01.02.2027 09:30:00",
                "1 Feb 2027 09:30",
                "01-FEB-2027 09:30:00.0",
                "February 1, 2027, 09:30 UTC"
            })
    void certainSpellingsOfADateAreAccepted(String text) {
        assertThat(Timestamps.format(TimestampParser.parseTimestamp(text))).isEqualTo("2027-02-01T09:30:00Z");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "01/02/2027",
                "13/02/2027",
                "01-02-27",
                "01.02.27",
                "1 Foo 2027",
                "2027-02-30T00:00:00",
                "2027-02-01T00:00:00.",
                "2027-02-01T00:00:0xZ",
                "2027-02-01 09:30 PM"
            })
    void ambiguousOrInvalidTimestampsAreRefused(String text) {
        assertThatThrownBy(() -> TimestampParser.parseTimestamp(text)).hasMessageContaining("is not a valid TIMESTAMP");
    }

    @Test
    void doublesOfEveryLengthAreCorrectlyRounded() {
        Random random = new Random(1);
        for (int count = 0; count < 100_000; count++) {
            String digits = Long.toString(random.nextLong(Long.MAX_VALUE) >> random.nextInt(20));
            String text = new StringBuilder(digits)
                    .insert(random.nextInt(digits.length() + 1), '.')
                    .toString();
            assertThat(NumberParser.parseDouble(text)).as(text).isEqualTo(Double.parseDouble(text));
        }
    }
}
