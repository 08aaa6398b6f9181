package org.australis.cli;

import org.australis.core.AustralisException;
import org.australis.core.value.TimestampParser;
import picocli.CommandLine;

/** Converts an option's ISO 8601 text to nanoseconds since the epoch. */
final class TimestampConverter implements CommandLine.ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        try {
            return TimestampParser.parseTimestamp(text);
        } catch (AustralisException exception) {
            throw new CommandLine.TypeConversionException(exception.getMessage());
        }
    }
}
