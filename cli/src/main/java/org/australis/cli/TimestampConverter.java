package org.australis.cli;

import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.core.value.TimestampParser;
import picocli.CommandLine;

/** Converts an option's ISO 8601 text, or {@code beginning}, to nanoseconds since the epoch. */
final class TimestampConverter implements CommandLine.ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        try {
            return text.equals("beginning") ? Timestamps.BEGINNING : TimestampParser.parseTimestamp(text);
        } catch (AustralisException exception) {
            throw new CommandLine.TypeConversionException(exception.getMessage());
        }
    }
}
