package org.australis.engine.expression.function;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.core.value.NumberParser;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/** Converts between degrees and coordinates in hours or degrees, minutes and seconds. */
public final class Sexagesimal {
    private static final int MAX_DIGIT_COUNT = 9;

    /** A sign and one to three fields, of which the last may have a fraction. */
    private static final Pattern SEXAGESIMAL = Pattern.compile("([+\\-\u2212]?) ?(\\d{1,3})"
            + "(?:[:hd\u00b0\\s]{1,3}(\\d{1,2})(?:[:m'\u2032\\s]{1,3}(\\d{1,2}))?)?(\\.\\d*)?"
            + "[:hdms'\"\u00b0\u2032\u2033]?");

    /** The unit of the first field. */
    private enum Unit {
        HOUR(15, "hh:mm:ss.s", "h", "m", "s"),
        DEGREE(1, "+dd:mm:ss.s", "d\u00b0", "m'\u2032", "s\"\u2033");

        final int degrees;
        final String format;

        @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
        final List<String> symbolsByField;

        Unit(int degrees, String format, String... symbolsByField) {
            this.degrees = degrees;
            this.format = format;
            this.symbolsByField = List.of(symbolsByField);
        }
    }

    private Sexagesimal() {}

    public static Text formatHms(double degrees) throws EvaluationException {
        return formatHms(degrees, 3);
    }

    public static Text formatHms(double degrees, long digitCount) throws EvaluationException {
        long unitsPerSecond = computeUnitsPerSecond(digitCount);
        Astronomy.checkPosition(degrees, 0);
        long units = Math.round(Astronomy.wrapLongitude(degrees) * 240 * unitsPerSecond);
        return formatFields("", units % (86_400 * unitsPerSecond), unitsPerSecond);
    }

    public static Text formatDms(double degrees) throws EvaluationException {
        return formatDms(degrees, 2);
    }

    public static Text formatDms(double degrees, long digitCount) throws EvaluationException {
        long unitsPerSecond = computeUnitsPerSecond(digitCount);
        if (!(Math.abs(degrees) <= 360)) {
            throw new EvaluationException("angle " + degrees + " is outside -360 to 360 degrees");
        }
        return formatFields(
                degrees < 0 ? "-" : "+", Math.round(Math.abs(degrees) * 3600 * unitsPerSecond), unitsPerSecond);
    }

    public static double convertHms(Text text) throws EvaluationException {
        return parseDegrees(text.toString(), Unit.HOUR, true);
    }

    public static double convertDms(Text text) throws EvaluationException {
        return parseDegrees(text.toString(), Unit.DEGREE, true);
    }

    public static double convertHmsIgnoringUnits(Text text) throws EvaluationException {
        return parseDegrees(text.toString(), Unit.HOUR, false);
    }

    public static double convertDmsIgnoringUnits(Text text) throws EvaluationException {
        return parseDegrees(text.toString(), Unit.DEGREE, false);
    }

    private static double parseDegrees(String text, Unit defaultUnit, boolean readsUnits) throws EvaluationException {
        double[] canonicalFields = parseCanonicalFields(text);
        if (canonicalFields != null) {
            return combineFields(text, canonicalFields, text.startsWith("-"), defaultUnit);
        }
        Matcher matcher = SEXAGESIMAL.matcher(text.strip());
        if (!matcher.matches()) {
            throw new EvaluationException(
                    Values.quoteText(text) + " is not a coordinate of the form " + defaultUnit.format);
        }
        double[] fields = new double[3];
        Unit unit = defaultUnit;
        for (int index = 0; index < fields.length && matcher.group(index + 2) != null; index++) {
            boolean isLast = index == fields.length - 1 || matcher.group(index + 3) == null;
            String fraction = isLast ? Objects.requireNonNullElse(matcher.group(5), "") : "";
            fields[index] = NumberParser.parseDouble(matcher.group(index + 2) + fraction);
            String symbol = text.strip()
                    .substring(
                            matcher.end(index + 2) + fraction.length(),
                            isLast ? matcher.end() : matcher.start(index + 3))
                    .replace(":", "")
                    .strip();
            if (readsUnits && !symbol.isEmpty()) {
                unit = resolveUnit(text, index, symbol, unit);
            }
        }
        return combineFields(
                text, fields, !matcher.group(1).isEmpty() && !matcher.group(1).equals("+"), unit);
    }

    /** The symbol of the first field selects the unit. That of a later field must belong to {@code unit}. */
    private static Unit resolveUnit(String text, int fieldIndex, String symbol, Unit unit) throws EvaluationException {
        for (Unit candidate : fieldIndex == 0 ? List.of(Unit.values()) : List.of(unit)) {
            if (symbol.length() == 1 && candidate.symbolsByField.get(fieldIndex).contains(symbol)) {
                return candidate;
            }
        }
        throw new EvaluationException("field " + (fieldIndex + 1) + " of coordinate " + Values.quoteText(text)
                + " has the unit " + Values.quoteText(symbol) + "; expected the form 12h30m00s or 12d30m00s");
    }

    /** Parses {@code [+-]d[d]:m[m]:s[s][.fraction]} without the regular expression. Returns null for any other form. */
    private static double @Nullable [] parseCanonicalFields(String text) {
        double[] fields = new double[3];
        int field = 0;
        int start = text.startsWith("-") || text.startsWith("+") ? 1 : 0;
        boolean isInFraction = false;
        for (int index = start; index < text.length(); index++) {
            char next = text.charAt(index);
            if (next >= '0' && next <= '9' && (isInFraction || index - start < 2)) {
                fields[field] = fields[field] * 10 + (next - '0');
            } else if (next == ':' && field < 2 && index > start) {
                field++;
                start = index + 1;
            } else if (next == '.' && field == 2 && index > start && !isInFraction) {
                isInFraction = true;
            } else {
                return null;
            }
        }
        if (field < 2 || start == text.length()) {
            return null;
        }
        fields[2] = NumberParser.parseDouble(text.substring(start));
        return fields;
    }

    private static double combineFields(String text, double[] fields, boolean isNegative, Unit unit)
            throws EvaluationException {
        int maximum = 360 / unit.degrees;
        double magnitude = fields[0] + fields[1] / 60 + fields[2] / 3600;
        // Catalogues that round 59.96 seconds print 60.0.
        if (magnitude > maximum || fields[1] > 60 || fields[2] > 60) {
            throw new EvaluationException("coordinate " + Values.quoteText(text) + " is out of range: its fields are "
                    + "at most " + maximum + ", 60 and 60");
        }
        return unit.degrees * (isNegative ? -magnitude : magnitude);
    }

    private static long computeUnitsPerSecond(long digitCount) throws EvaluationException {
        if (digitCount < 0 || digitCount > MAX_DIGIT_COUNT) {
            throw new EvaluationException(
                    "the count of fractional digits must be from 0 to " + MAX_DIGIT_COUNT + ", but is " + digitCount);
        }
        return Math.powExact(10L, (int) digitCount);
    }

    private static Text formatFields(String sign, long units, long unitsPerSecond) {
        long seconds = units / unitsPerSecond;
        String fraction = Long.toString(unitsPerSecond + units % unitsPerSecond).substring(1);
        return Text.encode(
                String.format(Locale.ROOT, "%s%02d:%02d:%02d", sign, seconds / 3600, seconds / 60 % 60, seconds % 60)
                        + (fraction.isEmpty() ? "" : "." + fraction));
    }
}
