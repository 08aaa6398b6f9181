package org.australis.dataflow.feed;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.feed.AbsentSpans;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * The wire form of a list of {@link MissingInput}. Every tentative segment of an outage repeats one of a few lists, so
 * recent ones are cached. Segments then share them, and compare them by identity.
 */
final class MissingInputCodec {
    private static final MissingInput.Cause[] CAUSES = MissingInput.Cause.values();
    private static final int CACHE_SIZE = 512;

    /** The optional fields of a part. Without them, it has the reader and the lookback of the previous part, and no end. */
    private static final int READER_FLAG = 1;

    private static final int LOOKBACK_FLAG = 2;
    private static final int END_FLAG = 4;

    private static final SpanTag[] SPAN_TAGS = SpanTag.values();

    /** The ordinals are part of the wire format. */
    private enum SpanTag {
        NONE,
        REPEATED,
        NEW
    }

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
            writeSpans(target, entry);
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

    /** The sites of a region usually have equal spans, so only a change of the span is written. */
    private static void writeSpans(WireWriter writer, MissingInput entry) {
        AbsentSpans previous = null;
        for (String key : entry.listSpanKeys()) {
            AbsentSpans span = entry.spans().get(key);
            writer.writeEnum(span == null ? SpanTag.NONE : span.equals(previous) ? SpanTag.REPEATED : SpanTag.NEW);
            if (span != null && !span.equals(previous)) {
                writeParts(writer, span.parts(), entry.since());
                previous = span;
            }
        }
    }

    private static Map<String, AbsentSpans> readSpans(WireReader reader, MissingInput entry) {
        Map<String, AbsentSpans> spans = new HashMap<>();
        AbsentSpans span = null;
        for (String key : entry.listSpanKeys()) {
            SpanTag tag = reader.readEnum(SPAN_TAGS);
            if (tag != SpanTag.NONE) {
                span = tag == SpanTag.NEW ? readParts(reader, entry.since()) : span;
                if (span == null) {
                    throw reader.createError("the absent spans of '" + key + "' repeat no earlier ones");
                }
                spans.put(key, span);
            }
        }
        return spans;
    }

    /** Each time is written as its difference from the previous one, which wraps around. */
    private static void writeParts(WireWriter writer, List<AbsentSpans.Part> parts, long baseTime) {
        writer.writeVarLong(parts.size());
        AbsentSpans.Part previous = new AbsentSpans.Part(0, baseTime, baseTime, 0);
        for (AbsentSpans.Part part : parts) {
            boolean hasNewReader = part.readerId() != previous.readerId();
            boolean hasNewLookback = part.lookback() != previous.lookback();
            writer.writeByte((hasNewReader ? READER_FLAG : 0)
                    | (hasNewLookback ? LOOKBACK_FLAG : 0)
                    | (part.to() != Timestamps.END ? END_FLAG : 0));
            if (hasNewReader) {
                writer.writeInt(part.readerId());
            }
            writer.writeSignedVarLong(part.from() - previous.from());
            if (part.to() != Timestamps.END) {
                writer.writeSignedVarLong(part.to() - part.from());
            }
            if (hasNewLookback) {
                writer.writeVarLong(part.lookback());
            }
            previous = part;
        }
    }

    private static AbsentSpans readParts(WireReader reader, long baseTime) {
        List<AbsentSpans.Part> parts = new ArrayList<>();
        AbsentSpans.Part part = new AbsentSpans.Part(0, baseTime, baseTime, 0);
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            int flags = reader.readByte();
            int readerId = (flags & READER_FLAG) != 0 ? reader.readInt() : part.readerId();
            long from = part.from() + reader.readSignedVarLong();
            long to = (flags & END_FLAG) != 0 ? from + reader.readSignedVarLong() : Timestamps.END;
            part = new AbsentSpans.Part(
                    readerId, from, to, (flags & LOOKBACK_FLAG) != 0 ? reader.readVarLong() : part.lookback());
            parts.add(part);
        }
        return new AbsentSpans(List.copyOf(parts));
    }

    private static MissingInput readEntry(WireReader reader) {
        MissingInput entry = new MissingInput(
                reader.readEnum(CAUSES),
                reader.readString(),
                reader.readString(),
                List.copyOf(reader.readList(WireReader::readString)),
                reader.readString(),
                reader.readLong(),
                reader.readBoolean());
        return entry.withSpans(readSpans(reader, entry));
    }
}
