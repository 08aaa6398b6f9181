package org.australis.ingest.replication;

import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.australis.core.AustralisException;
import org.australis.core.io.Capacities;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.log.RecordBlock;
import org.australis.transport.session.Session;

/**
 * A {@link RecordBlock} in transit. See journal/backlog-transfer.md.
 *
 * @param bytes the records, compressed with LZ4 exactly if they are shorter than {@code rawLength}. They share the array of
 *     the records or of the message.
 */
record EntryBlock(long firstIndex, int rawLength, ChunkedBytes bytes) {
    static final int BLOCKS_PER_CREDIT = 16;

    private static final LZ4Factory LZ4 = LZ4Factory.safeInstance();

    /** Returns the size of the reused buffers. Only a block that ends in a large entry exceeds it. */
    static int getBufferBytes(Capacities capacities) {
        return capacities.creditBytes() / BLOCKS_PER_CREDIT;
    }

    /** With {@code triesCompression}, the records are compressed if that saves an eighth. */
    static EntryBlock encodeRecords(long firstIndex, RecordBlock records, boolean triesCompression) {
        int rawLength = records.getByteCount();
        if (triesCompression) {
            byte[] compressed = LZ4.fastCompressor().compress(records.getBytes(), 0, rawLength);
            if (compressed.length < rawLength / 8 * 7) {
                return new EntryBlock(firstIndex, rawLength, ChunkedBytes.wrapArray(compressed));
            }
        }
        return new EntryBlock(firstIndex, rawLength, ChunkedBytes.wrapRange(records.getBytes(), 0, rawLength));
    }

    /** Returns the records of a block whose bytes are the first {@code length} of {@code array}, or throws CORRUPT. */
    static RecordBlock decodeRecords(byte[] array, int length, int rawLength) {
        if (length >= rawLength) {
            return new RecordBlock(array, length);
        }
        try {
            byte[] raw = new byte[rawLength];
            return new RecordBlock(raw, LZ4.safeDecompressor().decompress(array, 0, length, raw, 0));
        } catch (LZ4Exception exception) {
            throw AustralisException.corrupt("a block is not valid LZ4: " + exception.getMessage());
        }
    }

    static EntryBlock read(WireReader reader) {
        return new EntryBlock(
                reader.readVarLong(),
                reader.readCount(Session.MAX_MESSAGE_BYTES),
                reader.readSharedBytes(reader.readVarLong()));
    }

    void write(WireWriter writer) {
        writer.writeVarLong(firstIndex);
        writer.writeVarLong(rawLength);
        writer.writeChunks(bytes);
    }

    boolean isCompressed() {
        return bytes.getSize() < rawLength;
    }
}
