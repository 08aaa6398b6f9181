package org.australis.connectors.input;

import java.util.regex.Pattern;

/**
 * The text of one row. It spans several lines if a quoted field does.
 *
 * @param lineNumber its first line, from 1
 * @param validUtf8 false if {@code text} has replacement characters for undecodable bytes
 */
record TextRecord(long lineNumber, String text, boolean validUtf8) {
    static final String ENCODING_CAUSE = "the text is not valid UTF-8; save the file as UTF-8";

    /** A zero byte and a 32-bit schema id, which is positive and in practice below 2^24. */
    private static final Pattern REGISTRY_PREFIX = Pattern.compile("\0\0(?!\0\0\0)");

    /** Describes a record that is not text. Only a topic has the prefix of a schema registry, or a file that begins with a message of one. */
    String describeEncodingError(Input input) {
        if ((input.name().startsWith(Rejection.KAFKA_PREFIX) || lineNumber == 1)
                && REGISTRY_PREFIX.matcher(text).lookingAt()) {
            return "the record begins like the 5-byte prefix of a Kafka schema registry; ingest --topic reads JSON after that prefix, but not Avro or Protobuf";
        }
        if (text.indexOf('\0') < 0) {
            return ENCODING_CAUSE;
        }
        return text.contains("\0\0\0\0")
                ? "the line has a run of NUL bytes, which a crash or a truncation leaves in a text file, and which binary files have"
                : ENCODING_CAUSE + " (it has NUL bytes, as UTF-16 and binary files do)";
    }
}
