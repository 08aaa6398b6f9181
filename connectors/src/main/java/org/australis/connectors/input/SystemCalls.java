package org.australis.connectors.input;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.stream.Stream;

/** Calls functions of Linux's C library for one input. One thread at a time may call it. */
public final class SystemCalls {
    public static final int O_NONBLOCK = 0x800;
    public static final MethodHandle READ =
            linkFunction("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
    public static final MethodHandle CLOSE = linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    public static final int IN_MODIFY = 0x2;
    public static final int IN_CLOSE_WRITE = 0x8;
    public static final int IN_OPEN = 0x20;
    public static final MethodHandle INOTIFY_INIT =
            linkFunction("inotify_init1", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    public static final MethodHandle INOTIFY_ADD_WATCH =
            linkFunction("inotify_add_watch", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));

    private static final int EINTR = 4;
    private static final int EAGAIN = 11;

    public final Arena arena = Arena.ofAuto();

    /** On Linux, its only field is {@code errno}. */
    private final MemorySegment callState = arena.allocate(Linker.Option.captureStateLayout());

    private final String errorPrefix;

    public SystemCalls(String errorPrefix) {
        this.errorPrefix = errorPrefix;
    }

    /** Returns the result, or 0 if the call has failed and may be repeated. */
    public int callFunction(MethodHandle function, Object... arguments) throws IOException {
        int result = tryCallFunction(function, arguments);
        if (result < 0) {
            requireTransientError();
        }
        return Math.max(result, 0);
    }

    /** Throws unless the last call, which has failed, may be repeated. */
    public void requireTransientError() throws IOException {
        int errorNumber = callState.get(JAVA_INT, 0);
        if (errorNumber != EAGAIN && errorNumber != EINTR) {
            throw new IOException(errorPrefix + ": errno " + errorNumber);
        }
    }

    /** Returns a negative number if the call has failed. */
    public int tryCallFunction(MethodHandle function, Object... arguments) throws IOException {
        try {
            return ((Number) function.invoke(callState, arguments)).intValue();
        } catch (Throwable error) {
            throw new IOException(errorPrefix, error);
        }
    }

    @SuppressWarnings("restricted") // The launchers enable native access.
    public static MethodHandle linkFunction(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                        linker.defaultLookup().findOrThrow(name),
                        signature,
                        Stream.concat(Stream.of(options), Stream.of(Linker.Option.captureCallState("errno")))
                                .toArray(Linker.Option[]::new))
                .asSpreader(Object[].class, signature.argumentLayouts().size());
    }
}
