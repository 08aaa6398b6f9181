package org.australis.dataflow.feed;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** Names the output of a fragment that goes to one partition of the next stage. The last stage has one partition and one consumer partition. */
public record FeedId(long queryId, int stage, int partition, int consumerPartition) {
    public void write(WireWriter writer) {
        writer.writeVarLong(queryId);
        writer.writeVarLong(stage);
        writer.writeVarLong(partition);
        writer.writeVarLong(consumerPartition);
    }

    public static FeedId read(WireReader reader) {
        return new FeedId(reader.readVarLong(), reader.readVarInt(), reader.readVarInt(), reader.readVarInt());
    }
}
