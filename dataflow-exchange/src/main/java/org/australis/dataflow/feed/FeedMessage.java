package org.australis.dataflow.feed;

import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.feed.MissingInput;

/** A message from a producer to a consumer. */
public sealed interface FeedMessage {

    /** A segment. {@code originNanos} is on the producer's monotonic clock, or {@link OriginTimeline#NO_ORIGIN}. */
    record Data(Segment segment, long originNanos) implements FeedMessage {}

    /**
     * The replica's condition, which it sends after a subscription and at each change. Live segments also advance the frontiers.
     *
     * @param stableFrontier the end of what can be fetched as stable
     * @param liveFrontier the end of the newest segment
     * @param stalledOn the unreachable input if no input reaches the replica; otherwise empty
     * @param inputOriginNanos when the newest input of its chain was sent, as in {@link Data}. It is repeated while output is late.
     * @param isBehind whether it has a backlog or lacks processing time
     * @param skippedSegments whether earlier live segments were not sent on this session
     */
    record Status(
            long stableFrontier,
            long liveFrontier,
            List<MissingInput> stalledOn,
            long inputOriginNanos,
            boolean isBehind,
            boolean skippedSegments)
            implements FeedMessage {}

    /** Like {@link Status#inputOriginNanos}. It overtakes the segments that wait for credit, which the frontiers of a status must not. */
    record InputOrigin(long originNanos) implements FeedMessage {}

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
            case Status message -> {
                writer.writeByte(1);
                writer.writeLong(message.stableFrontier());
                writer.writeLong(message.liveFrontier());
                writer.writeList(message.stalledOn(), LabelCodec::writeEntry);
                writer.writeLong(message.inputOriginNanos());
                writer.writeBoolean(message.isBehind());
                writer.writeBoolean(message.skippedSegments());
            }
            case Confirm message -> {
                writer.writeByte(7);
                writer.writeLong(message.span().from());
                writer.writeLong(message.span().to());
                writer.writeLong(message.digest());
            }
            case InputOrigin message -> {
                writer.writeByte(8);
                writer.writeLong(message.originNanos());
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
                new Status(
                        reader.readLong(),
                        reader.readLong(),
                        reader.readList(LabelCodec::readEntry),
                        reader.readLong(),
                        reader.readBoolean(),
                        reader.readBoolean());
            case 2 -> new FetchDone();
            case 3 -> new Trimmed(reader.readLong(), reader.readBoolean());
            case 4 -> new Failed(new StopReason(reader.readEnum(StopReason.Kind.values()), reader.readString()));
            case 5 -> new Replaced(reader.readLong());
            case 6 -> new Damaged(reader.readLong(), reader.readBoolean());
            case 7 -> new Confirm(readSpan(reader), reader.readLong());
            case 8 -> new InputOrigin(reader.readLong());
            default -> throw reader.createError("unknown feed message type " + type);
        };
    }

    private static void writeData(WireWriter writer, Data message, LabelCodec labels) {
        writer.writeByte(0);
        message.segment().write(writer, labels);
        writer.writeLong(message.originNanos());
        long digest = message.segment().getKnownDigest();
        writer.writeBoolean(digest != 0);
        if (digest != 0) {
            writer.writeLong(digest);
        }
    }

    private static Data readData(WireReader reader, LabelCodec labels) {
        Data data = new Data(Segment.read(reader, labels), reader.readLong());
        data.segment().recordDigest(reader.readBoolean() ? reader.readLong() : 0);
        return data;
    }

    private static Span readSpan(WireReader reader) {
        Span span = new Span(reader.readLong(), reader.readLong());
        if (span.from() >= span.to()) {
            throw reader.createError("the span " + span + " is empty");
        }
        return span;
    }
}
