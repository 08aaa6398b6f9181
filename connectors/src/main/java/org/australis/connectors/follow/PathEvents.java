package org.australis.connectors.follow;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.australis.connectors.input.SystemCalls.IN_CLOSE_WRITE;
import static org.australis.connectors.input.SystemCalls.IN_MODIFY;
import static org.australis.connectors.input.SystemCalls.IN_OPEN;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.connectors.input.SystemCalls;

/**
 * Counts the files that get one path, and records the {@link WriteHistory} of each, with Linux's {@code inotify}. The kernel
 * also queues events while this process is stopped. A {@code WatchService} would deliver them after an unknown delay. Thread-safe.
 */
public final class PathEvents implements Closeable {

    private static final int IN_MOVED_FROM = 0x40;
    private static final int IN_MOVED_TO = 0x80;
    private static final int IN_CREATE = 0x100;
    private static final int IN_DELETE = 0x200;
    private static final int IN_EXCL_UNLINK = 0x400_0000;
    private static final int OVERFLOW_WATCH = -1;
    private static final int MASK_OFFSET = 4;
    private static final int COOKIE_OFFSET = 8;
    private static final int NAME_LENGTH_OFFSET = 12;
    private static final int NAME_OFFSET = 16;
    private static final int MAX_EVENT_BYTES = NAME_OFFSET + 256;

    private record Entry(int watch, String name) {}

    private final SystemCalls calls;
    private final MemorySegment events;
    private final int descriptor;
    private final List<Path> directories = new ArrayList<>();
    private final Set<Entry> entries = new HashSet<>();

    /** The modification times of {@link #directories} before the queue was last emptied. */
    private List<Long> directoryTimes;

    /** Identifies the last rename out of a watched directory. */
    private int renameCookie;

    private int creationCount;
    private boolean hasLostNameEvents;
    private WriteHistory writes = new WriteHistory();
    private boolean isClosed;

    /** {@code path} need not exist. For a symbolic link, it also counts the files that get its target's path. */
    public PathEvents(Path path) throws IOException {
        calls = new SystemCalls("cannot watch the directory of " + path);
        events = calls.arena.allocate(JAVA_INT, 4096);
        descriptor = calls.callFunction(SystemCalls.INOTIFY_INIT, SystemCalls.O_NONBLOCK);
        // The kernel merges equal consecutive events, so the removals must separate the creations.
        int nameMask = IN_CREATE | IN_MOVED_TO | IN_DELETE | IN_MOVED_FROM;
        int mask = nameMask | IN_MODIFY | IN_OPEN | IN_CLOSE_WRITE | IN_EXCL_UNLINK;
        for (Path entry : List.of(path.toAbsolutePath(), OpenFile.resolveLinks(path))) {
            directories.add(entry.resolveSibling("."));
            MemorySegment directory =
                    calls.arena.allocateFrom(directories.getLast().toString());
            entries.add(new Entry(
                    calls.callFunction(SystemCalls.INOTIFY_ADD_WATCH, descriptor, directory, mask),
                    String.valueOf(entry.getFileName())));
        }
        directoryTimes = readDirectoryTimes();
    }

    /** Returns the number of files since the last call. An event that may stand for several counts as two. */
    public synchronized int takeCreationCount() throws IOException {
        readEvents();
        int count = creationCount;
        creationCount = 0;
        return count;
    }

    /** Returns whether the queue has overflowed since the last call, while some name in a watched directory has changed. */
    public synchronized boolean takeLostNameEvents() {
        boolean hasLostEvents = hasLostNameEvents;
        hasLostNameEvents = false;
        return hasLostEvents;
    }

    /** Returns the history of the last file that the events have shown at the path. */
    public synchronized WriteHistory getWrites() {
        return writes;
    }

    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        calls.tryCallFunction(SystemCalls.CLOSE, descriptor);
    }

    /** Applies every event that precedes the call. */
    synchronized void readEvents() throws IOException {
        if (isClosed) {
            return;
        }
        List<Long> times = readDirectoryTimes();
        int length;
        do {
            length = calls.callFunction(SystemCalls.READ, descriptor, events, events.byteSize());
            for (long offset = 0;
                    offset < length;
                    offset += NAME_OFFSET + events.get(JAVA_INT, offset + NAME_LENGTH_OFFSET)) {
                applyEvent(events.asSlice(offset));
            }
        } while (length > events.byteSize() - MAX_EVENT_BYTES);
        directoryTimes = times;
    }

    private void applyEvent(MemorySegment event) {
        int watch = event.get(JAVA_INT, 0);
        int mask = event.get(JAVA_INT, MASK_OFFSET);
        int cookie = event.get(JAVA_INT, COOKIE_OFFSET);
        renameCookie = mask == IN_MOVED_FROM ? cookie : renameCookie;
        if (watch == OVERFLOW_WATCH) {
            // Writes to any file of the directory fill the queue, but only a change of a name sets its time.
            hasLostNameEvents |= !readDirectoryTimes().equals(directoryTimes);
            writes.recordLostEvents();
        } else if (event.get(JAVA_INT, NAME_LENGTH_OFFSET) > 0
                && entries.contains(new Entry(watch, event.getString(NAME_OFFSET)))) {
            switch (mask) {
                case IN_MODIFY -> writes.recordWrite();
                case IN_OPEN -> writes.recordOpen();
                case IN_CLOSE_WRITE -> writes.recordClose();
                case IN_CREATE, IN_MOVED_TO -> {
                    // No event separates two renames from another directory.
                    creationCount += mask == IN_MOVED_TO && cookie != renameCookie ? 2 : 1;
                    writes = new WriteHistory();
                }
                default -> {}
            }
        }
    }

    /** A deleted directory has the time 0. */
    private List<Long> readDirectoryTimes() {
        return directories.stream()
                .map(directory -> directory.toFile().lastModified())
                .toList();
    }
}
