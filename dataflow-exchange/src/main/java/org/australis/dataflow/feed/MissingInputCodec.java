package org.australis.dataflow.feed;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * The wire form of a list of {@link MissingInput}. Every tentative segment of an outage repeats one of a few lists, so
 * recent ones are cached. Segments then share them, and compare them by identity.
 */
final class MissingInputCodec {
    private static final MissingInput.Cause[] CAUSES = MissingInput.Cause.values();
    private static final int CACHE_SIZE = 512;

    private record Encoding(List<MissingInput> entries, ByteBuffer bytes) {}

    /** Direct-mapped by the hash of the bytes. Its elements are immutable, so threads share it without a lock. */
    private static final @Nullable Encoding[] CACHE = new Encoding[CACHE_SIZE];

    /** Direct-mapped by the identity of the list. */
    private static final @Nullable Encoding[] WRITE_CACHE = new Encoding[CACHE_SIZE];

    private MissingInputCodec() {}

    @SuppressWarnings("ReferenceEquality") // Comparing the entries would cost as much as encoding them.
    static void write(WireWriter writer, List<MissingInput> entries) {
        if (entries.isEmpty()) {
            writer.writeVarLong(0);
            return;
        }
        int slot = Math.floorMod(System.identityHashCode(entries), CACHE_SIZE);
        Encoding encoding = WRITE_CACHE[slot];
        if (encoding == null || encoding.entries() != entries) {
            // The copy of a mutable list is another object, so it is never found.
            encoding = new Encoding(List.copyOf(entries), ByteBuffer.wrap(encodeEntries(entries)));
            WRITE_CACHE[slot] = encoding;
        }
        writer.writeVarLong(encoding.bytes().capacity());
        writer.writeRaw(encoding.bytes().array(), 0, encoding.bytes().capacity());
    }

    private static byte[] encodeEntries(List<MissingInput> entries) {
        WireWriter list = new WireWriter();
        list.writeList(entries, (target, entry) -> {
            target.writeEnum(entry.cause());
            target.writeString(entry.table());
            target.writeString(entry.region());
            target.writeList(entry.sites(), WireWriter::writeString);
            target.writeString(entry.fragment());
            target.writeLong(entry.since());
            target.writeBoolean(entry.returned());
        });
        return list.toByteArray();
    }

    static List<MissingInput> read(WireReader reader) {
        int length = reader.readVarInt();
        if (length == 0) {
            return List.of();
        }
        byte[] bytes = reader.readRaw(length);
        int slot = Math.floorMod(Arrays.hashCode(bytes), CACHE_SIZE);
        Encoding encoding = CACHE[slot];
        if (encoding == null || !encoding.bytes().equals(ByteBuffer.wrap(bytes))) {
            encoding = new Encoding(
                    List.copyOf(new WireReader(bytes).readList(MissingInputCodec::readEntry)), ByteBuffer.wrap(bytes));
            CACHE[slot] = encoding;
        }
        return encoding.entries();
    }

    private static MissingInput readEntry(WireReader reader) {
        return new MissingInput(
                reader.readEnum(CAUSES),
                reader.readString(),
                reader.readString(),
                List.copyOf(reader.readList(WireReader::readString)),
                reader.readString(),
                reader.readLong(),
                reader.readBoolean());
    }
}
