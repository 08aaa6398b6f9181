package org.australis.dataflow.feed;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** A message from a consumer to a producer. */
public sealed interface FeedRequest {
    /** Asks for the live segments that end after {@code from}. It is the first message of a LIVE session. */
    record Subscribe(FeedId feed, long from) implements FeedRequest {}

    /** Asks for the best known content of a span, on a BULK session. One fetch is outstanding at a time. */
    record Fetch(FeedId feed, long from, long to) implements FeedRequest {}

    /** Reports that the consumer has a durable checkpoint, and needs no input before it. */
    record Checkpoint(long time) implements FeedRequest {}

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
        }
    }

    static FeedRequest read(WireReader reader) {
        int type = reader.readByte();
        return switch (type) {
            case 0 -> new Subscribe(FeedId.read(reader), reader.readLong());
            case 1 -> new Fetch(FeedId.read(reader), reader.readLong(), reader.readLong());
            case 2 -> new Checkpoint(reader.readLong());
            default -> throw reader.createError("unknown feed request type " + type);
        };
    }
}
