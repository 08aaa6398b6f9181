package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.australis.core.AustralisException;
import org.australis.core.io.BlobStorage;
import org.australis.core.io.Clock;
import org.australis.core.io.Storage;
import org.australis.core.io.SyncProgress;

/**
 * A node's storage. Names, sizes and recent bytes are in memory, and a writer thread applies the changes to a {@link
 * FileStorage}. See journal/write-behind.md.
 *
 * <p>Invariant: the disk gets the changes and syncs in the order of the calls. So a kill leaves what a prefix of the calls
 * has written, and that prefix includes every completed sync. Only while a write is failing do deletions overtake it,
 * as they may in any power loss.
 *
 * <p>The event loop waits for the disk only to read bytes that are not in memory, to write while the queue is full, and
 * to write while the disk is nearly full. It does not wait for a write that has stalled.
 */
final class WriteBehindStorage implements Storage, AutoCloseable {
    /** The bytes that may be unwritten, and the written bytes that stay in memory. */
    record Limits(long maxQueuedBytes, long cacheBytes) {
        /** What a stall queues depends on the input rate and not on the heap, so a small heap gets a larger share. */
        static Limits deriveFromHeap(long heapBytes) {
            return new Limits(
                    Math.max(heapBytes / 4, Math.min(heapBytes, 256 << 20)), Math.min(heapBytes / 32, 64 << 20));
        }
    }

    private final FileTree tree = new FileTree();
    private final WriteQueue queue;
    private final FileStorage fileStorage;
    private final BufferedFile.Context context;
    private final ExecutorService evictionPool;
    private final LocalBlobStorage blobs;

    /** Lists the existing files. {@code diskDecorator} lets a test delay or fail the writer's calls. */
    WriteBehindStorage(
            Path root,
            StorageThread loop,
            String name,
            Clock clock,
            Limits limits,
            UnaryOperator<Storage> diskDecorator) {
        queue = new WriteQueue(name, clock, loop.failureHandler());
        evictionPool = ThreadPools.createPool(name + "-eviction", 1);
        fileStorage = new FileStorage(root, queue.getStorageThread(), name);
        context = new BufferedFile.Context(
                fileStorage.resolve(""),
                diskDecorator.apply(fileStorage),
                queue,
                new WriteBuffer(queue, limits.cacheBytes()),
                limits.maxQueuedBytes(),
                loop.executor(),
                clock,
                new SyncProgress(clock::monotonicNanos),
                new byte[WriteBuffer.PAGE_BYTES]);
        blobs = new LocalBlobStorage(context, tree, this::normalizePath, name, loop.failureHandler());
        tree.scan(context.root(), (path, size) -> new BufferedFile(context, path, size));
        queue.start(context.disk()::getUsableBytes);
    }

    @Override
    public File open(String path) {
        String key = normalizePath(path);
        BufferedFile file = tree.findFile(key);
        if (file == null) {
            if (tree.isDirectory(key) || !tree.canCreate(key)) {
                throw createError("open " + fileStorage.resolve(key), "it is a directory, or below a file");
            }
            file = new BufferedFile(context, key, 0);
            file.create();
            tree.add(key, file);
        }
        return file.createHandle();
    }

    @Override
    public boolean exists(String path) {
        return tree.exists(normalizePath(path));
    }

    @Override
    public List<String> list(String directory) {
        return tree.listNames(normalizePath(directory));
    }

    @Override
    public List<String> listFiles(String directory) {
        return tree.listFiles(normalizePath(directory));
    }

    @Override
    public void delete(String path) {
        String key = normalizePath(path);
        if (tree.exists(key)) {
            Collection<BufferedFile> files = tree.findFiles(key).values();
            files.forEach(BufferedFile::prepareUnlink);
            List<Runnable> earlyDeletions =
                    files.stream().map(BufferedFile::createEarlyDeletion).toList();
            queue.submit(0, () -> context.disk().delete(key), () -> earlyDeletions.forEach(Runnable::run));
            files.forEach(BufferedFile::recordUnlink);
            tree.remove(key);
        }
    }

    @Override
    public void rename(String source, String target, Runnable callback) {
        String sourceKey = normalizePath(source);
        String targetKey = normalizePath(target);
        if (!canRename(sourceKey, targetKey)) {
            throw createError(
                    "rename " + fileStorage.resolve(sourceKey) + " to " + fileStorage.resolve(targetKey),
                    "the source does not exist, or cannot replace the target");
        }
        Collection<BufferedFile> replacedFiles = sourceKey.equals(targetKey)
                ? List.of()
                : tree.findFiles(targetKey).values();
        replacedFiles.forEach(BufferedFile::prepareUnlink);
        Runnable action = () ->
                context.disk().rename(sourceKey, targetKey, () -> context.loop().execute(callback));
        if (context.isNearlyFull(0) && !queue.isFailing()) {
            queue.runAndWait(0, action);
        } else {
            queue.submit(0, action);
            queue.wakeWriter();
        }
        replacedFiles.forEach(BufferedFile::recordUnlink);
        tree.move(sourceKey, targetKey);
        for (Map.Entry<String, BufferedFile> entry : tree.findFiles(targetKey).entrySet()) {
            entry.getValue().recordRename(entry.getKey());
        }
    }

