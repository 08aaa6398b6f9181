package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/** Runs fsync on helper threads, and remembers the directories whose own entries are durable. */
final class DiskSyncer implements AutoCloseable {
    private static final int THREAD_COUNT = 4;

    private final NettyEventLoop loop;
    private final Path root;
    private final ExecutorService pool;
    /** Replaced by a new set on invalidation, so that a sync in progress cannot add a stale directory. */
    private Set<Path> durableDirectories = new HashSet<>();

    DiskSyncer(NettyEventLoop loop, Path root, String name) {
        this.loop = loop;
        this.root = root;
        pool = ThreadPools.createPool(name + "-sync", THREAD_COUNT);
    }

    /**
     * Syncs the content of {@code channel}, if any, and the directory entries that lead to each of {@code paths}. The
     * callback runs on the loop. A failure stops the loop instead.
     */
    void sync(@Nullable FileChannel channel, List<Path> paths, Runnable callback) {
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
        pool.execute(() -> {
            try {
                if (channel != null) {
                    channel.force(false);
                }
                for (Path directory : directories) {
                    syncDirectory(directory);
                }
                loop.post(() -> {
                    cache.addAll(newDurableDirectories);
                    callback.run();
                });
            } catch (IOException exception) {
                loop.fail(new UncheckedIOException("fsync failed in " + root + ": " + exception, exception));
            } catch (RuntimeException | Error error) {
                loop.fail(error);
            }
        });
    }

    /** Must be called when a directory is deleted or renamed. */
    void invalidateDirectories() {
        durableDirectories = new HashSet<>();
    }

    /** Waits for the syncs in progress. */
    @Override
    public void close() {
        pool.close();
    }

    static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
        } catch (NoSuchFileException _) {
            // The directory was deleted after the request, so nothing in it has to be durable.
        }
    }

    static Path getParent(Path path) {
        return Objects.requireNonNull(path.getParent());
    }
}
