package org.australis.client.source;

import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.jspecify.annotations.Nullable;

/** A spool that ends with its process: a few MiB in memory, and the rest in unsynced files. */
final class TemporarySpool implements Spool {
    private static final FileFormat FORMAT = FileFormats.TEMPORARY_SPOOL;
    private static final long MAX_MEMORY_BYTES = 4 << 20;
    private static final long MAX_FILE_BYTES = 32 << 20;

    private record InMemory(TemporarySpool spool, SegmentExtent extent, byte[] rows) implements Entry {
        @Override
        public int length() {
            return rows.length;
        }

        @Override
        public byte[] readRows() {
            return rows;
        }

        @Override
        public void release(boolean acknowledged) {
            spool.memoryBytes -= rows.length;
        }
    }

    private record OnDisk(SpoolFile file, SegmentExtent extent, long position, int length) implements Entry {
        @Override
        public byte[] readRows() {
            return file.records.read(position);
        }

        @Override
        public void release(boolean acknowledged) {
            file.releaseEntry();
        }
    }

    private final class SpoolFile {
        private final String path = directory + "/" + fileCount++;
        private final RecordFile records = RecordFile.open(storage, path, FORMAT);
        private int entryCount;

        void releaseEntry() {
            if (--entryCount == 0) {
                records.close();
                storage.delete(path);
                if (equals(currentFile)) {
                    currentFile = null;
                }
            }
        }
    }

    private final Storage storage;
    private final String directory;
    private @Nullable SpoolFile currentFile;
    private long fileCount;
    private long memoryBytes;

    TemporarySpool(Storage storage, String directory) {
        this.storage = storage;
        this.directory = directory;
    }

    @Override
    public Entry addEntry(SegmentExtent extent, byte[] rows) {
        if (memoryBytes + rows.length <= MAX_MEMORY_BYTES) {
            memoryBytes += rows.length;
            return new InMemory(this, extent, rows);
        }
        if (currentFile == null || currentFile.records.size() >= MAX_FILE_BYTES) {
            currentFile = new SpoolFile();
        }
        Entry entry = new OnDisk(currentFile, extent, currentFile.records.append(rows), rows.length);
        currentFile.entryCount++;
        return entry;
    }

    @Override
    public void sync(Runnable callback) {
        callback.run();
    }

    /** Deletes the directory. Every entry must have been released. */
    @Override
    public void close() {
        if (fileCount > 0) {
            storage.delete(directory);
        }
    }
}
