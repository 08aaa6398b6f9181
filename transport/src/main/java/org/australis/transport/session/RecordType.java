package org.australis.transport.session;

/** The kind of a record in a frame. The ordinal is the low two bits of the record's tag. */
enum RecordType {
    /** A whole message, or the last part of a chunked one. */
    MESSAGE,
    /** A part of a message that the next record of its session continues. */
    CHUNK,
    OPEN,
    CLOSE;

    private static final RecordType[] VALUES = values();

    long createTag(long sessionId) {
        return sessionId << 2 | ordinal();
    }

    static RecordType getType(long tag) {
        return VALUES[(int) (tag & 3)];
    }

    static long getSessionId(long tag) {
        return tag >>> 2;
    }
}
