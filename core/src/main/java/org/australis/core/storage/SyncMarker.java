package org.australis.core.storage;

import java.util.zip.CRC32C;
import org.australis.core.io.Storage;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The checksummed field after a {@link FileHeader}. It lies within the first sector, and is overwritten in place.
 *
 * @param syncedSize the bytes before this position were durable when the marker was written; 0 before the first sync
 * @param truncationCount lets a sync in progress see that the file has been truncated, also through another handle
 */
record SyncMarker(long syncedSize, int truncationCount) {
    static final int BYTES = 16;
    static final SyncMarker INITIAL = new SyncMarker(0, 0);

    /** Returns null if the marker is incomplete or damaged. */
    static @Nullable SyncMarker tryRead(Storage.File file) {
        if (file.size() < FileHeader.BYTES + BYTES) {
            return null;
        }
        byte[] bytes = RecordFile.tryReadRange(file, FileHeader.BYTES, BYTES);
        if (bytes == null) {
            return null;
        }
        WireReader reader = new WireReader(bytes);
        SyncMarker marker = new SyncMarker(reader.readLong(), reader.readInt());
        return reader.readInt() == computeChecksum(bytes) ? marker : null;
    }

    byte[] encode() {
        WireWriter writer = new WireWriter(BYTES);
        writer.writeLong(syncedSize);
        writer.writeInt(truncationCount);
        writer.writeInt(computeChecksum(writer.array()));
        return writer.toByteArray();
    }

    void store(Storage.File file) {
        file.overwrite(FileHeader.BYTES, encode());
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, BYTES - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
