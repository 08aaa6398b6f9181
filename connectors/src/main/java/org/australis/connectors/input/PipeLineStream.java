package org.australis.connectors.input;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Consumes only whole lines of a pipe, so that the next reader begins at the start of a line whenever this process is killed. */
public final class PipeLineStream extends InputStream {
    private static final int FILE_TYPE_MASK = 0xF000;
    private static final int PIPE_FILE_TYPE = 0x1000;
    private static final int POLL_TIMEOUT_MILLIS = 20;
    private static final long MIN_BACKOFF_NANOS = 20_000;
    private static final long MAX_BACKOFF_NANOS = 5_000_000;

    private final LinuxPipe pipe;
    private final ReadActivity activity;
    private final byte[] peekedBytes = new byte[LinuxPipe.MAX_READ_BYTES];

    /** The range of {@link #peekedBytes} that is still in the pipe and may be consumed. */
    private int start;

    private int end;
    private boolean hasIncompleteLine;
    private boolean hasEnded;

    /** Reads the named pipe {@code path}, or standard input if it is null. It must pass {@link #isSupported}. */
    public PipeLineStream(@Nullable Path path, ReadActivity activity) throws IOException {
        pipe = new LinuxPipe(path);
        this.activity = activity;
        activity.markStoppable();
    }

    /** Returns whether {@code path} is a pipe on Linux. */
    public static boolean isSupported(Path path) throws IOException {
        return System.getProperty("os.name", "").equals("Linux")
                && Files.exists(path)
                && ((int) Files.getAttribute(path, "unix:mode") & FILE_TYPE_MASK) == PIPE_FILE_TYPE;
    }

    @Override
    public int available() throws IOException {
        if (activity.deferral.isPending()) {
            return 0;
        }
        if (start == end) {
            peekLines();
        }
        return end - start;
    }

    @Override
    public int read() {
        throw new UnsupportedOperationException("lines are read whole");
    }

    /** Only a line that exceeds {@code length} is returned in parts. */
    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        activity.deferral.waitForConsumption();
        for (long backoffNanos = MIN_BACKOFF_NANOS; ; backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS)) {
            activity.requireNotStopped();
            if (Thread.currentThread().isInterrupted()) {
                throw new InterruptedIOException("interrupted while reading a pipe");
            }
            if (available() > 0) {
                int limit = Math.min(end, start + length);
                int linesEnd = limit == end ? end : findLinesEnd(limit);
                int expectedCount = (linesEnd > start ? linesEnd : limit) - start;
                int peekedStart = start;
                if (activity.deferral.tryDeferConsumption(
                        () -> consumeBytes(new byte[expectedCount], 0, expectedCount))) {
                    System.arraycopy(peekedBytes, peekedStart, buffer, offset, expectedCount);
                    return expectedCount;
                }
                int byteCount = consumeBytes(buffer, offset, expectedCount);
                if (byteCount > 0 || length == 0) {
                    return byteCount;
                }
            } else if (hasEnded) {
                return -1;
            } else if (hasIncompleteLine) {
                LockSupport.parkNanos(backoffNanos);
            } else {
                pipe.waitForBytes(POLL_TIMEOUT_MILLIS);
            }
        }
    }

    @Override
    public void close() throws IOException {
        try (pipe) {
            // Only closing the reader interrupts its thread, and no row is spooled after that.
            if (Thread.currentThread().isInterrupted()) {
                activity.deferral.cancelConsumption();
            } else {
                activity.deferral.consumePendingBytes();
            }
        }
    }

    private int consumeBytes(byte[] buffer, int offset, int expectedCount) throws IOException {
        int byteCount = pipe.readBytes(buffer, offset, expectedCount);
        // A short read means that another process has consumed the peeked bytes.
        start = byteCount == expectedCount ? start + byteCount : end;
        return byteCount;
    }

    /** An incomplete line is consumed only if no writer could complete it otherwise. */
    private void peekLines() throws IOException {
        boolean isHungUp = pipe.isHungUp();
        int byteCount = pipe.peekBytes(peekedBytes);
        start = 0;
        end = findLinesEnd(byteCount);
        hasEnded = isHungUp && byteCount == 0;
        hasIncompleteLine = end < byteCount;
        if (end == 0
                && hasIncompleteLine
                && (isHungUp
                        || byteCount > LineReader.MAX_RECORD_BYTES
                        || (pipe.isFilledBy(byteCount) && !pipe.tryDoubleCapacity()))) {
            end = byteCount;
        }
    }

    /** Returns the index after the last line terminator before {@code limit}, or {@link #start}. */
    private int findLinesEnd(int limit) {
        int index = limit;
        while (index > start && peekedBytes[index - 1] != '\n' && peekedBytes[index - 1] != '\r') {
            index--;
        }
        return index;
    }
}
