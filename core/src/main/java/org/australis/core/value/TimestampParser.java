package org.australis.core.value;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Parses timestamps whose field order is certain. A date such as 01/02/2027 is ambiguous and is refused. */
public final class TimestampParser {
    private static final String TIME_OF_DAY = "(?:(?:[T_]|,? +)(?<hour>\\d{1,2}):(?<minute>\\d{2})"
            + "(?::(?<second>\\d{2})(?:[.,](?<fraction>\\d{1,9})0*)?)? *(?:Z|UTC|GMT|(?<offset>[+-]\\d{2}(?::?\\d{2})?))?)?";

    /** The dates 2027-01-31, 2027-Jan-31, 31.01.2027, 31 Jan 2027 and Jan 31, 2027. */
    private static final List<Pattern> FORMATS = Stream.of(
                    "(?<year>\\d{4})[-/.](?<month>\\d{1,2}|[a-z]{3,9})[-/.](?<day>\\d{1,2})",
                    "(?<day>\\d{1,2})\\.(?<month>\\d{1,2})\\.(?<year>\\d{4})",
                    "(?<day>\\d{1,2})[- ](?<month>[a-z]{3,9})[- ](?<year>\\d{4})",
                    "(?<month>[a-z]{3,9}) (?<day>\\d{1,2}),? (?<year>\\d{4})")
            .map(date -> Pattern.compile(date + TIME_OF_DAY, Pattern.CASE_INSENSITIVE))
            .toList();

    private static final Pattern AMBIGUOUS_DATE = Pattern.compile("\\s*\\d{1,2}[-/]\\d{1,2}[-/]\\d{2}");
    private static final int FRACTION_START = "2027-01-31T12:00:00.".length();
    private static final int MAX_FRACTION_DIGIT_COUNT = 9;

    private TimestampParser() {}

    /**
     * Returns the nanoseconds since the epoch of an ISO 8601 date or timestamp, or of one with another certain spelling
     * of the date. A space may replace the T, and text without a zone is UTC.
     */
    public static long parseTimestamp(CharSequence text) {
        return Timestamps.fromInstant(parseInstant(text));
    }

    /** Like {@link #parseTimestamp}, for any four-digit year. */
    public static Instant parseInstant(CharSequence text) {
        try {
            LocalDateTime canonical = parseCanonicalForm(text);
            return canonical != null ? canonical.toInstant(ZoneOffset.UTC) : parseAnyForm(text.toString());
        } catch (DateTimeException exception) {
            throw AustralisException.invalid(
                    Values.quoteText(text.toString()) + " is not a valid TIMESTAMP: " + exception.getMessage());
        }
    }

    /** Parses {@code 2027-01-31T12:00:00[.fraction][Z]} without a regular expression. Returns null for any other form. */
    private static @Nullable LocalDateTime parseCanonicalForm(CharSequence text) {
        int end = !text.isEmpty() && text.charAt(text.length() - 1) == 'Z' ? text.length() - 1 : text.length();
        boolean hasFraction = end >= FRACTION_START;
        if (end < FRACTION_START - 1
                || end > FRACTION_START + MAX_FRACTION_DIGIT_COUNT
                || text.charAt(4) != '-'
                || text.charAt(7) != '-'
                || (text.charAt(10) != 'T' && text.charAt(10) != ' ')
                || text.charAt(13) != ':'
                || text.charAt(16) != ':'
                || (hasFraction && text.charAt(FRACTION_START - 1) != '.')) {
            return null;
        }
        int year = (int) NumberParser.parseDigits(text, 0, 4);
        int month = (int) NumberParser.parseDigits(text, 5, 7);
        int day = (int) NumberParser.parseDigits(text, 8, 10);
        int hour = (int) NumberParser.parseDigits(text, 11, 13);
        int minute = (int) NumberParser.parseDigits(text, 14, 16);
        int second = (int) NumberParser.parseDigits(text, 17, 19);
        int fraction = hasFraction ? (int) NumberParser.parseDigits(text, FRACTION_START, end) : 0;
        if ((year | month | day | hour | minute | second | fraction) < 0) {
            return null;
        }
        return LocalDateTime.of(
                year,
                month,
                day,
                hour,
                minute,
                second,
                hasFraction ? scaleFraction(fraction, end - FRACTION_START) : 0);
    }

    private static Instant parseAnyForm(String text) {
        for (Pattern format : FORMATS) {
            Matcher matcher = format.matcher(text.strip());
            if (matcher.matches()) {
                String offset = matcher.group("offset");
                return LocalDateTime.of(
                                readField(matcher, "year"),
                                parseMonth(matcher.group("month")),
                                readField(matcher, "day"),
                                readField(matcher, "hour"),
                                readField(matcher, "minute"),
                                readField(matcher, "second"),
                                scaleFraction(
                                        readField(matcher, "fraction"),
                                        matcher.end("fraction") - matcher.start("fraction")))
                        .toInstant(offset == null ? ZoneOffset.UTC : ZoneOffset.of(offset));
            }
        }
        throw AustralisException.invalid(Values.quoteText(text) + " is not a valid TIMESTAMP"
                + (AMBIGUOUS_DATE.matcher(text).lookingAt() ? ": the order of day and month is ambiguous" : "")
                + "; expected ISO 8601 with at most 9 fractional digits, such as 2027-01-31T12:00:00.25Z");
    }

    /** Accepts a number, or at least three letters of an English name. */
    private static Month parseMonth(String text) {
        if (Character.isDigit(text.charAt(0))) {
            return Month.of(Integer.parseInt(text));
        }
        return Arrays.stream(Month.values())
                .filter(month -> month.name().startsWith(text.toUpperCase(Locale.ROOT)))
                .findFirst()
                .orElseThrow(() -> new DateTimeException("'" + text + "' is not the English name of a month"));
    }

    private static int scaleFraction(int fraction, int digitCount) {
        return fraction * Math.powExact(10, MAX_FRACTION_DIGIT_COUNT - digitCount);
    }

    private static int readField(Matcher matcher, String group) {
        String digits = matcher.group(group);
        return digits == null ? 0 : Integer.parseInt(digits);
    }
}
