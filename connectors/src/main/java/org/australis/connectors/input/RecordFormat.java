package org.australis.connectors.input;

import org.jspecify.annotations.Nullable;

/** Extracts the fields of the records of one input. It is thread-safe. */
sealed interface RecordFormat permits DelimitedFormat, JsonLinesFormat {
    FieldNames getFieldNames();

    /**
     * Returns one text per field name, or null if the record holds no row. A missing value is null. Throws INVALID if the
     * record is malformed.
     */
    @Nullable
    String @Nullable [] parseFields(String text);

    /** Returns whether the record that begins with {@code line} continues on the next line. */
    boolean hasOpenQuote(String line);
}
