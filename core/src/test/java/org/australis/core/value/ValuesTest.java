package org.australis.core.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import org.australis.core.AustralisException;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.batch.RowOrder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.core.wire.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValuesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            BOOLEAN   | TRUE                                 | true
            BOOLEAN   | 0                                    | false
            INT       | ` +12 `                              | 12
            INT       | 3.0                                  | 3
            INT       | -2147483648                          | -2147483648
            BIGINT    | 9223372036854775807                  | 9223372036854775807
            BIGINT    | 1e3                                  | 1000
            DECIMAL   | 1.005                                | 1.01
            DECIMAL   | -999.99                              | -999.99
            DECIMAL   | 1e2                                  | 100.00
            DOUBLE    | 0.1                                  | 0.1
            DOUBLE    | -0.0                                 | -0.0
            DOUBLE    | nan                                  | "NaN"
            DOUBLE    | -INF                                 | "-Infinity"
            VARCHAR   | ` é🔭 `                              | " é🔭 "
            BINARY    | AP8=                                 | "AP8="
            INTERVAL  | -250ms                               | "PT-0.25S"
            TIMESTAMP | 2027-01-31T12:00:00.25Z              | "2027-01-31T12:00:00.250Z"
            TIMESTAMP | 2027-01-31 12:00:00,000001000000     | "2027-01-31T12:00:00.000001Z"
            TIMESTAMP | 2027-01-31 12:00:00+10               | "2027-01-31T02:00:00Z"
            TIMESTAMP | 2027-01-31t12:00-0330                | "2027-01-31T15:30:00Z"
            TIMESTAMP | 2027/1/31 9:05:00 UTC                | "2027-01-31T09:05:00Z"
            TIMESTAMP | 1969-12-31                           | "1969-12-31T00:00:00Z"
            """)
    void textSurvivesEveryRepresentation(DataType.Kind kind, String text, String expectedJson) throws IOException {
        DataType type = createType(kind);
        ColumnBuilder builder = new ColumnBuilder(type.physicalType(), 1);
        Values.appendText(builder, type, text);
        Column first = builder.build();
        assertThat(writeJson(first, type)).isEqualTo(expectedJson);

        Values.appendText(builder, type, Values.formatText(first, 0, type));
        Values.appendObject(builder, type, Values.readObject(first, 0, type));
        Values.appendJson(builder, type, Json.MAPPER.readTree(expectedJson));
        Values.appendJson(builder, type, Values.readJson(first, 0, type));
        for (int row = 1; row < builder.size(); row++) {
            assertThat(RowOrder.compareValues(first, 0, builder.build(), row))
                    .as("row %d", row)
                    .isZero();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BOOLEAN   | maybe                        | expected true or false
            INT       | 2147483648                   | out of range for INT
            INT       | 1.5                          | has a fraction
            INT       | ''                           | not a valid INT
            BIGINT    | 1e999999999                  | above the limit
            DECIMAL   | 999.995                      | out of range for DECIMAL(5, 2)
            DECIMAL   | NaN                          | not a valid DECIMAL
            DOUBLE    | 7d                           | not a valid DOUBLE
            DOUBLE    | 1e999                        | out of range for DOUBLE
            BINARY    | a!                           | Base64
            INTERVAL  | 3                            | not a valid duration
            TIMESTAMP | 01/02/2027                   | expected ISO 8601
            TIMESTAMP | 2027-02-30 00:00:00          | FEBRUARY 30
            TIMESTAMP | 2027-01-31T12:00:00.0000001Z | 6 fractional digits
            """)
    void errorNamesTheValueAndTheCause(DataType.Kind kind, String text, String cause) {
        ColumnBuilder builder = new ColumnBuilder(createType(kind).physicalType(), 1);
        assertThatThrownBy(() -> Values.appendText(builder, createType(kind), text))
                .isInstanceOf(AustralisException.class)
                .hasMessageContainingAll("'" + text + "'", cause);
        assertThat(builder.size()).isZero();
    }

    @Test
    void nullIsAcceptedOnlyByANullableType() throws IOException {
        DataType type = DataType.INT.withNullable(true);
        ColumnBuilder builder = new ColumnBuilder(PhysicalType.INT, 1);
        Values.appendJson(builder, type, Json.MAPPER.readTree("{}").path("missing"));
        assertThat(Values.formatText(builder.build(), 0, type)).isNull();
        assertThat(writeJson(builder.build(), type)).isEqualTo("null");
        assertThatThrownBy(() -> Values.appendObject(builder, DataType.INT, null))
                .hasMessageContaining("INT NOT NULL");
    }

    @Test
    void aFloatIsAnIntegerOnlyWhileNoOtherIntegerRoundsToIt() {
        assertThat(Values.convertObject(DataType.BIGINT, 0x1p24f - 1)).isEqualTo((1L << 24) - 1);
        assertThatThrownBy(() -> Values.convertObject(DataType.BIGINT, 0x1p40f))
                .hasMessageContaining("may have lost digits");
        assertThatThrownBy(() -> Values.convertObject(DataType.BIGINT, 0x1p53))
                .hasMessageContaining("may have lost digits");
        assertThat(Values.castText(DataType.BIGINT, "1e18")).isEqualTo(1_000_000_000_000_000_000L);
    }

    @Test
    void valuesOfAnotherKindAreRefused() {
        assertThatThrownBy(() -> Values.convertJson(DataType.INT, Json.MAPPER.readTree("[1]")))
                .hasMessageContaining("JSON array");
        assertThatThrownBy(() -> Values.convertJson(DataType.DOUBLE, Json.MAPPER.readTree("1e999")))
                .hasMessageContaining("out of range");
        assertThatThrownBy(() -> Values.convertObject(DataType.TIMESTAMP, 5L))
                .hasMessageContaining("cannot be converted to TIMESTAMP");
        assertThatThrownBy(() -> Values.convertObject(DataType.TIMESTAMP, "2300-01-01"))
                .hasMessageContaining("1800 to 2199");
    }

    @ParameterizedTest
    @CsvSource({"3s, 3s", "250 MS, 250ms", "7d, 7d", "1.5 hours, 90m", "0, 0s", "PT0.000002S, 2us", "1001ns, 1001ns"})
    void durationIsFormattedInItsLargestExactUnit(String text, String expected) {
        assertThat(Durations.formatDuration(Durations.parseDuration(text))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "-1s, negative",
        "3 weeks, expected a number",
        "1.2.3s, expected a number",
        "0.5ns, whole number",
        "999999d, 292 years"
    })
    void invalidDurationIsRefused(String text, String cause) {
        assertThatThrownBy(() -> Durations.parseDuration(text))
                .isInstanceOf(AustralisException.class)
                .hasMessageContainingAll(text, cause);
    }

    private static DataType createType(DataType.Kind kind) {
        return switch (kind) {
            case DECIMAL -> new DataType(kind, 5, 2, false);
            case TIMESTAMP -> new DataType(kind, 6, 0, false);
            default -> new DataType(kind, 0, 0, false);
        };
    }

    private static String writeJson(Column column, DataType type) throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
            Values.writeJson(generator, column, 0, type);
        }
        return text.toString();
    }
}
