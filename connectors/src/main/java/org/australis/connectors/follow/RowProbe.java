package org.australis.connectors.follow;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputContext;
import org.australis.connectors.input.TextPosition;
import org.australis.core.AustralisException;

/** Parses a prefix of a file as the reader of {@code input} does, but on the calling thread and without output. */
record RowProbe(Input input, InputContext context) {
    /** Returns whether a whole, valid row precedes {@code endOffset}. {@code formatText} is as in {@link TextPosition}. */
    boolean hasRowBefore(FileChannel channel, long endOffset, String formatText) {
        AtomicBoolean hasRow = new AtomicBoolean();
        InputContext probeContext = new InputContext(
                context.rules(),
                context.activity(),
                task -> hasRow.set(hasRow.get() || task.get().getRows().rowCount() > 0));
        try {
            probeContext.readText(
                    input,
                    new PrefixStream(channel, endOffset, hasRow::get),
                    new TextPosition(0, 0, formatText, ""),
                    position -> position);
        } catch (AustralisException _) {
            // The prefix may end before the header or within a record. The reader reports the errors of the whole file.
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot read the first " + endOffset + " bytes of " + input.name(), exception);
        }
        return hasRow.get();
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
