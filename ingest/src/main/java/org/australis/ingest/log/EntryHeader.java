package org.australis.ingest.log;

import java.util.Arrays;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The prefix of an entry's record in a chunk. It locates the entry in the log even if all earlier records are damaged.
 *
 * @param priorRowsEnd a time after every row of the entries before {@code index}
 */
record EntryHeader(long index, long priorRowsEnd) {
    /** Chunks of earlier format versions have no entry headers. */
    static final int FIRST_VERSION = 2;

    /** No entry begins with it, so a record can be decoded without the version in the file header. */
    private static final byte TAG = (byte) 0xFE;

    private static final int BYTES = 1 + 2 * Long.BYTES;

    /** Returns the header at the start of a record's payload, or null if it has none. */
    static @Nullable EntryHeader tryRead(WireReader reader) {
        return reader.remaining() > BYTES && (byte) reader.readByte() == TAG
                ? new EntryHeader(reader.readLong(), reader.readLong())
                : null;
    }

    /** Returns the encoded entry in the payload of a record of any version. */
    static byte[] removeHeader(byte[] payload) {
        return payload[0] == TAG ? Arrays.copyOfRange(payload, BYTES, payload.length) : payload;
    }

    byte[] encodePayload(byte[] entryBytes) {
        WireWriter writer = new WireWriter(BYTES);
        writer.writeByte(TAG);
        writer.writeLong(index);
        writer.writeLong(priorRowsEnd);
        byte[] payload = Arrays.copyOf(writer.array(), BYTES + entryBytes.length);
        System.arraycopy(entryBytes, 0, payload, BYTES, entryBytes.length);
        return payload;
    }
}
