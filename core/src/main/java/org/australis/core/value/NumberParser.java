package org.australis.core.value;

import com.fasterxml.jackson.core.io.NumberInput;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;

/** Parses decimal numbers. Surrounding whitespace is ignored. */
public final class NumberParser {
    /** Bounds the text length and the exponent, because the cost of exact arithmetic grows faster than either. */
    private static final int MAX_DIGIT_COUNT = 1100;

    /** What {@link #parseDigits} returns for any other text. */
    static final long NOT_DIGITS = -1;

    /** This many digits fit a long, and the powers of ten up to this exponent are exact as a double. */
    private static final int MAX_EXACT_DIGIT_COUNT = 18;

    private static final long MAX_EXACT_INTEGER = 1L << Double.PRECISION;

    private static final long[] POWERS_OF_TEN = IntStream.rangeClosed(0, MAX_EXACT_DIGIT_COUNT)
            .mapToLong(exponent -> Math.powExact(10L, exponent))
            .toArray();

    private NumberParser() {}

    /** Returns the value of {@code text[from, to)} if that is 1 to 18 ASCII digits, or else {@link #NOT_DIGITS}. */
    static long parseDigits(CharSequence text, int from, int to) {
        if (to <= from || to - from > 18) {
            return NOT_DIGITS;
        }
        long value = 0;
        for (int index = from; index < to; index++) {
            int digit = text.charAt(index) - '0';
            if (digit < 0 || digit > 9) {
                return NOT_DIGITS;
            }
            value = value * 10 + digit;
        }
        return value;
    }

    /**
     * Parses a number exactly.
     *
     * @param typeName what the error message says was expected
     */
    public static BigDecimal parseDecimal(String text, String typeName) {
        String stripped = text.strip();
        try {
            if (stripped.length() <= MAX_DIGIT_COUNT) {
                BigDecimal decimal = new BigDecimal(stripped);
                if (Math.abs((long) decimal.scale()) <= MAX_DIGIT_COUNT) {
                    return decimal;
                }
            }
        } catch (NumberFormatException exception) {
            throw createSyntaxError(text, typeName);
        }
        throw AustralisException.invalid(
                Values.quoteText(text) + " has a length or an exponent above the limit of " + MAX_DIGIT_COUNT);
    }

    /** Parses a number, NaN, Inf or Infinity, in any letter case. A finite number that overflows is refused. */
    public static double parseDouble(CharSequence text) {
        int length = text.length();
        int start = length > 0 && text.charAt(0) == '-' ? 1 : 0;
        int point = -1;
        long digits = 0;
        for (int index = start; index < length; index++) {
            char next = text.charAt(index);
            if (next >= '0' && next <= '9') {
                digits = digits * 10 + (next - '0');
            } else if (next == '.' && point < 0) {
                point = index;
            } else {
                return parseAnyDouble(text.toString());
            }
        }
        int digitCount = length - start - (point < 0 ? 0 : 1);
        if (digitCount == 0 || digitCount > MAX_EXACT_DIGIT_COUNT) {
            return parseAnyDouble(text.toString());
        }
        if (digits > MAX_EXACT_INTEGER) {
            return NumberInput.parseDouble(text.toString(), /* useFastParser= */ true);
        }
        // Both operands are exact, so the quotient is correctly rounded.
        double magnitude = (double) digits / (double) POWERS_OF_TEN[point < 0 ? 0 : length - point - 1];
        return start == 0 ? magnitude : -magnitude;
    }

    private static double parseAnyDouble(String text) {
        String stripped = text.strip();
        if (!hasOnlyNumberCharacters(stripped)) {
            return switch (stripped.toLowerCase(Locale.ROOT)) {
                case "nan", "+nan", "-nan" -> Double.NaN;
                case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
                case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
                default -> throw createSyntaxError(text, "DOUBLE");
            };
        }
        double value;
        try {
            value = NumberInput.parseDouble(stripped, /* useFastParser= */ true);
        } catch (NumberFormatException exception) {
            throw createSyntaxError(text, "DOUBLE");
        }
        if (Double.isInfinite(value)) {
            throw AustralisException.invalid(Values.quoteText(text) + " is out of range for DOUBLE");
        }
        return value;
    }

    /** Excludes Java's hexadecimal form and its type suffixes, which would read "7d" as 7. */
    private static boolean hasOnlyNumberCharacters(String text) {
        for (int index = 0; index < text.length(); index++) {
            char next = text.charAt(index);
            if ((next < '0' || next > '9') && ".+-eE".indexOf(next) < 0) {
                return false;
            }
        }
        return true;
    }

    private static AustralisException createSyntaxError(String text, String typeName) {
        return AustralisException.invalid(Values.quoteText(text) + " is not a valid " + typeName
                + (text.indexOf('\u2212') >= 0 ? ": it has the character U+2212; expected the ASCII minus sign" : ""));
    }
}
