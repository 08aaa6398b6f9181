package org.australis.engine.expression.function;

import java.time.DateTimeException;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;

/** DATE_FORMAT, with the patterns of {@link DateTimeFormatter}, in UTC and in English. */
public final class TimestampFormat {
    private TimestampFormat() {}

    public static DateTimeFormatter compilePattern(Text pattern) throws EvaluationException {
        try {
            return DateTimeFormatter.ofPattern(pattern.toString(), Locale.US).withZone(ZoneOffset.UTC);
        } catch (IllegalArgumentException exception) {
            throw new EvaluationException(
                    Values.quoteText(pattern.toString()) + " is not a date pattern: " + exception.getMessage());
        } catch (ClassCastException exception) {
            // DateTimeFormatterBuilder throws this for a padded number that another number follows directly.
            throw new EvaluationException(Values.quoteText(pattern.toString())
                    + " is not a date pattern: a field that 'p' pads needs a separator before the next number");
        }
    }

    public static Text formatTimestamp(long timestamp, DateTimeFormatter formatter) throws EvaluationException {
        try {
            return Text.encode(formatter.format(Timestamps.toInstant(timestamp)));
        } catch (DateTimeException exception) {
            throw new EvaluationException("DATE_FORMAT failed: " + exception.getMessage());
        }
    }
}
