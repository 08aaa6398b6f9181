package org.australis.core.io;

/**
 * The part of a {@link Storage} whose files are written once, and are written and read by workers instead of the event loop. Failures
 * throw {@code UncheckedIOException}. {@code ImmutableFile} adds the checksums.
 */
public interface BlobStorage {
    /** A complete file. It is readable until it is closed or unreachable, with or without a path. Any thread may call it, and may block. */
    interface Blob {
        long size();

        /** Reads exactly {@code length} bytes to the start of {@code target}. */
        void read(long position, byte[] target, int length);

        /** Returns whether several recent reads have waited for the device, so that {@link #prefetch} is worth its cost. */
        default boolean isUncached() {
            return false;
        }

        /** Hints that {@code length} bytes at each of {@code positions} will be read soon. */
        default void prefetch(long[] positions, int length) {}

        /** Makes the content durable. */
        void sync();

        /** Frees the space unless the file has a path. It does not block. */
        void close();
    }

    /** An incomplete file, which one thread at a time may use. Its calls block. */
    interface BlobWriter {
        void append(byte[] bytes, int length);

        Blob finish();

        /** Deletes the file unless it is finished. It does not block. */
        void abort();
    }

    /** Creates a file without a path, which ends with the process. Any thread may call it. */
    BlobWriter createBlob();

    /** Opens an existing file that never changes. Call it on the event loop. */
    Blob openBlob(String path);

    /** Gives a synced {@code blob} the new {@code path} at once, and calls back when that is durable. Call it on the event loop. */
    void linkBlob(Blob blob, String path, Runnable callback);
}
