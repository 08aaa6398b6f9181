package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Runs fsync on helper threads, and remembers the directories whose own entries are durable. Each top-level directory has
 * its own threads, so that the syncs of the catalog and of ingest never queue behind checkpoints.
 */
final class DiskSyncer implements AutoCloseable {
    private static final int THREAD_COUNT = 4;
    private static final long RETRY_DELAY_NANOS = 100 * Timestamps.MILLISECOND;

    private final StorageThread thread;
    private final Path root;
    private final String name;
    private final Map<Path, ExecutorService> poolsByDirectory = new HashMap<>();
    private final Clock clock = new SystemClock();
    private final LongAdder syncCount = new LongAdder();
    private final LongAdder syncNanos = new LongAdder();
    /** Replaced by a new set on invalidation, so that a sync in progress cannot add a stale directory. */
    private Set<Path> durableDirectories = new HashSet<>();

    private volatile boolean isClosing;

    DiskSyncer(StorageThread thread, Path root, String name) {
        this.thread = thread;
        this.root = root;
        this.name = name;
    }

    /**
     * Syncs the content of {@code channel}, if any, and the directory entries that lead to each of {@code paths}. The
     * callback runs on the storage's thread. A failed fsync stops the loop instead. {@code filePath} selects the threads.
     */
    void sync(Path filePath, @Nullable FileChannel channel, List<Path> paths, Runnable callback) {
        Set<Path> directories = new LinkedHashSet<>();
        List<Path> newDurableDirectories = new ArrayList<>();
        for (Path path : paths) {
            Path directory = getParent(path);
            directories.add(directory);
            while (!directory.equals(root) && !durableDirectories.contains(directory)) {
                newDurableDirectories.add(directory);
                directory = getParent(directory);
                directories.add(directory);
            }
        }
        Set<Path> cache = durableDirectories;
        selectPool(filePath).execute(() -> {
            long startNanos = clock.monotonicNanos();
            try {
                if (channel != null) {
                    channel.force(false);
                }
                for (Path directory : directories) {
                    while (!trySyncDirectory(directory)) {
                        if (isClosing) {
                            return;
                        }
                        LockSupport.parkNanos(RETRY_DELAY_NANOS);
                    }
                }
                syncNanos.add(clock.monotonicNanos() - startNanos);
                syncCount.increment();
                thread.executor().execute(() -> {
                    cache.addAll(newDurableDirectories);
                    callback.run();
                });
            } catch (IOException exception) {
                thread.failureHandler()
                        .accept(new UncheckedIOException("fsync failed in " + root + ": " + exception, exception));
            } catch (RuntimeException | Error error) {
                thread.failureHandler().accept(error);
            }
        });
    }

    /** Must be called when a directory is deleted or renamed. */
    void invalidateDirectories() {
        durableDirectories = new HashSet<>();
    }

    /** Waits for the syncs in progress. One that cannot open a directory never completes, as after a kill. */
    @Override
    public void close() {
        isClosing = true;
        poolsByDirectory.values().forEach(ExecutorService::close);
    }

    long getSyncCount() {
        return syncCount.sum();
    }

    long getSyncNanos() {
        return syncNanos.sum();
    }

    private ExecutorService selectPool(Path filePath) {
        Path directory = getParent(filePath).equals(root) ? root : root.resolve(filePath.getName(root.getNameCount()));
        return poolsByDirectory.computeIfAbsent(directory, _ -> ThreadPools.createPool(name + "-sync", THREAD_COUNT));
    }

    /** Returns false if {@code directory} cannot be opened now, as at the limit of descriptors. Unlike a failed fsync, that loses no write. */
    private static boolean trySyncDirectory(Path directory) throws IOException {
        try {
            syncDirectory(directory);
            return true;
        } catch (AccessDeniedException exception) {
            throw exception;
        } catch (FileSystemException _) {
            // Only the opening throws this subclass.
            return false;
        }
    }

    static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = openDirectory(directory)) {
            channel.force(true);
        } catch (NoSuchFileException | NotDirectoryException _) {
            // The directory was deleted after the request, so nothing in it has to be durable.
        }
    }

    private static FileChannel openDirectory(Path directory) throws IOException {
        try {
            return FileChannel.open(directory, StandardOpenOption.READ);
        } catch (FileSystemException _) {
            // Only this call throws NotDirectoryException if a file has replaced an ancestor.
            try (var _ = Files.newDirectoryStream(directory)) {
                return FileChannel.open(directory, StandardOpenOption.READ);
            }
        }
    }

    static Path getParent(Path path) {
        return Objects.requireNonNull(path.getParent());
    }
}
