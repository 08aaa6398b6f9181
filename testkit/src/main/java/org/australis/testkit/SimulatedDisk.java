package org.australis.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.australis.core.io.BlobStorage;
import org.australis.core.io.Storage;
import org.australis.core.io.SyncProgress;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** A disk behind a page cache. It outlives the runs of its process. */
public final class SimulatedDisk {
    public static final long DEFAULT_CAPACITY_BYTES = 1L << 40;
    public static final long DEFAULT_SYNC_NANOS = 2 * Timestamps.MILLISECOND;

    private static final long WRITEBACK_NANOS = 30 * Timestamps.SECOND;

    private record Rename(String source, String target, FileContent content) {}

    private final EventQueue events;
    private final SplittableRandom random;
    private final QueuedWrites queuedWrites;
    private final NavigableMap<String, FileContent> files = new TreeMap<>();
    private final NavigableMap<String, FileContent> durableFiles = new TreeMap<>();
    private final List<Rename> pendingRenames = new ArrayList<>();
    private final List<Runnable> hungOperations = new ArrayList<>();
    private final ReadCache readCache = new ReadCache();
    private long capacityBytes = DEFAULT_CAPACITY_BYTES;
    private long maxSyncNanos = DEFAULT_SYNC_NANOS;
    private long writeQueueNanos;
    private long evictedByteCount;
    private long readByteCount;
    private long lastCompletionTime;
    private int powerLossCount;
    private boolean corrupted;
    private boolean appendRefused;
    private boolean hung;
    private boolean congested;
    private @Nullable Predicate<String> failingPaths;
    private int failedSyncCount;

    SimulatedDisk(EventQueue events, SplittableRandom random) {
        this.events = events;
        this.random = random;
        queuedWrites = new QueuedWrites(events);
    }

    /** Sets the capacity, initially 1 TiB. An append that would exceed it fails. */
    public void setCapacity(long bytes) {
        capacityBytes = bytes;
    }

    /** Makes each sync and rename take between a quarter of {@code maxNanos} (initially 2 ms) and all of it. */
    public void setSyncLatency(long maxNanos) {
        maxSyncNanos = maxNanos;
    }

    /**
     * Completes no sync or rename until {@link #releaseSyncs}, also across restarts and power losses. Reads and writes
     * still go to the page cache, and the process keeps running.
     */
    public void hangSyncs() {
        hung = true;
    }

    /** Completes the hung syncs and renames in request order. */
    public void releaseSyncs() {
        hung = false;
        List<Runnable> operations = List.copyOf(hungOperations);
        hungOperations.clear();
        operations.forEach(Runnable::run);
    }

    /**
     * Removes the present content of all files from the process's memory, but for their headers. A prefetch of it takes as
     * long as a sync, and any other read of it would block a real event loop.
     */
    public void evictCachedBytes() {
        files.values().forEach(readCache::evictContent);
    }

    /** Returns the reads since the last call that would have blocked a real event loop, each with its stack trace. */
    public List<Throwable> takeBlockingReads() {
        return readCache.takeBlockingReads();
    }

    /** Sets the result of {@link Storage#isCongested}. */
    public void setCongested(boolean isCongested) {
        congested = isCongested;
    }

    /** Sets the delay of {@link Storage#awaitWrites}, which is initially 0. */
    public void setWriteQueueDelay(long nanos) {
        writeQueueNanos = nanos;
    }

    /** Returns the total length of the calls of {@link Storage#evictCachedBytes}, which have no other effect. */
    public long getEvictedByteCount() {
        return evictedByteCount;
    }

    public long getReadByteCount() {
        return readByteCount;
    }

    /** Returns whether syncs take so long that they count as a fault. */
    public boolean isSlow() {
        return maxSyncNanos >= 100 * DEFAULT_SYNC_NANOS;
    }

    public boolean isHung() {
        return hung;
    }