    @Override
    public void prefetch(String path, long position, int length, Runnable callback) {
        prefetchRange(path, position, length, false, callback);
    }

    @Override
    public void prefetchUncached(String path, long position, int length, Runnable callback) {
        prefetchRange(path, position, length, true, callback);
    }

    @Override
    public CompletableFuture<Supplier<byte[]>> prepareRead(
            String path, long position, int length, IntFunction<byte[]> allocator) {
        BufferedFile file = tree.findFile(normalizePath(path));
        Supplier<byte[]> reader = file == null ? null : file.tryPrepareRead(position, length, allocator);
        return reader == null
                ? Storage.super.prepareRead(path, position, length, allocator)
                : CompletableFuture.completedFuture(reader);
    }

    private void prefetchRange(String path, long position, int length, boolean isUncached, Runnable callback) {
        BufferedFile file = tree.findFile(normalizePath(path));
        if (file == null) {
            callback.run();
        } else {
            file.prefetch(position, length, isUncached, callback);
        }
    }

    @Override
    public void evictCachedBytes(String path, long length) {
        Path absolutePath = fileStorage.resolve(path);
        evictionPool.execute(() -> PageCache.evictPages(absolutePath, length));
    }

    /** The last quarter of the queue is for the writes that cannot be omitted. */
    @Override
    public boolean isCongested() {
        return queue.getSubmittedOffset() - queue.getCompletedOffset() > context.maxQueuedBytes() / 4 * 3;
    }

    @Override
    public void awaitWrites(Runnable callback) {
        queue.submit(0, () -> context.loop().execute(callback));
        queue.wakeWriter();
    }

    @Override
    public long getSyncStallNanos() {
        return context.syncProgress().getStallNanos();
    }

    @Override
    public long getUsableBytes() {
        return queue.getUsableBytes();
    }

    @Override
    public BlobStorage getBlobStorage() {
        return blobs;
    }

    /** Captures the existing files at {@code paths} now. The result fails with INTERNAL if they cannot be linked. */
    CompletableFuture<FileSnapshot> takeSnapshot(List<String> paths) {
        FileSnapshot snapshot = new FileSnapshot(
                context.root(),
                paths.stream()
                        .map(path -> Objects.requireNonNull(tree.findFile(normalizePath(path)))
                                .captureState())
                        .toList());
        CompletableFuture<FileSnapshot> result = new CompletableFuture<>();
        queue.submit(0, () -> {
            try {
                snapshot.createLinks();
                context.loop().execute(() -> result.complete(snapshot));
            } catch (IOException | UncheckedIOException exception) {
                var error = new AustralisException(
                        AustralisException.Code.INTERNAL, "cannot create hard links: " + exception, exception);
                context.loop().execute(() -> result.completeExceptionally(error));
            }
        });
        queue.wakeWriter();
        return result;
    }

    /** Any thread may call it. */
    StorageStatistics getStatistics() {
        long completedOffset = queue.getCompletedOffset();
        return new StorageStatistics(
                queue.getSubmittedOffset() - completedOffset,
                context.maxQueuedBytes(),
                queue.getBlockedNanos(),
                fileStorage.getSyncer().getSyncCount(),
                fileStorage.getSyncer().getSyncNanos());
    }

    /** Completes the queued operations. Call it after the loop has stopped. */
    @Override
    public void close() {
        tree.findFiles("").values().forEach(BufferedFile::closeReadChannel);
        queue.close();
        fileStorage.close();
        evictionPool.close();
    }

    private boolean canRename(String source, String target) {
        if (!tree.exists(source) || source.isEmpty() || !tree.canCreate(target) || target.startsWith(source + "/")) {
            return false;
        }
        return !tree.exists(target)
                || source.equals(target)
                || (tree.isDirectory(source) == tree.isDirectory(target)
                        && tree.listNames(target).isEmpty());
    }

    private String normalizePath(String path) {
        return context.root().relativize(fileStorage.resolve(path)).toString();
    }

    private static UncheckedIOException createError(String operation, String reason) {
        return new UncheckedIOException("cannot " + operation, new IOException(reason));
    }
}
