package org.australis.connectors.input;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Turns text that cannot be parsed into bad rows. */
public final class RawLines {
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private RawLines() {}

    /** Reads {@code stream} to its end. {@code consumer} gets each batch of lines, and the position after it. A very long line is split. */
    public static void rejectLines(
            String inputName,
            InputStream stream,
            TextPosition start,
            String cause,
            BiConsumer<List<Rejection>, TextPosition> consumer)
            throws IOException {
        List<Rejection> rejections = new ArrayList<>();
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        byte[] buffer = new byte[MAX_BATCH_BYTES];
        long offset = start.offset();
        long lineCount = start.lineCount();
        for (int count = 0; count >= 0; ) {
            count = stream.read(buffer, 0, buffer.length);
            int lineStart = 0;
            for (int index = 0; index < count; index++) {
                if (buffer[index] == '\n') {
                    line.write(buffer, lineStart, index - lineStart);
                    takeLine(line, inputName, ++lineCount, cause).ifPresent(rejections::add);
                    lineStart = index + 1;
                }
            }
            line.write(buffer, lineStart, Math.max(count, 0) - lineStart);
            if (count < 0 || line.size() > Input.MAX_RECORD_BYTES) {
                takeLine(line, inputName, lineCount + 1, cause).ifPresent(rejections::add);
            }
            offset += Math.max(count, 0);
            consumer.accept(List.copyOf(rejections), new TextPosition(offset - line.size(), lineCount, "", ""));
            rejections.clear();
        }
    }

    private static Optional<Rejection> takeLine(
            ByteArrayOutputStream line, String inputName, long lineNumber, String cause) {
        String text = line.toString(StandardCharsets.UTF_8).stripTrailing();
        line.reset();
        return text.trim().isEmpty()
                ? Optional.empty()
                : Optional.of(new Rejection(inputName, lineNumber, null, cause, text));
    }
}
