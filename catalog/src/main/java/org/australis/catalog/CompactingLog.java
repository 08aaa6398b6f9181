package org.australis.catalog;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.RecordFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A base record followed by incremental records. Compaction starts a new file, which is named by its generation once it
 * is durable, and then deletes the older ones. So the newest generation is complete unless it is damaged, and recovery
 * returns either all of its records or none: a prefix or an older generation would pass for a valid earlier state.
 */
public final class CompactingLog {
    private static final Logger LOG = LoggerFactory.getLogger(CompactingLog.class);
    private static final String TEMPORARY_SUFFIX = ".tmp";

    private record Waiter(long writeCount, Runnable callback) {}

    private final Storage storage;
    private final String directory;
    private final FileFormat format;
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    /** They keep their names until a later generation is durable, so that a restart finds the damage again. */
    private final Map<String, AustralisException> damageByName = new HashMap<>();

    private @Nullable RecordFile file;
    private long generation;
    private long namedGeneration;
    private long writeCount;
    private long durableWriteCount;
    private boolean syncing;

    public CompactingLog(Storage storage, String directory, FileFormat format) {
        this.storage = storage;
        this.directory = directory;
        this.format = format;
    }

    /** Returns the base record and the later ones, or none if the log is empty or damaged. Call it once, first. */
    public List<byte[]> recover() {
        List<String> names = storage.list(directory).stream()
                .filter(name -> name.matches("[0-9]{20}"))
                .toList();
        generation = names.isEmpty() ? 0 : Long.parseLong(names.getLast());
        namedGeneration = generation;
        for (String name : names.reversed()) {
            List<byte[]> records = recoverFile(name, name.equals(names.getLast()));
            if (records != null) {
                return records;
            }
        }
        return List.of();
    }

    /** Returns the damage that {@link #recover} has found and no durable base record has replaced, or empty. */
    public String describeDamage() {
        return damageByName.values().stream()
                .map(AustralisException::getMessage)
                .sorted()
                .collect(Collectors.joining("; "));
    }

    /** Returns the format version of the current file. */
    public int getVersion() {
        return file == null ? format.version() : file.getVersion();
    }

    /** Returns whether the next write must be a base record: there is none, or an earlier release has written it. */
    public boolean isCompactionRequired() {
        return file == null || !file.hasSyncMarker() || file.getVersion() != format.version();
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
        String path = getPath(generation + 1) + TEMPORARY_SUFFIX;
        storage.delete(path);
        RecordFile nextFile = RecordFile.open(storage, path, format);
        try {
            nextFile.append(baseRecord);
        } catch (UncheckedIOException exception) {
            nextFile.close();
            storage.delete(path);
            throw exception;
        }
        if (file != null) {
            file.close();
        }
        file = nextFile;
        generation++;
        writeCount++;
        runWhenDurable(() -> {});
    }

    /** Runs a callback once the earlier writes are durable, which may be at once. Callbacks run in request order. */
    public void runWhenDurable(Runnable callback) {
        if (waiters.isEmpty() && durableWriteCount == writeCount) {
            callback.run();
            return;
        }
        waiters.add(new Waiter(writeCount, callback));
        startSync();
    }

    /** Returns null if the file may be a torn compaction of the first release, which named a file before its sync. */
    private @Nullable List<byte[]> recoverFile(String name, boolean isNewest) {
        String path = directory + "/" + name;
        if (RecordFile.isNeverSynced(storage, path)) {
            damageByName.put(name, AustralisException.corrupt(path + " has no base record"));
            return null;
        }
        List<byte[]> records = new ArrayList<>();
        RecordFile candidate = null;
        try {
            candidate = RecordFile.open(storage, path, format);
            if (!isNewest && candidate.hasSyncMarker()) {
                throw AustralisException.corrupt("the generation after " + path + " has no base record");
            }
            candidate.recover((_, payload) -> records.add(payload));
        } catch (AustralisException exception) {
            if (candidate != null) {
                candidate.close();
            }
            if (exception.code() != AustralisException.Code.CORRUPT) {
                throw exception;
            }
            LOG.error("Discarding the content of {}: {}", directory, exception.getMessage());
            damageByName.put(name, exception);
            return List.of();
        }
        if (records.isEmpty()) {
            candidate.close();
            return null;
        }
        damageByName.clear();
        file = candidate;
        // After a process crash the records may exist only in the page cache.
        writeCount++;
        return records;
    }

    private void startSync() {
        if (syncing || file == null || waiters.isEmpty() || waiters.getLast().writeCount() <= durableWriteCount) {
            return;
        }
        syncing = true;
        long syncedWriteCount = writeCount;
        long syncedGeneration = generation;
        file.sync(() -> {
            if (syncedGeneration == namedGeneration) {
                finishSync(syncedWriteCount);
                return;
            }
            namedGeneration = syncedGeneration;
            String path = getPath(syncedGeneration);
            storage.rename(path + TEMPORARY_SUFFIX, path, () -> {
                removeFilesBefore(path);
                finishSync(syncedWriteCount);
            });
        });
    }

    private void finishSync(long syncedWriteCount) {
        syncing = false;
        durableWriteCount = syncedWriteCount;
        startSync();
        while (!waiters.isEmpty() && waiters.getFirst().writeCount() <= durableWriteCount) {
            waiters.removeFirst().callback().run();
        }
    }

    private void removeFilesBefore(String currentPath) {
        for (String name : storage.list(directory)) {
            String path = directory + "/" + name;
            AustralisException damage = damageByName.remove(name);
            if (damage != null) {
                RecordFile.quarantineFile(storage, path, damage);
            } else if (name.matches("[0-9]{20}(\\.tmp)?") && path.compareTo(currentPath) < 0) {
                storage.delete(path);
            }
        }
    }

    private String getPath(long fileGeneration) {
        return String.format(Locale.ROOT, "%s/%020d", directory, fileGeneration);
    }
}
