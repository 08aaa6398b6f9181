package org.australis.connectors.input;

/**
 * The text of one row. It spans several lines if a quoted field does.
 *
 * @param lineNumber its first line, from 1
 * @param validUtf8 false if {@code text} has replacement characters for undecodable bytes
 */
record TextRecord(long lineNumber, String text, boolean validUtf8) {
    static final String ENCODING_CAUSE = "the text is not valid UTF-8; save the file as UTF-8";
}
