package org.australis.connectors.input;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static org.australis.connectors.input.SystemCalls.linkFunction;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Moves whole lines from a pipe to a file. {@code tee} shows them without consuming them, and one {@code splice} moves them, so
 * after a kill each byte is either in the pipe or in the file. One thread may call it.
 */
public final class LinuxPipe implements Closeable {
    /** The pipe is empty and has no writer. */
    public static final int NO_WRITER = -1;

    /** The bytes that were moved last are no whole line, although a line terminator follows. */
    public static final int BROKEN_LINE = -2;
    /** Another program has read the bytes that the caller has left in the pipe. */
    public static final int FOREIGN_READ = -3;

    private static final long MAX_PEEK_BYTES = 2L * Input.MAX_RECORD_BYTES;
    /** The kernel reports a write only when it returns. One that has begun, and has room, does so within this time. */
    private static final long WRITE_TIMEOUT_NANOS = 1_000_000_000;

    private static final int MAX_BLANK_LINE_COUNT = 64;
    private static final int POLL_TIMEOUT_MILLIS = 20;
    private static final long MIN_BACKOFF_NANOS = 20_000;
    private static final long MAX_BACKOFF_NANOS = 5_000_000;
    private static final int O_WRONLY = 1;
    private static final int SPLICE_F_NONBLOCK = 2;
    private static final int F_SETPIPE_SZ = 1031;
    private static final int F_GETPIPE_SZ = 1032;
    private static final short POLLIN = 1;
    private static final short POLLOUT = 4;
    private static final short POLLHUP = 16;
    private static final MethodHandle OPEN =
            linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle DUP = linkFunction("dup", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle PIPE = linkFunction("pipe", FunctionDescriptor.of(JAVA_INT, ADDRESS));
    private static final MethodHandle TEE =
            linkFunction("tee", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT));
    private static final MethodHandle SPLICE = linkFunction(
            "splice", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle POLL =
            linkFunction("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle FCNTL = linkFunction(
            "fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT), Linker.Option.firstVariadicArg(2));

    private final SystemCalls calls;
    private final MemorySegment peekedBytes;

    /** A {@code struct pollfd}. */
    private final MemorySegment pollRequest;

    private final int descriptor;
    private final int copyReadDescriptor;
    private final int copyWriteDescriptor;

    /** Null for standard input. */
    private final @Nullable PipeEvents events;

    /** Whether the pipe has had only the start of a line, and {@link #events} had no earlier write left to report. */
    private boolean hasFragment;

    /** Whether a writer has closed the pipe within a line. Another may have completed that line. */
    private boolean isLineBroken;
    /** Whether the last event is a close, and the pipe has not been empty since. */
    private boolean hasNewClose;
    /** The length of the fragment that has been alone in the pipe since {@link #fragmentNanos}, or 0. */
    private int fragmentByteCount;

    private long fragmentNanos;

    private long backoffNanos = MIN_BACKOFF_NANOS;

    /** Opens the named pipe {@code path}, or standard input if it is null. It does not wait for a writer. */
    public LinuxPipe(@Nullable Path path) throws IOException {
        calls = new SystemCalls("cannot spool " + (path == null ? "standard input" : path));
        peekedBytes = calls.arena.allocate(MAX_PEEK_BYTES);
        pollRequest = calls.arena.allocate(JAVA_INT, 2);
        descriptor = path == null
                ? calls.callFunction(DUP, 0)
                : calls.callFunction(OPEN, calls.arena.allocateFrom(path.toString()), SystemCalls.O_NONBLOCK);
        events = path == null ? null : new PipeEvents(calls, path);
        MemorySegment descriptors = calls.arena.allocate(JAVA_INT, 2);
        calls.callFunction(PIPE, descriptors);
        copyReadDescriptor = descriptors.getAtIndex(JAVA_INT, 0);
        copyWriteDescriptor = descriptors.getAtIndex(JAVA_INT, 1);
        tryResize(copyWriteDescriptor, getCapacity());
    }

    /**
     * Waits briefly, and returns the number of bytes that {@link #moveBytes} may move, {@link #NO_WRITER} or
     * {@link #BROKEN_LINE}. They end within a line only if no writer could complete that line otherwise.
     */
    public int waitForLines() throws IOException {
        return waitForLines(0, false);
    }

    /**
     * Like {@link #waitForLines()}, for a caller that leaves {@code keptByteCount} line terminators in the pipe. The result includes them, but they
     * are no new input. It is {@link #FOREIGN_READ} if they are gone. Unless many follow, blank lines wait for the next line, so that the last two bytes are not both line feeds.
     */
    public int waitForLinesAfter(int keptByteCount) throws IOException {
        return waitForLines(keptByteCount, true);
    }

    /** {@code index} is that of a byte which the last wait has counted. */
    public byte getPeekedByte(int index) {
        return peekedBytes.get(JAVA_BYTE, index);
    }

    public static boolean isTerminator(byte value) {
        return value == '\n' || value == '\r';
    }

    private int waitForLines(int keptByteCount, boolean defersBlankLines) throws IOException {
        int lastFragmentByteCount = fragmentByteCount;
        fragmentByteCount = 0;
        boolean isHungUp = (pollEvents(descriptor, POLLIN, POLL_TIMEOUT_MILLIS) & POLLHUP) != 0;
        long lookNanos = System.nanoTime();
        if (!hasFragment) {
            PipeEvents.Summary _ = takeEvents();
        }
        int byteCount = calls.tryCallFunction(TEE, descriptor, copyWriteDescriptor, MAX_PEEK_BYTES, SPLICE_F_NONBLOCK);
        if (byteCount <= 0) {
            hasNewClose = false;
        }
        if (byteCount <= 0 && keptByteCount > 0) {
            return FOREIGN_READ;
        }
        if (byteCount == 0) {
            isLineBroken = false;
            return NO_WRITER;
        }
        if (byteCount < 0) {
            calls.requireTransientError();
            return 0;
        }
        PipeEvents.Summary summary = hasFragment ? takeEvents() : PipeEvents.Summary.EMPTY;
        isLineBroken |= summary.first() == PipeEvents.Event.CLOSE;
        hasFragment = false;
        boolean isFull = (pollEvents(copyWriteDescriptor, POLLOUT, 0) & POLLOUT) == 0;
        calls.callFunction(SystemCalls.READ, copyReadDescriptor, peekedBytes, (long) byteCount);
        if (keptByteCount > 0 && !isLineEnd(0)) {
            return FOREIGN_READ;
        }
        for (int index = 0; isLineBroken && index < byteCount; index++) {
            if (isLineEnd(index)) {
                isLineBroken = index > 0;
                return index > 0 ? index : BROKEN_LINE;
            }
        }
        int end = findLinesEnd(byteCount, defersBlankLines);
        if (end > keptByteCount) {
            backoffNanos = MIN_BACKOFF_NANOS;
            return end;
        }
        if (isHungUp || byteCount > Input.MAX_RECORD_BYTES || (isFull && !tryDoubleCapacity())) {
            return isHungUp && byteCount == keptByteCount ? NO_WRITER : byteCount;
        }
        hasFragment = summary.first() == PipeEvents.Event.NONE;
        fragmentByteCount = byteCount;
        fragmentNanos = byteCount == lastFragmentByteCount ? fragmentNanos : System.nanoTime();
        isLineBroken |= hasNewClose && lookNanos - fragmentNanos >= WRITE_TIMEOUT_NANOS;
        LockSupport.parkNanos(backoffNanos);
        backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
        return 0;
    }

    /** Moves up to {@code byteCount} bytes to {@code offset} of the existing {@code file}, and returns their number. */
    public int moveBytes(Path file, long offset, int byteCount) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int fileDescriptor = calls.callFunction(OPEN, arena.allocateFrom(file.toString()), O_WRONLY);
            if (fileDescriptor == 0) {
                return 0;
            }
            try {
                return calls.callFunction(
                        SPLICE,
                        descriptor,
                        MemorySegment.NULL,
                        fileDescriptor,
                        arena.allocateFrom(JAVA_LONG, offset),
                        (long) byteCount,
                        SPLICE_F_NONBLOCK);

            } finally {
                calls.tryCallFunction(SystemCalls.CLOSE, fileDescriptor);
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (events != null) {
            events.close();
        }
        for (int pipeDescriptor : new int[] {descriptor, copyReadDescriptor, copyWriteDescriptor}) {
            calls.tryCallFunction(SystemCalls.CLOSE, pipeDescriptor);
        }
    }

    private PipeEvents.Summary takeEvents() throws IOException {
        PipeEvents.Summary summary = events == null ? PipeEvents.Summary.EMPTY : events.takeEvents();
        hasNewClose = summary.last() == PipeEvents.Event.NONE ? hasNewClose : summary.last() == PipeEvents.Event.CLOSE;
        return summary;
    }

    /** Returns the number of peeked bytes up to the end of their last line, or 0. */
    private int findLinesEnd(int byteCount, boolean defersBlankLines) {
        int end = byteCount;
        while (end > 0 && !isLineEnd(end - 1)) {
            end--;
        }
        int blankStart = end;
        while (defersBlankLines && blankStart > 1 && isLineFeed(blankStart - 1) && isLineFeed(blankStart - 2)) {
            blankStart--;
        }
        return end - blankStart < MAX_BLANK_LINE_COUNT ? blankStart : end;
    }

    private boolean isLineEnd(int index) {
        return isTerminator(getPeekedByte(index));
    }

    private boolean isLineFeed(int index) {
        return getPeekedByte(index) == '\n';
    }

    /** Returns false if the kernel's limits do not permit it. */
    private boolean tryDoubleCapacity() throws IOException {
        int capacity = 2 * getCapacity();
        return tryResize(descriptor, capacity) && tryResize(copyWriteDescriptor, capacity);
    }

    private boolean tryResize(int pipeDescriptor, int capacity) throws IOException {
        return calls.tryCallFunction(FCNTL, pipeDescriptor, F_SETPIPE_SZ, capacity) >= 0;
    }

    private int getCapacity() throws IOException {
        return calls.callFunction(FCNTL, descriptor, F_GETPIPE_SZ, 0);
    }

    private short pollEvents(int pipeDescriptor, short events, int timeoutMillis) throws IOException {
        pollRequest.set(JAVA_INT, 0, pipeDescriptor);
        pollRequest.set(JAVA_SHORT, 4, events);
        return calls.callFunction(POLL, pollRequest, 1L, timeoutMillis) == 0 ? 0 : pollRequest.get(JAVA_SHORT, 6);
    }
}
