package org.australis.connectors.input;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reading end of a pipe, whose bytes can be examined without being consumed: {@code tee} copies them to a private pipe. One thread may call it. */
final class LinuxPipe implements Closeable {
    static final int MAX_READ_BYTES = 2 * LineReader.MAX_RECORD_BYTES;

    private static final int O_NONBLOCK = 0x800;
    private static final int SPLICE_F_NONBLOCK = 2;
    private static final int F_SETPIPE_SZ = 1031;
    private static final int F_GETPIPE_SZ = 1032;
    private static final short POLLIN = 1;
    private static final short POLLOUT = 4;
    private static final short POLLHUP = 16;
    private static final int EINTR = 4;
    private static final int EAGAIN = 11;

    private static final MethodHandle OPEN =
            linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle DUP = linkFunction("dup", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle CLOSE = linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle PIPE = linkFunction("pipe", FunctionDescriptor.of(JAVA_INT, ADDRESS));
    private static final MethodHandle TEE =
            linkFunction("tee", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT));
    private static final MethodHandle READ =
            linkFunction("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
    private static final MethodHandle POLL =
            linkFunction("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle FCNTL = linkFunction(
            "fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT), Linker.Option.firstVariadicArg(2));

    private final Arena arena = Arena.ofAuto();

    /** On Linux, its only field is {@code errno}. */
    private final MemorySegment callState = arena.allocate(Linker.Option.captureStateLayout());

    private final MemorySegment nativeBuffer = arena.allocate(MAX_READ_BYTES);

    /** A {@code struct pollfd}. */
    private final MemorySegment pollRequest = arena.allocate(JAVA_INT, 2);

    private final String name;
    private final int descriptor;
    private final int copyReadDescriptor;
    private final int copyWriteDescriptor;

    /** Opens the named pipe {@code path}, or standard input if it is null. It does not wait for a writer. */
    LinuxPipe(@Nullable Path path) throws IOException {
        name = path == null ? "standard input" : path.toString();
        descriptor = requireSuccess(
                path == null ? callFunction(DUP, 0) : callFunction(OPEN, arena.allocateFrom(name), O_NONBLOCK));
        MemorySegment descriptors = arena.allocate(JAVA_INT, 2);
        requireSuccess(callFunction(PIPE, descriptors));
        copyReadDescriptor = descriptors.getAtIndex(JAVA_INT, 0);
        copyWriteDescriptor = descriptors.getAtIndex(JAVA_INT, 1);
        tryResize(copyWriteDescriptor, getCapacity(descriptor));
    }

    /** Copies the first bytes of the pipe to {@code target}, and returns their count. It does not block. */
    int peekBytes(byte[] target) throws IOException {
        int byteCount = requireSuccess(
                callFunction(TEE, descriptor, copyWriteDescriptor, (long) target.length, SPLICE_F_NONBLOCK));
        return byteCount == 0 ? 0 : readBytes(copyReadDescriptor, target, 0, byteCount);
    }

    /** Consumes bytes that {@link #peekBytes} has returned. */
    int readBytes(byte[] target, int offset, int length) throws IOException {
        return readBytes(descriptor, target, offset, length);
    }

    /** Returns whether the first {@code byteCount} bytes occupy all pages of the pipe, so that a writer may be blocked. */
    boolean isFilledBy(int byteCount) throws IOException {
        int copiedCount =
                requireSuccess(callFunction(TEE, descriptor, copyWriteDescriptor, (long) byteCount, SPLICE_F_NONBLOCK));
        boolean isFull = (pollEvents(copyWriteDescriptor, POLLOUT, 0) & POLLOUT) == 0;
        requireSuccess(callFunction(READ, copyReadDescriptor, nativeBuffer, (long) copiedCount));
        return isFull;
    }

    /** Returns false if the kernel's limits do not permit it. */
    boolean tryDoubleCapacity() throws IOException {
        int capacity = 2 * getCapacity(descriptor);
        return tryResize(descriptor, capacity) && tryResize(copyWriteDescriptor, capacity);
    }

    /** Returns whether the pipe has had a writer, and has none now. */
    boolean isHungUp() throws IOException {
        return (pollEvents(descriptor, POLLIN, 0) & POLLHUP) != 0;
    }

    /** Returns at once if the pipe is not empty. */
    void waitForBytes(int timeoutMillis) throws IOException {
        pollEvents(descriptor, POLLIN, timeoutMillis);
    }

    @Override
    public void close() throws IOException {
        callFunction(CLOSE, descriptor);
        callFunction(CLOSE, copyReadDescriptor);
        callFunction(CLOSE, copyWriteDescriptor);
    }

    private boolean tryResize(int pipeDescriptor, int capacity) throws IOException {
        return callFunction(FCNTL, pipeDescriptor, F_SETPIPE_SZ, capacity) >= 0;
    }

    private int getCapacity(int pipeDescriptor) throws IOException {
        return requireSuccess(callFunction(FCNTL, pipeDescriptor, F_GETPIPE_SZ, 0));
    }

    private int readBytes(int pipeDescriptor, byte[] target, int offset, int length) throws IOException {
        int byteCount = requireSuccess(callFunction(READ, pipeDescriptor, nativeBuffer, (long) length));
        MemorySegment.copy(nativeBuffer, JAVA_BYTE, 0, target, offset, byteCount);
        return byteCount;
    }

    private short pollEvents(int pipeDescriptor, short events, int timeoutMillis) throws IOException {
        pollRequest.set(JAVA_INT, 0, pipeDescriptor);
        pollRequest.set(JAVA_SHORT, 4, events);
        return requireSuccess(callFunction(POLL, pollRequest, 1L, timeoutMillis)) == 0
                ? 0
                : pollRequest.get(JAVA_SHORT, 6);
    }

    /** A call that may be repeated has the result 0. */
    private int requireSuccess(int result) throws IOException {
        int errorNumber = callState.get(JAVA_INT, 0);
        if (result < 0 && errorNumber != EAGAIN && errorNumber != EINTR) {
            throw new IOException("cannot read " + name + ": errno " + errorNumber);
        }
        return Math.max(result, 0);
    }

    private int callFunction(MethodHandle function, Object... arguments) throws IOException {
        try {
            return ((Number) function.invoke(callState, arguments)).intValue();
        } catch (Throwable error) {
            throw new IOException("cannot read " + name, error);
        }
    }

    @SuppressWarnings("restricted") // The launchers enable native access.
    private static MethodHandle linkFunction(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                        linker.defaultLookup().findOrThrow(name),
                        signature,
                        Stream.concat(Stream.of(options), Stream.of(Linker.Option.captureCallState("errno")))
                                .toArray(Linker.Option[]::new))
                .asSpreader(Object[].class, signature.argumentLayouts().size());
    }
}
