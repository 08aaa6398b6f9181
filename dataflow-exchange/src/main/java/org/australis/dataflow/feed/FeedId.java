package org.australis.dataflow.feed;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** Names the output of a scan or fragment that goes to one partition of the next stage. */
public sealed interface FeedId {
    long queryId();

    int consumerPartition();

    /** The output of a stage's fragment. The last stage has one partition and one consumer partition. */
    record Stage(long queryId, int stage, int partition, int consumerPartition) implements FeedId {}

    /**
     * The output of a scan in one region.
     *
     * @param consumerPartition the consumer's partition count selects the progress feed, which has the spans without rows
     * @param membershipVersion the consumer's version of the table, which determines the streams
     * @param start the scan reads no row before this time
     */
    record Scan(long queryId, int scan, String region, int consumerPartition, long membershipVersion, long start)
            implements FeedId {}

    default void write(WireWriter writer) {
        writer.writeBoolean(this instanceof Scan);
        writer.writeVarLong(queryId());
        switch (this) {
            case Stage id -> {
                writer.writeVarLong(id.stage());
                writer.writeVarLong(id.partition());
                writer.writeVarLong(id.consumerPartition());
            }
            case Scan id -> {
                writer.writeVarLong(id.scan());
                writer.writeString(id.region());
                writer.writeVarLong(id.consumerPartition());
                writer.writeVarLong(id.membershipVersion());
                writer.writeLong(id.start());
            }
        }
    }

    static FeedId read(WireReader reader) {
        return reader.readBoolean()
                ? new Scan(
                        reader.readVarLong(),
                        reader.readVarInt(),
                        reader.readString(),
                        reader.readVarInt(),
                        reader.readVarLong(),
                        reader.readLong())
                : new Stage(reader.readVarLong(), reader.readVarInt(), reader.readVarInt(), reader.readVarInt());
    }
}
