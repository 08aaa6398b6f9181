package org.australis.client.source;

import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.RecordFile;
import org.jspecify.annotations.Nullable;

/** Holds the encoded rows of unacknowledged segments: a few MiB in memory, and the rest in files of this process. */
final class Spool {
    private static final FileFormat FORMAT = new FileFormat("ASPL", 1);
    private static final long MAX_MEMORY_BYTES = 4 << 20;
    private static final long MAX_FILE_BYTES = 32 << 20;

    /** The rows of one segment. */
    sealed interface Entry {
        int length();
    }

    private record InMemory(byte[] bytes) implements Entry {
        @Override
        public int length() {
            return bytes.length;
        }
    }

    private record OnDisk(SpoolFile file, long position, int length) implements Entry {}

    private static final class SpoolFile {
        private final String path;
        private final RecordFile records;
        private int entryCount;

        SpoolFile(Storage storage, String path) {
            this.path = path;
            records = RecordFile.open(storage, path, FORMAT);
        }
    }

    private final Storage storage;
    private final String directory;
    private @Nullable SpoolFile currentFile;
    private long fileCount;
    private long memoryBytes;
    private long totalBytes;

    Spool(Storage storage, String directory) {
        this.storage = storage;
        this.directory = directory;
    }

    long getTotalBytes() {
        return totalBytes;
    }

    Entry add(byte[] bytes) {
        Entry entry;
        if (memoryBytes + bytes.length <= MAX_MEMORY_BYTES) {
            memoryBytes += bytes.length;
            entry = new InMemory(bytes);
        } else {
            if (currentFile == null || currentFile.records.size() >= MAX_FILE_BYTES) {
                currentFile = new SpoolFile(storage, directory + "/" + fileCount++);
            }
            entry = new OnDisk(currentFile, currentFile.records.append(bytes), bytes.length);
            currentFile.entryCount++;
        }
        totalBytes += bytes.length;
        return entry;
    }

    byte[] read(Entry entry) {
        return switch (entry) {
            case InMemory inMemory -> inMemory.bytes();
            case OnDisk onDisk -> onDisk.file().records.read(onDisk.position());
        };
    }

    void remove(Entry entry) {
        totalBytes -= entry.length();
        if (!(entry instanceof OnDisk onDisk)) {
            memoryBytes -= entry.length();
        } else if (--onDisk.file().entryCount == 0) {
            onDisk.file().records.close();
            storage.delete(onDisk.file().path);
            if (onDisk.file().equals(currentFile)) {
                currentFile = null;
            }
        }
    }

    /** Deletes the directory. Every entry must have been removed. */
    void close() {
        if (fileCount > 0) {
            storage.delete(directory);
        }
    }
}
