package org.australis.ingest.log;

import java.util.Arrays;
import org.australis.core.AustralisException;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * The prefix of an entry's record in a chunk. It locates the entry in the log even if all earlier records are damaged.
 *
 * @param priorRowsEnd a time after every row of the entries before {@code index}
 * @param priorTermId the {@linkplain ChunkTerms term} of the entry before {@code index}
 */
record EntryHeader(long index, long priorRowsEnd, long priorTermId) {
    /** Chunks of earlier format versions have no entry headers. */
    static final int FIRST_VERSION = 2;

    /** Entry headers have a term from this format version on. */
    static final int FIRST_TERM_VERSION = 3;

    static final int BYTES = 1 + 3 * Long.BYTES;

    /** No entry begins with a tag, so a record can be decoded without the version in the file header. */
    private static final byte TAG = (byte) 0xFD;

    /** A header of {@link #FIRST_VERSION} ends before {@code priorTermId}. */
    private static final byte FIRST_VERSION_TAG = (byte) 0xFE;

    static boolean isPresent(byte[] payload) {
        return payload.length > 0 && isComplete(payload[0], payload.length);
    }

    /** Reads the header at the start of a record's payload, or throws CORRUPT. */
    static EntryHeader read(WireReader reader) {
        byte tag = (byte) reader.readByte();
        if (getByteCount(tag) == 0) {
            throw AustralisException.corrupt("the record does not begin with the tag of an entry header");
        }
        return new EntryHeader(
                reader.readLong(), reader.readLong(), tag == TAG ? reader.readLong() : ChunkTerms.UNKNOWN_ID);
    }

    /** Returns whether unverified bytes begin with a header whose index is in {@code [minIndex, maxIndex]}. */
    static boolean hasIndexIn(WireReader reader, long minIndex, long maxIndex) {
        int payloadBytes = reader.remaining();
        if (payloadBytes == 0 || !isComplete((byte) reader.readByte(), payloadBytes)) {
            return false;
        }
        long index = reader.readLong();
        return index >= minIndex && index <= maxIndex;
    }

    /** Returns the length of the header of the payload at {@code offset}, or 0 if it has none. */
    static int findLength(byte[] bytes, int offset, int payloadBytes) {
        return payloadBytes > 0 && isComplete(bytes[offset], payloadBytes) ? getByteCount(bytes[offset]) : 0;
    }

    /** Returns the encoded entry in the payload of a record of any version. */
    static byte[] removeHeader(byte[] payload) {
        return isPresent(payload) ? Arrays.copyOfRange(payload, getByteCount(payload[0]), payload.length) : payload;
    }

    /** Returns the payload of the entry's record in a chunk of the format {@code version}. */
    byte[] encodePayload(int version, byte[] entryBytes) {
        byte[] header = encodeHeader(version);
        byte[] payload = Arrays.copyOf(header, header.length + entryBytes.length);
        System.arraycopy(entryBytes, 0, payload, header.length, entryBytes.length);
        return payload;
    }

    byte[] encodeHeader(int version) {
        if (version < FIRST_VERSION) {
            return new byte[0];
        }
        byte tag = version == FIRST_VERSION ? FIRST_VERSION_TAG : TAG;
        WireWriter writer = new WireWriter(BYTES);
        writer.writeByte(tag);
        writer.writeLong(index);
        writer.writeLong(priorRowsEnd);
        writer.writeLong(priorTermId);
        return Arrays.copyOf(writer.array(), getByteCount(tag));
    }

    private static boolean isComplete(byte tag, int payloadBytes) {
        return getByteCount(tag) > 0 && payloadBytes > getByteCount(tag);
    }

    /** Returns the size of a header that begins with {@code tag}, or 0 if that is no tag. */
    private static int getByteCount(byte tag) {
        return switch (tag) {
            case TAG -> BYTES;
            case FIRST_VERSION_TAG -> BYTES - Long.BYTES;
            default -> 0;
        };
    }
}
