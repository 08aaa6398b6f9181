package org.australis.core.value;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;

/** Durations as text, such as 3s, 250ms, 1.5 hours, 7d or ISO 8601 PT3S. The values are nanoseconds. */
public final class Durations {
    private static final Pattern FORMAT = Pattern.compile("([+-]?[0-9.]{1,40}) *([a-zµ]+)");

    /** In descending order. The first name is the one that is printed. */
    private static final List<Unit> UNITS = List.of(
            new Unit(86_400 * Timestamps.SECOND, List.of("d", "day", "days")),
            new Unit(3_600 * Timestamps.SECOND, List.of("h", "hr", "hour", "hours")),
            new Unit(60 * Timestamps.SECOND, List.of("m", "min", "minute", "minutes")),
            new Unit(Timestamps.SECOND, List.of("s", "sec", "second", "seconds")),
            new Unit(Timestamps.MILLISECOND, List.of("ms", "millisecond", "milliseconds")),
            new Unit(Timestamps.MICROSECOND, List.of("us", "µs", "microsecond", "microseconds")),
            new Unit(1, List.of("ns", "nanosecond", "nanoseconds")));

    private record Unit(long length, List<String> names) {}

    private Durations() {}

    /** Parses a duration that is zero or positive. */
    public static long parseDuration(String text) {
        long duration = parseSignedDuration(text);
        if (duration < 0) {
            throw AustralisException.invalid("duration " + Values.quoteText(text) + " is negative");
        }
        return duration;
    }

    public static long parseSignedDuration(String text) {
        String normalized = text.strip().toLowerCase(Locale.ROOT);
        if (normalized.equals("0")) {
            return 0;
        }
        try {
            Matcher matcher = FORMAT.matcher(normalized);
            if (!matcher.matches()) {
                return Duration.parse(normalized).toNanos();
            }
            Unit unit = UNITS.stream()
                    .filter(candidate -> candidate.names().contains(matcher.group(2)))
                    .findFirst()
                    .orElseThrow(() -> createSyntaxError(text));
            return new BigDecimal(matcher.group(1))
                    .multiply(BigDecimal.valueOf(unit.length()))
                    .longValueExact();
        } catch (DateTimeParseException | NumberFormatException exception) {
            throw createSyntaxError(text);
        } catch (ArithmeticException exception) {
            throw AustralisException.invalid(
                    "duration " + Values.quoteText(text) + " is not a whole number of nanoseconds below 292 years");
        }
    }

    /** Formats a duration exactly, in the largest unit that divides it. */
    public static String formatDuration(long duration) {
        Unit unit = UNITS.stream()
                .filter(candidate -> duration % candidate.length() == 0)
                .findFirst()
                .orElseThrow();
        return duration == 0 ? "0s" : duration / unit.length() + unit.names().getFirst();
    }

    private static AustralisException createSyntaxError(String text) {
        return AustralisException.invalid(Values.quoteText(text)
                + " is not a valid duration; expected a number and one of ns, us, ms, s, m, h or d, such as 250ms");
    }
}
