package org.australis.ingest.log;

import java.util.Arrays;
import org.australis.core.AustralisException;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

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

    static final int BYTES = 1 + 2 * Long.BYTES;

    static boolean isPresent(byte[] payload) {
        return payload.length > BYTES && payload[0] == TAG;
    }

    /** Reads the header at the start of a record's payload, or throws CORRUPT. */
    static EntryHeader read(WireReader reader) {
        if ((byte) reader.readByte() != TAG) {
            throw AustralisException.corrupt("the record does not begin with the tag of an entry header");
        }
        return new EntryHeader(reader.readLong(), reader.readLong());
    }

    /** Returns whether unverified bytes begin with a header whose index is in {@code [minIndex, maxIndex]}. */
    static boolean hasIndexIn(WireReader reader, long minIndex, long maxIndex) {
        if (reader.remaining() <= BYTES || (byte) reader.readByte() != TAG) {
            return false;
        }
        long index = reader.readLong();
        return index >= minIndex && index <= maxIndex;
    }

    /** Returns the encoded entry in the payload of a record of any version. */
    static byte[] removeHeader(byte[] payload) {
        return isPresent(payload) ? Arrays.copyOfRange(payload, BYTES, payload.length) : payload;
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
