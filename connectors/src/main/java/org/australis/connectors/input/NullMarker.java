package org.australis.connectors.input;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Objects;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.value.NumberParser;
import org.australis.core.value.TimestampParser;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * The {@code null} option. A number also matches as pandas, NumPy and spreadsheets rewrite it, such as -9999.0 for -9999. In a
 * typed format, the marker is converted to the type of the value.
 */
final class NullMarker {
    private static final Pattern NUMBER =
            Pattern.compile("[+-]?(?:(?:0|[1-9]\\d{0,40})(?:[.,]\\d{0,40})?|\\.\\d{1,40})(?:[eE][+-]?\\d{1,3})?");
    private static final Pattern NON_FINITE_NUMBER =
            Pattern.compile("[+-]?(?:nan|inf|infinity)", Pattern.CASE_INSENSITIVE);

    private final @Nullable String text;
    private final boolean isAscii;
    private final @Nullable BigDecimal number;
    private final @Nullable Double nonFiniteNumber;
    private final char leadingDigit;
    private final Set<String> accountingSpellings;

    /** A {@code text} of null matches nothing. */
    NullMarker(@Nullable String text) {
        this.text = text;
        isAscii = StandardCharsets.US_ASCII.newEncoder().canEncode(Objects.requireNonNullElse(text, ""));
        String marker = normalizeNumber(Objects.requireNonNullElse(text, ""));
        number = parseNumber(marker);
        nonFiniteNumber = parseNonFiniteNumber(marker);
        leadingDigit = findLeadingDigit(marker);
        String magnitude = marker.replaceFirst("-", "");
        accountingSpellings =
                number != null && number.signum() < 0 ? Set.of("(" + magnitude + ")", magnitude + "-") : Set.of();
    }

    boolean isDefined() {
        return text != null;
    }

    /** Returns the test for the values of a typed column. {@code rounding} rounds to its floating-point format, if it has one. */
    Predicate<Object> createValueMatcher(DoubleUnaryOperator rounding) {
        if (text == null) {
            return _ -> false;
        }
        Double roundedNumber = number == null ? nonFiniteNumber : roundNumber(number, rounding);
        Instant instant = parseInstant(text);
        // Adding zero turns -0.0 into 0.0.
        return value -> switch (value) {
            case Double candidate -> roundedNumber != null && Double.compare(candidate + 0.0, roundedNumber) == 0;
            case Instant candidate -> candidate.equals(instant);
            default -> matchesField(Values.formatObject(value));
        };
    }

    /** {@code field} may be a {@link FieldCursor}, whose characters are bytes. Most fields are ruled out without decoding. */
    boolean matchesField(@Nullable CharSequence field) {
        if (text == null || field == null) {
            return false;
        }
        if (text.contentEquals(isAscii ? field : field.toString())) {
            return true;
        }
        if ((number == null && nonFiniteNumber == null) || field.isEmpty()) {
            return false;
        }
        char first = field.charAt(0);
        if (first == '(' || field.charAt(field.length() - 1) == '-') {
            return accountingSpellings.contains(field.toString());
        }
        boolean needsDecoding = first <= ' ' || first > '~';
        if (!needsDecoding && (findLeadingDigit(field) != leadingDigit || hasOtherSign(first))) {
            return false;
        }
        String normalized = normalizeNumber(field.toString());
        if (number == null) {
            return Objects.equals(parseNonFiniteNumber(normalized), nonFiniteNumber);
        }
        BigDecimal value = parseNumber(normalized);
        return value != null && value.compareTo(number) == 0;
    }

    private boolean hasOtherSign(char firstCharacter) {
        return number != null && number.signum() == (firstCharacter == '-' ? 1 : -1);
    }

    /** Returns null if {@code number} overflows or underflows, so that it matches neither an infinity nor zero. */
    private static @Nullable Double roundNumber(BigDecimal number, DoubleUnaryOperator rounding) {
        double rounded = rounding.applyAsDouble(number.doubleValue());
        return Double.isFinite(rounded) && (rounded != 0 || number.signum() == 0) ? Double.valueOf(rounded) : null;
    }

    private static String normalizeNumber(String field) {
        return field.strip().replace('\u2212', '-');
    }

    private static @Nullable BigDecimal parseNumber(String field) {
        return NUMBER.matcher(field).matches() ? new BigDecimal(field.replace(',', '.')) : null;
    }

    private static @Nullable Double parseNonFiniteNumber(String field) {
        return NON_FINITE_NUMBER.matcher(field).matches() ? Double.valueOf(NumberParser.parseDouble(field)) : null;
    }

    private static @Nullable Instant parseInstant(String marker) {
        try {
            return TimestampParser.parseInstant(marker);
        } catch (AustralisException notTimestamp) {
            return null;
        }
    }

    /** Returns the first significant digit before any letter, or 0. */
    private static char findLeadingDigit(CharSequence field) {
        for (int index = 0; index < field.length() && field.charAt(index) <= '9'; index++) {
            if (field.charAt(index) > '0') {
                return field.charAt(index);
            }
        }
        return '0';
    }
}
