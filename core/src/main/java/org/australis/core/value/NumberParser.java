package org.australis.core.value;

import java.math.BigDecimal;
import java.util.Locale;
import org.australis.core.AustralisException;

/** Parses decimal numbers. Surrounding whitespace is ignored. */
public final class NumberParser {
    /** Bounds the text length and the exponent, because the cost of exact arithmetic grows faster than either. */
    private static final int MAX_DIGIT_COUNT = 1100;

    private NumberParser() {}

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
    public static double parseDouble(String text) {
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
            value = Double.parseDouble(stripped);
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
        return AustralisException.invalid(Values.quoteText(text) + " is not a valid " + typeName);
    }
}
