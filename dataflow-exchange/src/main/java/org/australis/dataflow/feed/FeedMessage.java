package org.australis.dataflow.feed;

import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.feed.MissingInput;

/** A message from a producer to a consumer. */
public sealed interface FeedMessage {
    int REVISION_FLAG = 1;
    int DIGEST_FLAG = 2;
    int LINEAGE_FLAG = 4;

    /**
     * A segment.
     *
     * @param originNanos on the producer's monotonic clock, or {@link OriginTimeline#NO_ORIGIN}
     * @param isRevision whether it supersedes what this producer sent for the span before
     */
    record Data(Segment segment, long originNanos, boolean isRevision) implements FeedMessage {}

    /**
     * The producer's condition. A live stable segment also announces its end as the stable frontier.
     *
     * @param stableFrontier the end of what can be fetched as stable
     * @param liveFrontier the end of the newest segment
     * @param stalledOn the unreachable input if no input reaches the producer; otherwise empty
     * @param skippedSegments whether earlier live segments were not sent on this session
     * @param absentWeight {@code MissingInputs.weighAbsentInput} of the newest segment, or {@link #NO_SEGMENT}
     * @param isBusy whether output is late only because the producer, or one before it, lacks processing time
     */
    record Progress(
            long stableFrontier,
            long liveFrontier,
            List<MissingInput> stalledOn,
            boolean skippedSegments,
            int absentWeight,
            boolean isBusy)
            implements FeedMessage {
        public static final int NO_SEGMENT = Integer.MAX_VALUE;
    }

    /** The stable rows of a span that was sent as tentative have this digest. It also announces the span's end as the stable frontier. */
    record Confirm(Span span, long digest) implements FeedMessage {}

    /** The fetch is complete. */
    record FetchDone() implements FeedMessage {}

    /**
     * The fetch begins before the oldest time that the producer can serve.
     *
     * @param isFinal false if the producer may still copy earlier input from a node that has it
     */
    record Trimmed(long retainedFrom, boolean isFinal) implements FeedMessage {}

    /**
     * The fetch has reached a span up to {@code end} that this replica's disk has lost.
     *
     * @param isLost whether no other replica has it either
     */
    record Damaged(long end, boolean isLost) implements FeedMessage {}

    /** The producer has stopped or, with {@link StopReason#NONE}, continues. Its stable output can still be fetched. */
    record Failed(StopReason reason) implements FeedMessage {}

    /** The query has a later version, which produces the output from {@code boundary} on. */
    record Replaced(long boundary) implements FeedMessage {}

    /** Writes a message that refers to no earlier label. */
    default void write(WireWriter writer) {
        write(writer, new LabelCodec());
    }

    default void write(WireWriter writer, LabelCodec labels) {
        switch (this) {
            case Data message -> writeData(writer, message, labels);
            case Progress message -> {
                writer.writeByte(1);
                writer.writeLong(message.stableFrontier());
                writer.writeLong(message.liveFrontier());
                writer.writeList(message.stalledOn(), MissingInputCodec::writeEntry);
                writer.writeBoolean(message.skippedSegments());
                writer.writeVarLong(message.absentWeight());
                writer.writeBoolean(message.isBusy());
            }
            case Confirm message -> {
                writer.writeByte(7);
                writer.writeLong(message.span().from());
                writer.writeLong(message.span().to());
                writer.writeLong(message.digest());
            }
            case FetchDone _ -> writer.writeByte(2);
            case Trimmed message -> {
                writer.writeByte(3);
                writer.writeLong(message.retainedFrom());
                writer.writeBoolean(message.isFinal());
            }
            case Replaced message -> {
                writer.writeByte(5);
                writer.writeLong(message.boundary());
            }
            case Damaged message -> {
                writer.writeByte(6);
                writer.writeLong(message.end());
                writer.writeBoolean(message.isLost());
            }
            case Failed message -> {
                writer.writeByte(4);
                writer.writeEnum(message.reason().kind());
                writer.writeString(message.reason().message());
            }
        }
    }

    static FeedMessage read(WireReader reader) {
        return read(reader, new LabelCodec());
    }

    static FeedMessage read(WireReader reader, LabelCodec labels) {
        int type = reader.readByte();
        return switch (type) {
            case 0 -> readData(reader, labels);
            case 1 ->
                new Progress(
                        reader.readLong(),
                        reader.readLong(),
                        reader.readList(MissingInputCodec::readEntry),
                        reader.readBoolean(),
                        reader.readVarInt(),
                        reader.readBoolean());
            case 2 -> new FetchDone();
            case 3 -> new Trimmed(reader.readLong(), reader.readBoolean());
            case 4 -> new Failed(new StopReason(reader.readEnum(StopReason.Kind.values()), reader.readString()));
            case 5 -> new Replaced(reader.readLong());
            case 6 -> new Damaged(reader.readLong(), reader.readBoolean());
            case 7 -> new Confirm(readSpan(reader), reader.readLong());
            default -> throw reader.createError("unknown feed message type " + type);
        };
    }

    private static void writeData(WireWriter writer, Data message, LabelCodec labels) {
        writer.writeByte(0);
        message.segment().write(writer, labels);
        writer.writeLong(message.originNanos());
        long digest = message.segment().getKnownDigest();
        boolean hasLineage = !message.segment().getLineage().equals(Lineage.COMPLETE);
        writer.writeByte((message.isRevision() ? REVISION_FLAG : 0)
                | (digest != 0 ? DIGEST_FLAG : 0)
                | (hasLineage ? LINEAGE_FLAG : 0));
        if (digest != 0) {
            writer.writeLong(digest);
        }
        if (hasLineage) {
            message.segment().getLineage().write(writer);
        }
    }

    private static Data readData(WireReader reader, LabelCodec labels) {
        Segment segment = Segment.read(reader, labels);
        long originNanos = reader.readLong();
        int flags = reader.readByte();
        segment.recordDigest((flags & DIGEST_FLAG) != 0 ? reader.readLong() : 0);
        return new Data(
                (flags & LINEAGE_FLAG) != 0 ? segment.withLineage(Lineage.read(reader)) : segment,
                originNanos,
                (flags & REVISION_FLAG) != 0);
    }

    private static Span readSpan(WireReader reader) {
        Span span = new Span(reader.readLong(), reader.readLong());
        if (span.from() >= span.to()) {
            throw reader.createError("the span " + span + " is empty");
        }
        return span;
    }
}
