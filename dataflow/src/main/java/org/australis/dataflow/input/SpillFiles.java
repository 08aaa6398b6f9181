package org.australis.dataflow.input;

import java.io.UncheckedIOException;
import java.util.zip.CRC32C;
import org.australis.core.io.Storage;
import org.australis.core.wire.ChunkedBytes;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A ring of unsynced files for the payloads that do not fit in memory. A file is deleted with its last payload, and all are at a restart. */
final class SpillFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SpillFiles.class);
    private static final String DIRECTORY = "input-spill";
    private static final int FILE_COUNT = 32;

    /** The logs need the free space more, so it must be this many times the size of the ring. */
    private static final int FREE_SPACE_FACTOR = 4;

    /** A stored payload. The checksum is kept in memory, so the files need no format. */
    record Location(RingFile file, long position, int length, long checksum) {}

    /** One file of the ring. */
    static final class RingFile {
        private final String path;
        private final Storage.File handle;
        private int payloadCount;

        private RingFile(Storage storage, String path) {
            this.path = path;
            handle = storage.open(path);
        }
    }

    private final Storage storage;
    private final long maxBytes;
    private @Nullable RingFile lastFile;
    private long nextFileNumber;
    private long byteCount;

    SpillFiles(Storage storage, long maxBytes) {
        this.storage = storage;
        this.maxBytes = maxBytes;
        if (storage.exists(DIRECTORY)) {
            storage.delete(DIRECTORY);
        }
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns null if the ring is full, or the disk is slow or nearly full. */
    @Nullable
    Location tryWritePayload(ChunkedBytes payload) {
        if (byteCount + payload.getSize() > maxBytes || storage.isCongested()) {
            return null;
        }
        try {
            if (lastFile == null || lastFile.handle.size() >= maxBytes / FILE_COUNT) {
                if (storage.getUsableBytes() < FREE_SPACE_FACTOR * maxBytes) {
                    return null;
                }
                lastFile = new RingFile(storage, DIRECTORY + "/" + nextFileNumber++);
            }
            byte[] bytes = payload.toByteArray();
            Location location = new Location(
                    lastFile, lastFile.handle.size(), payload.getSize(), computeChecksum(bytes, payload.getSize()));
            lastFile.handle.append(bytes, 0, location.length());
            lastFile.payloadCount++;
            byteCount += location.length();
            return location;
        } catch (UncheckedIOException exception) {
            LOG.debug("Cannot spill input, which will be fetched again: {}", exception.getMessage());
            return null;
        }
    }

    /** Returns null if the payload is unreadable or damaged. */
    @Nullable
    ChunkedBytes tryReadPayload(Location location) {
        byte[] bytes = new byte[location.length()];
        try {
            location.file().handle.read(location.position(), bytes, 0, bytes.length);
        } catch (UncheckedIOException exception) {
            LOG.debug("Cannot read spilled input, which will be fetched again: {}", exception.getMessage());
            return null;
        }
        return computeChecksum(bytes, bytes.length) == location.checksum() ? ChunkedBytes.wrapArray(bytes) : null;
    }

    void releasePayload(Location location) {
        RingFile file = location.file();
        byteCount -= location.length();
        if (--file.payloadCount == 0) {
            lastFile = file.equals(lastFile) ? null : lastFile;
            file.handle.close();
            storage.delete(file.path);
        }
    }

    private static long computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return checksum.getValue();
    }
}
