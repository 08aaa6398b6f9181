package org.australis.core.value;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Base64;
import java.util.Locale;
import org.australis.core.AustralisException;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.time.Timestamps;

/** Converts a non-null Java value or text to the Java class of a SQL type. */
final class ValueConverter {
    /** From this magnitude on, a spreadsheet saves an integer with an exponent and six digits, as in 1.23457E+11. */
    private static final double MIN_ABBREVIATED_INTEGER = 1e11;

    private ValueConverter() {}

    /** Like {@link #convertAnySpelling}, and refuses an integer that a floating-point format may have rounded. */
    static Object convert(DataType type, Object value) {
        Object result = convertAnySpelling(type, value);
        if (result instanceof Integer
                || result instanceof Long
                || (result instanceof BigDecimal && type.scale() == 0)) {
            requireUnrounded(type, value, ((Number) result).doubleValue());
        }
        return result;
    }

    static Object convertAnySpelling(DataType type, Object value) {
        return switch (type.kind()) {
            case BOOLEAN -> Boolean.valueOf(convertBoolean(type, value));
            case INT -> Integer.valueOf((int) convertInteger(type, value, Integer.MIN_VALUE, Integer.MAX_VALUE));
            case BIGINT -> Long.valueOf(convertInteger(type, value, Long.MIN_VALUE, Long.MAX_VALUE));
            case DECIMAL -> convertDecimal(type, value);
            case DOUBLE -> Double.valueOf(convertDouble(type, value));
            case REAL -> Float.valueOf(convertReal(type, value));
            case ARRAY ->
                throw createError(value, "cannot be converted to " + type + "; only ARRAY_AGG creates arrays");
            case VARCHAR -> requireText(type, value);
            case BINARY -> convertBinary(type, value);
            case TIMESTAMP -> convertTimestamp(type, value);
            case INTERVAL -> convertInterval(type, value);
        };
    }

    /** Appends what {@link #convert} returns, without creating an object for a number or a timestamp. */
    static void appendText(ColumnBuilder builder, DataType type, CharSequence text) {
        switch (type.kind()) {
            case INT -> builder.appendInt((int) convertInteger(type, text, Integer.MIN_VALUE, Integer.MAX_VALUE));
            case BIGINT -> {
                long number = convertInteger(type, text, Long.MIN_VALUE, Long.MAX_VALUE);
                requireUnrounded(type, text, (double) number);
                builder.appendLong(number);
            }
            case DOUBLE -> builder.appendDouble(NumberParser.parseDouble(text));
            case TIMESTAMP -> builder.appendLong(requirePrecision(type, text, TimestampParser.parseTimestamp(text)));
            default -> Values.appendConverted(builder, convert(type, text));
        }
    }

    private static boolean convertBoolean(DataType type, Object value) {
        if (value instanceof Boolean flag) {
            return flag;
        }
        return switch (value.toString().strip().toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "1" -> true;
            case "false", "f", "no", "n", "0" -> false;
            default -> throw createError(value, "is not a valid " + type + "; expected true or false");
        };
    }

    private static long convertInteger(DataType type, Object value, long minimum, long maximum) {
        if (value instanceof Integer || value instanceof Long) {
            long number = ((Number) value).longValue();
            if (number >= minimum && number <= maximum) {
                return number;
            }
        }
        if (value instanceof CharSequence text && !text.isEmpty()) {
            boolean isNegative = text.charAt(0) == '-';
            long magnitude = NumberParser.parseDigits(text, isNegative ? 1 : 0, text.length());
            if (magnitude != NumberParser.NOT_DIGITS && magnitude <= maximum) {
                return isNegative ? -magnitude : magnitude;
            }
        }
        BigDecimal decimal = readDecimal(type, value);
        if (decimal.compareTo(BigDecimal.valueOf(minimum)) < 0 || decimal.compareTo(BigDecimal.valueOf(maximum)) > 0) {
            throw createError(value, "is out of range for " + type + " (" + minimum + " to " + maximum + ")");
        }
        if (decimal.scale() > 0 && decimal.stripTrailingZeros().scale() > 0) {
            throw createError(value, "has a fraction, but the type is " + type);
        }
        return decimal.longValue();
    }

