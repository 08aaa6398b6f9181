package org.australis.connectors.input;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** The order of the writes to a named pipe and the closes of its writers, from Linux's {@code inotify}. One thread may call it. */
final class PipeEvents implements Closeable {
    /** What a writer has done. */
    enum Event {
        NONE,
        WRITE,
        CLOSE
    }

    private static final int MASK_OFFSET = 4;

    private final SystemCalls calls;
    private final MemorySegment events;
    private final int descriptor;

    /** Without a free inotify instance or watch, it reports no event. */
    PipeEvents(SystemCalls calls, Path path) throws IOException {
        this.calls = calls;
        events = calls.arena.allocate(JAVA_INT, 1024);
        descriptor = calls.tryCallFunction(SystemCalls.INOTIFY_INIT, SystemCalls.O_NONBLOCK);
        calls.tryCallFunction(
                SystemCalls.INOTIFY_ADD_WATCH,
                descriptor,
                calls.arena.allocateFrom(path.toString()),
                SystemCalls.IN_MODIFY | SystemCalls.IN_CLOSE_WRITE);
    }

    /** Returns the first event since the last call, and discards the others. */
    Event takeFirstEvent() throws IOException {
        Event first = Event.NONE;
        for (int length = Integer.MAX_VALUE; length >= events.byteSize(); ) {
            length = calls.tryCallFunction(SystemCalls.READ, descriptor, events, events.byteSize());
            if (length > 0 && first == Event.NONE) {
                first = events.get(JAVA_INT, MASK_OFFSET) == SystemCalls.IN_CLOSE_WRITE ? Event.CLOSE : Event.WRITE;
            }
        }
        return first;
    }

    @Override
    public void close() throws IOException {
        calls.tryCallFunction(SystemCalls.CLOSE, descriptor);
    }
}
