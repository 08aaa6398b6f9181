package org.australis.connectors.input;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/** The {@code null} option. A number also matches as pandas, NumPy and spreadsheets rewrite it, such as -9999.0 for -9999. */
final class NullMarker {
    private static final Pattern NUMBER =
            Pattern.compile("-?(?:0|[1-9]\\d{0,40})(?:[.,]\\d{0,40})?(?:[eE][+-]?\\d{1,3})?");

    private final @Nullable String text;
    private final boolean isAscii;
    private final @Nullable BigDecimal number;
    private final char leadingDigit;
    private final Set<String> negativeSpellings;

    /** A {@code text} of null matches nothing. */
    NullMarker(@Nullable String text) {
        this.text = text;
        String marker = Objects.requireNonNullElse(text, "");
        isAscii = StandardCharsets.US_ASCII.newEncoder().canEncode(marker);
        number = parseNumber(marker);
        leadingDigit = findLeadingDigit(marker);
        String magnitude = marker.replaceFirst("-", "");
        negativeSpellings = number != null && number.signum() < 0
                ? Set.of("\u2212" + magnitude, "(" + magnitude + ")", magnitude + "-")
                : Set.of();
    }

    boolean matchesValue(Object value) {
        return text != null && matchesField(Values.formatObject(value));
    }

    /** {@code field} may be a {@link FieldCursor}, whose characters are bytes. Most fields are ruled out without decoding. */
    boolean matchesField(@Nullable CharSequence field) {
        if (text == null || field == null) {
            return false;
        }
        if (text.contentEquals(isAscii ? field : field.toString())) {
            return true;
        }
        if (number == null || field.isEmpty()) {
            return false;
        }
        char first = field.charAt(0);
        if (first == '(' || first > '~' || field.charAt(field.length() - 1) == '-') {
            return negativeSpellings.contains(field.toString());
        }
        BigDecimal value = (first == '-') == text.startsWith("-") && findLeadingDigit(field) == leadingDigit
                ? parseNumber(field)
                : null;
        return value != null && value.compareTo(number) == 0;
    }

    private static @Nullable BigDecimal parseNumber(CharSequence field) {
        return NUMBER.matcher(field).matches() ? new BigDecimal(field.toString().replace(',', '.')) : null;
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
