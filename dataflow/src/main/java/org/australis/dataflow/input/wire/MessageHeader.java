package org.australis.dataflow.input.wire;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The start of each message: a version and a type. A reader ignores unknown types, and the bytes after the fields that it knows. So
 * a later release can add both without raising the version.
 */
public final class MessageHeader {
    private static final int VERSION = 1;

    private MessageHeader() {}

    public static void writeType(WireWriter writer, Enum<?> type) {
        writer.writeVarLong(VERSION);
        writer.writeVarLong(type.ordinal());
    }

    /** Returns null for an unknown type, and throws CORRUPT for another version. */
    public static <E extends Enum<E>> @Nullable E readType(WireReader reader, E[] types) {
        long version = reader.readVarLong();
        if (version != VERSION) {
            throw reader.createError("input message has version " + version + "; expected " + VERSION);
        }
        int ordinal = reader.readVarInt();
        return ordinal < types.length ? types[ordinal] : null;
    }
}
