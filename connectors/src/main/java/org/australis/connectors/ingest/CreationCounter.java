package org.australis.connectors.ingest;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.australis.connectors.input.SystemCalls.linkFunction;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.connectors.input.SystemCalls;

/**
 * Counts the files that get one path, with Linux's {@code inotify}. The kernel also counts while this process is stopped. A
 * {@code WatchService} would deliver the events after an unknown delay.
 */
final class CreationCounter implements Closeable {
    private static final int IN_MOVED_FROM = 0x40;
    private static final int IN_MOVED_TO = 0x80;
    private static final int IN_CREATE = 0x100;
    private static final int IN_DELETE = 0x200;
    private static final int OVERFLOW_WATCH = -1;
    private static final int MASK_OFFSET = 4;
    private static final int COOKIE_OFFSET = 8;
    private static final int NAME_LENGTH_OFFSET = 12;
    private static final int NAME_OFFSET = 16;
    private static final MethodHandle INIT = linkFunction("inotify_init1", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle ADD_WATCH =
            linkFunction("inotify_add_watch", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));

    private record Entry(int watch, String name) {}

    private final SystemCalls calls;
    private final MemorySegment events;
    private final int descriptor;
    private final Set<Entry> entries = new HashSet<>();

    /** Identifies the last rename out of a watched directory. */
    private int renameCookie;

    /** For a symbolic link, it also counts the files that get its target's path. */
    CreationCounter(Path path) throws IOException {
        calls = new SystemCalls("cannot watch the directory of " + path);
        events = calls.arena.allocate(JAVA_INT, 4096);
        descriptor = calls.callFunction(INIT, SystemCalls.O_NONBLOCK);
        for (Path entry : List.of(path.toAbsolutePath(), path.toRealPath())) {
            // The kernel merges equal consecutive events, so the removals must separate the creations.
            int watch = calls.callFunction(
                    ADD_WATCH,
                    descriptor,
                    calls.arena.allocateFrom(String.valueOf(entry.getParent())),
                    IN_CREATE | IN_MOVED_TO | IN_DELETE | IN_MOVED_FROM);
            entries.add(new Entry(watch, String.valueOf(entry.getFileName())));
        }
    }

    /** Returns the number of files since the last call. An event that may stand for several counts as two. */
    int takeCount() throws IOException {
        int count = 0;
        for (int length; (length = calls.callFunction(SystemCalls.READ, descriptor, events, events.byteSize())) > 0; ) {
            for (long offset = 0;
                    offset < length;
                    offset += NAME_OFFSET + events.get(JAVA_INT, offset + NAME_LENGTH_OFFSET)) {
                count += countFiles(events.asSlice(offset));
            }
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        calls.tryCallFunction(SystemCalls.CLOSE, descriptor);
    }

    private int countFiles(MemorySegment event) {
        int watch = event.get(JAVA_INT, 0);
        int mask = event.get(JAVA_INT, MASK_OFFSET);
        int cookie = event.get(JAVA_INT, COOKIE_OFFSET);
        renameCookie = mask == IN_MOVED_FROM ? cookie : renameCookie;
        if ((mask & (IN_CREATE | IN_MOVED_TO)) == 0
                || !entries.contains(new Entry(watch, event.getString(NAME_OFFSET)))) {
            return watch == OVERFLOW_WATCH ? 2 : 0;
        }
        // No event separates two renames from another directory.
        return mask == IN_MOVED_TO && cookie != renameCookie ? 2 : 1;
    }
}
