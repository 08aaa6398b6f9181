package org.australis.ingest.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.storage.RecordFile;
import org.australis.core.wire.WireReader;

/** Consecutive entries as the verified records of a chunk of any version. It is immutable, and any thread may use it. */
public final class RecordBlock {
    /** An entry at {@code [offset, endOffset)} of the block, in the record at {@code recordOffset}. The rows of a segment begin at {@code rowsOffset}. */
    public record Entry(LogEntry entry, int recordOffset, int offset, int rowsOffset, int endOffset) {}

    private final byte[] bytes;
    private final List<Entry> entries = new ArrayList<>();

    /** Throws CORRUPT unless the first {@code length} of {@code bytes} are whole records with valid checksums. */
    public RecordBlock(byte[] bytes, int length) {
        this.bytes = bytes;
        for (int offset = 0; offset < length; offset = entries.getLast().endOffset()) {
            int payloadOffset = offset + RecordFile.RECORD_OVERHEAD_BYTES;
            int endOffset = payloadOffset + RecordFile.verifyRecord(bytes, offset);
            int entryOffset = payloadOffset + EntryHeader.findLength(bytes, payloadOffset, endOffset - payloadOffset);
            WireReader reader = new WireReader(bytes, entryOffset, endOffset - entryOffset);
            entries.add(
                    new Entry(LogEntry.read(reader), offset, entryOffset, endOffset - reader.remaining(), endOffset));
        }
    }

    /** Returns an array that begins with the records. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getByteCount() {
        return entries.isEmpty() ? 0 : entries.getLast().endOffset();
    }

    public List<Entry> getEntries() {
        return entries;
    }

    /** Throws CORRUPT unless the block has exactly {@code expectedEntries}. */
    void requireEntries(List<LogEntry> expectedEntries) {
        if (!entries.stream().map(Entry::entry).toList().equals(expectedEntries)) {
            throw AustralisException.corrupt("the records differ from the index of their chunk");
        }
    }

    boolean hasHeader(Entry entry, byte[] header) {
        int headerOffset = entry.recordOffset() + RecordFile.RECORD_OVERHEAD_BYTES;
        return Arrays.equals(bytes, headerOffset, entry.offset(), header, 0, header.length);
    }

    public WireReader readRows(Entry entry) {
        return new WireReader(bytes, entry.rowsOffset(), entry.endOffset() - entry.rowsOffset());
    }

    public EncodedEntry copyEntry(Entry entry) {
        return new EncodedEntry(entry.entry(), Arrays.copyOfRange(bytes, entry.offset(), entry.endOffset()));
    }
}
