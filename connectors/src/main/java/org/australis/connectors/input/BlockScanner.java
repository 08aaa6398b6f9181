package org.australis.connectors.input;

/** Passes the fields of a block of lines to an assembler, without a string per line or field. It is thread-safe. */
sealed interface BlockScanner permits DelimitedScanner, JsonScanner {
    /** Returns false, or throws INVALID, unless each line is a plain record that holds a row. */
    boolean scanLines(LineBlock lines, RowAssembler assembler);
}
