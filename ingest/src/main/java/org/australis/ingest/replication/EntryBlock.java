package org.australis.ingest.replication;

import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.australis.core.AustralisException;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.log.RecordBlock;
import org.australis.transport.session.Session;

/**
 * A {@link RecordBlock} in transit. See journal/backlog-transfer.md.
 *
 * @param bytes the records, compressed with LZ4 exactly if they are shorter than {@code rawLength}
 */
record EntryBlock(long firstIndex, int rawLength, byte[] bytes) {
    private static final LZ4Factory LZ4 = LZ4Factory.safeInstance();

    /** With {@code triesCompression}, the records are compressed if that saves an eighth. */
    static EntryBlock encodeRecords(long firstIndex, RecordBlock records, boolean triesCompression) {
        byte[] raw = records.getBytes();
        byte[] compressed = triesCompression ? LZ4.fastCompressor().compress(raw) : raw;
        return new EntryBlock(firstIndex, raw.length, compressed.length < raw.length / 8 * 7 ? compressed : raw);
    }

    static EntryBlock read(WireReader reader) {
        return new EntryBlock(reader.readVarLong(), reader.readCount(Session.MAX_MESSAGE_BYTES), reader.readBytes());
    }

    void write(WireWriter writer) {
        writer.writeVarLong(firstIndex);
        writer.writeVarLong(rawLength);
        writer.writeChunks(ChunkedBytes.wrapArray(bytes));
    }

    boolean isCompressed() {
        return bytes.length < rawLength;
    }

    /** Returns the records, or throws CORRUPT. */
    RecordBlock decodeRecords() {
        try {
            return new RecordBlock(isCompressed() ? LZ4.safeDecompressor().decompress(bytes, rawLength) : bytes);
        } catch (LZ4Exception exception) {
            throw AustralisException.corrupt(
                    "the block at index " + firstIndex + " is not valid LZ4: " + exception.getMessage());
        }
    }
}
