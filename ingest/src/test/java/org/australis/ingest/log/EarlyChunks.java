package org.australis.ingest.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.RecordFile;

/** Writes chunks as 8c515bd9 did, without terms. */
public final class EarlyChunks {
    private static final int VERSION = 2;

    private EarlyChunks() {}

    /** Rewrites the chunk at {@code path} as an unsealed one. {@code entryEditor} takes an entry's offset in the chunk, and the entry. */
    public static void rewriteChunk(
            Storage storage, String path, BiFunction<Integer, EncodedEntry, EncodedEntry> entryEditor) {
        Chunk source = Chunk.open(storage, path, 0);
        List<EncodedEntry> entries = new ArrayList<>();
        for (long index = source.getFirstIndex(); index < source.getEndIndex(); index++) {
            entries.add(entryEditor.apply(entries.size(), source.readEntry(index)));
        }
        source.unload();
        storage.delete(path);
        RecordFile file = RecordFile.open(storage, path, new FileFormat("AILG", VERSION));
        file.append(Chunk.encodeHeader(source.getFirstIndex(), source.getPriorRowsEnd()));
        long index = source.getFirstIndex();
        long rowsEnd = source.getPriorRowsEnd();
        for (EncodedEntry entry : entries) {
            file.append(new EntryHeader(index++, rowsEnd, ChunkTerms.UNKNOWN_ID).encodePayload(VERSION, entry.bytes()));
            rowsEnd =
                    entry.entry() instanceof LogEntry.Segment segment ? Math.max(rowsEnd, segment.rowsEnd()) : rowsEnd;
        }
        file.sync(file::close);
    }
}
