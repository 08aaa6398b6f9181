package org.australis.connectors.follow;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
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
    boolean hasRowBefore(FileChannel channel, long endOffset, String formatText) {
        return hasChunkBefore(
                channel, endOffset, formatText, chunk -> !chunk.getRows().isEmpty());
    }

    /** Like {@link #hasRowBefore}, but a marker with a time counts too. */
    boolean hasTimeBefore(FileChannel channel, long endOffset, String formatText) {
        return hasChunkBefore(
                channel,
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

    private boolean hasChunkBefore(
            FileChannel channel, long endOffset, String formatText, Predicate<RowChunk> condition) {
        AtomicBoolean isFound = new AtomicBoolean();
        parseText(
                new PrefixStream(channel, endOffset, isFound::get),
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

    /** Ends at {@code endOffset}, or as soon as {@code isDone}. It leaves the channel open, and its position unchanged. */
    private static final class PrefixStream extends InputStream {
        private final FileChannel channel;
        private final long endOffset;
        private final BooleanSupplier isDone;
        private long offset;

        PrefixStream(FileChannel channel, long endOffset, BooleanSupplier isDone) {
            this.channel = channel;
            this.endOffset = endOffset;
            this.isDone = isDone;
        }

        /** No read blocks, so the parser must not report the input as idle. */
        @Override
        public int available() {
            return 1;
        }

        @Override
        public int read() {
            throw new UnsupportedOperationException("the file is read in blocks");
        }

        @Override
        public int read(byte[] buffer, int bufferOffset, int length) throws IOException {
            if (offset == endOffset || isDone.getAsBoolean()) {
                return -1;
            }
            int count = channel.read(
                    ByteBuffer.wrap(buffer, bufferOffset, (int) Math.min(length, endOffset - offset)), offset);
            offset += Math.max(count, 0);
            return count;
        }
    }
}
