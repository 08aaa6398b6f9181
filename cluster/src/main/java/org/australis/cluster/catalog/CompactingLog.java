package org.australis.cluster.catalog;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.RecordFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A base record followed by incremental records. Compaction starts a new file, named by its generation, and deletes the
 * older ones once it is durable. Recovery reads the newest file that has its base record.
 */
public final class CompactingLog {
    private static final Logger LOG = LoggerFactory.getLogger(CompactingLog.class);

    private record Waiter(long writeCount, Runnable callback) {}

    private final Storage storage;
    private final String directory;
    private final FileFormat format;
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private @Nullable RecordFile file;
    private long generation;
    private long writeCount;
    private long requestedWriteCount;
    private long durableWriteCount;

    public CompactingLog(Storage storage, String directory, FileFormat format) {
        this.storage = storage;
        this.directory = directory;
        this.format = format;
    }

    /** Returns the base record and the later ones, or none. Call it once, before any write. */
    public List<byte[]> recover() {
        List<byte[]> records = new ArrayList<>();
        for (String name : listFileNames().reversed()) {
            generation = Math.max(generation, Long.parseLong(name));
            try {
                RecordFile candidate = RecordFile.open(storage, directory + "/" + name, format);
                candidate.recover((position, payload) -> records.add(payload));
                if (!records.isEmpty()) {
                    file = candidate;
                    // After a process crash the records may exist only in the page cache.
                    writeCount++;
                    break;
                }
                candidate.close();
            } catch (AustralisException exception) {
                if (exception.code() != AustralisException.Code.CORRUPT) {
                    throw exception;
                }
                LOG.warn("ignoring a corrupt file: {}", exception.getMessage());
            }
        }
        return records;
    }

    /** Returns the size of the current file, or 0 if no base record has been written. */
    public long getSizeBytes() {
        return file == null ? 0 : file.size();
    }

    public void append(byte[] record) {
        Objects.requireNonNull(file, "no base record").append(record);
        writeCount++;
    }

    /** Replaces all records with a base record that includes their effect. */
    public void compact(byte[] baseRecord) {
        String name = String.format(Locale.ROOT, "%020d", ++generation);
        RecordFile nextFile = RecordFile.open(storage, directory + "/" + name, format);
        try {
            nextFile.append(baseRecord);
        } catch (UncheckedIOException exception) {
            nextFile.close();
            storage.delete(directory + "/" + name);
            throw exception;
        }
        if (file != null) {
            file.close();
        }
        file = nextFile;
        writeCount++;
        runWhenDurable(() -> listFileNames().stream()
                .filter(other -> other.compareTo(name) < 0)
                .forEach(other -> storage.delete(directory + "/" + other)));
    }

    /** Runs a callback once the earlier writes are durable, which may be at once. Callbacks run in request order. */
    public void runWhenDurable(Runnable callback) {
        if (waiters.isEmpty() && durableWriteCount == writeCount) {
            callback.run();
            return;
        }
        waiters.add(new Waiter(writeCount, callback));
        if (requestedWriteCount < writeCount && file != null) {
            long syncedWriteCount = writeCount;
            requestedWriteCount = writeCount;
            file.sync(() -> finishSync(syncedWriteCount));
        }
    }

    private void finishSync(long syncedWriteCount) {
        durableWriteCount = Math.max(durableWriteCount, syncedWriteCount);
        while (!waiters.isEmpty() && waiters.getFirst().writeCount() <= durableWriteCount) {
            waiters.removeFirst().callback().run();
        }
    }

    private List<String> listFileNames() {
        return storage.list(directory).stream()
                .filter(name -> name.matches("[0-9]{20}"))
                .toList();
    }
}
