package org.australis.core.storage;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Storage;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.jspecify.annotations.Nullable;

/** One checksummed value that is replaced atomically. Writes that overlap are coalesced into the latest. */
public final class SnapshotFile {
    private static final long RETRY_DELAY_NANOS = 200 * Timestamps.MILLISECOND;

    private final @Nullable Scheduler retryScheduler;
    private final Storage storage;
    private final String path;
    private final FileFormat format;
    private List<Runnable> pendingCallbacks = new ArrayList<>();
    private @Nullable ChunkedBytes pendingValue;
    private boolean writing;
    private boolean closed;

    /** Creates a file whose {@link #write} throws if the disk is full. */
    public SnapshotFile(Storage storage, String path, FileFormat format) {
        this(storage, path, format, null);
    }

    /** With a {@code retryScheduler}, a write that fails is repeated until it succeeds or a later one replaces it. */
    public SnapshotFile(Storage storage, String path, FileFormat format, @Nullable Scheduler retryScheduler) {
        this.retryScheduler = retryScheduler;
        this.storage = storage;
        this.path = path;
        this.format = format;
    }

    /** Returns the stored value, or null if there is none. Throws CORRUPT if the file is damaged. */
    public byte @Nullable [] read() {
        return readValue(RecordFile::read);
    }

    /** Like {@link #read}, for a value that may be large. */
    public @Nullable ChunkedBytes readChunks() {
        return readValue(RecordFile::readChunks);
    }

    private <T> @Nullable T readValue(BiFunction<RecordFile, Long, T> recordReader) {
        if (!storage.exists(path)) {
            return null;
        }
        RecordFile file = RecordFile.open(storage, path, format);
        try {
            return recordReader.apply(file, file.getFirstPosition());
        } finally {
            file.close();
        }
    }

    /** Calls back when this value or a later one is durable. */
    public void write(byte[] value, Runnable callback) {
        write(ChunkedBytes.wrapArray(value), callback);
    }

    public void write(ChunkedBytes value, Runnable callback) {
        pendingValue = value;
        pendingCallbacks.add(callback);
        startWrite();
    }

    /** Abandons the writes in progress. No further callback runs. */
    public void close() {
        closed = true;
    }

    private void startWrite() {
        if (writing || closed || pendingValue == null) {
            return;
        }
        try {
            writeTemporaryFile(pendingValue);
        } catch (UncheckedIOException exception) {
            if (retryScheduler == null) {
                throw exception;
            }
            writing = true;
            retryScheduler.schedule(RETRY_DELAY_NANOS, () -> finishWrite(List.of()));
        }
    }

    private void writeTemporaryFile(ChunkedBytes value) {
        String temporaryPath = path + ".tmp";
        storage.delete(temporaryPath);
        RecordFile file = RecordFile.open(storage, temporaryPath, format);
        try {
            file.append(value);
            List<Runnable> callbacks = pendingCallbacks;
            pendingCallbacks = new ArrayList<>();
            pendingValue = null;
            writing = true;
            // The name says that the file was synced, so any invalid byte is damage.
            file.syncWithoutMarker(() -> {
                if (!closed) {
                    storage.rename(temporaryPath, path, () -> finishWrite(callbacks));
                }
            });
        } finally {
            file.close();
        }
    }

    private void finishWrite(List<Runnable> callbacks) {
        writing = false;
        if (!closed) {
            callbacks.forEach(Runnable::run);
            startWrite();
        }
    }
}
