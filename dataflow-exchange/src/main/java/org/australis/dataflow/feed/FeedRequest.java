package org.australis.dataflow.feed;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A message from a consumer to a producer. */
public sealed interface FeedRequest {
    /**
     * Asks for the live segments that end after {@code from}, so {@code Timestamps.END} asks only for the producer's condition. It is
     * the first message of a LIVE session, and may be repeated for the same feed.
     */
    record Subscribe(FeedId feed, long from) implements FeedRequest {}

    /** Asks for the best known content of a span, on a BULK session. One fetch is outstanding at a time. */
    record Fetch(FeedId feed, long from, long to) implements FeedRequest {}

    /** Reports that the consumer has a durable checkpoint, and needs no input before it. */
    record Checkpoint(long time) implements FeedRequest {}

    /** Reports that the consumer withholds its rows until {@code reset}. Null withdraws the request. */
    record Reset(@Nullable LineageReset reset) implements FeedRequest {}

    default void write(WireWriter writer) {
        switch (this) {
            case Subscribe request -> {
                writer.writeByte(0);
                request.feed().write(writer);
                writer.writeLong(request.from());
            }
            case Fetch request -> {
                writer.writeByte(1);
                request.feed().write(writer);
                writer.writeLong(request.from());
                writer.writeLong(request.to());
            }
            case Checkpoint request -> {
                writer.writeByte(2);
                writer.writeLong(request.time());
            }
            case Reset(LineageReset reset) -> {
                writer.writeByte(3);
                writer.writeBoolean(reset != null);
                if (reset != null) {
                    reset.write(writer);
                }
            }
        }
    }

    static FeedRequest read(WireReader reader) {
        int type = reader.readByte();
        return switch (type) {
            case 0 -> new Subscribe(FeedId.read(reader), reader.readLong());
            case 1 -> new Fetch(FeedId.read(reader), reader.readLong(), reader.readLong());
            case 2 -> new Checkpoint(reader.readLong());
            case 3 -> new Reset(reader.readBoolean() ? LineageReset.read(reader) : null);
            default -> throw reader.createError("unknown feed request type " + type);
        };
    }
}
