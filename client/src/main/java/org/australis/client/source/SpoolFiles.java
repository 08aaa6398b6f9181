package org.australis.client.source;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.storage.SyncedRange;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The numbered files of a durable spool. Records are appended to the last, and files are deleted oldest first.
 * The file numbers have no gap, and a {@link SyncedRange} lists those that must exist. */
final class SpoolFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolFiles.class);
    private static final FileFormat FORMAT = FileFormats.DURABLE_SPOOL;

    /** Where a record is. */
    record Location(long fileNumber, long position) {}

    private final Storage storage;
    private final String directory;
    private final NavigableMap<Long, RecordFile> files = new TreeMap<>();
    private final SyncedRange syncedRange;

    /** An empty file outside the directory, which exists once the {@link SyncedRange} is durable. */
    private final String markerPath;

    private boolean hasSyncedMarker;

    SpoolFiles(Storage storage, String directory) {
        this.storage = storage;
        this.directory = directory;
        FileFormats.requireReadable(storage, directory);
        markerPath = "sync-markers/synced-" + directory;
        if (storage.exists(markerPath) && !SyncedRange.exists(storage, directory)) {
            throw AustralisException.corrupt(
                    "the spool is damaged: " + directory + " has no synced-* file, so other files may be"
                            + " missing too. Restore it, or move " + markerPath
                            + " out of the spool directory and send the unacknowledged rows again");
        }
        syncedRange = new SyncedRange(storage, directory);
    }

    /** Opens the files of earlier processes and visits their records in order. Throws CORRUPT if a synced one is damaged or missing. */
    void recoverRecords(BiConsumer<Location, byte[]> visitor) {
        for (long number = Math.max(1, syncedRange.getFirst()); number <= syncedRange.getLast(); number++) {
            String path = getPath(number);
            if (!storage.exists(path) || RecordFile.isNeverSynced(storage, path)) {
                throw createDamageError(
                        AustralisException.corrupt(path + " had been synced, but is missing, truncated or zeroed"));
            }
        }
        List<Long> numbers = storage.list(directory).stream()
                .filter(name -> name.matches("[0-9]{12}"))
                .map(Long::parseLong)
                .toList();
        if (!numbers.isEmpty()) {
            LongStream.rangeClosed(numbers.getFirst(), numbers.getLast())
                    .forEach(number -> recoverFile(number, visitor));
        }
    }

    long getLastFileBytes() {
        return files.lastEntry().getValue().size();
    }

    void startFile(byte[] firstRecord) {
        long number = files.isEmpty() ? 1 : files.lastKey() + 1;
        RecordFile file = RecordFile.open(storage, getPath(number), FORMAT);
        try {
            file.append(firstRecord);
        } catch (RuntimeException exception) {
            file.close();
            throw exception;
        }
        files.put(number, file);
    }

    Location appendRecord(byte[] payload) {
        return new Location(files.lastKey(), files.lastEntry().getValue().append(payload));
    }

    byte[] readRecord(Location location) {
        return Objects.requireNonNull(files.get(location.fileNumber())).read(location.position());
    }

    boolean hasDeletableFile(long firstNeededFile) {
        return files.size() > 1 && files.firstKey() < firstNeededFile;
    }

    /** Syncs the files, and then deletes all but the last before {@code firstNeededFile}. Start no file meanwhile. */
    void syncAndDeleteBefore(long firstNeededFile, Runnable callback) {
        long last = files.lastKey();
        long first = Math.clamp(firstNeededFile, files.firstKey(), last);
        syncFilesFrom(
                Math.clamp(syncedRange.getLast() + 1, first, last),
                () -> updateRange(first, last, () -> {
                    while (hasDeletableFile(first)) {
                        Map.Entry<Long, RecordFile> oldest = files.pollFirstEntry();
                        oldest.getValue().close();
                        storage.delete(getPath(oldest.getKey()));
                    }
                    callback.run();
                }));
    }

    void close() {
        files.values().forEach(RecordFile::close);
        files.clear();
    }

    private void updateRange(long first, long last, Runnable callback) {
        syncedRange.update(first, last, () -> {
            if (hasSyncedMarker || files.isEmpty()) {
                callback.run();
            } else {
                syncMarker(callback);
            }
        });
    }

    /** On a full disk, a later sync creates the marker, since only {@code callback} can free space. */
    private void syncMarker(Runnable callback) {
        Storage.File marker;
        try {
            marker = storage.open(markerPath);
        } catch (UncheckedIOException _) {
            callback.run();
            return;
        }
        hasSyncedMarker = true;
        marker.sync(callback);
        marker.close();
    }

    /** Does not call back after {@link #close}, because another spool may own the directory by then. */
    private void syncFilesFrom(long number, Runnable callback) {
        RecordFile file = files.get(number);
        if (file != null) {
            file.sync(() -> syncFilesFrom(number + 1, callback));
        } else if (!files.isEmpty()) {
            callback.run();
        }
    }

    /** A file that is absent, or whose creation a power loss has interrupted, is replaced by an empty one. */
    private void recoverFile(long number, BiConsumer<Location, byte[]> visitor) {
        String path = getPath(number);
        long removedBytes;
        RecordFile file;
        try {
            file = openFile(path);
            files.put(number, file);
            removedBytes = file.recover((position, payload) -> visitor.accept(new Location(number, position), payload));
        } catch (AustralisException exception) {
            close();
            throw exception.code() == AustralisException.Code.CORRUPT ? createDamageError(exception) : exception;
        }
        if (removedBytes > 0) {
            LOG.warn("Removed {} unsynced, torn bytes from the end of spool file {}", removedBytes, getPath(number));
        }
        // After a crash of the process alone, the last records may be in the page cache only.
        file.sync(() -> {});
    }

    private RecordFile openFile(String path) {
        try {
            RecordFile file = RecordFile.open(storage, path, FORMAT);
            if (file.hasSyncMarker() || !RecordFile.isNeverSynced(storage, path)) {
                return file;
            }
            // A file of the first release without a record would look zeroed once it is in the synced range.
            file.close();
            storage.delete(path);
        } catch (AustralisException exception) {
            if (exception.code() != AustralisException.Code.CORRUPT || !RecordFile.isNeverSynced(storage, path)) {
                throw exception;
            }
            RecordFile.quarantineFile(storage, path, exception);
        }
        return RecordFile.open(storage, path, FORMAT);
    }

    private AustralisException createDamageError(AustralisException cause) {
        return new AustralisException(
                AustralisException.Code.CORRUPT,
                "the spool is damaged: " + cause.getMessage() + ". Restore that file, or move it, "
                        + syncedRange.getPath() + " and " + markerPath
                        + " out of the spool directory and send its unacknowledged rows again",
                cause);
    }

    private String getPath(long number) {
        return String.format(Locale.ROOT, "%s/%012d", directory, number);
    }
}
