package org.australis.dataflow.feed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.feed.AbsentSpans;
import org.australis.protocol.feed.MissingInput;

/** The wire form of a {@link MissingInput}. */
final class MissingInputCodec {
    private static final MissingInput.Cause[] CAUSES = MissingInput.Cause.values();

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

    private MissingInputCodec() {}

    static void writeEntry(WireWriter writer, MissingInput entry) {
        writer.writeEnum(entry.cause());
        writer.writeString(entry.table());
        writer.writeString(entry.region());
        writer.writeList(entry.sites(), WireWriter::writeString);
        writer.writeString(entry.fragment());
        writer.writeLong(entry.since());
        writer.writeBoolean(entry.returned());
        writeSpans(writer, entry);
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

    static MissingInput readEntry(WireReader reader) {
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
