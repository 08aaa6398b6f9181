package org.australis.engine.expression.function;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.util.Locale;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;

/** The fields of EXTRACT, in UTC. */
public enum TimestampField {
    YEAR,
    QUARTER,
    MONTH,
    WEEK,
    DAY,
    DOY,
    DOW,
    ISODOW,
    HOUR,
    MINUTE,
    SECOND,
    EPOCH,
    MILLISECOND,
    MICROSECOND,
    NANOSECOND;

    public static TimestampField parseField(Text name) throws EvaluationException {
        try {
            return valueOf(name.toString().toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException exception) {
            throw new EvaluationException(Values.quoteText(name.toString()) + " is not a field of a timestamp");
        }
    }

    public static long extractField(TimestampField field, long timestamp) {
        LocalDateTime time = LocalDateTime.ofInstant(Timestamps.toInstant(timestamp), ZoneOffset.UTC);
        long nanosOfMinute = Math.floorMod(timestamp, 60 * Timestamps.SECOND);
        return switch (field) {
            case YEAR -> time.getYear();
            case QUARTER -> time.get(IsoFields.QUARTER_OF_YEAR);
            case MONTH -> time.getMonthValue();
            case WEEK -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case DAY -> time.getDayOfMonth();
            case DOY -> time.getDayOfYear();
            case DOW -> time.getDayOfWeek().getValue() % 7 + 1L;
            case ISODOW -> time.getDayOfWeek().getValue();
            case HOUR -> time.getHour();
            case MINUTE -> time.getMinute();
            case SECOND -> time.getSecond();
            case EPOCH -> Math.floorDiv(timestamp, Timestamps.SECOND);
            case MILLISECOND -> nanosOfMinute / Timestamps.MILLISECOND;
            case MICROSECOND -> nanosOfMinute / Timestamps.MICROSECOND;
            case NANOSECOND -> nanosOfMinute;
        };
    }

    public static long floorToMonths(long timestamp, long monthCount) throws EvaluationException {
        LocalDate date = LocalDate.ofInstant(Timestamps.toInstant(timestamp), ZoneOffset.UTC);
        LocalDate start = date.withDayOfMonth(1).minusMonths((date.getMonthValue() - 1) % monthCount);
        return ExactArithmetic.multiply(start.toEpochDay(), 86_400 * Timestamps.SECOND);
    }
}
