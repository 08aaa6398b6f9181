package org.australis.core.value;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;

/** Parses timestamps that begin with the year. Other field orders are ambiguous and are refused. */
public final class TimestampParser {
    private static final Pattern FORMAT = Pattern.compile(
            "(\\d{4})[-/.](\\d{1,2})[-/.](\\d{1,2})"
                    + "(?:(?:[T_]| +)(\\d{1,2}):(\\d{2})(?::(\\d{2})(?:[.,](\\d{1,9})0*)?)?"
                    + " *(?:Z|UTC|GMT|([+-]\\d{2}(?::?\\d{2})?))?)?",
            Pattern.CASE_INSENSITIVE);

    private TimestampParser() {}

    /**
     * Returns the nanoseconds since the epoch of an ISO 8601 date or timestamp. A space may replace the T, and text
     * without a zone is UTC.
     */
    public static long parseTimestamp(String text) {
        Matcher matcher = FORMAT.matcher(text.strip());
        if (!matcher.matches()) {
            throw AustralisException.invalid(Values.quoteText(text)
                    + " is not a valid TIMESTAMP; expected ISO 8601 with at most 9 fractional digits,"
                    + " such as 2027-01-31T12:00:00.25Z");
        }
        int fractionDigitCount = matcher.end(7) - matcher.start(7);
        try {
            LocalDateTime dateTime = LocalDateTime.of(
                    readField(matcher, 1),
                    readField(matcher, 2),
                    readField(matcher, 3),
                    readField(matcher, 4),
                    readField(matcher, 5),
                    readField(matcher, 6),
                    readField(matcher, 7) * Math.powExact(10, 9 - fractionDigitCount));
            String offset = matcher.group(8);
            return Timestamps.fromInstant(dateTime.toInstant(offset == null ? ZoneOffset.UTC : ZoneOffset.of(offset)));
        } catch (DateTimeException exception) {
            throw AustralisException.invalid(
                    Values.quoteText(text) + " is not a valid TIMESTAMP: " + exception.getMessage());
        }
    }

    private static int readField(Matcher matcher, int group) {
        String digits = matcher.group(group);
        return digits == null ? 0 : Integer.parseInt(digits);
    }
}