    /**
     * Fails the next sync that has bytes to write to a file whose path matches {@code pathFilter}. The process crashes, as
     * a real one exits, and is not restarted. As on Linux, the bytes stay readable from the page cache, a later sync
     * succeeds without writing them, and a power loss drops them or replaces them with zeros, unless they were written
     * again.
     */
    public void failNextSync(Predicate<String> pathFilter) {
        failingPaths = pathFilter;
    }

    /** Cancels a {@link #failNextSync} that no sync has matched yet. */
    public void cancelSyncFailure() {
        failingPaths = null;
    }

    public int getFailedSyncCount() {
        return failedSyncCount;
    }

    /** Returns whether the capacity is below the default. */
    public boolean isLimited() {
        return capacityBytes < DEFAULT_CAPACITY_BYTES;
    }

    /** Returns whether an append has ever failed for lack of space. */
    public boolean hasRefusedAppend() {
        return appendRefused;
    }

    public long getUsedBytes() {
        long usedBytes = 0;
        for (FileContent content : files.values()) {
            usedBytes += content.size();
        }
        return usedBytes;
    }

    /** Returns the sorted paths of all files. */
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    /** Flips one random bit of a file, unless the file is empty. */
    public void corruptFile(String path) {
        Objects.requireNonNull(files.get(path)).flipBit(random);
        corrupted = true;
    }

    /** Flips one random bit of the byte at {@code position}. */
    public void corruptFile(String path, long position) {
        Objects.requireNonNull(files.get(path)).flipBit(Math.toIntExact(position), random);
        corrupted = true;
    }

    /** Fails each read that covers the byte at {@code position}, as a bad sector does. */
    public void failReads(String path, long position) {
        Objects.requireNonNull(files.get(path)).setUnreadablePosition(position);
        corrupted = true;
    }

    public long getFileSize(String path) {
        return Objects.requireNonNull(files.get(path)).size();
    }

    /** Returns whether {@link #corruptFile} has been called on this disk or its original. */
    public boolean isCorrupted() {
        return corrupted;
    }

    /** Returns a backup of the current content. */
    public SimulatedDisk copy() {
        SimulatedDisk copy = new SimulatedDisk(events, random.split());
        files.forEach((path, content) -> copy.files.put(path, content.copy()));
        copy.durableFiles.putAll(copy.files);
        copy.corrupted = corrupted;
        return copy;
    }

    /** Returns a backup without files, to be filled by {@link #copyFile}. */
    public SimulatedDisk createEmptyBackup() {
        return new SimulatedDisk(events, random.split());
    }

    /** Copies the current content of a file to {@code target}. It skips a file that no longer exists, as tar does. */
    public void copyFile(String path, SimulatedDisk target) {
        FileContent content = files.get(path);
        if (content != null) {
            FileContent copy = content.copy();
            target.files.put(path, copy);
            target.durableFiles.put(path, copy);
            target.corrupted |= corrupted;
        }
    }

    /** {@code crashAction} ends the process after a failed sync. */
    Storage mount(SimulatedScheduler scheduler, Runnable crashAction) {
        queuedWrites.flushWrites();
        return new MountedStorage(scheduler, crashAction);
    }

    void loseQueuedWrites() {
        queuedWrites.loseSuffix(random);
    }

    void losePower() {
        powerLossCount++;
        Set<String> renamedPaths = new HashSet<>();
        int survivingRenameCount = random.nextInt(pendingRenames.size() + 1);
        pendingRenames.subList(0, survivingRenameCount).forEach(this::makeDurable);
        pendingRenames.forEach(rename -> renamedPaths.addAll(List.of(rename.source(), rename.target())));
        pendingRenames.clear();
        Set<String> paths = new TreeSet<>(files.keySet());
        paths.addAll(durableFiles.keySet());
        for (String path : paths) {
            if (!renamedPaths.contains(path) && random.nextBoolean()) {
                durableFiles.compute(path, (key, durableContent) -> files.get(key));
            }
        }
        files.clear();
        durableFiles.forEach((path, content) -> {
            content.losePower(random);
            files.put(path, content.copy());
        });
        durableFiles.putAll(files);
    }

