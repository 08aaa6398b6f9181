package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** An exclusive lock on a data directory. The operating system releases it when the process ends. */
final class DirectoryLock implements AutoCloseable {
    /** Closing any descriptor of a file releases the process's POSIX lock, so a held lock file is never opened again. */
    private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private final Path directory;
    private final FileChannel channel;

    private DirectoryLock(Path directory, FileChannel channel) {
        this.directory = directory;
        this.channel = channel;
    }

    /** Creates the directory durably if needed and locks it. Throws CONFLICT if it is locked. */
    static DirectoryLock acquire(Path path) {
        try {
            Directories.createPrivate(path);
            Path directory = path.toRealPath();
            // ClusterDirectory puts a data directory two levels below the one that the user chose.
            Path parent = DiskSyncer.getParent(directory);
            DiskSyncer.syncDirectory(parent);
            DiskSyncer.syncDirectory(Objects.requireNonNullElse(parent.getParent(), parent));
            DirectoryLock lock = tryAcquire(directory);
            if (lock != null) {
                return lock;
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot lock the data directory " + path, exception);
        }
        throw new AustralisException(
                AustralisException.Code.CONFLICT,
                "the data directory " + path + " is in use by a running node or source");
    }

    /** Locks an existing directory, or returns null if it is locked. */
    static @Nullable DirectoryLock tryAcquire(Path path) throws IOException {
        Path directory = path.toRealPath();
        if (!LOCKED_DIRECTORIES.add(directory)) {
            return null;
        }
        FileChannel channel;
        try {
            channel = FileChannel.open(directory.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        } catch (IOException exception) {
            LOCKED_DIRECTORIES.remove(directory);
            throw exception;
        }
        DirectoryLock lock = new DirectoryLock(directory, channel);
        if (channel.tryLock() != null) {
            return lock;
        }
        lock.close();
        return null;
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot unlock the data directory " + directory, exception);
        } finally {
            LOCKED_DIRECTORIES.remove(directory);
        }
    }
}
