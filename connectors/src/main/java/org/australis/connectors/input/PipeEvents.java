package org.australis.connectors.input;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** The order of the opens of a named pipe, its writes and the closes of its writers, from Linux's {@code inotify}. One thread may call it. */
final class PipeEvents implements Closeable {
    /** What a process has done. */
    enum Event {
        NONE,
        OPEN,
        WRITE,
        CLOSE
    }

    /** The first write or close of some events, and the last event. */
    record Summary(Event first, Event last) {
        static final Summary EMPTY = new Summary(Event.NONE, Event.NONE);
    }

    private static final int MASK_OFFSET = 4;
    /** An event of a watched file has no name. */
    private static final int EVENT_BYTES = 16;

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
                SystemCalls.IN_OPEN | SystemCalls.IN_MODIFY | SystemCalls.IN_CLOSE_WRITE);
    }

    /** Returns the events since the last call. */
    Summary takeEvents() throws IOException {
        Event first = Event.NONE;
        Event last = Event.NONE;
        for (int length = Integer.MAX_VALUE; length >= events.byteSize(); ) {
            length = calls.tryCallFunction(SystemCalls.READ, descriptor, events, events.byteSize());
            for (int offset = 0; offset < length; offset += EVENT_BYTES) {
                last = switch (events.get(JAVA_INT, offset + MASK_OFFSET)) {
                    case SystemCalls.IN_CLOSE_WRITE -> Event.CLOSE;
                    case SystemCalls.IN_OPEN -> Event.OPEN;
                    default -> Event.WRITE;
                };
                first = first == Event.NONE && last != Event.OPEN ? last : first;
            }
        }
        return new Summary(first, last);
    }

    @Override
    public void close() throws IOException {
        calls.tryCallFunction(SystemCalls.CLOSE, descriptor);
    }
}
