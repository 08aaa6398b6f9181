package org.australis.connectors.input;

import org.jspecify.annotations.Nullable;

/**
 * A record that yields no row.
 *
 * @param column the table's column that is at fault, or null if the whole record is
 * @param text the record as it is in the file
 */
public record Rejection(String file, long line, @Nullable String column, String cause, String text) {
    @Override
    public String toString() {
        return file + ", line " + line + (column == null ? "" : ", column '" + column + "'") + ": " + cause;
    }
}
