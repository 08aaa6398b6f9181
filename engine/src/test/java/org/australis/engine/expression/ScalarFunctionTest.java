package org.australis.engine.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.australis.engine.expression.TestExpressions.createCall;
import static org.australis.engine.expression.TestExpressions.createDecimalType;
import static org.australis.engine.expression.TestExpressions.createTimestampType;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.value.Values;
import org.australis.engine.Projection;
import org.australis.engine.expression.function.Astronomy;
import org.australis.engine.expression.function.EvaluationException;
import org.australis.engine.expression.function.LikePattern;
import org.australis.engine.expression.function.Text;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Examples for the functions that the random expressions of {@link GeneratedCodeTest} do not cover. */
class ScalarFunctionTest {
    private static final Map<String, DataType> TYPES = Map.of(
            "b", DataType.BOOLEAN,
            "i", DataType.INT,
            "l", DataType.BIGINT,
            "d", DataType.DOUBLE,
            "n", createDecimalType(6, 2),
            "s", DataType.VARCHAR,
            "t", DataType.TIMESTAMP,
            "u", createTimestampType(6),
            "v", DataType.INTERVAL);

    /** Each value is a key of {@link #TYPES}, a colon and text. An expected "!text" is a failure with that message. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ROUND       | d:2.5                                   | d:3
            ROUND       | d:0.49999999999999994                   | d:0
            ROUND       | d:-1.005;i:2                            | d:-1.01
            ROUND       | n:-12.35;i:1                            | n:-12.40
            ROUND       | i:1250;i:-2                             | i:1300
            ROUND       | i:2147483647;i:-1                       | i:!out of range for INT
            TRUNCATE    | d:-1.99;i:1                             | d:-1.9
            TRUNCATE    | n:12.99                                 | n:12
            SIGN        | n:-0.01                                 | n:-1
            SIGN        | d:-0.0                                  | d:0
            SQRT        | i:9                                     | d:3
            SQRT        | d:-1                                    | d:!negative
            POWER       | i:2;n:10                                | d:1024
            EXP         | d:0                                     | d:1
            LN          | d:1                                     | d:0
            LN          | d:0                                     | d:!outside the domain of LN
            LOG10       | d:1000                                  | d:3
            SIN         | d:1                                     | d:0.8414709848078965
            COS         | d:1                                     | d:0.5403023058681398
            TAN         | d:1                                     | d:1.5574077246549023
            ASIN        | d:1                                     | d:1.5707963267948966
            ACOS        | d:-1                                    | d:3.141592653589793
            ACOS        | d:2                                     | d:!outside the domain of ACOS
            ATAN        | d:1                                     | d:0.7853981633974483
            ATAN2       | d:1;d:0                                 | d:1.5707963267948966
            DEGREES     | d:3.141592653589793                     | d:180
            RADIANS     | d:180                                   | d:3.141592653589793
            DIVIDE      | i:1;i:0                                 | i:!division by zero
            ADD         | u:2027-01-01;v:250us                    | u:2027-01-01 00:00:00.00025
            SUBTRACT    | t:2027-01-02;u:2027-01-01               | v:1d
            MULTIPLY    | v:1s;d:0.25                             | v:250ms
            MULTIPLY    | n:1.5;v:1s                              | v:1500ms
            DIVIDE      | v:1s;i:4                                | v:250ms
            DIVIDE      | v:1s;v:300ms                            | l:3
            FLOOR       | t:1969-12-31 23:59:59.5;v:1m            | t:1969-12-31 23:59
            CEIL        | t:2027-01-01 00:00:01;v:1h              | t:2027-01-01 01:00
            CAST        | s: 12                                   | i:12
            CAST        | s:twelve                                | i:!'twelve' is not a valid INT
            CAST        | s:1.235                                 | n:1.24
            CAST        | s:-inf                                  | d:-Infinity
            CAST        | s:TRUE                                  | b:true
            CAST        | s:2027-01-01 00:00:00.1234567           | u:2027-01-01 00:00:00.123456
            CAST        | t:2027-01-01 00:00:00.1234567           | u:2027-01-01 00:00:00.123456
            CAST        | u:2027-01-01T00:00:00.25Z               | s:2027-01-01 00:00:00.250000
            CAST        | n:1.5                                   | s:1.50
            CAST        | d:1.5                                   | s:1.5
            CAST        | b:true                                  | i:1
            CAST        | b:true                                  | s:true
            CAST        | d:0.5                                   | b:true
            CAST        | v:1ms                                   | l:1000000
            UPPER       | s:title é                               | s:TITLE É
            LOWER       | s:TITLE                                 | s:title
            TRIM        | `s:  a b `                              | s:a b
            LTRIM       | s:éxèé;s:xé                             | s:èé
            RTRIM       | s:éxèéx;s:xé                            | s:éxè
            CHAR_LENGTH | s:é🔭a                                  | i:3
            SUBSTRING   | s:é🔭ab;i:2;i:2                         | s:🔭a
            SUBSTRING   | s:abcd;i:0;i:2                          | s:a
            SUBSTRING   | s:abcd;i:3                              | s:cd
            SUBSTRING   | s:abcd;i:9                              | s:
            SUBSTRING   | s:abcd;i:1;i:-1                         | s:!negative length
            POSITION    | s:a;s:é🔭a                              | i:3
            POSITION    | s:x;s:abc                               | i:0
            SPLIT_INDEX | s:CB00_step1;s:_;i:1                    | s:step1
            SPLIT_INDEX | s:CB00_step1;s:_;i:2                    | s:!no field with index 2
            REPLACE     | s:<1.5<;s:<;s:                          | s:1.5
            LIKE        | s:5%;s:5#%;s:#                          | b:true
            LIKE        | s:55;s:5#%;s:#                          | b:false
            LIKE        | s:5;s:5#;s:#                            | b:!ends with its escape
            EXTRACT     | s:DOW;t:2027-01-03                      | l:1
            EXTRACT     | s:WEEK;t:2027-01-03                     | l:53
            EXTRACT     | s:HOUR;t:2027-01-03 05:00+02:00         | l:3
            EXTRACT     | s:MICROSECOND;t:1960-01-03 05:00:02.5   | l:2500000
            FROM_MJD    | s:58743.628650203                       | u:2019-09-17 15:05:15.377539
            FROM_MJD    | s:58743.00000000000001                  | t:2019-09-17 00:00:00.000000001
            FROM_MJD    | d:58743.1                               | t:2019-09-17 02:24
            FROM_MJD    | s:1e9                                   | t:!outside the years
            FROM_MJD    | s:today                                 | t:!not a valid Modified Julian Date
            HMS_TO_DEG  | s:06:30:56.25                           | d:97.734375
            HMS_TO_DEG  | s:6h30m                                 | d:97.5
            HMS_TO_DEG  | s:25:00                                 | d:!out of range
            DMS_TO_DEG  | s:-00:30                                | d:-0.5
            DMS_TO_DEG  | s:+10 07.5                              | d:10.125
            DMS_TO_DEG  | s:-45                                   | d:-45
            DMS_TO_DEG  | s:-45:61                                | d:!out of range
            DMS_TO_DEG  | s:1.5:30                                | d:!not a coordinate
            """)
    void functionHasTheExpectedResult(ScalarFunction function, String arguments, String expected) {
        DataType type = TYPES.get(expected.substring(0, 1));
        Projection.Result result = evaluateOnColumns(function, type, arguments.split(";", -1));
        Object actual = Values.readObject(result.batch().getColumn(0), 0, type);
        if (expected.startsWith("!", 2)) {
            assertThat(actual).isNull();
            assertThat(result.failures())
                    .singleElement()
                    .satisfies(failure -> assertThat(failure.cause()).contains(expected.substring(3)));
        } else {
            assertThat(result.failures()).isEmpty();
            assertThat(actual).isEqualTo(Values.convertObject(type, expected.substring(2)));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "10, 0, 10.000000001, 0, 1e-9",
        "0, 0, 0, 1e-12, 1e-12",
        "359.9, 0, 0.1, 0, 0.2",
        "0, 89.9999, 180, 89.9999, 0.0002",
        "12, 90, 250, 90, 0",
        "0, 0, 179.999999999, 0, 179.999999999",
        "0, -90, 77, 90, 180",
        "0, 45, 90, 45, 60",
        "0, -45, 90, 45, 120"
    })
    void separationIsAccurateAtEveryAngle(double ra1, double decl1, double ra2, double decl2, double expected) {
        assertThat(Astronomy.computeSeparation(ra1, decl1, ra2, decl2)).isCloseTo(expected, within(1e-13));
    }

    @Test
    void declinationBandNeverRejectsAPairWithinTheRadius() {
        Random random = new Random(1);
        for (int trial = 0; trial < 200_000; trial++) {
            double decl1 = random.nextDouble(-100, 100);
            double decl2 = decl1 + random.nextGaussian() * Math.pow(10, random.nextInt(-12, 3));
            double ra2 = random.nextInt(3) * 90.0;
            double separation = Astronomy.computeSeparation(0, decl1, ra2, decl2);
            assertThat(Astronomy.isWithinBand(decl1, decl2, separation)).isTrue();
        }
        assertThat(Astronomy.isWithinBand(10, 11, 0.9)).isFalse();
    }

    @Test
    void likeEqualsARegularExpression() throws EvaluationException {
        Random random = new Random(1);
        for (int trial = 0; trial < 20_000; trial++) {
            String text = drawText(random, List.of("a", "é", "🔭"));
            String pattern = drawText(random, List.of("a", "é", "%", "_"));
            assertThat(LikePattern.matches(
                            Text.encode(text), LikePattern.compile(Text.encode(pattern), Text.encode(""))))
                    .as("%s LIKE %s", text, pattern)
                    .isEqualTo(Pattern.matches(pattern.replace("%", ".*").replace("_", "."), text));
        }
    }

    private static String drawText(Random random, List<String> alphabet) {
        return random.ints(random.nextInt(6), 0, alphabet.size())
                .mapToObj(alphabet::get)
                .collect(Collectors.joining());
    }

    /** Passes the arguments as columns, because constants would be folded before any code is generated. */
    private static Projection.Result evaluateOnColumns(ScalarFunction function, DataType type, String[] arguments) {
        Column[] columns = new Column[arguments.length];
        Object[] references = new Object[arguments.length];
        for (int index = 0; index < arguments.length; index++) {
            DataType argumentType = TYPES.get(arguments[index].substring(0, 1));
            ColumnBuilder builder = new ColumnBuilder(argumentType.physicalType(), 1);
            Values.appendText(builder, argumentType, arguments[index].substring(2));
            columns[index] = builder.build();
            references[index] = new Expression.ColumnReference(index, argumentType);
        }
        return Projection.compile(List.of(createCall(function, type, references)))
                .evaluate(new Batch(1, new long[1], columns));
    }
}
