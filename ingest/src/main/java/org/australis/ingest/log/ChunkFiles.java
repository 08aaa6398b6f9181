package org.australis.ingest.log;

import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;

/** Examines copies of the chunks of an ingest log, outside a node. */
public final class ChunkFiles {
    private ChunkFiles() {}

    /** Returns whether {@code file}, which has the path {@code path}, is a chunk with an entry of {@code gap}. */
    public static boolean hasEntryOf(Storage.File file, String path, LogGap gap) {
        long index = ChunkDirectory.parseFirstIndex(path.substring(path.lastIndexOf('/') + 1));
        if (index < 0 || index >= gap.endIndex()) {
            return false;
        }
        RecordFile records = RecordFile.openForSalvage(file, path, FileFormats.INGEST_LOG);
        // The first record is the header.
        long position = records.getFirstPosition();
        for (long recordIndex = index - 1; ; recordIndex++) {
            byte[] payload = records.tryRead(position);
            if (payload == null || (recordIndex >= index && !Chunk.isEntry(payload))) {
                return false;
            }
            if (recordIndex >= Math.max(index, gap.firstIndex())) {
                return true;
            }
            position += RecordFile.RECORD_OVERHEAD_BYTES + payload.length;
        }
    }
}
