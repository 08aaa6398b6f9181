package org.australis.connectors.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.australis.connectors.follow.FileIdentity;
import org.australis.connectors.follow.GrowingFileStream;
import org.australis.connectors.follow.OpenFile;
import org.australis.connectors.follow.PathEvents;
import org.australis.connectors.follow.WriteHistory;
import org.australis.connectors.input.TextPosition;
import org.jspecify.annotations.Nullable;

/** Opens each file that gets a path, on a thread of its own, so a reader that is behind misses none. Thread-safe. */
final class RotationWatcher implements Closeable {
    private final Path path;

    /** Without it, no file is known to be a direct successor. */
    private final @Nullable PathEvents events;

    private final boolean isAppendOnly;

    /** The file that is being read, and those that have had the path since. */
    private final Deque<OpenFile> files = new ArrayDeque<>();

    /** The number of files that have had the path after the last of {@link #files}. */
    private int creationCount;

    /** Whether {@link #creationCount} may lack files. It does not if the last file still has the path. */
    private boolean hasLostEvents;

    final boolean hasWaitedForFile;
    final boolean missedFileWhileWaiting;
    private boolean hasBreak;
    private boolean isClosed;

    RotationWatcher(Path path, boolean isAppendOnly, Consumer<String> messages)
            throws IOException, InterruptedException {
        this.path = path;
        this.isAppendOnly = isAppendOnly;
        events = openEvents(path, messages);
        openNewFile();
        boolean isAbsent = files.isEmpty();
        if (isAbsent) {
            messages.accept(path + " does not exist; waiting until it does");
        }
        while (files.isEmpty()) {
            Thread.sleep(GrowingFileStream.POLL_INTERVAL);
            openNewFile();
        }
        hasWaitedForFile = isAbsent;
        missedFileWhileWaiting = isAbsent && !files.getFirst().verifyStart();
        Thread.ofPlatform().daemon().name("input-rotations").start(this::watchPath);
    }

    synchronized OpenFile getCurrentFile() {
        return files.getFirst();
    }

    /** Call it once {@link #hasLaterContent} has returned true. */
    synchronized OpenFile getNextFile() {
        return List.copyOf(files).get(1);
    }

    /** Makes the next file current, and returns the previous one, which the caller closes. */
    synchronized OpenFile removeCurrentFile() {
        return files.removeFirst();
    }

    /** Makes the file of {@code position} current, also if it was renamed within its directory. Returns false if it is gone or has changed. */
    synchronized boolean trySelectFile(TextPosition position) throws IOException {
        for (OpenFile file : List.copyOf(files)) {
            if (file.tryResumeAt(position)) {
                while (!files.getFirst().equals(file)) {
                    files.removeFirst().close();
                }
                return true;
            }
        }
        OpenFile renamedFile = OpenFile.findRenamed(path, position);
        if (renamedFile != null) {
            files.getFirst().setFollowsBreak(true);
            files.addFirst(renamedFile);
        }
        return renamedFile != null;
    }

    /** A writer appends to the old file until it reopens the path, so only content shows that it has left the current one. */
    synchronized boolean hasLaterContent() {
        try {
            openNewFile();
            boolean hasContent = false;
            hasBreak = false;
            for (OpenFile file : files) {
                hasContent |= !file.equals(files.getFirst()) && file.readSize() > 0;
                hasBreak |= !file.verifyStart();
            }
            return hasContent;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + path, exception);
        }
    }

    /** Returns whether bytes that no open file has may precede the unread ones. */
    synchronized boolean mayHaveMissedFile() {
        return creationCount > 0 || hasLostEvents || hasBreak;
    }

    @Override
    public synchronized void close() throws IOException {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try (events) {
            for (OpenFile file : files) {
                file.close();
            }
        }
    }

    private synchronized void watchPath() {
        while (!isClosed) {
            try {
                wait(GrowingFileStream.POLL_INTERVAL.toMillis());
                boolean _ = hasLaterContent();
            } catch (UncheckedIOException _) {
                // The reader gets the error too, if it persists.
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    private void openNewFile() throws IOException {
        while (!isClosed) {
            creationCount += takeCreationCount();
            FileIdentity identity = FileIdentity.readIdentity(path);
            boolean isLastFile = !files.isEmpty() && files.getLast().identity.equals(identity);
            hasLostEvents &= !isLastFile;
            // The same file has got the path again. After two creations, another may have had it in between.
            creationCount = isLastFile && creationCount == 1 ? 0 : creationCount;
            // logrotate creates a file before it sets its owner and mode.
            if (identity == null
                    || (isLastFile && creationCount == 0)
                    || (!files.isEmpty()
                            && !Files.isReadable(path)
                            && path.toFile().length() == 0)) {
                return;
            }
            WriteHistory writes = events == null ? new WriteHistory() : events.getWrites();
            writes.expectOpen();
            OpenFile file = OpenFile.tryOpen(path);
            // A listing waits for the lock of the directory, under which a concurrent creation queues its event.
            String[] _ = path.toAbsolutePath().resolveSibling(".").toFile().list();
            int newCount = takeCreationCount();
            creationCount += newCount;
            if (file != null && newCount == 0) {
                file.setFollowsBreak(hasLostEvents || (files.isEmpty() ? creationCount > 1 : creationCount != 1));
                hasLostEvents = false;
                if (events != null && !isAppendOnly) {
                    file.watchWrites(events, writes);
                }
                files.add(file);
                creationCount = 0;
            } else if (file != null) {
                file.close();
            }
        }
    }

    private int takeCreationCount() throws IOException {
        if (events == null) {
            return 0;
        }
        int count = events.takeCreationCount();
        hasLostEvents |= events.takeLostNameEvents();
        return count;
    }

    private static @Nullable PathEvents openEvents(Path path, Consumer<String> messages) {
        try {
            return Pipes.isLinux() ? new PathEvents(path) : null;
        } catch (IOException exception) {
            messages.accept(exception.getMessage() + ", so each rotation leaves a gap");
            return null;
        }
    }
}
