package org.australis.connectors.follow;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputContext;
import org.australis.connectors.input.ReadActivity;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.TextPosition;
import org.australis.core.AustralisException;

/** Parses a prefix of a file as the reader of {@code input} does, but on the calling thread and without output. */
record RowProbe(Input input, InputContext context) {
    /** Returns whether a whole, valid row precedes {@code endOffset}. {@code formatText} is as in {@link TextPosition}. */
    boolean hasRowBefore(OpenFile file, long endOffset, String formatText) {
        return hasChunkBefore(
                file, endOffset, formatText, chunk -> !chunk.getRows().isEmpty());
    }

    /** Like {@link #hasRowBefore}, but a marker with a time counts too. */
    boolean hasTimeBefore(OpenFile file, long endOffset, String formatText) {
        return hasChunkBefore(
                file,
                endOffset,
                formatText,
                chunk -> !chunk.getRows().isEmpty() || (chunk.getMarker().isPresent() && !chunk.isUntimedMarker()));
    }

    /** Returns the times of the valid rows in {@code lines}, in their order. */
    LongList listRowTimes(List<String> lines, String formatText) {
        LongList times = new LongArrayList();
        byte[] text = (String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8);
        parseText(
                new ByteArrayInputStream(text),
                formatText,
                chunk -> IntStream.range(0, chunk.getRows().rowCount()).forEach(row -> times.add(chunk.getTime(row))));
        return times;
    }

    private boolean hasChunkBefore(OpenFile file, long endOffset, String formatText, Predicate<RowChunk> condition) {
        AtomicBoolean isFound = new AtomicBoolean();
        parseText(
                file.openStream(0, endOffset, isFound::get),
                formatText,
                chunk -> isFound.set(isFound.get() || condition.test(chunk)));
        return isFound.get();
    }

    private void parseText(InputStream stream, String formatText, Consumer<RowChunk> chunks) {
        InputContext probeContext =
                new InputContext(context.rules(), new ReadActivity(), task -> chunks.accept(task.get()));
        try {
            probeContext.readText(
                    input.withNotices(_ -> {}), stream, new TextPosition(0, 0, formatText, ""), position -> position);
        } catch (AustralisException _) {
            // The text may end before the header or within a record. The reader reports the errors of the whole file.
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the start of " + input.name(), exception);
        }
    }
}
