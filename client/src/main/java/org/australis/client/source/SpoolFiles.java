package org.australis.client.source;

import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The numbered files of a durable spool. Records are appended to the last, and files are deleted oldest first. */
final class SpoolFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolFiles.class);
    private static final FileFormat FORMAT = FileFormats.DURABLE_SPOOL;

    /** Where a record is. */
    record Location(long fileNumber, long position) {}

    private final Storage storage;
    private final String directory;
    private final NavigableMap<Long, RecordFile> files = new TreeMap<>();

    SpoolFiles(Storage storage, String directory) {
        this.storage = storage;
        this.directory = directory;
    }

    /** Opens the files of earlier processes and visits their records in order. Throws CORRUPT if a synced one is damaged. */
    void recoverRecords(BiConsumer<Location, byte[]> visitor) {
        FileFormats.requireReadable(storage, directory);
        for (String name : storage.list(directory)) {
            if (name.matches("[0-9]{12}")) {
                recoverFile(Long.parseLong(name), visitor);
            }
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

    /** Syncs the last file, and then deletes the others before {@code firstNeededFile}. Start no file meanwhile. */
    void syncAndDeleteBefore(long firstNeededFile, Runnable callback) {
        files.lastEntry().getValue().sync(() -> {
            while (hasDeletableFile(firstNeededFile)) {
                Map.Entry<Long, RecordFile> first = files.pollFirstEntry();
                first.getValue().close();
                storage.delete(getPath(first.getKey()));
            }
            callback.run();
        });
    }

    void close() {
        files.values().forEach(RecordFile::close);
        files.clear();
    }

    private void recoverFile(long number, BiConsumer<Location, byte[]> visitor) {
        String path = getPath(number);
        long removedBytes;
        RecordFile file;
        try {
            file = RecordFile.open(storage, path, FORMAT);
            files.put(number, file);
            removedBytes = file.recover((position, payload) -> visitor.accept(new Location(number, position), payload));
        } catch (AustralisException exception) {
            boolean isCorrupt = exception.code() == AustralisException.Code.CORRUPT;
            if (isCorrupt && !files.containsKey(number) && RecordFile.isNeverSynced(storage, path)) {
                RecordFile.quarantineFile(storage, path, exception);
                return;
            }
            close();
            throw isCorrupt
                    ? new AustralisException(
                            AustralisException.Code.CORRUPT,
                            "the spool is damaged: " + exception.getMessage() + ". Restore that file, or move it out of"
                                    + " the spool directory and send its unacknowledged rows again",
                            exception)
                    : exception;
        }
        if (removedBytes > 0) {
            LOG.warn("Removed {} unsynced, torn bytes from the end of spool file {}", removedBytes, getPath(number));
        }
        // After a crash of the process alone, the last records may be in the page cache only.
        file.sync(() -> {});
    }

    private String getPath(long number) {
        return String.format(Locale.ROOT, "%s/%012d", directory, number);
    }
}
