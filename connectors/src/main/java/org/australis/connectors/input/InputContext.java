package org.australis.connectors.input;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * What the readers of one input share. Thread-safe.
 *
 * @param tasks runs conversions in the background, and keeps their order. It blocks while too many are queued.
 */
public record InputContext(ConversionRules rules, ReadActivity activity, Consumer<Supplier<RowChunk>> tasks) {
    /** Reads text to its end, and closes {@code stream}. */
    public void readText(Input input, InputStream stream) throws IOException {
        readText(input, stream, TextPosition.START, position -> position);
    }

    /** {@code stream} begins at {@code start}. The calling thread passes the position of each chunk through {@code positionMapper}. */
    public void readText(
            Input input, InputStream stream, TextPosition start, UnaryOperator<TextPosition> positionMapper)
            throws IOException {
        try (stream) {
            new RecordReader(input, this, stream, start, positionMapper).readRecords();
        }
    }
}