    private void makeDurable(Rename rename) {
        durableFiles.remove(rename.source(), rename.content());
        durableFiles.put(rename.target(), rename.content());
    }

    private NavigableMap<String, FileContent> getDescendants(String directory) {
        // '0' is the character after '/'.
        return directory.isEmpty() ? files : files.subMap(directory + "/", true, directory + "0", false);
    }

    private long getUsableBytes() {
        return Math.max(0, capacityBytes - getUsedBytes());
    }

    private void requireSpace(String path, int length) {
        // Summing the file sizes is slow, so an unlimited disk skips it.
        if (isLimited() && length > getUsableBytes()) {
            appendRefused = true;
            throw new UncheckedIOException(new IOException(path + ": No space left on device"));
        }
    }

    private final class MountedStorage implements Storage, BlobStorage {
        private final SimulatedScheduler scheduler;
        private final Runnable crashAction;
        private final SyncProgress syncProgress = new SyncProgress(events::getTime);

        MountedStorage(SimulatedScheduler scheduler, Runnable crashAction) {
            this.scheduler = scheduler;
            this.crashAction = crashAction;
        }

        @Override
        public File open(String path) {
            chargeCall(0);
            if (!files.containsKey(path)) {
                queuedWrites.addWrite(() -> files.remove(path));
            }
            return new OpenFile(this, path, files.computeIfAbsent(path, key -> new FileContent()));
        }

        @Override
        public boolean exists(String path) {
            return files.containsKey(path) || !getDescendants(path).isEmpty();
        }

        @Override
        public List<String> list(String directory) {
            int prefixLength = directory.isEmpty() ? 0 : directory.length() + 1;
            return getDescendants(directory).keySet().stream()
                    .map(path -> path.substring(prefixLength).split("/", 2)[0])
                    .distinct()
                    .sorted()
                    .toList();
        }

        @Override
        public List<String> listFiles(String directory) {
            return List.copyOf(getDescendants(directory).keySet());
        }

        @Override
        public void delete(String path) {
            chargeCall(0);
            List<String> paths = new ArrayList<>(getDescendants(path).keySet());
            paths.add(path);
            for (String deletedPath : paths) {
                FileContent content = files.remove(deletedPath);
                if (content != null) {
                    EventQueue.Event writeback =
                            events.add(WRITEBACK_NANOS, () -> durableFiles.remove(deletedPath, content));
                    queuedWrites.addWrite(() -> {
                        writeback.cancel();
                        files.put(deletedPath, content);
                    });
                }
            }
        }

        @Override
        public void rename(String source, String target, Runnable callback) {
            FileContent content = files.remove(source);
            if (content == null) {
                throw new UncheckedIOException(new IOException("cannot rename " + source + ": no such file"));
            }
            files.put(target, content);
            Rename rename = new Rename(source, target, content);
            pendingRenames.add(rename);
            submit(callback, () -> {
                pendingRenames.remove(rename);
                makeDurable(rename);
            });
        }

        @Override
        public long getSyncStallNanos() {
            return syncProgress.getStallNanos();
        }

        @Override
        public boolean isCongested() {
            return congested;
        }

        @Override
        public void awaitWrites(Runnable callback) {
            if (writeQueueNanos == 0) {
                callback.run();
            } else {
                scheduler.schedule(writeQueueNanos, callback);
            }
        }

        @Override
        public void evictCachedBytes(String path, long length) {
            evictedByteCount += length;
        }

        @Override
        public void prefetch(String path, long position, int length, Runnable callback) {
            FileContent content = files.get(path);
            if (content == null || !readCache.isEvicted(content, position)) {
                callback.run();
            } else {
                submit(() -> readCache.runWithPrefetchedRange(content, position, length, callback), () -> {});
            }
        }

        @Override
        public long getUsableBytes() {
            return SimulatedDisk.this.getUsableBytes();
        }

        @Override
        public BlobStorage getBlobStorage() {
            return this;
        }

        @Override
        public BlobWriter createBlob() {
            return new SimulatedBlob(new FileContent(), length -> requireSpace("a blob", length), this::recordBlobRead);
        }

