package org.australis.connectors.input;

import org.jspecify.annotations.Nullable;

/**
 * A record that yields no row.
 *
 * @param line the line from 1, the offset of a Kafka record, or {@link #NO_LINE}
 * @param column the table's column that is at fault, or null if the whole record is
 * @param text the record as it is in the file
 */
public record Rejection(String file, long line, @Nullable String column, String cause, String text) {
    /** The line of a loss that concerns no single record. */
    public static final long NO_LINE = -1;

    /** The start of the {@code file} of a Kafka record. */
    static final String KAFKA_PREFIX = "kafka:";

    @Override
    public String toString() {
        String position = line == NO_LINE ? "" : (file.startsWith(KAFKA_PREFIX) ? ", offset " : ", line ") + line;
        return file + position + (column == null ? "" : ", column '" + column + "'") + ": " + cause;
    }
}
