package org.australis.core.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * A directory tree of files. Paths are relative and use '/'. Changes are readable at once; only a sync
 * makes them survive a power loss or a kill. A read of old bytes may block. Failures, such as a full disk, throw {@code
 * UncheckedIOException}. A failed sync stops the process, because the state of the file is then unknown.
 */
public interface Storage {
    /** An open file. */
    interface File {
        long size();

        /** Appends all of the bytes, or throws and appends none. */
        void append(byte[] bytes, int offset, int length);

        /** Replaces existing bytes. A write within one sector survives a power loss either whole or not at all. */
        void overwrite(long position, byte[] bytes);

        /** Reads exactly {@code length} bytes. */
        void read(long position, byte[] target, int offset, int length);

        void truncate(long size);

        /**
         * Calls back when the earlier writes and the file's path are durable. Callbacks of one file run in request
         * order, also if the file is closed or deleted in the meantime.
         */
        void sync(Runnable callback);

        void close();
    }

    /** Opens a file, creating it and its directories if needed. */
    File open(String path);

    boolean exists(String path);

    /** Returns the sorted names of a directory's files and subdirectories, or none if it does not exist. */
    List<String> list(String directory);

    /** Returns the sorted paths of the files below a directory, at any depth, or none if it does not exist. */
    List<String> listFiles(String directory);

    /** Deletes a file or a directory tree, if it exists. After a power loss it may exist again. */
    void delete(String path);

    /** Replaces {@code target} atomically at once, and calls back when the replacement is durable. */
    void rename(String source, String target, Runnable callback);

    /**
     * Calls back, possibly at once, when up to {@code length} bytes from {@code position} can be read without blocking.
     * That holds only during the callback. The file may have been renamed or deleted by then.
     */
    default void prefetch(String path, long position, int length, Runnable callback) {
        callback.run();
    }

    /** Like {@link #prefetch}, but the callback reads what the device holds, and not a cached copy. */
    default void prefetchUncached(String path, long position, int length, Runnable callback) {
        prefetch(path, position, length, callback);
    }

    /**
     * Prepares a read of existing bytes, without waiting for the disk. Any thread may call the supplier. It may block, and throws
     * {@code UncheckedIOException} or returns other bytes if the file has been renamed, deleted or truncated by then.
     *
     * @param allocator the supplier may call it for its result, an array of at least {@code length} bytes that begins with the range
     */
    default CompletableFuture<Supplier<byte[]>> prepareRead(
            String path, long position, int length, IntFunction<byte[]> allocator) {
        CompletableFuture<byte[]> prefetch = new CompletableFuture<>();
        CompletableFuture<Supplier<byte[]>> result = prefetch.thenApply(bytes -> {
            if (!exists(path)) {
                throw new UncheckedIOException(new IOException(path + " does not exist"));
            }
            File file = open(path);
            try {
                file.read(position, bytes, 0, length);
                return () -> bytes;
            } catch (UncheckedIOException exception) {
                return () -> {
                    throw exception;
                };
            } finally {
                file.close();
            }
        });
        prefetch(path, position, length, () -> prefetch.complete(new byte[length]));
        return result;
    }

    /** Hints that the first {@code length} bytes of a synced file will not be read soon, so that their cache can be reused. */
    default void evictCachedBytes(String path, long length) {}

    /** Returns whether so many writes wait for the disk that further ones may soon block. Omit those that are optional. */
    default boolean isCongested() {
        return false;
    }

    /** Calls back, possibly at once, when later changes no longer queue behind the earlier ones. It makes nothing durable. */
    default void awaitWrites(Runnable callback) {
        callback.run();
    }

    /** Returns for how long no sync has completed while one was pending, or 0 if the storage does not measure that. */
    default long getSyncStallNanos() {
        return 0;
    }

    long getUsableBytes();

    /** Only the storage of a node has blobs. */
    default BlobStorage getBlobStorage() {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " has no blobs");
    }
}