        @Override
        public Blob openBlob(String path) {
            FileContent content = files.get(path);
            if (content == null) {
                throw new UncheckedIOException(new IOException("cannot open " + path + ": no such file"));
            }
            return new SimulatedBlob(content, _ -> {}, this::recordBlobRead).finish();
        }

        @Override
        public void linkBlob(Blob blob, String path, Runnable callback) {
            FileContent content = ((SimulatedBlob) blob).requireOpen();
            files.put(path, content);
            submit(callback, () -> durableFiles.put(path, content));
        }

        private void recordBlobRead(int byteCount) {
            chargeCall(byteCount);
            readByteCount += byteCount;
        }

        void chargeCall(int byteCount) {
            scheduler.chargeWork(WorkKind.FILE_CALL, 1);
            scheduler.chargeWork(WorkKind.FILE_BYTE, byteCount);
        }

        /** Operations complete in request order. A crash drops only the callback, a power loss the effect too. */
        void submit(Runnable callback, Runnable effect) {
            chargeCall(0);
            queuedWrites.flushWrites();
            long latency = random.nextLong(maxSyncNanos / 4, maxSyncNanos + 1);
            lastCompletionTime = Math.max(lastCompletionTime, events.getTime() + latency);
            int expectedPowerLossCount = powerLossCount;
            Runnable trackedCallback = syncProgress.trackSync(callback);
            Runnable completion = () -> {
                if (powerLossCount == expectedPowerLossCount) {
                    effect.run();
                    scheduler.execute(trackedCallback);
                }
            };
            events.add(lastCompletionTime - events.getTime(), () -> {
                if (hung) {
                    hungOperations.add(completion);
                } else {
                    completion.run();
                }
            });
        }
    }

    private final class OpenFile implements Storage.File {
        private final MountedStorage storage;
        private final String path;
        private final FileContent content;
        private boolean closed;

        OpenFile(MountedStorage storage, String path, FileContent content) {
            this.storage = storage;
            this.path = path;
            this.content = content;
        }

        @Override
        public long size() {
            return content.size();
        }

        @Override
        public void append(byte[] bytes, int offset, int length) {
            requireSpace(path, length);
            storage.chargeCall(length);
            int previousSize = requireOpen().size();
            content.append(bytes, offset, length);
            queuedWrites.addWrite(() -> content.undoAppend(previousSize));
            if (isLimited()) {
                // A node waits for each append to a disk that is nearly full.
                queuedWrites.flushWrites();
            }
        }

        @Override
        public void overwrite(long position, byte[] bytes) {
            storage.chargeCall(bytes.length);
            boolean isReversible = !requireOpen().hasUnwrittenBytes();
            content.overwrite(Math.toIntExact(position), bytes);
            if (isReversible) {
                queuedWrites.addWrite(content::undoOverwrite);
            } else {
                queuedWrites.flushWrites();
            }
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) {
            storage.chargeCall(length);
            requireOpen().read(position, target, offset, length);
            readByteCount += length;
            readCache.recordRead(path, content, position, length);
        }

        @Override
        public void truncate(long size) {
            requireOpen().truncate(size);
            queuedWrites.flushWrites();
        }

        @Override
        public void sync(Runnable callback) {
            FileContent.PendingSync sync = requireOpen().beginSync();
            boolean linked = content.equals(files.get(path));
            storage.submit(callback, () -> {
                if (failingPaths != null
                        && failingPaths.test(path)
                        && sync.hasDirtyBytes()
                        && !storage.scheduler.isStopped()) {
                    failingPaths = null;
                    failedSyncCount++;
                    sync.fail();
                    storage.crashAction.run();
                    return;
                }
                sync.complete();
                if (linked) {
                    durableFiles.put(path, content);
                }
            });
        }

        @Override
        public void close() {
            closed = true;
        }

        private FileContent requireOpen() {
            if (closed) {
                throw new IllegalStateException("file " + path + " is closed");
            }
            return content;
        }
    }
}
