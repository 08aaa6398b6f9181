package org.australis.engine.expression.function;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;

/** Conversions between the representations of values. */
public final class Casts {
    private static final long MAX_EXACT_INTEGER = 1L << 53;
    private static final int WHOLE_SECONDS_LENGTH = "2027-01-31 12:00:00".length();
    private static final DateTimeFormatter TIMESTAMP_FORMAT = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd HH:mm:ss.SSSSSSSSS", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private Casts() {}

    public static long convertToLong(boolean value) {
        return value ? 1 : 0;
    }

    public static double convertToDouble(long value) {
        return (double) value;
    }

    /** Returns the correctly rounded value of a decimal. {@code factor} is ten to the power of {@code scale}. */
    public static double convertToDouble(long unscaled, long scale, double factor) {
        if (unscaled >= -MAX_EXACT_INTEGER && unscaled <= MAX_EXACT_INTEGER) {
            return (double) unscaled / factor;
        }
        return BigDecimal.valueOf(unscaled, (int) scale).doubleValue();
    }

    public static double roundToReal(double value) throws EvaluationException {
        if (Float.isInfinite((float) value) && Double.isFinite(value)) {
            throw new EvaluationException(value + " is out of range for REAL");
        }
        return (float) value;
    }

    public static long truncateToLong(double value) throws EvaluationException {
        if (!(value >= -0x1p63 && value < 0x1p63)) {
            throw new EvaluationException(value + " is out of range for a 64-bit integer");
        }
        return (long) value;
    }

    public static BigDecimal convertToDecimal(double value) throws EvaluationException {
        if (!Double.isFinite(value)) {
            throw new EvaluationException(value + " is out of range for DECIMAL");
        }
        return BigDecimal.valueOf(value);
    }

    public static boolean parseBoolean(Text text) throws EvaluationException {
        return (Boolean) parseValue(text, DataType.BOOLEAN);
    }

    public static double parseDouble(Text text) throws EvaluationException {
        return (Double) parseValue(text, DataType.DOUBLE);
    }

    public static double parseReal(Text text) throws EvaluationException {
        return (Float) parseValue(text, DataType.REAL);
    }

    /** Returns the physical value of a type that is stored as an integer. */
    public static long parseExact(Text text, DataType type) throws EvaluationException {
        return switch (parseValue(text, type)) {
            case BigDecimal decimal -> decimal.unscaledValue().longValue();
            case Instant instant -> Timestamps.fromInstant(instant);
            case Duration duration -> duration.toNanos();
            case Object integer -> ((Number) integer).longValue();
        };
    }

    public static Text formatBoolean(boolean value) {
        return Text.encode(Values.formatObject(value));
    }

    public static Text formatReal(double value) {
        return Text.encode(Values.formatObject((float) value));
    }

    public static Text formatDouble(double value) {
        return Text.encode(Values.formatObject(value));
    }

    /** A TIMESTAMP has the form of a SQL literal, with as many fractional digits as its type. */
    public static Text formatExact(long value, DataType type) {
        if (type.kind() != DataType.Kind.TIMESTAMP) {
            return Text.encode(Values.formatObject(Values.decodeInteger(type, value)));
        }
        int length = WHOLE_SECONDS_LENGTH + (type.precision() == 0 ? 0 : type.precision() + 1);
        return Text.encode(TIMESTAMP_FORMAT.format(Timestamps.toInstant(value)).substring(0, length));
    }

    private static Object parseValue(Text text, DataType type) throws EvaluationException {
        try {
            return Values.castText(type, text.toString());
        } catch (AustralisException exception) {
            throw new EvaluationException(exception);
        }
    }
}
