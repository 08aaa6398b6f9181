package org.australis.connectors.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes a command the only one of this machine that extends its streams, or that reads its input. Each name has one byte of a
 * lock file, at its hash.
 */
final class StreamLocks implements AutoCloseable {
    static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final FileChannel channel;
    private final Predicate<String> isReserved;
    private final Map<String, FileLock> locks = new HashMap<>();
    private Set<String> withheldNames = Set.of();

    /** {@code isReserved} tells the names that another command is waiting for. */
    StreamLocks(StateFiles files, Predicate<String> isReserved) throws IOException {
        this.isReserved = isReserved;
        Path path = files.listWritablePaths("streams.lock").getFirst();
        channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /** Returns false if another command has locked or reserved {@code name}. */
    boolean tryLock(String name) {
        if (withheldNames.contains(name) || (!isLocked(name) && isReserved.test(name))) {
            return false;
        }
        long position = StateFiles.computeDigest(name).getMostSignificantBits() >>> 2;
        try {
            FileLock lock = locks.containsKey(name) ? locks.get(name) : tryLockByte(channel, position);
            if (lock != null) {
                locks.put(name, lock);
            }
            return lock != null;
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot lock '" + name + "' against other ingests on this machine", exception);
        }
    }

    boolean isLocked(String name) {
        return locks.containsKey(name) && !withheldNames.contains(name);
    }

    /** Makes {@code names} look locked by another command until the next call, for a run within another one. */
    void withholdNames(Set<String> names) {
        withheldNames = names;
    }

    /** Releases all locks but those of {@code names}. */
    void retainLocks(Set<String> names) {
        try {
            for (Map.Entry<String, FileLock> entry : locks.entrySet()) {
                if (!names.contains(entry.getKey())) {
                    entry.getValue().release();
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot unlock the streams", exception);
        }
        locks.keySet().retainAll(names);
    }

    /** Returns null if another process, or another command of this one, has the lock. */
    static @Nullable FileLock tryLockByte(FileChannel file, long position) throws IOException {
        try {
            return file.tryLock(position, 1, false);
        } catch (OverlappingFileLockException _) {
            return null;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
