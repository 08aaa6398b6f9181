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
     * @param membershipVersion the consumer's version of the table
     * @param streamCount how many streams the consumer knows in the region; a member that has fewer does not answer
     */
    record Scan(long queryId, int scan, String region, int consumerPartition, long membershipVersion, int streamCount)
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
                writer.writeVarLong(id.streamCount());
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
                        reader.readVarInt())
                : new Stage(reader.readVarLong(), reader.readVarInt(), reader.readVarInt(), reader.readVarInt());
    }
}
