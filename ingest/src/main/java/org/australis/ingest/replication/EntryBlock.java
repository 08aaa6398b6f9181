package org.australis.ingest.replication;

import java.util.List;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.australis.core.AustralisException;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.log.EncodedEntry;
import org.australis.transport.session.Session;

/**
 * Consecutive entries of a backlog, compressed with LZ4. See journal/backlog-transfer.md.
 *
 * @param checksum the CRC-32C of the {@code rawLength} uncompressed bytes
 */
record EntryBlock(long firstIndex, int rawLength, int checksum, byte[] compressed) {
    private static final LZ4Factory LZ4 = LZ4Factory.safeInstance();

    static EntryBlock compress(long firstIndex, List<EncodedEntry> entries) {
        int entryBytes =
                entries.stream().mapToInt(entry -> entry.bytes().length).sum();
        WireWriter raw = new WireWriter(entryBytes + (entries.size() + 1) * Long.BYTES);
        raw.writeList(entries, (writer, entry) -> writer.writeBytes(entry.bytes()));
        return new EntryBlock(
                firstIndex,
                raw.size(),
                computeChecksum(raw.array(), raw.size()),
                LZ4.fastCompressor().compress(raw.array(), 0, raw.size()));
    }

    static EntryBlock read(WireReader reader) {
        return new EntryBlock(
                reader.readVarLong(),
                reader.readCount(Session.MAX_MESSAGE_BYTES),
                reader.readInt(),
                reader.readBytes());
    }

    void write(WireWriter writer) {
        writer.writeVarLong(firstIndex);
        writer.writeVarLong(rawLength);
        writer.writeInt(checksum);
        writer.writeBytes(compressed);
    }

    /** Returns the entries, or throws CORRUPT. */
    List<EncodedEntry> decompress() {
        byte[] raw = new byte[rawLength];
        try {
            if (LZ4.safeDecompressor().decompress(compressed, raw) == rawLength
                    && computeChecksum(raw, rawLength) == checksum) {
                return new WireReader(raw).readList(reader -> EncodedEntry.decode(reader.readBytes()));
            }
        } catch (LZ4Exception exception) {
            throw AustralisException.corrupt(
                    "the block at index " + firstIndex + " is not valid LZ4: " + exception.getMessage());
        }
        throw AustralisException.corrupt("the block at index " + firstIndex + " does not match its checksum");
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
