package org.australis.connectors.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a run the only one of this machine that sends to its streams. Another run would declare the span of this one's
 * unacknowledged rows empty, or spool them again. Each stream has one byte of a lock file, at the hash of its name.
 */
final class StreamLocks implements AutoCloseable {
    static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final @Nullable FileChannel channel;
    private final Consumer<String> messages;
    private final Map<String, FileLock> locks = new HashMap<>();

    StreamLocks(StateFiles files, Consumer<String> messages) {
        this.messages = messages;
        Path path = files.findWritablePath("streams.lock").orElse(null);
        try {
            channel = path == null ? null : FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot open " + path, exception);
        }
    }

    /** Returns false if another run has {@code stream}. */
    boolean tryLockStream(String stream) {
        return acquireLock(stream, false);
    }

    /** Waits until no other run has {@code stream}. The kernel fails one of two runs that wait for each other. */
    void waitForLock(String stream) throws InterruptedException {
        waitForKey(stream, "sending to stream '" + stream + "'");
    }

    /** Waits until no other run has locked the input {@code inputId}. */
    void lockInput(String inputId) throws InterruptedException {
        String key = "\0" + inputId;
        if (!acquireLock(key, false)) {
            waitForKey(key, "reading " + inputId);
        }
    }

    private void waitForKey(String key, String activity) throws InterruptedException {
        messages.accept("another ingest on this machine is " + activity + "; waiting until it ends");
        while (!acquireLock(key, true)) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    @Override
    public void close() {
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot unlock the streams", exception);
        }
    }

    private boolean acquireLock(String stream, boolean blocks) {
        if (channel == null || locks.containsKey(stream)) {
            return true;
        }
        long position =
                UUID.nameUUIDFromBytes(stream.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits() >>> 2;
        try {
            FileLock lock = blocks ? channel.lock(position, 1, false) : channel.tryLock(position, 1, false);
            if (lock != null) {
                locks.put(stream, lock);
            }
            return lock != null;
        } catch (OverlappingFileLockException _) {
            // Another run of this process has the lock.
            return false;
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot lock stream '" + stream + "' against other ingests on this machine", exception);
        }
    }
}
