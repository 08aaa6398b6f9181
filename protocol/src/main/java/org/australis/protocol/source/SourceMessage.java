package org.australis.protocol.source;

import java.util.List;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** A message from a source to a member. */
public sealed interface SourceMessage {
    /** The origin of backlog. */
    long NO_ORIGIN = Long.MIN_VALUE;

    /** The largest encoded size of the rows of one segment. */
    int MAX_SEGMENT_BYTES = 16 << 20;

    /** The ordinals are part of the wire format. */
    enum Type {
        HELLO,
        SEGMENT,
        HEARTBEAT,
        LIVE_COPY,
        PENDING_REPORT
    }

    void write(WireWriter writer);

    static SourceMessage read(WireReader reader) {
        return switch (reader.readEnum(Type.values())) {
            case HELLO -> new Hello(reader.readString(), reader.readString(), reader.readBoolean());
            case SEGMENT -> Segment.readFields(reader);
            case LIVE_COPY -> new LiveCopy(Segment.readFields(reader));
            case PENDING_REPORT -> new PendingReport(reader.readVarLong(), reader.readList(PendingSpan::read));
            case HEARTBEAT ->
                new Heartbeat(reader.readList(WireReader::readString), reader.readBoolean(), reader.readLong());
        };
    }

    /**
     * The first message of a session. It selects the partition.
     *
     * @param watching whether the member announces its status and commits on this session. Otherwise it is a backlog
     *     session, which needs {@link MemberMessage.Credit}.
     */
    record Hello(String table, String region, boolean watching) implements SourceMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.HELLO);
            writer.writeString(table);
            writer.writeString(region);
            writer.writeBoolean(watching);
        }
    }

    /**
     * All rows of some streams in {@code [from, to)}. The member answers each with one receipt.
     *
     * @param originNanos when the segment was first sent, on the source's monotonic clock, or {@link #NO_ORIGIN}
     * @param rows in the form of {@code BatchCodec}, or no bytes to abandon the span
     * @param toleratesPause whether the primary defers new spans of a paused stream and omits the rows of abandoned
     *     spans, instead of refusing the segment
     * @param hasAllRows whether the source knows that no other rows were ever acknowledged for the span
     */
    record Segment(
            long id,
            List<String> streams,
            long from,
            long to,
            long originNanos,
            byte[] rows,
            boolean toleratesPause,
            boolean hasAllRows)
            implements SourceMessage {
        private static final int OVERHEAD_BYTES = 256;
        private static final int STREAM_OVERHEAD_BYTES = 48;

        private static Segment readFields(WireReader reader) {
            return new Segment(
                    reader.readVarLong(),
                    reader.readList(WireReader::readString),
                    reader.readLong(),
                    reader.readLong(),
                    reader.readLong(),
                    reader.readBytes(),
                    reader.readBoolean(),
                    reader.readBoolean());
        }

        /** Returns the heap that the decoded message takes. */
        public int estimateMemoryBytes() {
            return OVERHEAD_BYTES
                    + rows.length
                    + streams.stream()
                            .mapToInt(name -> STREAM_OVERHEAD_BYTES + name.length())
                            .sum();
        }

        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.SEGMENT);
            writeFields(writer);
        }

        private void writeFields(WireWriter writer) {
            writer.writeVarLong(id);
            writer.writeList(streams, WireWriter::writeString);
            writer.writeLong(from);
            writer.writeLong(to);
            writer.writeLong(originNanos);
            writer.writeBytes(rows);
            writer.writeBoolean(toleratesPause);
            writer.writeBoolean(hasAllRows);
        }
    }

    /** A live segment for a member other than the primary, which makes it readable. It is not logged and gets no receipt. */
    record LiveCopy(Segment segment) implements SourceMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.LIVE_COPY);
            segment.writeFields(writer);
        }
    }

    /**
     * A sign of life for {@code addedStreams} and for all streams that the session has named before.
     *
     * @param waiting whether the source has unacknowledged segments
     * @param wallNanos the source's wall clock
     */
    record Heartbeat(List<String> addedStreams, boolean waiting, long wallNanos) implements SourceMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.HEARTBEAT);
            writer.writeList(addedStreams, WireWriter::writeString);
            writer.writeBoolean(waiting);
            writer.writeLong(wallNanos);
        }
    }

    /** The answer to a {@link MemberMessage.PendingRequest}. */
    record PendingReport(long requestId, List<PendingSpan> spans) implements SourceMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.PENDING_REPORT);
            writer.writeVarLong(requestId);
            writer.writeList(spans, (target, span) -> span.write(target));
        }
    }
}