    /** {@code number} is the integer that {@code value} denotes. Several ids can share one float, as in pandas beside a missing value. */
    private static void requireUnrounded(DataType type, Object value, double number) {
        double magnitude = Math.abs(number);
        boolean mayBeRounded = switch (value) {
            case Float _ -> magnitude >= 0x1p24;
            case Double _ -> magnitude >= 0x1p53;
            case CharSequence text ->
                magnitude >= MIN_ABBREVIATED_INTEGER
                        && hasPointOrExponent(text)
                        && (magnitude >= 0x1p53
                                || (text.toString().contains("E+")
                                        && readDecimal(type, text).scale() < 0));
            default -> false;
        };
        if (mayBeRounded) {
            throw createError(
                    value,
                    "is a floating-point number that may have lost digits, but the type is " + type
                            + "; write the column as integers");
        }
    }

    private static boolean hasPointOrExponent(CharSequence text) {
        for (int index = 0; index < text.length(); index++) {
            char next = text.charAt(index);
            if (next == '.' || next == 'e' || next == 'E') {
                return true;
            }
        }
        return false;
    }

    /** Rounds half away from zero to the scale, as a SQL assignment does. */
    private static BigDecimal convertDecimal(DataType type, Object value) {
        BigDecimal decimal = readDecimal(type, value).setScale(type.scale(), RoundingMode.HALF_UP);
        if (decimal.precision() > type.precision()) {
            throw createError(value, "is out of range for " + type);
        }
        return decimal;
    }

    private static BigDecimal readDecimal(DataType type, Object value) {
        return NumberParser.parseDecimal(
                value instanceof Number ? value.toString() : requireText(type, value), type.toString());
    }

    private static double convertDouble(DataType type, Object value) {
        if (value instanceof Double || value instanceof Float || value instanceof Integer || value instanceof Long) {
            return ((Number) value).doubleValue();
        }
        return NumberParser.parseDouble(value instanceof Number ? value.toString() : requireText(type, value));
    }

    private static float convertReal(DataType type, Object value) {
        double number = convertDouble(type, value);
        // Decimal digits are rounded directly if the double is so close to the midpoint of two floats that they matter.
        boolean isNearMidpoint =
                Double.isFinite(number) && (float) Math.nextDown(number) != (float) Math.nextUp(number);
        float rounded = isNearMidpoint && !(value instanceof Double)
                ? readDecimal(type, value).floatValue()
                : (float) number;
        if (Float.isInfinite(rounded) && Double.isFinite(number)) {
            throw createError(value, "is out of range for " + type);
        }
        return rounded;
    }

    private static byte[] convertBinary(DataType type, Object value) {
        if (value instanceof byte[] bytes) {
            return bytes;
        }
        try {
            return Base64.getDecoder().decode(requireText(type, value).strip());
        } catch (IllegalArgumentException exception) {
            throw createError(value, "is not valid Base64: " + exception.getMessage());
        }
    }

    private static Instant convertTimestamp(DataType type, Object value) {
        Instant instant = switch (value) {
            case Instant same -> same;
            case OffsetDateTime dateTime -> dateTime.toInstant();
            case ZonedDateTime dateTime -> dateTime.toInstant();
            case LocalDateTime dateTime -> dateTime.toInstant(ZoneOffset.UTC);
            default -> Timestamps.toInstant(TimestampParser.parseTimestamp(requireText(type, value)));
        };
        requirePrecision(type, value, Timestamps.fromInstant(instant));
        return instant;
    }

    private static long requirePrecision(DataType type, Object value, long timestamp) {
        if (timestamp % Math.powExact(10L, 9 - type.precision()) != 0) {
            throw createError(value, "has more than the " + type.precision() + " fractional digits of " + type);
        }
        return timestamp;
    }

    private static Duration convertInterval(DataType type, Object value) {
        return Duration.ofNanos(
                Durations.parseSignedDuration(value instanceof Duration ? value.toString() : requireText(type, value)));
    }

    private static String requireText(DataType type, Object value) {
        if (value instanceof CharSequence text) {
            return text.toString();
        }
        throw createError(value, "of class " + value.getClass().getSimpleName() + " cannot be converted to " + type);
    }

    private static AustralisException createError(Object value, String cause) {
        return AustralisException.invalid(Values.quoteText(value.toString()) + " " + cause);
    }
}
